package send

import (
	"bytes"
	"cmp"
	"log/slog"
	"time"

	"example.com/relay/client"
	"example.com/relay/internal/ledger/client/ledgerclient"
	"example.com/relay/internal/wallet/admission"
	"example.com/relay/internal/wallet/customer"
	"example.com/relay/internal/wallet/market"
	"example.com/relay/internal/wallet/orders"
	"example.com/relay/internal/wallet/slots"
	"example.com/relay/protocol"
)

const (
	// voidAgain is how often a payment tries to end, while our ledger has no space for that, or doubts its key.
	voidAgain = time.Second
	shortFor  = 10 * voidAgain
	// maxRecalls is how often one tries while that needs the archive.
	maxRecalls = 30
)

func (s *Sender) prepare(p *payment, terms protocol.Terms) {
	if s.awaitWord(p) || s.screenLate(p, p.plan.Receiver) {
		return
	}
	if s.outOfTime(p) {
		s.release(p, nil)
		s.refuse(p, s.whyLate())
		return
	}
	if p.Hops[0].Expiry > p.Deadline.Add(limits(&p.note).MaxLock) { // However the plan was come by.
		s.release(p, nil)
		s.close(p, failure{Refusal: protocol.LockTooLong})
		return
	}
	s.chooseLocking(p)
	s.enter(p, preparing)
	p.cover(p.Cost(p.plan.Cost()))
	s.spend(p)
	s.seal(p, &terms)
}

// lock has our ledger make an attempt's first escrow.
func (s *Sender) lock(p *payment, a *protocol.Attempt, request *preparation) {
	s.market.Chosen(p.plan)
	s.gate.Expect(&p.place, p.plan.Delay.Locked[p.how]+p.plan.Delay.Receipt, admission.Beats(len(p.Hops), s.home.Beat(), s.home.AnswerBeat()))
	s.setTerms(p, &a.Terms, a.ID)
	p.unsent = a.Locks
	p.Failure, p.writer, p.agreed = failure{}, s.config.Self().Reader(s.now).Key(), p.asked
	if p.how == market.AtOnce {
		s.readBeforeLocking(p)
	}
	first := p.Hops[0]
	request.ticket, request.command = p.ticket(), protocol.Prepare{
		Slot: p.slot, Payee: first.Payee, Amount: first.Amount, Terms: p.terms, Expiry: first.Expiry,
		Route: a.Route, Note: s.noteFor(p), Rider: p.Rider(),
	}
	s.home.SubmitPrepare(s.now, ledgerclient.Party{Account: p.slot.Payer}, &request.command, p.horizon(), p.plan.Charter, request)
}

// A preparation is the command for an attempt's first escrow, and waits for the reply.
type preparation struct {
	sender  *Sender
	ticket  ticket
	attempt *protocol.Attempt // From when that is sealed until it is submitted.
	command protocol.Prepare
}

func (w *preparation) Replied(r *protocol.Reply) {
	if s := w.sender; s.diskFull != 0 && r.Refusal == protocol.OK && r.Body == nil && s.now.Sub(s.diskFull).Abs() >= shortFor {
		s.diskFull = 0
	}
	if !w.ticket.stale() {
		w.sender.prepared(w.ticket.payment, r)
	}
}

// Forgone implements ledgerclient.Forgoer.
func (w *preparation) Forgone() bool { return w.ticket.payment.forgone }

func (s *Sender) prepared(p *payment, r *protocol.Reply) {
	if r.Refusal == protocol.OK && r.Body == nil {
		return // The ledger's changes tell the rest.
	}
	s.noteSpace(r)
	s.release(p, nil)
	if r.Body == nil {
		s.retract(p)
		s.enter(p, preparing) // A read that is still to come must not send the Locks.
	}
	switch connector := s.market.Peer(p.Hops[0].Payee); {
	case r.Refusal == protocol.UnknownAccount && len(p.Hops) > 1 && s.home.SeenOpen(p.Order.Sender):
		s.noAccount(p, true)
	case r.Refusal == protocol.UnknownAccount && len(p.Hops) > 1:
		s.home.Request(&protocol.GetBalance{Account: p.Order.Sender}, p.ticket().reply(s.senderRead))
	case s.inSlot(r):
	case r.Refusal == protocol.OverLimit && len(p.Hops) > 1 && connector != nil && !p.crowded:
		// The limit is the sender's own, or the connector leaves its changes unread. One try without it tells which.
		p.crowded, p.Failure = true, failure{r.Refusal, s.home.Ledger.ID}
		p.obstacles.add(connector, lasting, p.Failure)
		s.propose(p)
	default:
		s.doubt(p)
		s.refuse(p, failure{r.Refusal, s.home.Ledger.ID})
	}
}

// senderRead follows our ledger's word on whether the sender has an open account.
func (s *Sender) senderRead(p *payment, r *protocol.Reply) {
	if r.Refusal == protocol.OK {
		s.home.LearnFrom(p.Order.Sender, r.Body)
	}
	s.noAccount(p, r.Refusal == protocol.OK && s.home.Knows(p.Order.Sender))
}

// noAccount follows a first hop that has no account at one end. If it is the
// connector's, we route round it: any member can list the best price on our ledger,
// and could otherwise fail all our payments. Only one Prepare can fill the slot.
func (s *Sender) noAccount(p *payment, senderHasOne bool) {
	if connector := s.market.Peer(p.Hops[0].Payee); senderHasOne && connector != nil {
		connector.Penalize(s.now, p.Order.Sender)
		p.Failure = failure{protocol.NoSuchPair, connector.Name}
		p.obstacles.add(connector, lasting, p.Failure)
		s.propose(p)
	} else {
		s.doubt(p)
		s.close(p, failure{protocol.UnknownAccount, s.home.Ledger.ID})
	}
}

// close ends a payment by voiding its next slot. Even a refusal waits for that:
// the key may have been used before a crash that we remember nothing of.
func (s *Sender) close(p *payment, why failure) {
	s.enter(p, closing)
	if why.Refusal == protocol.Unavailable && p.obstacles.has(s.market.Peer(why.By), stalled|pardoned) { // It never came back.
		why.Refusal = protocol.Stalled
	}
	p.Failure = failure(s.orders.Attribute(&p.note, orders.Failure(why)))
	if was := p.previous; was != nil { // The note describes the last attempt that was made, and not one that was only planned.
		p.Nonce, p.Early = was.Nonce, was.Early
		p.setHops(was.Hops)
	}
	s.voidUnlessClosed(p)
}

func (s *Sender) void(p *payment) {
	if s.askBeforeVoiding(p) {
		return
	}
	p.Locked = p.Locked || s.mayPredate(p) || s.Restores.Order(&p.note, p.slot.Time)
	void := &protocol.Void{Slot: p.slot, Note: s.noteFor(p)}
	// It was taken, or has locked money, so it must end even if its key has since become too old, or the disks are short.
	if p.unattended || p.keeping >= writing && !p.awaitsRow || p.locksLeft && p.saved == nil {
		void.Deadline = min(cmp.Or(p.slot.Time, s.now), s.now)
	}
	if p.endsAgain || s.toldRefunded(p.slot) {
		s.home.VoidAgain(s.now, void, p.ticket().reply(s.voided))
	} else {
		s.home.Request(void, p.ticket().reply(s.voided))
	}
}

func (s *Sender) voidLater(p *payment) {
	s.gate.Park(&p.place)
	s.after(voidAgain, p)
}

func (s *Sender) voided(p *payment, r *protocol.Reply) {
	if s.noteSpace(r); s.inSlot(r) {
		return
	}
	if r.Refusal == protocol.TooOld {
		s.home.Request(slots.Sure(p.slot), p.ticket().reply(s.recalled))
		return
	}
	// We cannot use this slot at all, so nothing of ours can be locked in it.
	if r.Body != nil { // Something else has filled it, for good.
		p.Failure = failure{protocol.KeyReused, s.home.Ledger.ID}
		s.sent(&protocol.Escrow{Prepare: protocol.Prepare{Slot: p.slot}, State: protocol.Voided, SettledAt: s.now}, &p.note)
		return
	}
	// An order that was taken must still end unasked. Nor may we forget Locks that have left, unless mayPredate
	// would tell a repeat of them. Its callers wait for that end, since an error would say that nothing has changed.
	// So must one that has made an attempt, and whose key a restore has left in doubt.
	if r.Refusal == protocol.Unavailable && p.previous != nil || r.Refusal == protocol.DiskFull && (p.saved != nil || p.unattended || p.keeping >= writing || p.Locked && !s.mayPredate(p)) {
		s.voidLater(p)
		return
	}
	// The slot is still free, and a repeat may find the account open, or space on the disk.
	s.drop(p, r.Refusal)
}

// recalled ends an order whose key is beyond our ledger's horizon, with what the archive has of it.
func (s *Sender) recalled(p *payment, r *protocol.Reply) {
	if e, _ := r.Body.(*protocol.Escrow); e != nil && (e.Attempt >= p.slot.Attempt || e.State == protocol.Executed) {
		s.voided(p, r)
		return
	}
	if p.saved != nil || p.unattended || p.keeping >= writing {
		// It may have been taken only after its Void was sent, or a new leader may still be fetching its archive.
		if p.recalls++; p.recalls < maxRecalls {
			s.voidLater(p)
			return
		}
		slog.Error("an order that was taken can pay nothing more, and its end cannot be told, since the ledger's archive is out of reach", "sender", p.Order.Sender, "key", p.Order.Key)
	}
	why := protocol.TooOld
	if r.Refusal == protocol.Unavailable || r.Refusal == protocol.Archived && p.slot.Time == 0 {
		why = r.Refusal
	}
	s.drop(p, why)
}

// drop forgets a payment with an error, which is no final answer.
func (s *Sender) drop(p *payment, why protocol.Refusal) {
	refusal := failure{why, s.home.Ledger.ID}.explain()
	if why == protocol.Unavailable {
		refusal.Message = customer.KeyInDoubt
	}
	s.dropWith(p, refusal)
}

func (s *Sender) dropWith(p *payment, refusal *client.Error) {
	if p.saved == nil {
		s.placed(p)
	}
	s.enter(p, ended)
	s.forget(p)
	for _, wt := range p.waiters {
		wt.tell(client.Payment{}, new(*refusal))
	}
	p.waiters = nil
}

func (s *Sender) noteSpace(r *protocol.Reply) {
	if r.Refusal == protocol.DiskFull {
		s.diskFull = s.now
	}
}

// shortOfSpace reports whether our ledger has had no space for a slot, and has yet to make an escrow some time after that.
// Time alone must not end it, since an order that locks at once is written down however short the disks are.
func (s *Sender) shortOfSpace() bool { return s.diskFull != 0 }

// inSlot acts on the attempt that a reply found in a slot, if it found one.
func (s *Sender) inSlot(r *protocol.Reply) bool {
	e, ok := r.Body.(*protocol.Escrow)
	if !ok {
		return false
	}
	n := slots.Note(e)
	// A reinstated attempt may follow one that has been voided since the restore, with a note or by the ledger with none.
	overtaken := e.State == protocol.Voided && s.Restores.Anything()
	switch {
	case n == nil && !overtaken:
	case overtaken, e.State == protocol.Refunded, e.State == protocol.Executed && e.Terms.Mode == protocol.Atomic && e.Certificate == nil, !s.Slots.Provable(e):
		// A later slot may have ended the payment, and a receipt needs its proof.
		unknown := s.payments[slots.KeyOf(&e.Slot)] == nil
		if unknown {
			s.resuming++
		}
		s.Slots.Latest(e.Find(), func(r *protocol.Reply) {
			if unknown {
				s.resuming--
			}
			if latest, ok := r.Body.(*protocol.Escrow); ok && slots.Note(latest) != nil {
				e = latest
			}
			if n := slots.Note(e); n != nil {
				s.sent(e, n)
			} else {
				s.passOver(e)
			}
		})
	default:
		s.sent(e, n)
	}
	return n != nil || overtaken
}

// wrote reports whether an escrow is the payment's present attempt, whose note we need not read since we still have it.
func (p *payment) wrote(e *protocol.Escrow) bool {
	return (p.stage == preparing || p.stage == held) && e.Attempt == p.slot.Attempt && bytes.Equal(e.Note, p.noted) && e.Terms == p.terms &&
		(e.State != protocol.Executed || e.Acceptance != nil)
}

// sent acts on the ledger's word about one of our slots.
func (s *Sender) sent(e *protocol.Escrow, n *note) {
	p := s.payments[slots.KeyOf(&e.Slot)]
	var inherited *client.Error
	if p == nil || p.saved == nil {
		inherited = s.Slots.Inherited(e, n)
	}
	switch {
	case inherited == nil && p == nil:
		s.recorded(s.take(e.Slot, *n), e, n) // From before we started.
	case inherited == nil:
		s.recorded(p, e, n)
	default:
		if delete(s.Sweep.Loose, slots.KeyOf(&e.Slot)); p != nil {
			s.release(p, nil)
			s.retract(p)
			s.dropWith(p, inherited)
		}
	}
}

func (s *Sender) recorded(p *payment, e *protocol.Escrow, n *note) {
	if e.Attempt < p.slot.Attempt && e.State != protocol.Executed || e.Attempt == p.slot.Attempt && p.stage == held && e.State == protocol.Prepared {
		return
	}
	if p.stage == preparing && (e.Slot != p.slot || e.Terms != p.terms) {
		s.retract(p) // The slot was filled before we started.
	}
	// An order whose key turns out to be another's must not get that one's outcome, as if it were its own.
	anothers := p.saved == nil && p.Order != n.Order && e.Cursor <= s.cursor
	if p.saved == nil {
		s.placed(p)
	}
	if e.Slot != p.slot {
		p.attempts++
	}
	p.setHops(n.Hops) // The slot may hold another route, from before we started.
	p.note, p.slot, p.noted = *n, e.Slot, e.Note
	if e.State != protocol.Voided && (p.terms != e.Terms || p.id == protocol.PaymentID{}) {
		s.setTerms(p, &e.Terms, e.Terms.ID())
	}
	if p.saved == nil || p.savedAt != p.attempts {
		p.saved, p.savedAt = s.Slots.Event(e, n, p.id), p.attempts
	} else {
		p.saved = s.Slots.Conclude(&p.saved.Payment, e, n)
	}
	if !anothers && !s.Restores.Forgotten(&p.saved.Payment) {
		s.home.Tell(e, p.saved)
	}
	s.answerWaiters(p)
	s.readFor(p)
	delete(s.Sweep.Loose, slots.KeyOf(&e.Slot))
	if e.State != protocol.Prepared {
		s.firstHopEnded(p)
	}
	switch e.State {
	case protocol.Prepared:
		s.held(p)
	case protocol.Refunded:
		s.refunded(p, e)
	default:
		s.end(p, e)
	}
}

// outOfTime reports whether overload has held a payment up, and might now bring it to its receiver at the last
// moment. A signature then would be in good time, and yet could be too late, so it is better to lock nothing.
func (s *Sender) outOfTime(p *payment) bool {
	return s.now.Sub(cmp.Or(p.ordered, p.place.Joined())) > admission.MaxTransit && max(p.Deadline.Sub(s.now), 0) < 2*s.gate.Lag()
}

// voidUnlessClosed leaves a new order's key free if its sender has no open account. Our ledger would void a closed one's slot.
func (s *Sender) voidUnlessClosed(p *payment) {
	if p.mustEnd() {
		s.void(p)
		return
	}
	t := p.ticket()
	s.home.IsCustomer(ledgerclient.Party{Account: p.slot.Payer}, p.slot.Payer, func(refusal protocol.Refusal) {
		switch {
		case t.stale():
		case refusal == protocol.UnknownAccount:
			s.home.Request(slots.Sure(p.slot), t.reply(s.closedRead))
		default:
			s.void(p)
		}
	})
}

// closedRead still answers the repeat of an order from before the closing.
func (s *Sender) closedRead(p *payment, r *protocol.Reply) {
	if !p.mustEnd() && (r.Refusal == protocol.NotFound || r.Refusal == protocol.UnknownAccount) {
		s.drop(p, protocol.UnknownAccount)
	} else {
		s.void(p)
	}
}

// noteFor is what the ledger is to keep with a payment's next slot.
func (s *Sender) noteFor(p *payment) []byte {
	p.Tidy = s.Sweep.Recent(s.cursor)
	p.noted = s.writer.Note(&p.note)
	return p.noted
}

// swept takes an escrow that a sweep has found.
func (s *Sender) swept(e *protocol.Escrow) {
	if (e.State == protocol.Executed || e.State == protocol.Voided) && s.EndedMeanwhile != nil {
		s.EndedMeanwhile(e)
	} else if e.State == protocol.Refunded && s.payments[slots.KeyOf(&e.Slot)] == nil {
		s.inSlot(&protocol.Reply{Body: e}) // Which looks for a slot filled since we started.
	}
}

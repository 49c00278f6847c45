package restore

import (
	"log/slog"
	"slices"
	"time"

	"example.com/relay/internal/config"
	"example.com/relay/internal/connector/trail"
	"example.com/relay/protocol"
)

// This file has the rules for one hop, which lab/models/reconcile.pml checks. Payments are put back from their first hop
// onward, so no connector pays again before it has been paid:
//
//   - Any hop that stands sends its stub to the origin, if the origin's ledger is the restored one.
//   - So does one that was refunded, and the origin then lets no repeat of its order be paid.
//   - One that is in doubt, whether frozen or refunded, shows neither. The origin holds its key, and seeks the signature.
//   - An incoming hop that stands has us reinstate the outgoing one.
//   - An outgoing hop that has executed, and that nothing pays us for, is a break.
//   - A universal incoming hop that can go no further is handed back, once its origin has disclaimed it.
//   - One that was refunded while its outgoing hop was lost is listed as in doubt.
//
// A frozen hop is not watched. Its ledger lists it, and has us look again if it pays us after all.

// slack is far more than two ledgers' times differ by, or than a command is on its way.
const slack = 10 * time.Second

// A place names one of our escrows, and which side of it we are on.
type place struct {
	ledger   string
	id       protocol.EscrowID
	incoming bool
}

// A hop is such an escrow, and what has been done about it.
type hop struct {
	place
	told, pointed   news // The origin has had its stub, and the slot of its first hop.
	toldRefund      bool
	unread          bool            // It could not open the stub.
	listed, refused bool            // As a break.
	holding         *protocol.Break // By which it keeps the restored ledger shut.
	question        *question       // To its origin, at the last look.
}

// news is what an origin has been told of a hop.
type news struct{ held, executed bool }

// first reports whether an escrow's present state is yet to be told, and notes that it now is.
func (n *news) first(e *protocol.Evidence) (untold bool) {
	told := &n.held
	if e.State == protocol.Executed {
		told = &n.executed
	}
	untold, *told = !*told, true
	return untold
}

// stands reports whether an escrow has executed, or still may.
func stands(e *protocol.Evidence) bool {
	return e != nil && (e.State == protocol.Executed || e.State == protocol.Prepared && !e.InDoubt)
}

// underWay reports whether an escrow is held, and will end by itself.
func underWay(e *protocol.Evidence) bool { return e.State == protocol.Prepared && !e.InDoubt }

// proofOf is nil unless an escrow has executed, and its ledger still has the proof.
func proofOf(e *protocol.Evidence) *protocol.Execution {
	if e.State != protocol.Executed || e.Acceptance == nil || e.Terms.Mode == protocol.Atomic && e.Certificate == nil {
		return nil
	}
	return &protocol.Execution{Acceptance: *e.Acceptance, Certificate: e.Certificate}
}

func charterOf(e *protocol.Evidence, page *protocol.Hops) *protocol.Charter {
	for i := range page.Charters {
		if page.Charters[i].Committee.ID() == e.Terms.Committee {
			return &page.Charters[i]
		}
	}
	return nil
}

// predates reports whether an escrow is from before the restored ledger's era.
func (a *audit) predates(e *protocol.Evidence) bool { return e.PreparedAt <= a.ask.Began.Add(slack) }

// spans reports whether an escrow is universal, and was held when that era began. Its origin may claim it for a hop that was lost further on.
func (a *audit) spans(e *protocol.Evidence) bool {
	return e.Terms.Mode == protocol.Universal && e.PreparedAt <= a.ask.Began && (e.State == protocol.Prepared || a.ask.Began <= e.SettledAt)
}

func (a *audit) check(h *hop, e *protocol.Evidence, page *protocol.Hops, done func()) {
	if !a.madeUp(h) {
		a.tellDoubt(h, e)
	}
	switch {
	case !e.Terms.Valid() || e.State != protocol.Prepared && e.State != protocol.Executed:
		if !e.InDoubt {
			a.releaseKey(h)
		}
		a.tellRefund(h, e, func() { a.listIfInDoubt(h, e, done) })
	case h.incoming:
		a.checkIncoming(h, e, charterOf(e, page), done)
	case a.predates(e):
		a.checkOutgoing(h, e, charterOf(e, page), done)
	default:
		done()
	}
}

// open reads an incoming escrow's letter. The origin is nil if that fails.
func (a *audit) open(in *protocol.Evidence, leg *protocol.Leg) *config.Member {
	if origin := a.config.Network.Member(in.Route.Origin); origin != nil {
		if _, opened := a.postbox.OpenFrom(origin.Firm, &in.Escrow, leg); opened {
			return origin
		}
	}
	return nil
}

// listIfInDoubt takes a hop that has ended unpaid. If its payout was on the restored ledger, that may have executed, and every copy of the signature be lost.
func (a *audit) listIfInDoubt(h *hop, in *protocol.Evidence, done func()) {
	var leg protocol.Leg
	if !h.incoming || in.InDoubt || !a.ask.LeftInDoubt(&in.Escrow) || a.madeUp(h) || a.open(in, &leg) == nil || leg.Out.Ledger != a.ledger {
		done()
		return
	}
	payout := in.Terms.Onward(in.ID, in.Payee)
	a.list(&protocol.Break{
		Kind: protocol.InDoubt, Payment: in.Terms.ID(), Escrow: payout.On(a.ledger), Payer: in.Payee, Payee: leg.Out.Payee, Amount: leg.Out.Amount, Other: h.ledger,
	}, done)
}

// tellOrigin has the first hop put back, if that was on the restored ledger.
func (a *audit) tellOrigin(h *hop, e *protocol.Evidence, origin string, stub []byte, charter *protocol.Charter, done func()) {
	if origin != a.wallet() || len(stub) == 0 || !stands(e) || !a.predates(e) || h.ledger == a.ledger && h.incoming || !h.told.first(e) {
		done()
		return
	}
	m := &protocol.Replay{Terms: e.Terms, Stub: stub, Proof: proofOf(e), Charter: charter}
	a.replay(origin, m, done)
	if sent := a.replays[m.Tag]; sent != nil {
		sent.hop = h
	}
}

// tellRefund has an order ended again, if the restored ledger may have lost all of it. A refund that is in doubt ends nothing.
func (a *audit) tellRefund(h *hop, e *protocol.Evidence, done func()) {
	mayBeLost := h.ledger != a.ledger && a.predates(e) && a.ask.Since <= e.PreparedAt
	if e.State != protocol.Refunded || e.InDoubt || !mayBeLost || e.Route.Origin != a.wallet() || len(e.Route.Stub) == 0 || h.toldRefund {
		done()
		return
	}
	h.toldRefund = true
	a.replay(a.wallet(), &protocol.Replay{Terms: e.Terms, Stub: e.Route.Stub, Refunded: true}, done)
}

// pointOrigin is tellOrigin for a payout with no stub that can be read. If the backup has its incoming
// escrow, which may be nil, that is frozen until its payer speaks for it, and a wallet does so only when it is asked.
func (a *audit) pointOrigin(h *hop, out *protocol.Evidence, ledger string, in *protocol.Evidence, done func()) {
	frozen := in != nil && ledger == a.ledger && in.InDoubt && in.Terms.Mode == protocol.Universal
	if !frozen || a.wallet() == "" || a.config.Network.Is(in.Payer, config.Connector) || !stands(out) || !h.pointed.first(out) {
		done()
		return
	}
	a.replay(a.wallet(), &protocol.Replay{Terms: out.Terms, First: &in.Slot, Proof: proofOf(out)}, done)
}

func (a *audit) checkIncoming(h *hop, in *protocol.Evidence, charter *protocol.Charter, done func()) {
	var leg protocol.Leg
	origin := a.open(in, &leg)
	opened := origin != nil
	if (!opened || len(in.Route.Stub) == 0) && !a.madeUp(h) {
		a.untraced.paidIn(h.ledger, in)
	}
	affected := h.ledger == a.ledger || leg.Out.Ledger == a.ledger || a.spans(in)
	switch {
	case !opened && in.State == protocol.Executed: // It has no letter, or we have lost the key to that.
		a.traceIncoming(h, in, done)
		return
	case !opened || !affected && origin.Name != a.wallet():
		done()
		return
	case underWay(in):
		a.watch(h)
	}
	a.tellOrigin(h, in, origin.Name, in.Route.Stub, charter, func() {
		if !stands(in) || !affected || !a.reaches(leg.Out.Ledger) {
			done()
			return
		}
		a.payOnward(h, in, &leg, charter, done)
	})
}

// payOnward puts back the outgoing hop of an incoming one that stands.
func (a *audit) payOnward(h *hop, in *protocol.Evidence, leg *protocol.Leg, charter *protocol.Charter, done func()) {
	to, slot := leg.Out, in.Terms.Onward(in.ID, in.Payee)
	a.find(to.Ledger, slot.On(to.Ledger), in.Terms.Deadline, func(out *protocol.Evidence, _ *protocol.Hops) {
		a.freeIfStuck(h, in, out)
		ours := out != nil && out.Terms == in.Terms && out.Payee == to.Payee && out.Amount == to.Amount
		m := &protocol.Reinstate{Proof: proofOf(in), Charter: charter, Prepare: protocol.Prepare{
			Slot: slot, Payee: to.Payee, Amount: to.Amount, Terms: in.Terms, Expiry: to.Expiry, Route: in.Route.Rest(),
		}}
		// Anyone can have an escrow pay us, with a letter that asks for a fortune, and sign for it as its receiver.
		// Its payer can also put it back for less than it was. So unless our own note shows that we agreed to this one, we pay only what it buys.
		var agreed *trail.Trail
		if ours {
			agreed = a.trails.Open(&out.Escrow)
		}
		pay := func(short protocol.Amount) {
			m.Short = short
			a.reinstate(h, in, onward{to.Ledger, out, ours, agreed}, m, done)
		}
		if agreed == nil || in.Amount < agreed.Amount {
			a.shortfall(h.ledger, in, to, pay)
		} else {
			pay(0)
		}
	})
}

// onward is what an incoming hop's onward slot has.
type onward struct {
	ledger string
	escrow *protocol.Evidence // Nil if it is empty.
	ours   bool               // It is what the letter asks for.
	agreed *trail.Trail       // Our note in it, or nil.
}

// reinstate sends the command for an onward slot, if that needs it.
func (a *audit) reinstate(h *hop, in *protocol.Evidence, to onward, m *protocol.Reinstate, done func()) {
	out, ours, agreed := to.escrow, to.ours, to.agreed
	if ours && agreed == nil && m.Short == 0 && h.ledger == a.ledger && in.State == protocol.Executed && a.predates(in) && a.ask.Began <= in.SettledAt {
		// Its payout has no note, so we may have looked for this escrow before it was put back.
		a.list(&protocol.Break{Kind: protocol.Untraced, Payment: in.Terms.ID(), Escrow: out.ID, Payee: out.Payer, Amount: out.Amount, Closed: true}, func() {})
	}
	needed := true
	switch {
	case in.State == protocol.Prepared:
		// An empty slot is filled, or voided, as for any escrow that has just arrived.
		needed = agreed != nil && m.Short == 0 && in.Expiry >= agreed.Expiry && out.State == protocol.Prepared && out.InDoubt
	case out != nil && !stands(out) && !out.InDoubt && (ours || out.State == protocol.Voided):
		// Its refund is final. If we have been paid for it only through the restore, the operator must know who has the money.
		if a.spans(in) || h.ledger == a.ledger && a.predates(in) && a.ask.Began <= in.SettledAt {
			a.list(&protocol.Break{Kind: protocol.Surplus, Payment: in.Terms.ID(), Escrow: in.ID, Payer: in.Payee, Amount: in.Amount, Other: h.ledger}, done)
			return
		}
		needed = false
	case m.Proof == nil:
		needed = m.Short == 0 && !stands(out) // It is held again, until the notaries repeat their verdict.
	case ours && out.State == protocol.Executed:
		// If the payment has run on into this era, the next connector may have looked too soon, and we may have a break that is now mended.
		needed = in.PreparedAt <= a.ask.Began && max(in.SettledAt, out.PreparedAt) >= a.ask.Began
	}
	if !needed {
		done()
		return
	}
	before := trail.Trail{Ledger: h.ledger, Escrow: in.ID, Payer: in.Payer, Amount: in.Amount, Expiry: in.Expiry}
	m.Note = a.trails.Seal(&before, in.Terms.ID(), m.On(to.ledger), &m.Prepare)
	a.do(to.ledger, m, func(r *protocol.Reply) {
		if r.Refusal == protocol.Expired && in.State == protocol.Executed && out != nil && out.State == protocol.Prepared {
			a.watch(h) // That ledger has lost nothing, so the escrow there runs its course.
		}
		if r.Refusal != protocol.OK && r.Refusal != protocol.Expired && m.Proof != nil {
			slog.Warn("a payout that we were paid for is not made again yet", "payment", in.Terms.ID(), "ledger", to.ledger, "amount", m.Amount, "refusal", r.Refusal)
		}
		done()
	})
}

func (a *audit) checkOutgoing(h *hop, out *protocol.Evidence, charter *protocol.Charter, done func()) {
	before := a.trails.Open(&out.Escrow)
	switch {
	case before != nil && h.ledger != a.ledger && before.Ledger != a.ledger && out.Route.Origin != a.wallet():
		done()
		return
	case underWay(out):
		a.watch(h)
	}
	if before == nil {
		a.traceOutgoing(h, out, done)
		return
	}
	a.tellOrigin(h, out, out.Route.Origin, out.Route.Stub, charter, func() {
		// A process that could not read this trail may have left a break.
		if out.Route.Origin == a.wallet() && (len(out.Route.Stub) == 0 || h.unread || h.holding != nil) {
			a.search(h, out, func(string) protocol.EscrowID { return before.Escrow }, func(ledger string, in *protocol.Evidence) {
				a.guardKey(h, out, ledger, in)
				a.pointOrigin(h, out, ledger, in, func() {})
			})
		}
		if out.State != protocol.Executed || h.ledger != a.ledger && before.Ledger != a.ledger || !slices.Contains(a.scanned(), before.Ledger) {
			done()
			return
		}
		a.find(before.Ledger, before.Escrow, out.Terms.Deadline, func(in *protocol.Evidence, _ *protocol.Hops) { a.collect(h, out, before, in, done) })
	})
}

// anew reports whether an escrow was prepared in its ledger's present era. Its payer may pay it over its refund, but that ledger has not lost it.
func (a *audit) anew(ledger string, e *protocol.Evidence) bool {
	era := a.ledgers.Of(ledger).Eras().Current()
	return era.Restored() && e.PreparedAt > max(era.Began, era.Kept.Time)
}

// collect lists a break if the incoming escrow, which may be nil, of an outgoing one that has executed will not pay us.
func (a *audit) collect(h *hop, out *protocol.Evidence, before *trail.Trail, in *protocol.Evidence, done func()) {
	if in != nil && (in.Terms != out.Terms || in.Payee != out.Payer || in.Amount < before.Amount) {
		in = nil // A repeat of the order has taken the slot, or a cheat has put less in it.
	}
	b := &protocol.Break{Payment: out.Terms.ID(), Payee: a.config.Name}
	switch lost := in == nil || in.InDoubt && !a.anew(before.Ledger, in); {
	case stands(in):
		if in.State == protocol.Prepared {
			a.watch(h)
		}
		done()
		return
	case lost && before.Ledger == a.ledger:
		b.Kind, b.Escrow, b.Payer, b.Amount, b.Other = protocol.Unpaid, before.Escrow, before.Payer, before.Amount, h.ledger
		b.Payout = out.ID
	case !lost && h.ledger == a.ledger && in.SettledAt >= a.ask.Kept:
		b.Kind, b.Escrow, b.Amount, b.Other = protocol.Stranded, out.ID, out.Amount, before.Ledger
	default:
		done() // Another ledger has lost it and will ask in turn, or it expired before this one was down.
		return
	}
	if h.listed {
		done()
		return
	}
	list := func() {
		a.tryToList(b, func(refusal protocol.Refusal) {
			switch {
			case refusal == protocol.AlreadyExecuted:
			case refusal == protocol.OK:
				h.listed = true
				a.debtorOf(a.ledger).list(b)
			case h.refused: // Nobody is going to pay it.
				a.trader.Unpaid(a.ledger, b, "will not list this as a break")
			default: // It may have been put back since we looked.
				h.refused = true
				a.watch(h)
			}
			done()
		})
	}
	// The hops before the lost one may still be held. Their origin must claim them before the ledger opens, and they are handed back.
	if b.Kind == protocol.Unpaid && out.Terms.Mode == protocol.Universal && !h.told.executed && len(out.Route.Stub) > 0 && a.config.Network.Is(out.Route.Origin, config.Wallet) {
		a.replay(out.Route.Origin, &protocol.Replay{Terms: out.Terms, Stub: out.Route.Stub, Proof: proofOf(out)}, list)
	} else {
		list()
	}
}

// takeBack withdraws the breaks that we have listed on another ledger for payouts which the restored one has now lost.
// On the restored one, it takes up those that keep it shut.
func (a *audit) takeBack(ledger string, after protocol.Hash) {
	a.do(ledger, &protocol.GetBreaks{After: after}, func(r *protocol.Reply) {
		page, ok := r.Body.(*protocol.Breaks)
		if !ok || len(page.Breaks) == 0 {
			return
		}
		checks := join(func() {
			if page.More {
				a.takeBack(ledger, page.Breaks[len(page.Breaks)-1].ID())
			}
		})
		for _, b := range page.Breaks {
			if ledger == a.ledger {
				a.resumeKey(b)
				continue
			}
			if b.Kind != protocol.Unpaid || b.Closed || b.Other != a.ledger {
				continue
			}
			done := checks.part()
			a.find(a.ledger, b.Payout, max(page.Kept, 1), func(out *protocol.Evidence, _ *protocol.Hops) {
				if b.Closed = !stands(out) || out.Terms.ID() != b.Payment; b.Closed {
					a.do(ledger, &b, func(*protocol.Reply) { done() })
				} else {
					done()
				}
			})
		}
		checks.end()
	})
}

func (a *audit) list(b *protocol.Break, done func()) {
	a.tryToList(b, func(protocol.Refusal) { done() })
}

func (a *audit) tryToList(b *protocol.Break, done func(protocol.Refusal)) {
	a.do(a.ledger, b, func(r *protocol.Reply) {
		if r.Refusal != protocol.OK && r.Refusal != protocol.AlreadyExecuted && r.Refusal != protocol.NotFound {
			slog.Error("a restored ledger will not list a break", "ledger", a.ledger, "payment", b.Payment, "amount", b.Amount, "refusal", r.Refusal)
		}
		done(r.Refusal)
	})
}

package connector

import (
	"bytes"
	"log/slog"
	"maps"
	"slices"

	"example.com/relay/internal/flow"
	"example.com/relay/internal/ledgerclient"
	"example.com/relay/protocol"
)

// A ledger that is restored from a backup holds escrows again that it showed as settled, and has lost others. No change says so.
// So at a setback nothing that it has shown counts until it shows it again. What only saved us work is forgotten, as at a start.
// What stands for money on another ledger is kept, and is called unshown. So is the proof of a lie: a liar must not shed either.

// startAfresh forgets what a ledger has shown, and has claims made there as on one that we have only now come to watch.
func (vs *venues) startAfresh(now protocol.Instant, v *venue) {
	slog.Warn("a ledger may have lost changes, so its escrows are read again", "ledger", v.ledger.Ledger.ID)
	last := v.reading
	v.reading = newReading()
	if vs.backlog() > maxQueued { // The last reading may still be using that memory.
		v.recovered, v.sought = last.recovered, last.sought
	}
	if v.chosen || last.shown != 0 {
		v.shown = now
	}
	for _, q := range v.claims {
		q.read = bookmark{}
	}
	v.poll.after, v.poll.covered = 0, false
}

// A reading is all that a venue has learnt from its ledger's stream, since we started or it was last set back.
type reading struct {
	rebuilt bool   // We have seen every escrow that was held when it began,
	older   uint64 // but for some that only pay us, up to this cursor.
	// The memory that its older escrows have taken: in being taken up, and in being sought where we do not trade.
	recovered, sought flow.Room
	skipped           protocol.Instant // When the oldest universal one that did not fit there was prepared, or zero.
	// oldestSought is when the oldest escrow that we have sought on other ledgers was prepared, or zero.
	oldestSought protocol.Instant
	// The universal escrows that pay us here, and the last to have settled, in two generations.
	held    map[protocol.EscrowID]*heldEscrow
	settled [2]map[protocol.EscrowID]bool
	// shown is when we began to claim here, if that was after the start: at a setback, or when a ledger where
	// we do not trade first showed an escrow that we may have to claim. Otherwise it is zero.
	shown protocol.Instant
}

func newReading() reading { return reading{held: map[protocol.EscrowID]*heldEscrow{}} }

// backlog is how much waits for any ledger to be read, or to have room for a request.
func (vs *venues) backlog() (n int) {
	for _, v := range vs.watched() {
		n += len(v.waiting) + v.ledger.Queued()
	}
	return n
}

// setBack doubts all that a ledger has shown, until it has shown it again.
func (c *Connector) setBack(a *account) {
	a.readBefore = a.readBefore || a.rebuilt
	c.venues.startAfresh(c.now, &a.venue)
	clear(a.outgoing)
	for _, f := range c.forwards {
		if f.from == a && !f.advance.Unbacked() {
			f.unshown = true
			c.consents.forget(f.consent)
			f.consent = nil
		}
	}
	a.owed.reopen(&a.received)
	for _, d := range a.owed {
		d.unshown = true
	}
	a.doubted, a.takings.due = true, true
}

// shownAgain takes an incoming escrow that is held in a forward's slot. A restored ledger may have given the ID to another.
func (c *Connector) shownAgain(f *forward, a *account, e *protocol.Escrow) {
	if !f.unshown || f.from != a || f.in.Terms != e.Terms || f.in.Amount != e.Amount || f.in.Expiry != e.Expiry {
		return
	}
	f.unshown, f.in.State = false, protocol.Prepared
	c.standBehind(f)
}

// askAfterUnshown asks a ledger about each incoming escrow that it has not shown again, once it has shown all that it holds.
// Its silence proves nothing: an escrow that settles before its turn in the stream is shown only later.
func (c *Connector) askAfterUnshown(a *account) {
	if !a.doubted || !a.ledger.Complete() || a.asking > 0 { // Or a liar could pile up questions.
		return
	}
	a.doubted = false
	var unshown []*forward
	for _, f := range c.forwards {
		if f.from == a && f.unshown && f.in.State != gone {
			unshown = append(unshown, f)
		}
	}
	slices.SortFunc(unshown, func(x, y *forward) int { return bytes.Compare(x.key[:], y.key[:]) })
	for _, f := range unshown {
		c.askAfter(a, protocol.Probe{Escrow: f.in.ID, Payment: f.in.Terms.ID()}, f)
	}
	for _, id := range slices.SortedFunc(maps.Keys(a.owed), func(x, y protocol.EscrowID) int { return bytes.Compare(x[:], y[:]) }) {
		if d := a.owed[id]; d.unshown {
			c.askAfter(a, protocol.Probe{Escrow: id, Payment: d.payment}, nil)
		}
	}
}

// askAfter acts on a ledger's word of one incoming escrow. Its forward, if it has one, may have left a debt by then.
func (c *Connector) askAfter(a *account, m protocol.Probe, f *forward) {
	a.asking++
	a.ledger.DoFor(c.now, ledgerclient.Party{Member: a.name()}, &m, func(r *protocol.Reply) {
		a.asking--
		if s, ok := r.Body.(*protocol.Sighting); ok {
			if f != nil && f.unshown {
				c.sighted(f, stateOf(s, c.config.Name, f.in.Amount))
			}
			if d := a.owed[m.Escrow]; d != nil && d.unshown && d.payment == m.Payment {
				c.closeDebt(a, m.Escrow, stateOf(s, c.config.Name, d.amount))
			}
		}
		c.askAfterUnshown(a)
	})
}

func stateOf(s *protocol.Sighting, payee string, amount protocol.Amount) protocol.State {
	if !s.Found || s.Payee != payee || s.Amount != amount {
		return gone
	}
	return s.State
}

// sighted takes the state of an unshown forward's incoming escrow. If it is held, the stream has yet to show it.
func (c *Connector) sighted(f *forward, state protocol.State) {
	if state != protocol.Prepared {
		f.in.State = state
		f.leave(&c.room)
		c.doubts.incomingSettled(c.now, f)
	}
}

// closeDebt stops waiting for an escrow unless it is held, and writes it off if we have paid out and it has not paid us.
func (c *Connector) closeDebt(a *account, id protocol.EscrowID, state protocol.State) {
	if state == protocol.Prepared {
		return
	}
	d := a.owed[id]
	delete(a.owed, id)
	delete(a.traced, id)
	switch {
	case d.paidOn == nil:
	case state == protocol.Executed:
		a.receive(id, d)
	default:
		c.writeOff(a, id, d, state)
	}
}

// writeOff takes an escrow off what we have received, and the whole payment off the books if the outgoing ledger has lost it too.
// Otherwise one that is gone is reported. One that has expired is found by its claim, or by checkForLoss.
func (c *Connector) writeOff(a *account, id protocol.EscrowID, d *debt, state protocol.State) {
	if a.writtenOff.Get(debtKey{id, d.payment}) {
		return
	}
	a.writtenOff.Put(debtKey{id, d.payment}, true)
	d.earned.undo()
	a.writingOff++
	decide := func(stands bool) {
		a.writingOff--
		if !stands {
			d.earned.cancel()
			return
		}
		p := c.keepUnpaid(d)
		p.count(true)
		p.lostOn(a, id)
		if state == gone {
			c.reportGone(a, id, d.payment, d.amount)
		}
	}
	if d.paidOn.left() {
		decide(true)
		return
	}
	d.paidOn.ledger.DoFor(c.now, ledgerclient.Party{Member: a.name()}, &protocol.Find{Payer: c.config.Name, Key: d.onward}, func(r *protocol.Reply) {
		out, _ := r.Body.(*protocol.Escrow)
		answered := r.Refusal == protocol.OK || r.Refusal == protocol.NotFound
		decide(!answered || d.standsIn(out))
	})
}

// A debtKey names the payment too, since a restored ledger may give an escrow's ID to another.
type debtKey struct {
	escrow  protocol.EscrowID
	payment protocol.PaymentID
}

// standsIn reports whether an onward slot still has a debt's payment. If it is held again, the same verdict will execute it.
func (d *debt) standsIn(out *protocol.Escrow) bool {
	return out != nil && out.Terms.ID() == d.payment && (out.State == protocol.Prepared || out.State == protocol.Executed)
}

// received has the latest debts that one ledger has paid, in two generations, since a restore may take them back.
type received [2]map[protocol.EscrowID]*debt

// maxReceived is the size of a generation. Each is asked about at a setback, and both together do not swamp a ledger.
const maxReceived = maxQueued / 2

func (r *received) add(id protocol.EscrowID, d *debt) {
	if r[0] == nil || len(r[0]) == maxReceived {
		r[0], r[1] = map[protocol.EscrowID]*debt{}, r[0]
	}
	r[0][id] = d
}

// receive remembers a debt that has been paid, in memory and on disk.
func (a *account) receive(id protocol.EscrowID, d *debt) {
	a.received.add(id, d)
	a.writtenOff.Delete(debtKey{id, d.payment})
	if !d.written {
		d.written = true
		a.takings.write(id, d)
	}
}

// received remembers a forward whose incoming escrow has paid us, if this run has booked it.
func (f *forward) received(due *receivable) {
	if due != nil {
		f.from.receive(f.in.ID, f.debt(&f.to.venue, due))
	}
}

func (f *forward) debt(paidOn *venue, earned *receivable) *debt {
	return &debt{payment: f.in.Terms.ID(), amount: f.in.Amount, onward: f.slot().Key, paidOn: paidOn, earned: earned}
}

// reopen makes debts again of what a ledger has paid, until it says that it still has.
func (o owed) reopen(r *received) {
	if len(o) >= maxOutgoing {
		return
	}
	for _, generation := range r {
		for id, d := range generation {
			if o[id] == nil {
				o[id] = d
			}
		}
	}
	*r = received{}
}

// gone is the state of a forward's incoming escrow that its ledger has lost.
const gone = protocol.Voided

// redoLost takes up the forwards whose outgoing escrows a ledger no longer shows, as a start would.
// They would wait for ever for those to settle. Either way the slot is looked at first, in case it is filled after all.
func (c *Connector) redoLost(to *account) {
	var lost []*forward
	for key, f := range c.forwards {
		if f.to == to && f.allotment != nil && to.outgoing[key] == nil {
			lost = append(lost, f)
		}
	}
	slices.SortFunc(lost, func(x, y *forward) int { return bytes.Compare(x.key[:], y.key[:]) })
	for _, f := range lost {
		if f.hold != nil { // Its Prepare is sent again.
			f.rememberUnanswered()
			continue
		}
		if f.advance.Unbacked() || f.givenUp() {
			c.giveUp(f, protocol.LedgerSlow) // Nothing may pay us for it, or we had refused it.
			continue
		}
		if f.adopted == nil || f.adopted.payment == f.in.Terms.ID() && f.adopted.amount == f.leg.Out.Amount {
			f.remember()
		}
		c.endAllotment(f, false)
		f.adopted = nil
		to.findOnward(&c.now, &f.in, func(out *protocol.Escrow) { c.redo(f, out) })
	}
}

// redo acts on what a lost forward's slot has. If the incoming escrow is not held, a start would know nothing of it, so we forget it.
// We must not void the slot: a repeat of the order needs it, and so does this escrow if its ledger shows it again.
func (c *Connector) redo(f *forward, out *protocol.Escrow) {
	switch {
	case c.found(f, out):
	case f.allotment != nil: // The stream has shown the slot filled since.
	case f.unshown || f.in.State != protocol.Prepared:
		c.untrack(f)
	default:
		c.resume(f)
	}
}

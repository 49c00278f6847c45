package connector

import (
	"log/slog"
	"slices"

	"example.com/relay/internal/flow"
	"example.com/relay/internal/ledgerclient"
	"example.com/relay/protocol"
)

// A restore of the outgoing ledger may lose a payout and leave us its incoming escrow. We report that, and do not pay again:
// the incoming ledger may be restored next, and we would have paid for nothing.
// It may also hold again a universal payout that was declined, for which we have handed back the incoming escrow. If that is
// then accepted, we report the loss.

// maxPayouts is how many of a ledger's latest payouts we remember at most, and half of it at least.
const maxPayouts = maxQueued

// payouts are those that we have made on one ledger. Each list has the oldest first.
type payouts struct {
	latest  []*payout
	spared  []*payout        // Booked ones from before the latest.
	doubted []*payout        // They outlast the latest, since they may have long to wait. Some have been dismissed since.
	due     protocol.Instant // When the next of those closes, or zero.

	declined flow.Recent[protocol.Hash, *payout] // Those of the latest that were declined, by their keys.
}

// A payout is what we need to ask about an outgoing escrow, and to say who is owed it.
type payout struct {
	from, to *account
	payment  protocol.PaymentID
	in       protocol.EscrowID
	received protocol.Amount
	out      protocol.Hop
	key      protocol.Hash // Of the onward slot.
	// Until it closes, a restore of the incoming ledger could have us forward it again. An operator who had paid it by hand would have paid twice.
	closes protocol.Instant

	waiting          bool // For it to close.
	asking, askAgain bool
	oldest           bool // It was the oldest that we remembered at a setback.
	reported         bool

	earned   *receivable // What has been booked for it, if anything.
	unbooked bool        // Its forward never saw it execute.
	declined bool        // Its forward saw it refunded before its expiry.
}

// A LostPayout is one that its ledger no longer has and will no longer take, though the incoming escrow has paid us.
type LostPayout struct {
	Payment protocol.PaymentID
	protocol.Hop
}

// remember keeps the payout of a forward whose slot was filled as its letter says.
func (f *forward) remember() {
	ps := &f.to.payouts
	if len(ps.latest) == maxPayouts {
		ps.forgetOlder()
	}
	if p := ps.declined.Get(f.key); f.payout == nil && p != nil && p.payment == f.in.Terms.ID() {
		f.payout = p // It has been forwarded again, and must be booked once.
	}
	if f.payout == nil { // However often it is remembered, it must be reported once.
		f.payout = &payout{
			from: f.from, to: f.to, payment: f.in.Terms.ID(), in: f.in.ID, received: f.in.Amount,
			out: f.leg.Out, key: f.key, closes: max(f.in.Terms.Deadline, f.leg.Out.Expiry), unbooked: true,
		}
	}
	ps.latest = append(ps.latest, f.payout)
}

// forgetOlder drops the older half of the latest. It spares as many booked ones as the newer half lacks, since a receiver can decline any number for nothing.
func (ps *payouts) forgetOlder() {
	const half = maxPayouts / 2
	unbooked := func(p *payout) bool { return p.unbooked }
	older := slices.DeleteFunc(slices.Concat(ps.spared, ps.latest[:half]), unbooked)
	ps.latest = slices.Delete(ps.latest, 0, half)
	lacking := half - len(slices.DeleteFunc(slices.Clone(ps.latest), unbooked))
	ps.spared = slices.Delete(older, 0, max(0, len(older)-lacking))
}

// all has the oldest first.
func (ps *payouts) all() []*payout { return slices.Concat(ps.spared, ps.latest) }

// rememberUnanswered keeps a payout whose Prepare has had no answer. Its ledger may have taken it, paid it and lost it, all unheard.
func (f *forward) rememberUnanswered() {
	if f.hold != nil && f.payout == nil && !f.advance.Unbacked() {
		f.remember()
	}
}

// rememberDeclined keeps a universal payout if it was refunded before its expiry, since a backup may have it as held.
func (f *forward) rememberDeclined(out *protocol.Escrow) {
	ours := out.Payee == f.leg.Out.Payee && out.Amount == f.leg.Out.Amount
	if ours && out.Terms.Mode == protocol.Universal && out.State == protocol.Refunded && out.SettledAt < out.Expiry {
		f.remember()
		f.to.payouts.declined.Size = maxPayouts
		f.to.payouts.declined.Put(f.key, f.payout)
		f.payout.declined = true
		f.payout.closes = max(f.payout.closes, f.in.Expiry) // Until then, a restore of the incoming ledger could let us claim.
	}
}

// doubtPayouts has a ledger that has been read again asked whether it still has our payouts.
func (c *Connector) doubtPayouts(to *account) {
	ps := &to.payouts
	ps.doubted = slices.DeleteFunc(ps.doubted, func(p *payout) bool { return !c.inDoubt(p) })
	seen := map[debtKey]bool{} // One that was forwarded again is remembered twice, and must be reported once.
	for i, p := range ps.all() {
		earlier := c.doubtedPayouts[p.key]
		if id := (debtKey{p.in, p.payment}); !seen[id] {
			seen[id] = true
			if !p.reported && (earlier == nil || earlier.payment != p.payment) {
				p.oldest, c.doubtedPayouts[p.key] = i == 0 || i == len(ps.spared) && p.unbooked, p
				ps.doubted = append(ps.doubted, p)
			}
		}
	}
	if extra := len(ps.doubted) - 2*maxPayouts; extra > 0 {
		slog.Error("too many payouts are in doubt, so the oldest will not be checked", "ledger", to.ledger.Ledger.ID, "payouts", extra)
		for _, p := range ps.doubted[:extra] {
			c.dismiss(p)
		}
		ps.doubted = slices.Delete(ps.doubted, 0, extra)
	}
	for _, p := range ps.doubted {
		c.review(p)
	}
}

// reviewPaidBy looks again at the doubted payouts whose incoming ledger has been read again.
func (c *Connector) reviewPaidBy(from *account) {
	for _, v := range c.venues.all {
		for _, p := range c.accounts[v.ledger.Ledger.ID].payouts.doubted {
			if p.from == from {
				c.review(p)
			}
		}
	}
}

// reviewClosed looks at the doubted payouts that have closed since it last did.
func (c *Connector) reviewClosed() {
	for _, v := range c.venues.all {
		ps := &c.accounts[v.ledger.Ledger.ID].payouts
		if ps.due != 0 && ps.due <= c.now {
			ps.due = 0
			for _, p := range ps.doubted {
				if p.waiting {
					c.review(p)
				}
			}
		}
		if ps.due != 0 {
			c.out.WakeAt(ps.due)
		}
	}
}

func (c *Connector) inDoubt(p *payout) bool { return p != nil && c.doubtedPayouts[p.key] == p }

func (c *Connector) dismiss(p *payout) {
	if c.inDoubt(p) {
		delete(c.doubtedPayouts, p.key)
	}
}

// review reads a doubted payout's slot once it has closed, and then its incoming escrow. One that has a forward is reviewed when that ends.
func (c *Connector) review(p *payout) {
	if !c.inDoubt(p) {
		return
	}
	p.waiting = c.now < p.closes
	party := ledgerclient.Party{Member: p.to.name()} // We ask on that ledger's word, so on both ledgers it takes its own turn.
	switch ps := &p.to.payouts; {
	case p.waiting:
		if ps.due == 0 || p.closes < ps.due {
			ps.due = p.closes
		}
	case c.forwards[p.key] != nil, !p.to.rebuilt:
	case p.asking:
		p.askAgain = true
	case p.to.ledger.Queued(party.Member) <= 3*maxPayouts: // Only a liar passes that.
		c.askAfterPayout(p, party)
	}
}

func (c *Connector) askAfterPayout(p *payout, party ledgerclient.Party) {
	p.asking = true
	answered := func() {
		again := p.askAgain
		p.asking, p.askAgain = false, false
		if again {
			c.review(p)
		}
	}
	p.to.ledger.DoFor(c.now, party, &protocol.Find{Payer: c.config.Name, Key: p.key}, func(r *protocol.Reply) {
		out, _ := r.Body.(*protocol.Escrow)
		ours := out != nil && out.Terms.ID() == p.payment
		executed := ours && out.State == protocol.Executed
		switch {
		case p.askAgain, r.Refusal != protocol.OK && r.Refusal != protocol.NotFound:
		case ours && out.State == protocol.Prepared: // Its end brings a review.
		case executed && !(p.declined && p.unbooked):
			c.dismiss(p)
		default:
			p.from.ledger.DoFor(c.now, party, &protocol.Probe{Escrow: p.in, Payment: p.payment}, func(r *protocol.Reply) {
				if s, ok := r.Body.(*protocol.Sighting); ok && !p.askAgain {
					c.comparePayout(p, executed, stateOf(s, c.config.Name, p.received))
				}
				answered()
			})
			return
		}
		answered()
	})
}

// comparePayout acts on the incoming escrow of a payout that is missing, or that has executed though it was declined.
func (c *Connector) comparePayout(p *payout, executed bool, incoming protocol.State) {
	switch {
	case !c.inDoubt(p):
	case c.forwards[p.key] != nil, incoming == protocol.Prepared, !p.from.rebuilt, !p.to.rebuilt: // The end of each brings a review.
	case !executed && incoming == protocol.Executed:
		c.reportLostPayout(p)
	case executed && p.unbooked:
		c.bookRevived(p, incoming == protocol.Executed)
	default:
		c.dismiss(p)
	}
}

func (c *Connector) reportLostPayout(p *payout) {
	c.dismiss(p)
	p.reported = true
	c.strike(p)
	slog.Error("a restore has lost a payout for which we have been paid", "payment", p.payment,
		"ledger", p.out.Ledger, "payee", p.out.Payee, "amount", p.out.Amount, "paid_on", p.from.ledger.Ledger.ID)
	if p.oldest {
		slog.Error("that is the oldest payout that is remembered, so there may be earlier ones", "ledger", p.out.Ledger)
	}
	c.out.Notify(LostPayout{p.payment, p.out})
}

// bookRevived books a declined payout that has executed after all. It is a loss unless we could still claim for it.
func (c *Connector) bookRevived(p *payout, claimed bool) {
	c.dismiss(p)
	from := p.from.ledger.Ledger.ID
	p.to.unpaid.supersede(p.key) // A second forward may have booked it as a loss.
	p.earned, p.unbooked = c.book(direction{from, p.out.Ledger}, p.received, p.out.Amount), false
	p.earned.close(claimed)
	d := &debt{payment: p.payment, amount: p.received, onward: p.key, paidOn: &p.to.venue, earned: p.earned}
	if claimed {
		p.from.receive(p.in, d)
		return
	}
	p.reported = true
	c.keepUnpaid(d).lostOn(p.from, p.in)
	c.report(p.from, p.in, Loss{p.payment, from, p.received, p.out.Ledger + " has executed a payout that it had refunded, as after a restore from a backup"})
}

package connector

import (
	"log/slog"
	"slices"

	"example.com/relay/internal/ledgerclient"
	"example.com/relay/protocol"
)

// A restore of the outgoing ledger may lose a payout and leave us its incoming escrow. We make it again only if that escrow has come
// through a setback of its own ledger. Otherwise that ledger may be restored next, and we would have paid for nothing. The rest we report.
// Nothing here can pay twice, since every payout for one incoming escrow goes into the same slot.

// maxPayouts is how many of a ledger's latest payouts we remember at most, and half of it at least.
const maxPayouts = maxQueued

// A payout is what we need to make an outgoing escrow again. The incoming ledger drops the letters when its escrow executes.
type payout struct {
	in       protocol.Escrow
	from, to *account
	leg      protocol.Leg
	place    place
	key      protocol.Hash // Of the onward slot.
	booked   bool          // It has executed once, and is in the earnings.

	asking, askAgain bool
	tried            bool // We have made it again since its ledger's last setback.
	reported         bool
}

// A LostPayout is one that its ledger no longer has, though the incoming escrow has paid us.
type LostPayout struct {
	Payment protocol.PaymentID
	protocol.Hop
}

// remember keeps the payout of a forward whose slot was filled as its letter says.
func (c *Connector) remember(f *forward, booked bool) {
	to := f.to
	if len(to.payouts) == maxPayouts {
		for _, p := range to.payouts[:maxPayouts/2] {
			c.dismiss(p)
		}
		to.payouts = slices.Delete(to.payouts, 0, maxPayouts/2)
	}
	p := &payout{in: f.in, from: f.from, to: to, leg: f.leg, place: f.place, key: f.key, booked: booked}
	if !p.in.Route.Valid() { // Only a lying ledger shows one.
		p.in.Route.Letters = nil
	}
	to.payouts = append(to.payouts, p)
}

// doubtPayouts asks a ledger that has been read again whether it still has our payouts.
func (c *Connector) doubtPayouts(to *account) {
	for _, p := range to.payouts {
		if earlier := c.doubtedPayouts[p.key]; earlier != nil && earlier.in.Terms == p.in.Terms {
			p.booked, p.reported = p.booked || earlier.booked, earlier.reported
		}
		p.tried, c.doubtedPayouts[p.key] = false, p
	}
	for _, p := range to.payouts {
		c.review(p)
	}
}

// reviewPaidBy looks again at the doubted payouts whose incoming ledger has been read again.
func (c *Connector) reviewPaidBy(from *account) {
	for _, v := range c.venues.all {
		for _, p := range c.accounts[v.ledger.Ledger.ID].payouts {
			if p.from == from {
				c.review(p)
			}
		}
	}
}

func (c *Connector) dismiss(p *payout) {
	if c.doubtedPayouts[p.key] == p {
		delete(c.doubtedPayouts, p.key)
	}
}

// review reads a doubted payout's slot, and then its incoming escrow. One that has a forward is reviewed when that ends.
func (c *Connector) review(p *payout) {
	if p == nil || c.doubtedPayouts[p.key] != p || c.forwards[p.key] != nil || !p.to.rebuilt {
		return
	}
	if p.asking {
		p.askAgain = true
		return
	}
	party := ledgerclient.Party{Member: p.to.name()} // We ask on that ledger's word, so on both ledgers it takes its own turn.
	if p.to.ledger.Queued(party.Member) > 2*maxPayouts {
		return // Only a liar reaches that.
	}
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
		ours := out != nil && out.Terms == p.in.Terms
		switch {
		case r.Refusal != protocol.OK && r.Refusal != protocol.NotFound, ours && out.State == protocol.Prepared:
		case ours && out.State == protocol.Executed && !p.askAgain:
			c.dismiss(p)
		case !p.askAgain:
			p.from.ledger.DoFor(c.now, party, &protocol.Probe{Escrow: p.in.ID, Payment: p.in.Terms.ID()}, func(r *protocol.Reply) {
				if s, ok := r.Body.(*protocol.Sighting); ok && !p.askAgain {
					c.payoutMissing(p, out == nil, stateOf(s, c.config.Name, p.in.Amount))
				}
				answered()
			})
			return
		}
		answered()
	})
}

// payoutMissing acts on the incoming escrow of a payout that its slot does not have.
func (c *Connector) payoutMissing(p *payout, slotEmpty bool, incoming protocol.State) {
	survived := p.from.readBefore && p.in.PreparedAt <= p.from.shown
	switch {
	case c.forwards[p.key] != nil, incoming == protocol.Prepared, !p.from.rebuilt: // The end of each brings a review.
	case incoming != protocol.Executed:
		c.dismiss(p)
	case survived && slotEmpty && !p.tried && c.now < p.in.Terms.Deadline && len(p.in.Route.Letters) > 0:
		c.payAgain(p)
	case !p.reported:
		c.reportLostPayout(p)
	}
}

// payAgain judges nothing: we agreed to this payment and have been paid for it, and a ledger that was just restored counts as slow.
func (c *Connector) payAgain(p *payout) {
	slog.Warn("making a payout again that a restore has lost", "payment", p.in.Terms.ID(), "ledger", p.leg.Out.Ledger)
	p.tried, p.reported = true, false
	f := &forward{in: p.in, from: p.from, leg: p.leg, place: p.place, booked: p.booked}
	f.in.State = protocol.Executed
	c.track(f, p.to)
	c.payOut(f, f.onward(), true)
}

func (c *Connector) reportLostPayout(p *payout) {
	p.reported = true
	out := p.leg.Out
	// Until open_until we may yet make it again, so an operator who paid it sooner could pay twice.
	slog.Error("a restore has lost a payout for which we have been paid: do not pay it by hand before open_until",
		"payment", p.in.Terms.ID(), "ledger", out.Ledger, "payee", out.Payee,
		"amount", out.Amount, "paid_on", p.from.ledger.Ledger.ID, "open_until", max(p.in.Terms.Deadline, out.Expiry).Time())
	if p == p.to.payouts[0] {
		slog.Error("that is the oldest payout that is remembered, so there may be earlier ones", "ledger", out.Ledger)
	}
	c.out.Notify(LostPayout{p.in.Terms.ID(), out})
}

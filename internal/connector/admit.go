package connector

import (
	"example.com/relay/internal/config"
	"example.com/relay/internal/connector/liquidity"
	"example.com/relay/protocol"
)

// In universal mode our escrow outlasts the deadline by the later hops' gaps. Up
// to this many are taken to be fair, and any more counts as the receiver's time.
const onwardGaps = protocol.MaxHops - 2

// request describes a payment to a pool. Names that are not in the directory
// all count as one, so that inventing them gains nothing.
func (c *Connector) request(origin string, terms *protocol.Terms, leg *protocol.Leg) liquidity.Request {
	network := c.config.Network
	r := liquidity.Request{Origin: origin, Sender: leg.Sender, Receiver: leg.Receiver, Amount: leg.Out.Amount, Prompt: terms.Prompt}
	if network.Ledger(leg.Destination) != nil {
		r.Destination = leg.Destination
	}
	if network.Is(leg.Out.Payee, config.Connector) {
		r.NextHop = leg.Out.Payee
	}
	r.Wait = max(terms.Deadline.Sub(c.now), 0)
	if l := network.Ledger(leg.Out.Ledger); l != nil && leg.Out.Expiry != 0 {
		onward := onwardGaps * protocol.SafeGap(l.Bounds(), l.Bounds(), c.settings.Downtime.Duration)
		r.Wait = max(r.Wait, leg.Out.Expiry.Sub(c.now)-onward)
	}
	return r
}

type admission struct {
	liquidity.Decision
	refusal protocol.Refusal
}

// admit asks a ledger's pool for the money, unless there is already a reason to refuse.
func (c *Connector) admit(payment protocol.PaymentID, ledger string, r liquidity.Request, refusal protocol.Refusal) admission {
	d := admission{liquidity.Decision{Share: protocol.MaxAmount}, refusal}
	if refusal == protocol.OK {
		a := c.accounts[ledger]
		a.news.use(c.now, r.Origin)
		d.Decision = a.pool.Admit(c.now, r, a.free())
		if d.Allotment != nil {
			return d
		}
		d.refusal = protocol.OverLimit
	}
	c.books.refused(c.now, payment, ledger, r, d)
	return d
}

// adopt counts money that we locked before we started.
func (c *Connector) adopt(f *forward) {
	if f.allotment == nil {
		f.allotment = f.to.pool.Adopt(f.in.PreparedAt, c.request(f.in.Route.Origin, &f.in.Terms, &f.leg))
	}
	c.carry(f)
}

// carry counts a payment against its sender's room.
func (c *Connector) carry(f *forward) {
	if !f.carried {
		f.carried = true
		c.room.take(f.place)
	}
}

func (c *Connector) endAllotment(f *forward, executed bool) {
	if f.carried {
		f.carried = false
		c.room.free(f.place)
	}
	if f.advance != nil {
		f.advance.End(c.now, executed)
		f.advance = nil
	}
	if f.allotment != nil {
		f.allotment.End(c.now, executed)
		f.allotment = nil
	}
}

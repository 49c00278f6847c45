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
	r.Wait, r.Due = max(terms.Deadline.Sub(c.now), 0), max(terms.Deadline, leg.Out.Expiry)
	if leg.Out.Expiry == 0 {
		return r
	}
	if l := network.Ledger(leg.Out.Ledger); l != nil {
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
func (c *Connector) admit(terms *protocol.Terms, ledger string, r liquidity.Request, refusal protocol.Refusal) admission {
	d := admission{liquidity.Decision{Share: protocol.MaxAmount}, refusal}
	if refusal == protocol.OK {
		a := c.accounts[ledger]
		d.Decision = a.pool.Admit(c.now, r, c.freeFor(a, terms.Mode))
		a.news.use(c.now, r.Origin, d.Allotment != nil)
		if d.Allotment != nil {
			return d
		}
		d.refusal = protocol.OverLimit
	} else if a := c.accounts[ledger]; a != nil && refusal == protocol.LedgerSlow {
		a.news.use(c.now, r.Origin, false)
	}
	c.books.refused(c.now, terms.ID(), ledger, r, d)
	return d
}

// adopt takes note that a forward's outgoing escrow is held, and counts the money if another run locked it. We have only the outgoing ledger's
// word for that, so it takes only that ledger's room. If it shows more than we could have carried, we forget the forward. A claim needs none.
func (c *Connector) adopt(f *forward, out locked) {
	f.to.dropOutgoing(f.key)
	if !f.outHeld {
		f.out, f.outHeld = out, true
		c.doubts.outgoingHeld(c.now, f)
	}
	if f.enter(funded); f.allotment != nil {
		return
	}
	if out.payment != f.payment || out.amount != f.leg.Out.Amount {
		c.showSpent(f)
	}
	if !f.to.room.couldHold(&f.place) {
		c.untrack(f)
		return
	}
	f.adopted, f.out, f.place.second = true, out, secondOf(out.expiry)
	f.allotment = f.to.pool.Adopt(f.in.PreparedAt, c.requestOf(f))
	f.from.position.expect(&f.in)
	f.outRoom.take(&f.to.room, &f.place)
	f.stake = c.stakeOf(&f.in.Terms, f.from, f.to, f.in.Route.Origin, out.amount, out.expiry)
}

// requestOf describes a forward to its pool.
func (c *Connector) requestOf(f *forward) liquidity.Request {
	terms, leg := f.in.Terms, f.leg
	if out := &f.out; f.adopted {
		terms.Deadline, terms.Prompt = out.deadline, out.prompt
		leg.Out.Amount, leg.Out.Expiry, leg.Out.Payee = out.amount, out.expiry, out.payee
	}
	return c.request(f.in.Route.Origin, &terms, &leg)
}

// fits reports whether there is room for one more payment out of an account.
func (c *Connector) fits(to *account, p place) bool { return c.room.fits(&p) && to.room.fits(&p) }

func (c *Connector) endAllotment(f *forward, executed bool) {
	f.inRoom.leave()
	f.outRoom.leave()
	if !executed {
		f.from.position.settle(f.in.ID)
	}
	f.prove()
	f.stake.end()
	if f.advance != nil {
		f.advance.End(c.now, executed)
		f.advance = nil
	}
	if f.allotment != nil {
		f.allotment.End(c.now, executed)
		f.allotment = nil
	}
}

package connector

import (
	"log/slog"

	"example.com/relay/internal/connector/ration"
	"example.com/relay/internal/protocol"
)

// A forward is an escrow that pays us, and what we are doing about it. It lasts
// until the outgoing slot is settled, since only then do we know what we are owed.
type forward struct {
	in        protocol.Escrow
	from, to  *account
	leg       protocol.Leg
	outID     protocol.EscrowID
	hold      *hold             // While our Prepare is on its way.
	allotment *ration.Allotment // While our money is locked, or about to be.
}

func (c *Connector) incomingChanged(a *account, e *protocol.Escrow) {
	if e.State != protocol.Prepared || c.forwards[e.ID] != nil {
		return
	}
	var leg protocol.Leg
	origin := c.config.Network.Member(e.Route.Origin)
	if origin == nil || !c.postbox.Open(origin.Key, e, &leg) {
		if !a.rebuilt {
			c.trace(a, *e)
		} else if origin != nil {
			c.handBack(a, e) // It is new, so we cannot have forwarded it.
		}
		return
	}
	f := &forward{in: *e, from: a, to: c.accounts[leg.Out.Ledger], leg: leg}
	if f.to == nil {
		return // That ledger may have left our list since we forwarded this, so leave it be.
	}
	f.outID = f.slot().On(leg.Out.Ledger)
	c.track(f)
	switch {
	case !f.to.rebuilt:
		f.to.waiting = append(f.to.waiting, f)
	case !a.rebuilt:
		c.resume(f)
	default:
		c.forward(f)
	}
}

// trace takes up an escrow that arrived before we started, and that we cannot read.
// We may have forwarded it before its origin changed its key or left the directory,
// so we never hand it back unseen, and look for it wherever it could have gone.
func (c *Connector) trace(a *account, e protocol.Escrow) {
	for _, pair := range c.listing.Pairs {
		if pair.From != a.ledger.Ledger.ID {
			continue
		}
		f := &forward{in: e, from: a, to: c.accounts[pair.To]}
		f.to.ledger.Do(c.now, &protocol.Find{Payer: e.Payee, Key: protocol.Hash(e.ID)}, func(r *protocol.Reply) {
			if out, ok := r.Body.(*protocol.Escrow); ok && out.State != protocol.Voided && c.forwards[e.ID] == nil {
				f.outID, f.leg.Out = out.ID, protocol.Hop{Ledger: pair.To, Payee: out.Payee, Amount: out.Amount, Expiry: out.Expiry}
				c.track(f)
				c.outgoingChanged(f, out)
			}
		})
	}
}

// maxCarried bounds the bytes of one origin's payments: some 90,000 ordinary ones. A
// ledger holds only so much for each payer, and limits on value do not stop dust.
const maxCarried = 96 << 20

func (f *forward) size() int {
	size := 640
	for _, letter := range f.in.Route.Letters {
		size += len(letter)
	}
	return size
}

func (c *Connector) track(f *forward) {
	c.forwards[f.in.ID] = f
	c.carried[f.in.Route.Origin] += f.size()
}

func (c *Connector) untrack(f *forward) {
	if c.forwards[f.in.ID] != f {
		return
	}
	delete(c.forwards, f.in.ID)
	origin := f.in.Route.Origin
	c.carried[origin] -= f.size()
	if c.carried[origin] == 0 {
		delete(c.carried, origin)
	}
}

func (f *forward) slot() protocol.Slot { return f.in.ID.Onward(f.in.Payee) }

// resume takes up an escrow that arrived before we started. It reads the
// outgoing slot first, because a claim may be due and a read is quicker than a commit.
func (c *Connector) resume(f *forward) {
	if f.to.outgoing[f.outID] {
		c.adopt(f)
		return
	}
	slot := f.slot()
	f.to.ledger.Do(c.now, &protocol.Find{Payer: slot.Payer, Key: slot.Key}, func(r *protocol.Reply) {
		if !c.found(f, r) {
			c.forward(f)
		}
	})
}

func (c *Connector) forward(f *forward) {
	e := &f.in
	in := protocol.Hop{Ledger: f.from.ledger.Ledger.ID, Payee: e.Payee, Amount: e.Amount, Expiry: e.Expiry}
	key := proposalKey{e.Route.Origin, e.Terms.ID(), in.Ledger}
	out := f.leg.Out
	if refusal := c.secure(f, key, in); refusal != protocol.OK {
		c.giveUp(f, refusal)
		return
	}
	prepare := &protocol.Prepare{
		Slot: f.slot(), Payee: out.Payee, Amount: out.Amount, Terms: e.Terms, Expiry: out.Expiry,
		Route: e.Route.Rest(),
	}
	f.to.ledger.Prepare(c.now, prepare, c.charters[e.Terms.Committee], func(r *protocol.Reply) {
		f.release()
		if !c.found(f, r) && r.Refusal != protocol.OK {
			c.giveUp(f, r.Refusal)
		}
	})
}

// secure sets the money aside for a forward. What was agreed stands, and
// anything else is judged as a new proposal would be.
func (c *Connector) secure(f *forward, key proposalKey, in protocol.Hop) protocol.Refusal {
	out, terms := f.leg.Out, &f.in.Terms
	if c.carried[key.origin] > maxCarried {
		return protocol.OverLimit
	}
	if h := c.proposals[key]; h != nil && h.out != out {
		c.forget(key)
	}
	pair, agreed := c.pair(in.Ledger, out.Ledger), c.take(key)
	if agreed != nil {
		pair, f.allotment = agreed.pair, agreed.allotment
	}
	if refusal := c.judge(terms, in, out, pair, agreed != nil); refusal != protocol.OK || agreed == nil {
		d := c.admit(key.payment, out.Ledger, c.request(key.origin, terms, &f.leg), refusal)
		if d.refusal != protocol.OK {
			return d.refusal
		}
		f.allotment = d.Allotment
	}
	f.allotment.Lock(c.now)
	f.hold = f.to.reserve(key, pair, out, f.allotment)
	return protocol.OK
}

// giveUp voids the outgoing slot. Until that commits we cannot hand back the
// incoming escrow: a Prepare from before a crash might still fill the slot.
func (c *Connector) giveUp(f *forward, why protocol.Refusal) {
	c.endAllotment(f, false)
	f.to.ledger.Do(c.now, &protocol.Void{Slot: f.slot()}, func(r *protocol.Reply) {
		if e, ok := r.Body.(*protocol.Escrow); ok && e.State == protocol.Voided {
			c.out.Send(f.in.Route.Origin, &protocol.Progress{Payment: f.in.Terms.ID(), Refusal: why})
		}
		if !c.found(f, r) {
			slog.Error("the ledger will not let us void our own slot", "payment", f.in.Terms.ID(), "refusal", r.Refusal)
			c.untrack(f)
		}
	})
}

// found acts on the outgoing escrow, if the reply holds it.
func (c *Connector) found(f *forward, r *protocol.Reply) bool {
	e, ok := r.Body.(*protocol.Escrow)
	if ok && c.forwards[f.in.ID] == f {
		c.outgoingChanged(f, e)
	}
	return ok
}

func (c *Connector) outgoingChanged(f *forward, e *protocol.Escrow) {
	f.release()
	if e.State == protocol.Prepared {
		c.adopt(f)
		return
	}
	c.untrack(f)
	c.endAllotment(f, e.State == protocol.Executed)
	c.enter(f, e)
	switch {
	case f.in.Terms.Mode == protocol.Atomic:
		// The verdict that settled this settles the incoming escrow too.
	case e.State != protocol.Executed:
		c.handBack(f.from, &f.in)
	case e.Signature != nil:
		f.from.ledger.Do(c.now, &protocol.Claim{Escrow: f.in.ID, Signature: *e.Signature}, func(r *protocol.Reply) {
			if r.Refusal != protocol.OK {
				c.reportLoss(f.from, &f.in, f.to, e)
			}
		})
	}
}

func (f *forward) release() {
	if f.hold != nil {
		f.hold.release()
		f.hold = nil
	}
}

// handBack refunds an incoming escrow early, in the one mode that allows it.
func (c *Connector) handBack(a *account, e *protocol.Escrow) {
	if e.Terms.Mode == protocol.Universal {
		a.ledger.Do(c.now, &protocol.HandBack{Escrow: e.ID}, nil)
	}
}

package connector

import (
	"log/slog"

	"example.com/relay/internal/connector/claims"
	"example.com/relay/internal/connector/earnings"
	"example.com/relay/protocol"
)

// outgoingChanged acts on a change to one of our outgoing escrows.
func (c *Connector) outgoingChanged(a *account, e *protocol.Escrow, payment protocol.PaymentID) {
	f := c.forwards[e.Key]
	forwarded := f != nil && f.to == a && f.outID == e.ID
	switch {
	case !forwarded && !a.chosen: // Nobody chose that ledger, so we take only a signature from it.
	case e.State != protocol.Prepared:
		a.dropOutgoing(e.Key)
	case !forwarded || !f.decides():
		a.noteOutgoing(e.Key, lockedIn(e, payment))
	}
	if a.chosen && e.State == protocol.Executed {
		c.reconciler.PaidOut(e, payment)
	}
	if forwarded {
		c.slotFilled(f, e, payment)
	} else {
		a.executed(e) // A claim rests on no letter.
		c.exposeFound(a, e)
	}
}

// found acts on the outgoing escrow that a reply has shown, and reports whether there is one.
func (c *Connector) found(f *forward, e *protocol.Escrow) bool {
	if e != nil && f.stage != ended {
		c.slotFilled(f, e, e.Terms.ID())
	}
	return e != nil
}

// slotFilled acts on what is in a forward's slot.
func (c *Connector) slotFilled(f *forward, e *protocol.Escrow, payment protocol.PaymentID) {
	// Another Lock may have spent the slot, or a payment that the incoming ledger lost when it was restored from a backup.
	spent := e.State != protocol.Voided && payment != f.payment
	if spent && (f.in.Terms.NeedsConsents() || e.State == protocol.Executed) {
		c.tellOrigin(f, protocol.KeyReused)
	}
	switch {
	case !f.decides():
		c.untrack(f) // The incoming escrow waits for its verdict or its expiry.
	case e.State == protocol.Prepared:
		c.adopt(f, lockedIn(e, payment))
	default:
		c.slotSettled(f, e, spent)
	}
}

// slotSettled ends a forward, and collects what we are owed for it.
func (c *Connector) slotSettled(f *forward, e *protocol.Escrow, spent bool) {
	unbacked, paid := f.advance.Unbacked(), e.State == protocol.Executed && !spent
	f.outHeld = false
	c.untrack(f)
	if c.endAllotment(f, paid && !unbacked); unbacked {
		return // If it executed, this Lock was an old one, sent again to earn a reputation.
	}
	var due earnings.Receivable
	if from, to := f.from.id, f.to.id; paid {
		due = c.earnings.PaidOut(from, to, f.in.Amount, e.Amount, c.prices.Worth(from, to, f.in.Amount, e.Amount))
	} else if e.State == protocol.Refunded && !spent {
		c.earnings.Refunded(from, to)
	}
	switch {
	case f.in.Terms.Mode != protocol.Universal && paid:
		// The verdict that settled this settles the incoming escrow too, but may reach its ledger much later.
		due.Close(true)
		f.from.owed.follow(f, true)
	case f.in.Terms.Mode != protocol.Universal:
		if e.State == protocol.Refunded {
			f.from.owed.follow(f, false)
		}
	case !paid && f.to.restoredSince(f.in.PreparedAt):
		// A lost escrow in that slot may have been passed on, and its receiver paid. Reconciling asks the origin.
	case !paid:
		c.handBack(f)
	case e.Acceptance != nil:
		c.collect(f, f.to, e, due)
	}
}

func (c *Connector) handBack(f *forward) {
	f.mustDecide("handing back")
	if !f.from.swamped(f.place.Party) {
		f.from.ledger.DoFor(c.now, f.place.Party, &protocol.HandBack{Escrow: f.in.ID}, nil)
	}
}

// A collection is a forward's claim, until that is answered.
type collection struct {
	claim           claims.Claim
	c               *Connector
	f               *forward
	paidOn          *account
	executed, heard protocol.Instant // The outgoing escrow's execution, and our news of it.
	due             earnings.Receivable
	atRisk          protocol.Amount // What it counts for among the unclaimed money.
	answered, hangs bool
}

// collect claims a forward's incoming escrow, with the signature that has executed its outgoing one.
func (c *Connector) collect(f *forward, paidOn *account, out *protocol.Escrow, due earnings.Receivable) {
	c.timeClaim(f.to, &f.stake, out.SettledAt)
	if f.in.State == protocol.Executed {
		due.Close(true)
		return // Such a claim earns no time at that ledger, and would only be in the way of others.
	}
	k := &collection{c: c, f: f, paidOn: paidOn, executed: out.SettledAt, heard: c.now, due: due}
	// It names its payment, since a ledger that has been restored from a backup may have given the ID to another escrow.
	k.claim = claims.Claim{Claim: protocol.Claim{Escrow: f.in.ID, Signature: out.Acceptance.Signature, Payment: &f.payment}, Expiry: f.in.Expiry, Collector: k}
	f.from.losses.await(f.in.Expiry)
	if f.from.claims.For(&paidOn.venue).Add(&k.claim) {
		k.expose(amountOf(out))
	}
}

// Collected implements claims.Collector. Most refusals say nothing of the money: a ledger may have paid the claim, and forgotten the escrow before its repeat.
func (k *collection) Collected(refusal protocol.Refusal) {
	c, f := k.c, k.f
	c.timeClaim(f.from, &f.stake, k.heard)
	if refusal == protocol.OK || refusal == protocol.AlreadyRefunded || refusal == protocol.BadSignature || refusal == protocol.WrongMode {
		k.end(refusal == protocol.OK)
		return
	}
	m := &protocol.ReadHops{Account: c.config.Name, Escrow: &f.in.ID, Since: f.in.Terms.Deadline}
	read(&f.from.venue, &c.now, f.place.Party, m, func(page *protocol.Hops, forgotten bool) {
		switch {
		case forgotten:
			slog.Warn("a ledger has forgotten whether it paid a claim", "payment", f.payment, "ledger", f.from.id, "amount", f.in.Amount)
			k.release()
		case page == nil || len(page.Hops) == 0 || page.Hops[0].Terms != f.in.Terms:
			k.end(false)
		case page.Hops[0].State == protocol.Prepared && refusal == protocol.Expired && page.Hops[0].InDoubt:
			k.release() // Reconciling lists it as unpaid.
		case page.Hops[0].State == protocol.Prepared:
			f.from.later.Add(c.now, func() { f.from.claims.For(&k.paidOn.venue).Add(&k.claim) })
		default:
			k.end(page.Hops[0].State == protocol.Executed)
		}
	})
}

func (k *collection) release() {
	k.answered = true
	k.endRisk()
	k.f.from.losses.answered(k.f.in.Expiry)
}

func (k *collection) end(paid bool) {
	k.release()
	if k.due.Close(paid); !paid {
		k.c.reportLoss(k.f.from, &k.f.in, &k.paidOn.venue, k.executed)
	}
}

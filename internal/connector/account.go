package connector

import (
	"math/bits"

	"example.com/relay/internal/connector/liquidity"
	"example.com/relay/internal/node/warm"
	"example.com/relay/protocol"
)

// An account is the connector's money on one ledger.
type account struct {
	venue
	balance    protocol.Amount // As of the latest change that we have seen.
	hasBalance bool            // Its ledger has told us one.
	reserved   protocol.Amount // Promised out of the balance, and not yet in an escrow.
	leaving    protocol.Amount // In its staff's transfers that have no answer.
	position   position
	low        bool                                     // The operator has been warned.
	outgoing   map[protocol.Hash]locked                 // Our escrows here, by their slots' keys, but for those that a forward counts.
	unfollowed struct{ all, universal protocol.Amount } // What those hold. No pool or stake counts it.
	room       room                                     // For every forward to this ledger, until it says that the slot has settled.
	owed       owed
	losses     losses
	traced     map[protocol.EscrowID]*protocol.Escrow // Old atomic escrows, to look for on any ledger that we choose later.
	early      liquidity.Early
	unproven   liquidity.Unproven
	pool       *liquidity.Pool
	news       news
	queue      queue
	exposure   exposure
	unclaimed  unclaimed
	eras       int // Counts those that have begun while we ran.

	overdueTurn protocol.EscrowID // The first to look into next time.
}

// locked is what a pool must know of one of our escrows. A letter may say otherwise, if a Lock filled the slot.
type locked struct {
	payment          protocol.PaymentID
	amount           protocol.Amount
	deadline, expiry protocol.Instant
	prompt           bool
	payee            string
}

func lockedIn(out *protocol.Escrow, payment protocol.PaymentID) locked {
	l := locked{payment: payment, amount: amountOf(out), deadline: out.Terms.Deadline, expiry: out.Expiry, prompt: out.Terms.Prompt}
	if len(out.Payee) <= protocol.MaxName {
		l.payee = out.Payee
	}
	return l
}

// amountOf does not trust a ledger to show a valid one.
func amountOf(e *protocol.Escrow) protocol.Amount { return min(max(e.Amount, 0), protocol.MaxAmount) }

func (a *account) noteOutgoing(key protocol.Hash, out locked) {
	if a.dropOutgoing(key); len(a.outgoing) < maxOutgoing {
		a.outgoing[key] = out
		a.countOutgoing(&out, out.amount)
	}
}

func (a *account) dropOutgoing(key protocol.Hash) {
	if out, noted := a.outgoing[key]; noted {
		delete(a.outgoing, key)
		a.countOutgoing(&out, -out.amount)
	}
}

func (a *account) countOutgoing(out *locked, change protocol.Amount) {
	if a.unfollowed.all += change; out.expiry != 0 {
		a.unfollowed.universal += change
	}
}

// held is the money that payments have locked or set aside, whichever run took them on.
func (a *account) held() protocol.Amount { return a.pool.Held() + a.unfollowed.all }

// hasFilled reports whether one of our slots that no forward follows holds an escrow.
func (a *account) hasFilled(key protocol.Hash) bool {
	_, filled := a.outgoing[key]
	return filled
}

// open returns our account on a ledger, which is watched from when we choose it or it greets us.
func (c *Connector) open(ledger string) *account {
	if a := c.accounts[ledger]; a != nil {
		return a
	}
	a := &account{outgoing: map[protocol.Hash]locked{}, room: newRoom(), owed: owed{}}
	a.open(c.ledgers.Dormant(ledger))
	a.traced = map[protocol.EscrowID]*protocol.Escrow{}
	a.pool = liquidity.New(c.settings.Limits, c.config.Secret("records"))
	a.poll = poll{account: c.config.Name, executed: func(e *protocol.Escrow) { c.outgoingChanged(a, e, e.Terms.ID()) }}
	a.onEra(func() { c.newEra(a) })
	a.ledger.OnBounds = c.relist
	c.accounts[ledger] = a
	watch := protocol.Watch{After: protocol.Present, Held: true, Account: c.config.Name}
	a.ledger.Watch(watch, func(m *protocol.Changes) { c.changed(a, m) })
	return a
}

// trade adds an account to those on whose ledgers we have, or had, a pair.
func (c *Connector) trade(a *account) {
	if !a.chosen {
		c.venues.add(&a.venue)
		c.traded = append(c.traded, a)
	}
}

func (c *Connector) tradesOn(ledger string) bool {
	a := c.accounts[ledger]
	return a != nil && a.chosen
}

// watchEveryLedger is called unless the disk says that we have never run, and at any sign on a ledger that we have.
// An earlier run may have traded on ledgers that neither our pairs nor our disk name. We dial none of those: a leader
// greets each connector that has an account, and hundreds that all dialled every replica would starve their own claims.
func (c *Connector) watchEveryLedger() {
	if !c.restarted {
		c.restarted = true
		c.watchTheRest()
	}
}

func (c *Connector) watchTheRest() {
	for _, ledger := range c.config.Network.Ledgers {
		c.venues.addToRest(&c.open(ledger.ID).venue)
	}
	for _, v := range c.venues.rest {
		c.inquireAll(v)
	}
}

// heldElsewhere takes an escrow that pays us on a ledger where we do not trade. An earlier run may have forwarded it.
func (c *Connector) heldElsewhere(a *account, e *protocol.Escrow) {
	if e.Terms.Mode == protocol.Universal && a.old(e) {
		a.show(c.now)
		a.seek(&c.now, e, c.venues.watched)
	}
}

func (c *Connector) changed(a *account, m *protocol.Changes) {
	for i := range m.Charters {
		c.addCharter("ledger "+a.id, &m.Charters[i])
	}
	if m.Live {
		a.balance, a.hasBalance = m.Balance, true
		c.warn(a)
		c.followFreeze(a, m.Frozen)
	}
	if m.Missed {
		a.position.forget()
	}
	a.hearDue(c.now, m.Due)
	for i, payment := range a.ledger.Payments() {
		c.expect(warm.Next(m.Escrows, i))
		e := &m.Escrows[i]
		if a.old(e) && e.Terms.Mode != protocol.Plain {
			c.watchEveryLedger()
		}
		if e.Payer == c.config.Name {
			c.outgoingChanged(a, e, payment)
		}
		// We are both payer and payee when a route takes two of our pairs in a row.
		switch held := a.hear(e, payment, c.config.Name); {
		case held && a.chosen:
			c.incomingPrepared(a, e, payment)
		case held:
			c.heldElsewhere(a, e)
		case a.chosen && e.State != protocol.Prepared && e.Payee == c.config.Name:
			c.incomingSettled(a, e)
		}
	}
	a.hearSettled(m.Settled)
	if m.Live && !a.rebuilt {
		a.older = m.Older
		if a.setRebuilt(m.Cursor); a.chosen {
			c.reconciler.Recall(a.id)
		}
		if a.chosen && m.Cursor > 0 { // A new ledger has no trace to end, and a restored one may have lost our mark.
			c.prices.MarkRun(a.ledger)
		}
		if a.chosen && !a.losses.begun { // The stream tells of any that a new era brings.
			a.losses.begun = true
			c.lookForLosses(a, lookback{from: protocol.Present, mark: a.losses.recalled})
		}
	}
}

// expect warms the forwards that some changes are likely to concern.
func (c *Connector) expect(changes []protocol.Escrow) {
	var likely [warm.Group]*forward
	for i := range changes {
		if e := &changes[i]; e.Payer == c.config.Name {
			likely[i] = c.forwards[e.Key]
		} else {
			likely[i] = c.forwards[protocol.Hash(e.ID)]
		}
	}
	for i := range changes {
		warm.Value(likely[i])
	}
	var ending [warm.Group]*liquidity.Allotment
	for i := range changes {
		if f := likely[i]; f != nil && changes[i].State != protocol.Prepared && changes[i].Key == f.key {
			ending[i] = f.allotment
			warm.Value(ending[i])
		}
	}
	for _, a := range ending[:len(changes)] {
		if a != nil {
			a.Expect()
		}
	}
}

func (a *account) unpromised() protocol.Amount { return max(a.balance-a.reserved-a.leaving, 0) }

// free is what payments may have.
func (a *account) free() protocol.Amount {
	return max(a.unpromised()-a.position.floor, 0)
}

// roughly rounds down to a power of two: enough for a wallet to steer by, and
// less than it could learn by making proposals.
func roughly(a protocol.Amount) protocol.Amount { return 1 << bits.Len64(uint64(a)) >> 1 }

// nearly rounds down to a power of two, or to one and a half times that.
func nearly(a protocol.Amount) protocol.Amount { return a & (roughly(a) | roughly(a)/2) }

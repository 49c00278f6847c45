package liquidity

import (
	"time"

	"example.com/relay/protocol"
)

// Reputation is how a payment's parties rank when a bucket has little room.
type Reputation uint8

const (
	Newcomer Reputation = iota
	Suspect
	Heavy
	knownSender
	knownReceiver
)

func (s Reputation) String() string {
	return [...]string{"newcomer", "suspect", "heavy", "known sender", "known receiver"}[s]
}

// Records are in value × seconds.
const (
	// earning is how long a party may keep money waiting for having paid as much
	// through us. Payments cost fees, so this is the price of griefing with a record.
	earning = 120.0
	// penalty is how many times over a party pays for the time that it keeps money waiting.
	penalty = 4.0
	// grace is the time that any payment takes, and that is held against nobody.
	grace = time.Second
	// A party is light while it has, or has just been refused, less than one
	// part in lightness of the free money.
	lightness = protocol.Lightness
	// A receiver's debt counts once it is what a light party would owe after this many seconds.
	tolerance = 0.5
	// A wallet's counts once its idle proposals come to all the free money for
	// this many seconds. A slow ledger lets a few lapse through no fault of the wallet.
	lapses = 2.0
)

// Each record is a table of its own, so that what is free to come by, a
// refusal or a debt, cannot push out credit that was paid for.
type records struct {
	secret       protocol.Hash
	credit, debt tally
	asked        tally // The value that each sender was just refused.
	changed      bool  // Since the last snapshot.
}

func newRecords(secret protocol.Hash) records {
	return records{
		secret: secret,
		credit: tally{halfLife: 24 * time.Hour},
		debt:   tally{halfLife: 2 * time.Minute},
		asked:  tally{halfLife: 2 * time.Second},
	}
}

func (r *Request) risk() float64 { return penalty * float64(r.Amount) * r.Wait.Seconds() }

// reputation ranks a payment by what its parties have done wrong. Refusals count
// only against the sender, since anyone can propose to pay a receiver.
func (rs *records) reputation(now protocol.Instant, a *Allotment, held *[kinds]holding, free protocol.Amount) Reputation {
	sender := float64(held[Sender].amount) + rs.asked.get(now, a.sender)
	switch {
	case rs.debt.get(now, a.receiver) > penalty*tolerance*float64(free/lightness):
		return Suspect
	case held[Corridor].allotments == 0 && held[Sender].amount == 0:
		// With nobody to make way for, a payment is not held to be heavy by its size, nor by having been refused while it waited.
	case max(sender, float64(held[Receiver].amount)) > float64(free/lightness-a.amount):
		return Heavy
	}
	return Newcomer
}

// vouch looks for a party whose credit covers the worst that this payment and
// its others could cost. No sender's credit is spent on a suspect receiver.
func (rs *records) vouch(now protocol.Instant, a *Allotment, held *[kinds]holding, s Reputation) (Reputation, bool) {
	if rs.credit.get(now, a.receiver) >= held[Receiver].risk+a.risk {
		return knownReceiver, true
	}
	return knownSender, s != Suspect && rs.credit.get(now, a.sender) >= held[Sender].risk+a.risk
}

// enter records how an allotment ended. It is the receiver that keeps a payment
// waiting, so only a receiver can fall into debt. A sender loses at most the
// credit that it staked, or a receiver could ruin everyone who pays it.
func (rs *records) enter(now protocol.Instant, a *Allotment, executed bool) {
	rs.changed = true
	rs.asked.age(now) // Refusals may have stopped.
	amount, took := float64(a.amount), a.took(now)
	if !a.locked {
		rs.charge(now, a.proposer, penalty*amount*max(now.Sub(a.since), 0).Seconds())
		return
	}
	cost := penalty * amount * max(took-grace, 0).Seconds()
	if a.onSendersWord {
		rs.credit.take(now, a.sender, cost)
	}
	if !executed && a.class == Prompt {
		rs.credit.take(now, a.receiver, cost) // No customer can delay it, so its way bears the rest.
		return
	}
	if !executed {
		rs.charge(now, a.receiver, cost)
		return
	}
	// A slow payment is no offence, but it earns less than it uses up. Otherwise
	// signing at the last moment would pay for itself.
	earned := amount * earning * float64(grace) / float64(max(took, grace))
	rs.credit.add(now, a.sender, max(earned-cost, 0))
	for _, who := range [...]party{a.receiver, a.proposer} {
		rs.credit.add(now, who, rs.debt.take(now, who, earned))
	}
	rs.credit.take(now, a.receiver, cost)
}

func (rs *records) charge(now protocol.Instant, k party, cost float64) {
	rs.debt.add(now, k, rs.credit.take(now, k, cost))
}

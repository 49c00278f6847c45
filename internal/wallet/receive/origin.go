package receive

import (
	"example.com/relay/internal/flow"
	"example.com/relay/protocol"
)

// An origin is what one wallet that pays our customers may have us do. It is shared among
// that wallet's senders, so that a hostile one does not use it up for the rest. A hostile
// wallet can invent senders, and gains nothing by it at any other wallet's expense.
type origin struct {
	lookups    flow.Room // Accounts that it has named, and our ledger has yet to answer about.
	confirming flow.Room // Its Confirms that have no answer yet.
	withdrawn  flow.Room // Payments that it has withdrawn before they arrived,
	barring    flow.Room // and those of them that wait for our ledger.

	withdrawals, sendersWithdrawals flow.Limit
	reminders, sendersReminders     flow.Limit
	misses, sendersMisses           flow.Limit

	matched flow.Recent[protocol.Hash, bool] // The names that we have confirmed to it: see pairing.

	warned protocol.Instant // When it was last told that our room for its offers is nearly full.

	lastKept protocol.Instant // When it last sent a Kept.

	// overdue counts, by sender, the answers that each committee has left too long without a verdict.
	overdue map[protocol.CommitteeID]map[string]int
}

const (
	maxLookups   = 256
	maxWithdrawn = 1 << 14
	maxBarring   = 256
	// A withdrawal costs a write to our ledger, a signature and a verdict. One sender may have half of these.
	withdrawalRate  = 1000
	withdrawalBurst = 2048
	// Its letters choose whom we remind, over the links that our own payments use. One sender may have half of these too.
	reminderRate  = 1000
	reminderBurst = 2048

	maxConfirming = 1 << 13
	maxMatched    = 1 << 14
	// A sender may be told of 30 wrong names or accounts, and then of one each 10 s. A wallet may be told as much as 100 senders.
	missCost, missBurst, missSenders = 10, 300, 100
)

type origins map[string]*origin

func (all origins) of(name string) *origin {
	if all[name] == nil {
		all[name] = &origin{
			lookups: flow.Room{Size: maxLookups}, withdrawn: flow.Room{Size: maxWithdrawn, Reserve: true}, barring: flow.Room{Size: maxBarring},
			withdrawals:        flow.Limit{PerSecond: withdrawalRate, Burst: withdrawalBurst},
			sendersWithdrawals: flow.Limit{PerSecond: withdrawalRate / 2, Burst: withdrawalBurst / 2},
			reminders:          flow.Limit{PerSecond: reminderRate, Burst: reminderBurst},
			sendersReminders:   flow.Limit{PerSecond: reminderRate / 2, Burst: reminderBurst / 2},
			confirming:         flow.Room{Size: maxConfirming},
			misses:             flow.Limit{PerSecond: missSenders, Burst: missSenders * missBurst},
			sendersMisses:      flow.Limit{PerSecond: 1, Burst: missBurst},
			matched:            flow.Recent[protocol.Hash, bool]{Size: maxMatched},
			overdue:            map[protocol.CommitteeID]map[string]int{},
		}
	}
	return all[name]
}

func (o *origin) mayWithdraw(now protocol.Instant, sender string) bool {
	return o.sendersWithdrawals.Allow(now, sender, 1) && o.withdrawals.Allow(now, "", 1)
}

func (o *origin) mayRemind(now protocol.Instant, sender string) bool {
	return o.sendersReminders.Allow(now, sender, 1) && o.reminders.Allow(now, "", 1)
}

// backlogged reports whether another payment would only add to a committee's backlog.
// One sender's overdue verdicts do not show that of anyone else's: it may have sent a flood.
func (o *origin) backlogged(committee protocol.CommitteeID, sender string) bool {
	senders := o.overdue[committee]
	return senders[sender] > 0 || len(senders) > 1
}

func (o *origin) countOverdue(answered *offer, n int) {
	committee, sender := answered.terms().Committee, answered.sender()
	if o.overdue[committee] == nil {
		o.overdue[committee] = map[string]int{}
	}
	o.overdue[committee][sender] += n
	if o.overdue[committee][sender] == 0 {
		delete(o.overdue[committee], sender)
	}
}

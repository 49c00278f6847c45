package notary

import (
	"log/slog"
	"time"

	"example.com/relay/internal/config"
	"example.com/relay/internal/flow"
	"example.com/relay/internal/notary/committee/batch"
	"example.com/relay/internal/notary/committee/deliver"
	"example.com/relay/internal/notary/committee/observe"
	"example.com/relay/internal/notary/committee/tally"
	"example.com/relay/internal/notary/rejoin/statesync"
	"example.com/relay/protocol"
)

// limits are the rates at which each sender may make work. Beyond one it is ignored, and asks
// again. They are kept apart because others can make an honest member use up its share of loads.
type limits struct {
	calls   flow.Limit // A token buys one payment's worth of work.
	entries flow.Limit // Of a member, towards our proposals.
	pushes  flow.Limit // Verdicts sent to ledgers again, at a wallet's request.
	unheard flow.Limit // Signatures that a member shows, in an entry, and that no wallet has submitted.
	shown   flow.Limit // Signatures that a member shows outside the log.
	votes   flow.Limit // Of a member. An honest one has some 300 rounds a second at most.
	loads   flow.Limit // Old pages, read from the disk.
	musters flow.Limit // Calls of a member, by seat. Each reads a page, and an honest member sends one with each chore.
	pieces  flow.Limit // Bytes of snapshots. A Fetch beyond this waits.
}

const (
	callRate = 10_000
	// creditedPerToken is how many answers a token buys for a wallet whose ledger has counted its payments.
	creditedPerToken = 16
	// oddCost is the price of a payment from a caller whose role gives it no cause to send many.
	oddCost = 100
)

func newLimits() limits {
	return limits{
		calls:   flow.Limit{PerSecond: callRate, Burst: 5 * callRate},
		entries: flow.Limit{PerSecond: callRate, Burst: 5 * callRate},
		pushes:  flow.Limit{PerSecond: callRate, Burst: 5 * callRate},
		unheard: flow.Limit{PerSecond: 1000, Burst: observe.MaxChecks},
		shown:   flow.Limit{PerSecond: 1000, Burst: 4 * observe.MaxShown},
		votes:   flow.Limit{PerSecond: 1000, Burst: 4000},
		loads:   flow.Limit{PerSecond: 1000, Burst: 2 * deliver.MaxCached},
		musters: flow.Limit{PerSecond: 5, Burst: 8},
		pieces:  flow.Limit{PerSecond: 8 * statesync.MaxPiece, Burst: 4 * statesync.MaxPiece},
	}
}

// allow charges a caller, if it can pay.
func (h *host) allow(caller string, tokens int) bool {
	return h.limits.calls.Allow(h.clock, caller, tokens)
}

// maySubmit charges for the answers in a Submit. A notary is no caller: that would be a way round the pace of its rumours.
func (n *Notary) maySubmit(caller string, answers int) bool {
	switch m := n.network.Member(caller); {
	case m == nil || m.Role == config.Notary, answers == 0 || answers > protocol.MaxAnswers:
		return false
	case n.credit.Granted(caller):
		return n.allow(caller, (answers+creditedPerToken-1)/creditedPerToken)
	case m.Role == config.Wallet || m.Role == config.Replica:
		return n.allow(caller, answers)
	}
	return n.allow(caller, oddCost*answers)
}

// mayAsk charges for one payment of an Ask. A ledger asks for all its customers, so a limit on its rate would let one
// of them shut out the rest. It has only so many questions open, and a seat's room holds it to that.
func (n *Notary) mayAsk(caller string) bool {
	switch m := n.network.Member(caller); {
	case m == nil || m.Role == config.Notary:
		return false
	case m.Role == config.Replica:
		return true
	}
	return n.allow(caller, oddCost)
}

// dropsEvery is the least time between two warnings of one seat.
const dropsEvery = 10 * time.Second

// drops is how many answers a seat had dropped when it last warned of that.
type drops struct {
	told uint64
	next protocol.Instant
}

func (s *seat) warnOfDrops() {
	if dropped := s.observer.Dropped.Answers; dropped > s.drops.told && s.clock >= s.drops.next {
		slog.Warn("answers were ignored, since their senders were beyond a limit", "committee", s.id, "answers", dropped-s.drops.told)
		s.drops = drops{dropped, s.clock.Add(dropsEvery)}
	}
}

// mayOffer charges another member for putting its entry in line. A batch that this member has had already costs it little to count.
func (s *seat) mayOffer(member string, e *tally.Entry) bool {
	cost, unheard := 10+len(e.Observations)/2+len(e.Carried.Votes), 0
	known := func(b *batch.Batch) bool {
		if !s.batches.Has(b) {
			cost += 4 + len(b.Answers)/2
			return false
		}
		cost += 1 + len(b.Answers)/creditedPerToken
		return true
	}
	for i := range e.Parts {
		if b := &e.Parts[i].Batch; !known(b) {
			unheard += len(b.Answers)
		}
	}
	for i := range e.Carried.Batches {
		known(&e.Carried.Batches[i])
	}
	return len(e.Sealed) == 0 && s.limits.entries.Allow(s.clock, member, cost) && s.limits.unheard.Allow(s.clock, member, unheard+s.observer.Unheard(e))
}

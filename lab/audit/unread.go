package audit

import (
	"slices"

	"example.com/relay/internal/local"
	"example.com/relay/lab/history"
	"example.com/relay/protocol"
)

// This file tells what the driver could not read from what went wrong. All the rest of a history is judged as usual.

// mismatches is where to report some, which prove nothing if the reading could have caused them.
func (a *auditor) mismatches(doubtful bool) *findings {
	if doubtful {
		return &a.unread
	}
	return &a.breaches
}

// weighReading finds out whether a ledger's files, which have these digests, are all of it at one moment.
func (a *auditor) weighReading(l *ledger, replicas []history.Replica, escrows, balances protocol.Hash) {
	if l.blank = !slices.ContainsFunc(replicas, func(r history.Replica) bool { return r.Error == "" }); l.blank {
		a.unread.add(NoMajority, "%s: no replica could be read, so no payment that may have crossed it is judged", l.ID)
	}
	source := func(moved bool) bool {
		return slices.ContainsFunc(replicas, func(r history.Replica) bool {
			return r.Error == "" && r.Moved == moved && r.Escrows == escrows && r.Balances == balances
		})
	}
	l.moved = source(true) && !source(false)
}

// weighWatching finds the escrows that ended beyond the cursor to which the driver had followed their ledger.
func (a *auditor) weighWatching(l *ledger, to uint64) {
	for _, h := range l.hops {
		if h.terms != nil && !h.held() && h.cursor > to {
			h.unwatched, h.seenSettled = true, h.settledAt
			a.unread.add(HeldTooLong, "%s ended after cursor %d, which is as far as its ledger was followed", h, to)
		}
	}
}

func (a *auditor) anyBlank() bool {
	return slices.ContainsFunc(a.Network.Ledgers, func(l local.LedgerSpec) bool { return a.ledgers[l.ID].blank })
}

// hidden reports whether some of a payment's escrows may be on a ledger that could not be read.
func (p *payment) hidden() bool {
	return p.a.ledgers[p.a.Ledger(p.Sender).ID].blank || slices.ContainsFunc(p.steps, func(s *step) bool {
		if c := p.a.connectors[s.payee]; c != nil && len(s.onward) == 0 {
			for ledger := range c.Accounts {
				if p.a.ledgers[ledger].blank {
					return true
				}
			}
		}
		return s.ledger.blank
	})
}

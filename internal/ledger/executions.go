package ledger

import (
	"time"

	"example.com/relay/internal/flow"
	"example.com/relay/internal/ledger/native/store"
	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

// A connector whose stream is behind reads its executions from an index, and must not wait for everybody else's reads.
// So each of an account's keys may read a recent execution once without taking a turn among them. That costs
// less than the execution did, so any number of members together cannot ask for more than there is time for.

const (
	// recent is longer than a failover and a restart together, after which a connector must have begun to read.
	recent      = 5 * time.Second
	recentTicks = int(recent / TickEvery)
	seekCost    = 8 // In escrows read.
)

// firstReadings serves what is new to its reader.
type firstReadings struct {
	queue flow.Queue[read]    // By caller. A long page costs no more than a short one.
	seen  [2]map[reading]bool // In this stretch of recentTicks, and in the last.
}

type reading struct {
	cursor  uint64
	byOwner bool
}

func (f *firstReadings) tick(ticks int) {
	if ticks%recentTicks == 0 {
		f.seen[0], f.seen[1] = nil, f.seen[0]
	}
}

// first reports whether a reading is the first, and remembers it.
func (f *firstReadings) first(r reading) bool {
	if f.seen[0][r] || f.seen[1][r] {
		return false
	}
	if f.seen[0] == nil {
		f.seen[0] = map[reading]bool{}
	}
	f.seen[0][r] = true
	return true
}

// serveFirstReadings answers with as much as is new. A request that would get nothing that way takes its turn among other reads.
func (l *leader) serveFirstReadings(logTime protocol.Instant) {
	f := &l.reads.first
	for work := 0; f.queue.Len() > 0; work += seekCost {
		if work >= maxScan {
			l.out.WakeAt(1)
			return
		}
		r, _ := f.queue.Pop()
		l.reads.early.Free(r.kind(), r.cost)
		m := r.request.Body.(*protocol.Executions)
		if r.caller.Gone() {
			continue
		}
		if r.caller.MayRead(m.Account, l.book) == protocol.OK && !r.caller.Operator {
			byOwner := l.book.Holders(m.Account).Owner == r.caller.Key && !r.caller.Waits
			page := l.executions(m, source{}, &work, func(e *store.Record) bool {
				return logTime.Sub(e.SettledAt) < recent && f.first(reading{e.Cursor, byOwner})
			})
			if len(page.Escrows) > 0 || !page.More {
				l.out.Send(r.caller.Name, &protocol.Reply{Tag: r.request.Tag, Body: page})
				continue
			}
		}
		l.reads.queue.Push(r, r.cost, r.path[:]...)
	}
}

// executions reads an index of its own, so that nothing paid to the account lengthens it. The page ends before one that is not wanted.
func (l *leader) executions(m *protocol.Executions, in source, work *int, wanted func(*store.Record) bool) *protocol.Page {
	page := new(protocol.Page)
	w, _ := walkOf(m)
	for r := range in.walk(l.Replica, w) {
		if r.Pause {
			page.Next, page.More = r.Cursor, r.Cursor-1 > m.After && l.goesOn(w, r)
			break
		}
		if r.Cursor <= m.After || r.SettledAt < m.Since {
			break
		}
		page.More = len(page.Escrows) >= min(maxScan, l.chunk/256) || !wanted(r)
		if page.More {
			break
		}
		page.Escrows, page.Next = append(page.Escrows, r.Escrow), r.Cursor
		page.Escrows[len(page.Escrows)-1].Conceal(false, false)
	}
	*work += len(page.Escrows)
	return page
}

// forSignatures reports whether a read is one that a claim may be waiting for, and that waits for no barrier.
func forSignatures(request wire.Value) bool {
	m, ok := request.(*protocol.Executions)
	return ok && m.Stale
}

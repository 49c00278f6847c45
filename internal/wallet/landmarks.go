package wallet

import (
	"math"
	"time"

	"example.com/relay/internal/wallet/customer"
	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

// A Landmark is a change's place in the ledger's history. A ledger that is restored from a backup gives its
// cursors out again, but at later times. So whatever keeps a cursor on a disk keeps a time with it.
type Landmark struct {
	Cursor uint64
	Time   protocol.Instant
}

// AnyTime is the time of a landmark of which only the cursor is known.
const AnyTime = protocol.Instant(math.MaxInt64)

func landmarkOf(e *protocol.Escrow) Landmark {
	return Landmark{e.Cursor, protocol.InstantOf(customer.Updated(e))}
}

// Rejoin finds where one who had read as far as a landmark must go on from: the last settled escrow
// that is beyond it in neither cursor nor time. Unless the ledger was restored, none lies between the two.
func (w *Wallet) Rejoin(saved Landmark, done Answer[Landmark]) {
	ask := func(string) wire.Value {
		return &protocol.History{From: min(saved.Cursor, protocol.Present-1) + 1, Backward: true, Limit: customer.PageSize}
	}
	customer.Read(w.home, "", ask, done, func(m *protocol.Page) {
		for i := range m.Escrows {
			if at := landmarkOf(&m.Escrows[i]); at.Time <= saved.Time {
				done(at, nil)
				return
			}
		}
		if m.More {
			w.Rejoin(Landmark{m.Next - 1, saved.Time}, done)
		} else {
			done(Landmark{}, nil)
		}
	})
}

// A ledger that goes on from a minority's disk may gain changes as well as lose them. If that disk was a leader's, its log can
// end in a tail that nobody else had. The tail is older than what was lost and has the same cursors, and the skip only follows it.

const (
	// tailSpan is far longer than a leader goes on adding to its log without a majority.
	tailSpan = time.Minute
	// minSkip is more cursors than a tail has, or than lie between two settled escrows. A ledger skips as many for each second since its last skip.
	minSkip = 1 << 20
)

// Skipped reports whether a reader that has gone from one cursor to another has crossed a skip.
func Skipped(from, to uint64) bool { return to > from && to-from > minSkip }

// LostBy reports whether a reader's landmark is gone from the ledger, given the answer of Rejoin.
func (l Landmark) LostBy(rejoined Landmark) bool { return l.Time != AnyTime && l.Time != rejoined.Time }

// BeforeTail is where to Rejoin, to read the whole of any tail that the landmark may be in.
func (l Landmark) BeforeTail() Landmark { return Landmark{l.Cursor, l.Time.Add(-tailSpan)} }

// NotifyLandmarks, if called before the first step, has the furthest Landmark notified as the ledger shows changes.
func (w *Wallet) NotifyLandmarks() { w.notifyLandmarks = true }

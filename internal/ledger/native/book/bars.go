package book

import (
	"time"

	"example.com/relay/protocol"
)

// bars are the payments that their receiver has turned away, with their deadlines.
type bars map[protocol.PaymentID]protocol.Instant

// Those that have run out are lifted at whole multiples of liftEvery, and so at the same entry on every replica.
const liftEvery = protocol.Instant(protocol.BarTime / time.Microsecond)

// Barred reports whether new escrows of a payment are refused.
func (b *Book) Barred(payment protocol.PaymentID) bool { return b.bars[payment] != 0 }

func (b *Book) bar(m *protocol.Bar) protocol.Refusal {
	id := m.Terms.ID()
	switch {
	case b.Barred(id):
		return protocol.OK
	case m.Terms.Deadline < b.now:
		return protocol.Expired // It might be lifted before the sender has seen it.
	case len(b.bars) >= protocol.MaxBars:
		return protocol.OverLimit
	}
	b.bars[id], b.unsaved.bars = m.Terms.Deadline, append(b.unsaved.bars, id)
	return protocol.OK
}

func (b *Book) liftBars(now protocol.Instant) {
	if now/liftEvery <= b.now/liftEvery {
		return
	}
	for id, deadline := range b.bars {
		if deadline < now.Add(-protocol.BarTime) {
			delete(b.bars, id)
			b.unsaved.bars = append(b.unsaved.bars, id)
		}
	}
}

package book

import (
	"time"

	"example.com/relay/internal/protocol"
)

// bars are the payments that their receiver has turned away, and until when.
type bars map[protocol.PaymentID]protocol.Instant

const (
	maxBars = 1 << 20 // Only the ledger's own wallet makes them.
	// Those that have run out are lifted as each minute begins, which is at the same entry on every replica.
	liftEvery = protocol.Instant(time.Minute / time.Microsecond)
)

// Barred reports whether new escrows of a payment are refused.
func (b *Book) Barred(payment protocol.PaymentID) bool { return b.bars[payment] != 0 }

func (b *Book) bar(c *Command, m *protocol.Bar) protocol.Refusal {
	id := m.Terms.ID()
	switch {
	case c.Caller != m.Terms.Receiver:
		return protocol.NotAuthorized
	case !b.Barred(id) && len(b.bars) >= maxBars:
		return protocol.OverLimit
	case m.Until > b.bars[id]:
		b.bars[id], b.unsaved.bars = m.Until, append(b.unsaved.bars, id)
	}
	return protocol.OK
}

func (b *Book) liftBars(now protocol.Instant) {
	if now/liftEvery <= b.now/liftEvery {
		return
	}
	for id, until := range b.bars {
		if until < now {
			delete(b.bars, id)
			b.unsaved.bars = append(b.unsaved.bars, id)
		}
	}
}

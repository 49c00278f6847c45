package wallet

import (
	"encoding/binary"
	"time"

	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

// A refunded attempt is not an ending: the wallet has yet to make another, or to
// void the next slot. One that was refunded while we were down, or just before,
// would stay pending until its sender asked. So each note says up to which cursor
// every refund has its sequel, and a starting wallet reads its history back to there.
type sweeping struct {
	loose  map[paymentKey]uint64 // The cursors of refunds that have no sequel yet.
	swept  bool                  // It holds those from before we started, too.
	tidy   mark
	tidied protocol.Instant
}

// A mark is such a cursor. We also see the notes of accounts that we only watch, so it shows who made it.
type mark struct{ Cursor, Secret uint64 }

func (m *mark) Code(c *wire.Coder) { c.Fields(&m.Cursor, &m.Secret) }

func (w *Wallet) mark(cursor uint64) mark {
	secret := w.config.Key.Secret("tidy", &cursor)
	return mark{cursor, binary.BigEndian.Uint64(secret[:])}
}

// A sweep is that reading, as far as it has come.
type sweep struct {
	from  uint64
	pages int
	later map[paymentKey]bool // Keys whose latest slot has been passed.
}

const (
	tidyEvery = time.Second
	// maxSweep is in pages, for a wallet that only receives. Beyond it, a payment ends when it is read.
	maxSweep = 500
)

func (w *Wallet) sweep(s *sweep) {
	w.home.Do(w.now, &protocol.History{From: s.from, Backward: true, Limit: pageSize}, func(r *protocol.Reply) {
		page, ok := r.Body.(*protocol.Page)
		if !ok {
			return
		}
		for i := range page.Escrows {
			e := &page.Escrows[i]
			w.swept = e.Cursor <= w.tidy.Cursor
			if w.swept {
				return
			}
			if key, n := (paymentKey{e.Payer, e.Key}), w.noteOf(e); n != nil && !s.later[key] {
				s.later[key] = true
				if n.Tidy.Cursor > w.tidy.Cursor && n.Tidy == w.mark(n.Tidy.Cursor) {
					w.tidy = n.Tidy
				}
				if e.State == protocol.Refunded {
					w.resume(key, e)
				}
			}
		}
		s.from, s.pages = page.Next, s.pages+1
		w.swept = !page.More || s.pages == maxSweep
		if !w.swept {
			w.sweep(s)
		}
	})
}

func (w *Wallet) resume(key paymentKey, refund *protocol.Escrow) {
	w.loose[key] = refund.Cursor
	if w.payments[key] == nil {
		w.inSlot(&protocol.Reply{Body: refund}) // Which looks for a slot filled since we started.
	}
}

// noteFor is what the ledger is to keep with a payment's next slot.
func (w *Wallet) noteFor(p *payment) []byte {
	if w.swept && w.now.Sub(w.tidied).Abs() >= tidyEvery {
		tidy := w.cursor
		for _, cursor := range w.loose {
			tidy = min(tidy, cursor-1)
		}
		w.tidy, w.tidied = w.mark(tidy), w.now
	}
	p.Tidy = w.tidy
	return wire.Encode(&p.note)
}

package send

import (
	"encoding/binary"
	"log/slog"
	"time"

	"example.com/relay/internal/wallet/customer"
	"example.com/relay/internal/wallet/notes"
	"example.com/relay/protocol"
)

// A refunded attempt is not an ending: the wallet has yet to make another, or to
// void the next slot. One that was refunded while we were down, or just before,
// would stay pending until its sender asked. So each note says up to which cursor
// every refund has its sequel, and a starting wallet reads its history back to there.
type sweeping struct {
	loose  map[paymentKey]uint64 // The cursors of refunds that have no sequel yet.
	swept  bool                  // It holds those from before we started, too.
	rests  *sweep                // While it does.
	tidy   mark
	tidied protocol.Instant
	lapses int // Of the stream. Each needs another sweep.
}

// A mark is such a cursor. All but the last idleBits of its Secret show who made it.
type mark = notes.Mark

const idleBits = 24

func (s *Sender) mark(cursor uint64) mark {
	secret := s.config.Secret("tidy", &cursor)
	return mark{Cursor: cursor, Secret: binary.BigEndian.Uint64(secret[:])}
}

// A sweep is that reading, as far as it has come.
type sweep struct {
	from  uint64
	pages int
	later map[paymentKey]bool // Keys whose latest slot has been passed, and whose first has not.
	next  protocol.Instant    // When its rest ends.
}

const (
	tidyEvery = time.Second
	// A wallet that finds no mark reads back to the beginning. So after quickPages it rests between them.
	quickPages = 500
	sweepRest  = 50 * time.Millisecond
)

func (s *Sender) sweep(sw *sweep) {
	s.home.Do(s.now, &protocol.History{From: sw.from, Backward: true, Limit: customer.PageSize}, func(r *protocol.Reply) {
		page, ok := r.Body.(*protocol.Page)
		if s.swept = r.Refusal == protocol.Archived; s.swept {
			slog.Error("the ledger's archive lacks some history that this wallet has not read: an order that was refunded then ends only when it is asked for",
				"after_cursor", s.tidy.Cursor, "before_cursor", sw.from)
		}
		if !ok {
			return
		}
		for i := range page.Escrows {
			e := &page.Escrows[i]
			s.swept = e.Cursor <= s.tidy.Cursor
			if s.swept {
				return
			}
			if key, n := (paymentKey{e.Payer, e.Key}), s.noteOf(e); n != nil && !sw.later[key] {
				sw.later[key] = true
				s.WasTidy(n.Tidy)
				if e.State == protocol.Refunded {
					s.resume(key, e)
				}
			}
			if e.State == protocol.Executed && s.PaidMeanwhile != nil {
				s.PaidMeanwhile(e)
			}
			if e.Attempt == 0 {
				delete(sw.later, paymentKey{e.Payer, e.Key})
			}
		}
		sw.from, sw.pages = page.Next, sw.pages+1
		s.swept = !page.More || page.Next-1 <= s.tidy.Cursor
		switch {
		case s.swept:
		case sw.pages < quickPages:
			s.sweep(sw)
		default:
			s.rests, sw.next = sw, s.now.Add(sweepRest)
		}
	})
}

// sweepOn ends a sweep's rest when that is due, or when the clock has gone back.
func (s *Sender) sweepOn() {
	switch sw := s.rests; {
	case sw == nil:
	case s.now < sw.next && sw.next <= s.now.Add(sweepRest):
		s.out.WakeAt(sw.next)
	default:
		s.rests = nil
		s.sweep(sw)
	}
}

func (s *Sender) resume(key paymentKey, refund *protocol.Escrow) {
	s.loose[key] = refund.Cursor
	if s.payments[key] == nil {
		s.inSlot(&protocol.Reply{Body: refund}) // Which looks for a slot filled since we started.
	}
}

// Swept reports whether the sweep has ended.
func (s *Sender) Swept() bool { return s.swept }

// Tidy returns our mark, which it first brings up to date if the sweep has ended.
func (s *Sender) Tidy() notes.Mark {
	if s.swept {
		tidy := s.cursor
		for _, cursor := range s.loose {
			tidy = min(tidy, cursor-1)
		}
		s.tidy, s.tidied = s.mark(tidy), s.now
	}
	return s.tidy
}

// WasTidy takes a mark that is on the ledger, if we made it. No sweep goes back beyond that.
func (s *Sender) WasTidy(m notes.Mark) {
	if m.Cursor > s.tidy.Cursor && m.Secret>>idleBits == s.mark(m.Cursor).Secret>>idleBits {
		s.tidy = s.mark(m.Cursor)
	}
}

// noteFor is what the ledger is to keep with a payment's next slot.
func (s *Sender) noteFor(p *payment) []byte {
	if s.swept && s.now.Sub(s.tidied).Abs() >= tidyEvery {
		s.Tidy()
	}
	p.Tidy = s.tidy
	p.noted = s.writer.Note(&p.note)
	return p.noted
}

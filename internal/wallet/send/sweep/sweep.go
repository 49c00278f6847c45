// Package sweep finds the orders that an earlier process left between two attempts.
//
// A refunded attempt is not an ending: the wallet has yet to make another, or to void the next slot. One that was refunded while we
// were down, or just before, would stay pending until its sender asked. So each note has a mark, which says up to which cursor
// every refund has its sequel, and a starting wallet reads its history back to there.
package sweep

import (
	"encoding/binary"
	"log/slog"
	"time"

	"example.com/relay/internal/config"
	"example.com/relay/internal/wallet/customer"
	"example.com/relay/internal/wallet/notes"
	"example.com/relay/internal/wallet/slots"
	"example.com/relay/protocol"
)

// A Sweeper's exported fields must be set before its first use.
type Sweeper struct {
	Config *config.Node
	Home   *customer.Home
	// Found is given each refund that has no sequel, each executed escrow, and each void that follows an attempt. The stream may never have shown them.
	Found func(*protocol.Escrow)
	// Loose has the cursors of the refunds that have no sequel yet. Once it has Swept, those from before we started are among them.
	Loose map[slots.Key]uint64

	swept  bool
	rests  *reading
	tidy   notes.Mark
	tidied protocol.Instant
}

// All but the last idleBits of a mark's Secret show who made it.
const idleBits = 24

// Mark returns a wallet's for a cursor.
func Mark(c *config.Node, cursor uint64) notes.Mark {
	secret := c.Secret("tidy", &cursor)
	return notes.Mark{Cursor: cursor, Secret: binary.BigEndian.Uint64(secret[:])}
}

// A reading is a sweep, as far as it has come.
type reading struct {
	from  uint64
	pages int
	later map[slots.Key]bool // Keys whose latest slot has been passed, and whose first has not.
	next  protocol.Instant   // When its rest ends.
}

const (
	tidyEvery = time.Second
	// A wallet that finds no mark reads back to the beginning. So after quickPages it rests between them.
	quickPages = 500
	rest       = 50 * time.Millisecond
)

// Reset forgets what a sweep has found, and with newEra the mark too, since a backup may end between a refund and its sequel.
func (s *Sweeper) Reset(newEra bool) {
	if s.Loose, s.swept, s.rests = map[slots.Key]uint64{}, false, nil; newEra {
		s.tidy = Mark(s.Config, 0)
	}
}

// Begin reads back from a cursor.
func (s *Sweeper) Begin(from uint64) { s.read(&reading{from: from, later: map[slots.Key]bool{}}) }

func (s *Sweeper) read(sw *reading) {
	s.Home.Request(&protocol.History{From: sw.from, Backward: true, Limit: customer.PageSize}, func(r *protocol.Reply) {
		page, ok := r.Body.(*protocol.Page)
		if s.swept = r.Refusal == protocol.Archived; s.swept {
			slog.Error("the ledger's archive lacks some history that this wallet has not read: an order that was refunded then ends only when it is asked for",
				"after_cursor", s.tidy.Cursor, "before_cursor", sw.from)
		}
		if !ok {
			return
		}
		for i := range page.Escrows {
			e, key := &page.Escrows[i], slots.KeyOf(&page.Escrows[i].Slot)
			if s.swept = e.Cursor <= s.tidy.Cursor; s.swept {
				return
			}
			if n := slots.Note(e); n != nil && !sw.later[key] {
				sw.later[key] = true
				if s.WasTidy(n.Tidy); e.State == protocol.Refunded {
					s.Loose[key] = e.Cursor
					s.Found(e)
				}
			}
			if e.State == protocol.Executed || e.State == protocol.Voided && e.Attempt > 0 {
				s.Found(e)
			}
			if e.Attempt == 0 {
				delete(sw.later, key)
			}
		}
		sw.from, sw.pages = page.Next, sw.pages+1
		switch s.swept = !page.More || page.Next-1 <= s.tidy.Cursor; {
		case s.swept:
		case sw.pages < quickPages:
			s.read(sw)
		default:
			s.rests, sw.next = sw, s.Home.Now().Add(rest)
		}
	})
}

// Ready ends a sweep's rest when that is due, or when the clock has gone back. It returns when it must be called again, or zero.
func (s *Sweeper) Ready(now protocol.Instant) protocol.Instant {
	switch sw := s.rests; {
	case sw == nil:
	case now < sw.next && sw.next <= now.Add(rest):
		return sw.next
	default:
		s.rests = nil
		s.read(sw)
	}
	return 0
}

// Swept reports whether the sweep has ended.
func (s *Sweeper) Swept() bool { return s.swept }

// Tidy returns our mark. If the sweep has ended, it first brings that up to the latest change that we have seen.
func (s *Sweeper) Tidy(seen uint64) notes.Mark {
	if s.swept {
		for _, cursor := range s.Loose {
			seen = min(seen, cursor-1)
		}
		s.tidy, s.tidied = Mark(s.Config, seen), s.Home.Now()
	}
	return s.tidy
}

// Recent is Tidy for a mark that may be a second old.
func (s *Sweeper) Recent(seen uint64) notes.Mark {
	if s.Home.Now().Sub(s.tidied).Abs() >= tidyEvery {
		return s.Tidy(seen)
	}
	return s.tidy
}

// WasTidy takes a mark that is on the ledger, if we made it. No sweep goes back beyond that.
func (s *Sweeper) WasTidy(m notes.Mark) {
	if m.Cursor > s.tidy.Cursor && m.Secret>>idleBits == Mark(s.Config, m.Cursor).Secret>>idleBits {
		s.tidy = Mark(s.Config, m.Cursor)
	}
}

// Package owed is all that a wallet's webhooks remember, and how that is kept in its rows.
package owed

import (
	"encoding/binary"
	"fmt"
	"math"
	"strconv"

	"github.com/google/btree"

	"example.com/relay/internal/wallet/state"
	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

const (
	owedPrefix = "hooks/owed/"
	namingKey  = "hooks/naming"
	placedKey  = "hooks/placed"
	refundsKey = "hooks/refunds"
	unnamedKey = "hooks/unnamed"
	// rowBits says how many positions' spans share a row. A row then has 12 KB at most.
	rowBits = 13
	// maxSpans bounds the set. Beyond it no span is split, so some outcomes that were delivered are sent again.
	maxSpans = 1 << 20
	endless  = math.MaxUint64
)

// A Span is the positions from one up to, and not including, another. A position is that of outcomes.Position.
type Span struct{ From, To uint64 }

// A Set is the part of the ledger's history whose outcomes are not known to have been delivered.
// Its last span is endless, and has all that is yet to come. An outage or a run of
// failures, however long, is one span, since the positions that lead up to an outcome go only when that does.
type Set struct {
	spans *btree.BTreeG[Span]
	dirty map[uint64]bool // The rows that have changed.
}

func newSet() *Set {
	return &Set{btree.NewG(16, func(a, b Span) bool { return a.From < b.From }), map[uint64]bool{}}
}

// Untimed has the last times at which an offer, and an outcome, were given IDs with no time in them. Those keep them for good.
type Untimed struct{ Offers, Outcomes protocol.Instant }

func init() { wire.Stored[Untimed]("webhooks naming", 1) }

func (u *Untimed) Code(c *wire.Coder) { c.Fields(&u.Offers, &u.Outcomes) }

// LastPlaced is the last time at which an outcome's ID named its place in the history, and not its payment. Those keep theirs for good.
func LastPlaced(v state.View) (protocol.Instant, error) { return timeIn(v, placedKey) }

// LastRefundByAttempt is the last time at which a refund's ID named its last attempt, and not its order. Those keep theirs for good.
func LastRefundByAttempt(v state.View) (protocol.Instant, error) { return timeIn(v, refundsKey) }

// SetLastRefundByAttempt saves that time.
func SetLastRefundByAttempt(t *state.Tx, last protocol.Instant) {
	t.Put(refundsKey, strconv.AppendInt(nil, int64(last), 10))
}

// NamesLost is the time of the last restore that may have lost such outcomes, and so all that their IDs were made of. It is zero if there was none.
func NamesLost(v state.View) (protocol.Instant, error) { return timeIn(v, unnamedKey) }

// SetNamesLost saves that time.
func SetNamesLost(t *state.Tx, at protocol.Instant) {
	t.Put(unnamedKey, strconv.AppendInt(nil, int64(at), 10))
}

func timeIn(v state.View, key string) (protocol.Instant, error) {
	row, found := v.Get(key)
	if !found {
		return 0, nil
	}
	last, err := strconv.ParseInt(string(row.Value), 10, 64)
	if err != nil {
		return 0, fmt.Errorf("reading the row %s: %w", row.Key, err)
	}
	return protocol.Instant(last), nil
}

// SetLastPlaced saves the time that LastPlaced returns.
func SetLastPlaced(t *state.Tx, last protocol.Instant) {
	t.Put(placedKey, strconv.AppendInt(nil, int64(last), 10))
}

// MovedInThisEra reports whether any progress has been saved since the ledger was last restored.
func MovedInThisEra(v state.View) bool {
	for row := range v.Scan(owedPrefix, "", true) {
		return !row.Doubted || row.OnlyRobbed // An era's cursors begin far beyond the last one's, in a row of their own.
	}
	return false
}

// Load reads the rows. With none, all of history is owed.
func Load(v state.View) (o *Set, untimed Untimed, err error) {
	if row, found := v.Get(namingKey); found {
		if err := wire.Decode(row.Value, &untimed); err != nil {
			return nil, untimed, fmt.Errorf("reading the row %s: %w", row.Key, err)
		}
	}
	o = newSet()
	for row := range v.Scan(owedPrefix, "", false) {
		var saved savedSpans
		if err := wire.Decode(row.Stated(), &saved); err != nil {
			return nil, untimed, fmt.Errorf("reading the row %s: %w", row.Key, err)
		}
		spans, whole := saved.spans()
		if !whole {
			return nil, untimed, fmt.Errorf("reading the row %s: %w", row.Key, wire.ErrMalformed)
		}
		for _, s := range spans {
			o.spans.ReplaceOrInsert(s)
		}
	}
	if o.spans.Len() == 0 {
		o.put(Span{0, endless})
	}
	return o, untimed, nil
}

func (o *Set) put(s Span) {
	if s.From < s.To {
		o.spans.ReplaceOrInsert(s)
		o.dirty[s.From>>rowBits] = true
	}
}

// Next returns what is left, from a position on, of the first span that goes beyond it.
func (o *Set) Next(from uint64) Span {
	s := o.first(from)
	return Span{max(s.From, from), s.To}
}

func (o *Set) first(from uint64) (found Span) {
	o.spans.DescendLessOrEqual(Span{From: from}, func(s Span) bool { found = s; return false })
	if found.To <= from {
		o.spans.AscendGreaterOrEqual(Span{From: from}, func(s Span) bool { found = s; return false })
	}
	if found.To <= from {
		panic(fmt.Sprintf("owed: nothing is owed from position %d on", from))
	}
	return found
}

// Has reports whether a position is owed.
func (o *Set) Has(position uint64) bool { return o.Next(position).From == position }

// Remove takes out some positions, whichever of them are owed.
func (o *Set) Remove(gone Span) {
	for s := o.first(gone.From); gone.From < gone.To && s.From < gone.To; s = o.first(gone.From) {
		if s.From < gone.From && gone.To < s.To && o.spans.Len() >= maxSpans {
			return
		}
		o.spans.Delete(s)
		o.dirty[s.From>>rowBits] = true
		o.put(Span{From: s.From, To: gone.From})
		o.put(Span{From: gone.To, To: s.To})
	}
}

// OweFrom puts back every position from one on.
func (o *Set) OweFrom(from uint64) {
	for s := o.first(from); ; s = o.first(from) {
		o.spans.Delete(s)
		if from, o.dirty[s.From>>rowBits] = min(from, s.From), true; s.To == endless {
			break
		}
	}
	o.put(Span{from, endless})
}

// Rows are some of a set's, by number. One with no value is to be deleted.
type Rows map[uint64][]byte

// Changes returns the rows that have changed since it was last called.
func (o *Set) Changes() Rows {
	rows := Rows{}
	for row := range o.dirty {
		var saved savedSpans
		last := uint64(0)
		o.spans.AscendRange(Span{From: row << rowBits}, Span{From: (row + 1) << rowBits}, func(s Span) bool {
			saved.Steps, last = binary.AppendUvarint(binary.AppendUvarint(saved.Steps, s.From-last), s.To-s.From), s.To
			return true
		})
		if rows[row] = nil; saved.Steps != nil {
			rows[row] = wire.Encode(&saved)
		}
	}
	clear(o.dirty)
	return rows
}

// Unsaved has the next Changes return some rows again.
func (o *Set) Unsaved(rows Rows) {
	for row := range rows {
		o.dirty[row] = true
	}
}

// Write saves the rows.
func (rows Rows) Write(t *state.Tx) {
	t.Vital()
	for row, value := range rows {
		if key := fmt.Sprintf("%s%016x", owedPrefix, row); value == nil {
			t.Delete(key)
		} else {
			t.Put(key, value)
		}
	}
}

// savedSpans has two varints for each span: how far it starts beyond the last one's end, and its length.
type savedSpans struct{ Steps []byte }

func init() { wire.Stored[savedSpans]("webhooks owed", 1) }

func (s *savedSpans) Code(c *wire.Coder) { c.Fields(&s.Steps) }

func (s *savedSpans) spans() (all []Span, whole bool) {
	at := uint64(0)
	for rest := s.Steps; len(rest) > 0; {
		var bounds [2]uint64
		for i := range bounds {
			step, n := binary.Uvarint(rest)
			if n <= 0 {
				return nil, false
			}
			at, rest = at+step, rest[n:]
			bounds[i] = at
		}
		all = append(all, Span{From: bounds[0], To: bounds[1]})
	}
	return all, true
}

// Adopt writes the rows of a wallet that has delivered every outcome up to a cursor, but for those at some others.
func Adopt(t *state.Tx, through uint64, but []uint64, untimed Untimed) {
	o := newSet()
	o.put(Span{From: 2*through + 2, To: endless})
	for _, cursor := range but {
		if cursor <= through {
			o.put(Span{From: 2 * cursor, To: 2*cursor + 2})
		}
	}
	for row := range t.Scan(owedPrefix, "", false) {
		t.Delete(row.Key)
	}
	o.Changes().Write(t)
	t.Put(namingKey, wire.Encode(&untimed))
}

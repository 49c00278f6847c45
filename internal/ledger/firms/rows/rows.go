// Package rows keeps a firm's own state for it: opaque rows, and the term of the one process that may write them.
// The same commands, in the same order, give the same rows on every replica.
package rows

import (
	"bytes"
	"iter"
	"slices"

	"example.com/relay/internal/storage/space"
	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

const (
	// The reserve is this share of the quota, and comes on top of it.
	reserveShare = 8
	// shortReserve is what one Write may add from the reserve while the disk is short.
	shortReserve = 1 << 20
	// maxListed keeps a page of tiny rows within what a message may cost its reader.
	maxListed = 8192
)

// A Store is an ordered map. After a crash it is as of the same entry in the log as the rest of the ledger.
type Store interface {
	// Row returns nil if there is none.
	Row(key []byte) []byte
	// SetRow keeps both slices. An empty value deletes the row.
	SetRow(key, value []byte)
	// RowsBeyond yields those with later keys, in order. The slices are valid only until the next.
	RowsBeyond(key []byte) iter.Seq2[[]byte, []byte]
	// RowsBefore yields those with earlier keys, the last first.
	RowsBefore(key []byte) iter.Seq2[[]byte, []byte]
	// Decode fails the store if it must report false.
	Decode(data []byte, into wire.Value) bool
}

// A Table has every firm's rows. In the store a firm's tenure is under its identity, and each row under that and its own key.
type Table struct {
	store   Store
	tenures map[protocol.PublicKey]tenure // Those that have been read.
	recent  map[protocol.PublicKey]*recent
}

type tenure struct {
	Term, Sequence uint64
	Used           int // The Size of all its rows, but those on the shelf.
}

func init() { wire.Stored[tenure]("ledger tenure", 1) }

func (t *tenure) Code(c *wire.Coder) { c.Fields(&t.Term, &t.Sequence, &t.Used) }

// New returns the table that a store has.
func New(s Store) *Table {
	return &Table{s, map[protocol.PublicKey]tenure{}, map[protocol.PublicKey]*recent{}}
}

func (t *Table) tenure(firm protocol.PublicKey) tenure {
	if held, read := t.tenures[firm]; read {
		return held
	}
	return t.readTenure(firm)
}

func (t *Table) readTenure(firm protocol.PublicKey) (held tenure) {
	if data := t.store.Row(firm[:]); data != nil && t.store.Decode(data, &held) {
		t.tenures[firm] = held
	}
	return held
}

func (t *Table) setTenure(firm protocol.PublicKey, next tenure) {
	t.tenures[firm] = next
	t.store.SetRow(firm[:], wire.Encode(&next))
}

func keyOf(firm protocol.PublicKey, key []byte) []byte { return slices.Concat(firm[:], key) }

// Term is the one in force for a firm, or zero.
func (t *Table) Term(firm protocol.PublicKey) uint64 { return t.tenure(firm).Term }

// ValidLead makes the checks that need no state.
func ValidLead(m *protocol.Lead) bool {
	return m.Term > m.After && m.Term-m.After <= protocol.MaxTermStep
}

// ValidWrite makes the checks that need no state.
func ValidWrite(m *protocol.Write) bool {
	var last []byte
	for _, r := range m.Rows {
		if bytes.Compare(r.Key, last) <= 0 || len(r.Key) > protocol.MaxRowKey {
			return false
		}
		last = r.Key
	}
	return m.Term != 0 && m.Sequence > m.After && m.Sequence-m.After <= protocol.MaxTermStep
}

// Size is at least the encoded size of a Write's rows.
func Size(m *protocol.Write) (size int) {
	for _, r := range m.Rows {
		size += protocol.RowCost + len(r.Key) + len(r.Value)
	}
	return size
}

// Lead begins a term, if the one that it replaces is in force.
func (t *Table) Lead(firm protocol.PublicKey, m *protocol.Lead) {
	if next := t.tenure(firm); next.Term == m.After {
		next.Term = m.Term
		t.setTenure(firm, next)
	}
}

// Judge says whether a Write has been carried out already, or else why it must not be.
func (t *Table) Judge(firm protocol.PublicKey, m *protocol.Write) (done bool, _ protocol.Refusal) {
	switch held := t.tenure(firm); {
	case m.Term != held.Term:
		return false, protocol.Deposed
	case m.Sequence == held.Sequence:
		return true, protocol.OK
	case m.After != held.Sequence:
		return false, protocol.OutOfOrder
	}
	return false, protocol.OK
}

// Write changes some rows. It is for the leader to ask first whether it Fits.
func (t *Table) Write(firm protocol.PublicKey, m *protocol.Write) protocol.Refusal {
	if done, refusal := t.Judge(firm, m); done || refusal != protocol.OK {
		return refusal
	}
	next := t.tenure(firm)
	next.Sequence, next.Used = m.Sequence, next.Used+t.growth(firm, m, false)
	for _, r := range m.Rows {
		t.store.SetRow(keyOf(firm, r.Key), r.Value)
	}
	t.setTenure(firm, next)
	t.remember(firm, m)
	return protocol.OK
}

func (t *Table) growth(firm protocol.PublicKey, m *protocol.Write, withShelf bool) (size int) {
	for _, r := range m.Rows {
		if withShelf || !protocol.Shelved(r.Key) {
			size += r.Size() - protocol.Row{Key: r.Key, Value: t.store.Row(keyOf(firm, r.Key))}.Size()
		}
	}
	return size
}

// Limits are what a leader allows a firm's rows.
type Limits struct {
	Quota int
	Disk  space.Level
}

// Tenure describes a firm's.
func (t *Table) Tenure(firm protocol.PublicKey, now protocol.Instant, l Limits) *protocol.Tenure {
	held := t.tenure(firm)
	m := &protocol.Tenure{
		Term: held.Term, Sequence: held.Sequence, Now: now, Short: l.Disk != space.Ample,
		Room: max(l.Quota-held.Used, 0), Reserve: max(l.Quota+l.Quota/reserveShare-held.Used, 0),
	}
	switch l.Disk {
	case space.Short:
		m.Room, m.Reserve = 0, min(m.Reserve, shortReserve)
	case space.AtFloor:
		m.Room, m.Reserve = 0, 0
	}
	return m
}

// Fits reports whether there is room for a Write. There always is for one that adds nothing.
func (t *Table) Fits(firm protocol.PublicKey, m *protocol.Write, l Limits) bool {
	tenure := t.Tenure(firm, 0, l)
	room := tenure.Room
	if m.Reserve {
		room = tenure.Reserve
	}
	return Size(m) <= room || t.growth(firm, m, tenure.Short) <= room
}

// List reads about size bytes of a firm's rows. It leaves the Tenure for the caller to fill.
func (t *Table) List(firm protocol.PublicKey, m *protocol.List, size int) *protocol.Rows {
	page := new(protocol.Rows)
	rows, limit := t.store.RowsBeyond(keyOf(firm, m.After)), maxListed
	wanted := func(key []byte) bool { return !protocol.Shelved(key) }
	if len(m.Before) > 0 {
		wanted = func(key []byte) bool { return bytes.Compare(m.After, key) < 0 && bytes.Compare(key, m.Before) < 0 }
		if limit = min(max(m.Limit, 1), maxListed); m.Backward {
			rows = t.store.RowsBefore(keyOf(firm, m.Before))
		}
	}
	for key, value := range rows {
		key, ours := bytes.CutPrefix(key, firm[:])
		ours = ours && wanted(key)
		page.More = ours && (size <= 0 || len(page.Rows) == limit)
		if page.More || !ours {
			break
		}
		page.Rows = append(page.Rows, protocol.Row{Key: bytes.Clone(key), Value: bytes.Clone(value)})
		size -= len(key) + len(value)
	}
	return page
}

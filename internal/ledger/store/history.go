package store

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"iter"
	"maps"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

// A Record is a settled escrow as it is stored. Many share one seal, so only the
// first of them has a Certificate, and the others point to it.
type Record struct {
	protocol.Escrow
	SealAt uint64 // The cursor of the record with the seal, if that is another.
	Path   []protocol.Hash
}

func (r *Record) Code(c *wire.Coder) { c.Fields(&r.Escrow, &r.SealAt, wire.List(&r.Path)) }

// isReceipt reports whether a record is a sender's executed escrow.
func (r *Record) isReceipt() bool {
	return r.State == protocol.Executed && len(r.Note) > 0 && !r.HasTrail()
}

// settled is an encoded Record, and what the indexes need of it.
type settled struct {
	cursor       uint64
	at           protocol.Instant
	id           protocol.EscrowID
	payer, payee string
	claimed      bool // It is a universal escrow that executed.
	inscription  bool
	data         []byte
}

func summarize(r *Record, data []byte) settled {
	claimed := r.State == protocol.Executed && r.Terms.Mode == protocol.Universal
	return settled{r.Cursor, r.SettledAt, r.ID, r.Payer, r.Payee, claimed, r.IsInscription(), data}
}

// Add appends a record to the history.
func (s *Store) Add(r *Record) {
	s.scratch = wire.Append(s.scratch[:0], r)
	s.recent = append(s.recent, summarize(r, bytes.Clone(s.scratch)))
	s.byID[r.ID] = r.Cursor
	s.recent[len(s.recent)-1].listIn(s.byAccount)
}

// listIn adds a record to an index of cursors by account.
func (r *settled) listIn(index map[string][]uint64) {
	if r.inscription {
		return // A stranger can have a wallet write these in any account's name, and would bury its payments.
	}
	index[r.payer] = append(index[r.payer], r.cursor)
	if r.claimed {
		index[r.payer+executions] = append(index[r.payer+executions], r.cursor)
	}
	if r.payee != r.payer && r.payee != "" {
		index[r.payee] = append(index[r.payee], r.cursor)
	}
}

func indexAccounts(history []settled) map[string][]uint64 {
	index := map[string][]uint64{}
	for i := range history {
		history[i].listIn(index)
	}
	return index
}

// writeHistory adds records and their indexes to a batch. An account gets one
// key however many of them it is in, because Pebble's work is by the key.
func writeHistory(batch *pebble.Batch, history []settled) {
	for _, r := range history {
		_ = batch.Set(historyKey(r.cursor), r.data, nil)
		_ = batch.Set(slotKey(r.id), binary.AppendUvarint(nil, r.cursor), nil)
	}
	cursors := indexAccounts(history)
	var list []byte
	for _, account := range slices.Sorted(maps.Keys(cursors)) {
		list = list[:0]
		for _, cursor := range cursors[account] {
			list = binary.BigEndian.AppendUint64(list, cursor)
		}
		_ = batch.Set(append(accountPrefix(account, 0), list[len(list)-8:]...), list, nil)
	}
}

func slotKey(id protocol.EscrowID) []byte { return append([]byte{slotKeys}, id[:16]...) }

func accountPrefix(account string, end byte) []byte {
	return append(append([]byte{accountKeys}, account...), end)
}

// Find returns the settled escrow with an ID, or nil.
func (s *Store) Find(id protocol.EscrowID) *Record {
	if cursor, ok := s.byID[id]; ok {
		return s.at(cursor)
	}
	if s.mark.Cursor == 0 || s.Err() != nil {
		return nil
	}
	if !s.slots.SeekPrefixGE(slotKey(id)) {
		s.check(s.slots.Error())
		return nil
	}
	// An unfinished copy can leave history beyond the mark, which has yet to happen here.
	if cursor, _ := binary.Uvarint(s.slots.Value()); cursor <= s.mark.Cursor {
		if r := s.at(cursor); r != nil && r.ID == id {
			return r
		}
	}
	return nil
}

// at returns a record that must exist.
func (s *Store) at(cursor uint64) *Record {
	r := new(Record)
	if i := s.search(cursor); i < len(s.recent) && s.recent[i].cursor == cursor {
		s.Decode(s.recent[i].data, r)
	} else if !s.get(historyKey(cursor), r) {
		s.Corrupt("an escrow is missing from the history")
		return nil
	}
	return r
}

// search finds the first recent record at or beyond a cursor.
func (s *Store) search(cursor uint64) int {
	i, _ := slices.BinarySearchFunc(s.recent, cursor, func(r settled, c uint64) int { return cmp.Compare(r.cursor, c) })
	return i
}

// Certificate puts together a record's certificate, if it has one.
func (s *Store) Certificate(r *Record) *protocol.Certificate {
	if r.SealAt == 0 {
		return r.Certificate
	}
	first := s.at(r.SealAt)
	if first == nil || first.Certificate == nil {
		// A copy may have come partly from a replica that had pruned, and partly from one that had not.
		if r.isReceipt() {
			s.Corrupt("a receipt's seal is missing from the history")
		}
		return nil
	}
	return &protocol.Certificate{Seal: first.Certificate.Seal, Path: r.Path}
}

// History yields the records beyond a cursor, of one account or, if that is empty, of all.
func (s *Store) History(account string, from uint64, backward bool) iter.Seq[*Record] {
	return func(yield func(*Record) bool) {
		if backward {
			_ = s.inMemory(account, from, true, yield) && s.onDisk(account, from, true, yield)
		} else {
			_ = s.onDisk(account, from, false, yield) && s.inMemory(account, from, false, yield)
		}
	}
}

// executions, after an account's name, names the index of the universal escrows that it paid and that executed.
const executions = "!"

// Executions yields the universal escrows that an account paid and that executed, back from a cursor.
func (s *Store) Executions(payer string, before uint64) iter.Seq[*Record] {
	return s.History(payer+executions, before, true)
}

// inMemory passes over no record that it does not yield, since a reader is charged only for what it gets.
func (s *Store) inMemory(account string, from uint64, backward bool, yield func(*Record) bool) bool {
	visit := func(r *settled) bool {
		record := new(Record)
		return r.cursor == from || s.Decode(r.data, record) && yield(record)
	}
	if account == "" {
		for _, r := range beyond(s.recent, s.search(from), backward) {
			if !visit(&r) {
				return false
			}
		}
		return true
	}
	cursors := s.byAccount[account]
	i, _ := slices.BinarySearch(cursors, from)
	for _, cursor := range beyond(cursors, i, backward) {
		if !visit(&s.recent[s.search(cursor)]) {
			return false
		}
	}
	return true
}

// beyond yields a list from a place to its end, or back from just before that place.
func beyond[T any](list []T, place int, backward bool) iter.Seq2[int, T] {
	if backward {
		return slices.Backward(list[:place])
	}
	return slices.All(list[place:])
}

func (s *Store) onDisk(account string, from uint64, backward bool, yield func(*Record) bool) bool {
	low, high := min(from, s.mark.Cursor)+1, s.mark.Cursor+1
	if backward {
		low, high = 1, min(from, high)
	}
	switch {
	case low >= high:
		return true
	case account != "":
		return s.ofAccount(account, low, high, backward, yield)
	}
	return s.scan(historyKey(low), historyKey(high), backward, func(_, value []byte) bool {
		r := new(Record)
		return s.Decode(value, r) && yield(r)
	})
}

// ofAccount yields an account's records with cursors from low up to high.
func (s *Store) ofAccount(account string, low, high uint64, backward bool, yield func(*Record) bool) bool {
	key := func(cursor uint64) []byte { return binary.BigEndian.AppendUint64(accountPrefix(account, 0), cursor) }
	// The lists of a copy and of a checkpoint may overlap, but each has every
	// cursor between its two ends. Narrowing the range skips the repeats.
	visit := func(_, list []byte) bool {
		for i := range len(list) / 8 {
			if backward {
				i = len(list)/8 - 1 - i
			}
			cursor := binary.BigEndian.Uint64(list[8*i:])
			if cursor < low || cursor >= high {
				continue
			}
			if backward {
				high = cursor
			} else {
				low = cursor + 1
			}
			if r := s.at(cursor); r == nil || !yield(r) {
				return false
			}
		}
		return true
	}
	end := accountPrefix(account, 1)
	if backward {
		s.scan(key(high), end, false, func(straddling, _ []byte) bool {
			end = append(bytes.Clone(straddling), 0)
			return false
		})
	}
	return s.scan(key(low), end, backward, visit)
}

package settled

import (
	"iter"
	"slices"

	"example.com/relay/internal/storage/segment"
	"example.com/relay/protocol"
)

// cachedBlocks is enough for a few readers that each take a page at a time.
const cachedBlocks = 4

// maxFruitless is how many blocks a walk reads in vain before it pauses. Another account may have the same key, by design.
const maxFruitless = 16

// maxFetched is how many bytes of the log an account's walk reads before it pauses. Each record may need three entries of its own.
const maxFetched = 8 << 20

// block returns the first that ends at a cursor or later, or nil.
func (s *Records) block(cursor uint64) *block {
	if cursor > s.through {
		return nil
	}
	if s.open.covers(cursor) {
		return &s.open.block
	}
	i := slices.IndexFunc(s.cached, func(b *block) bool { return b.covers(cursor) })
	if i >= 0 {
		return s.cached[i]
	}
	b := new(block)
	if len(s.cached) == cachedBlocks {
		if oldest := s.cached[cachedBlocks-1]; oldest.readers == 0 {
			b = oldest
		}
		s.cached = s.cached[:cachedBlocks-1]
	}
	found, err := s.log.Read(cursor, &b.Block)
	switch {
	case !s.check(err):
		return nil
	case !found:
		return &s.open.block
	case !s.check(b.parse()):
		return nil
	}
	s.cached, s.loaded = slices.Insert(s.cached, 0, b), s.loaded+len(b.Data)+len(b.Extra)
	return b
}

// Loaded is the bytes of all the blocks that reads have needed. One record may take a whole block.
func (s *Records) Loaded() int { return s.loaded }

// withKey visits the numbers of the blocks that end from low to high and have a key, until told to stop. It reports whether it came to their end.
func (s *Records) withKey(key, low, high uint64, backward bool, visit func(uint64) bool) bool {
	var few [16]uint64
	for size, room := 1, few[:]; low <= high; size = min(size*len(few), 256) { // The first is often all that is wanted.
		if size > len(room) {
			room = make([]uint64, size)
		}
		numbers, err := s.log.Lookup(key, low, high, backward, room[:0:size])
		if !s.check(err) {
			return false
		}
		for _, number := range numbers {
			if !visit(number) {
				return false
			}
			if backward {
				high = number - 1
			} else {
				low = number + 1
			}
		}
		if len(numbers) < size {
			break
		}
	}
	return true
}

// Expect warms what a Find will read first.
func (s *Records) Expect(id *protocol.EscrowID) { s.log.Expect(segment.Key(id[:])) }

// Find returns the settled escrow with an ID, or nil. A slot that was reinstated has a later record, and that counts.
func (s *Records) Find(id protocol.EscrowID) *Record { return s.FindAbove(id, 0) }

// MayHave is false if FindAbove would read no block, and find nothing.
func (s *Records) MayHave(id protocol.EscrowID, floor uint64) bool {
	key := segment.Key(id[:])
	return s.open.mayHave(key) || !s.withKey(key, max(s.from, floor)+1, s.through, true, func(uint64) bool { return false })
}

// FindAbove is Find among the records after a cursor.
func (s *Records) FindAbove(id protocol.EscrowID, floor uint64) (found *Record) {
	key := segment.Key(id[:])
	search := func(b *block) bool {
		for i := len(b.entries) - 1; i >= 0 && b.entries[i].cursor > floor; i-- {
			if e := &b.entries[i]; e.tag == tagOf(id) {
				if other, ok := b.keyOfID(e); other == key || !ok {
					if r := s.decode(b, i); r == nil || r.ID == id {
						found = r
						return false
					}
				}
			}
		}
		return true
	}
	if s.owner.Err() != nil {
		return nil
	}
	if !s.open.mayHave(key) || search(&s.open.block) {
		s.withKey(key, max(s.from, floor)+1, s.through, true, func(number uint64) bool {
			b := s.block(number)
			return b != nil && search(b)
		})
	}
	return found
}

func (s *Records) decode(b *block, i int) *Record {
	r := new(Record)
	if !s.check(s.decodeInto(r, b, i, true)) {
		return nil
	}
	return r
}

func (s *Records) decodeInto(r *Record, b *block, i int, acceptance bool) error {
	if b.entries[i].flags.any(lent) {
		return s.decodeLent(b, i, r, acceptance)
	}
	return b.decode(i, r, acceptance)
}

// Certificate returns a record's, if it has one and that has not been shed.
func (s *Records) Certificate(r *Record) *protocol.Certificate {
	if r.proof == 0 {
		return r.Certificate
	}
	b := s.block(r.Cursor)
	if b == nil {
		return nil
	}
	if r.proof == inLog {
		c, err := s.lentCertificate(b, r)
		s.check(err)
		return c
	}
	c, err := b.certificate(r.entry, r.proof)
	s.check(err)
	return c
}

// History yields the records beyond a cursor, of one account or, if that is empty, of all.
// An account's may end with a pause, and so does any walk that comes back to the records that have left.
func (s *Records) History(account string, from uint64, backward bool) iter.Seq[*Record] {
	return s.walk(selection{account: account}, from, backward)
}

// Executions yields the universal escrows that an account paid and that executed, back from a cursor.
func (s *Records) Executions(payer string, before uint64) iter.Seq[*Record] {
	return s.walk(selection{account: payer, executions: true}, before, true)
}

func (s *Records) walk(wanted selection, from uint64, backward bool) iter.Seq[*Record] {
	return func(yield func(*Record) bool) {
		low, high := max(min(from, s.through), s.from)+1, s.through
		if backward {
			low, high = s.from+1, min(max(from, 1)-1, s.through)
		}
		stopped, fruitless, fetched, loaded, q := false, 0, s.fetched, s.loaded, wanted.search
		tired := func() bool {
			if q != nil && q.narrow {
				return s.loaded-loaded >= maxSifted
			}
			return fruitless >= maxFruitless || wanted.account != "" && s.fetched-fetched >= maxFetched
		}
		// Each visit narrows the range, so a block may be visited twice.
		visit := func(b *block) bool {
			if b == nil || len(b.entries) == 0 {
				return false
			}
			b.readers, fruitless = b.readers+1, fruitless+1
			defer func() { b.readers-- }()
			found := 0
			q.enter(b)
			for n := range b.entries {
				i := n
				if backward {
					i = len(b.entries) - 1 - n
				}
				if e := &b.entries[i]; low <= e.cursor && e.cursor <= high && wanted.has(b, e) && s.passes(q, b, i) {
					if r := s.decodeFor(q, b, i); r == nil || !yield(r) {
						stopped = true
						return false
					}
					found = 1
				}
			}
			passed := b.last().cursor
			if backward {
				high = min(high, b.entries[0].cursor-1)
				passed = high + 1
			} else {
				low = passed + 1
			}
			if fruitless -= found; tired() && low <= high {
				stopped = true
				yield(PauseAt(passed))
			}
			return low <= high && !stopped
		}
		// back is visit for a block that a search may do without. It pauses before one, since where that begins is not known.
		back := func(number uint64) bool {
			if high = number; q != nil && q.narrow && tired() {
				stopped = true
				yield(PauseAt(number + 1))
				return false
			}
			if s.spares(q, number) {
				high--
				return low <= high
			}
			return visit(s.block(number))
		}
		switch all := wanted.account == "" && !wanted.executions; {
		case low > high, s.owner.Err() != nil, backward && !visit(s.block(high)):
		case !all && backward:
			s.withKey(wanted.key(), low, high, true, back)
		case !all:
			_ = s.withKey(wanted.key(), low, high, false, func(number uint64) bool { return visit(s.block(number)) }) && visit(&s.open.block)
		case backward:
			for more := true; more; {
				number, err := s.log.Locate(high, true)
				more = s.check(err) && number >= low && back(number)
			}
		default:
			for visit(s.block(low)) {
			}
		}
		if backward && !stopped && s.from > 0 && from > 1 && !s.volume {
			yield(PauseAt(min(from, s.from+1)))
		}
	}
}

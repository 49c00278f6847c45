package settled

import (
	"example.com/relay/internal/node"
	"example.com/relay/internal/storage/segment"
	"example.com/relay/protocol"
)

// A busy leader has its records encoded on a belt. Nearly all that it asks meanwhile is whether a fresh slot is empty, and that need not wait.

// maxBeside bounds the keys of the records that are on their way.
const maxBeside = 1 << 13

type beside struct {
	belt node.Belt[added]
	// keys is empty unless the belt has the open block. Then it has that of each record which may not yet be in the log.
	keys map[uint64]bool
}

type added struct {
	after   uint64
	payment protocol.PaymentID
	batch   *Batch
	protocol.Escrow
}

// Hand is AddOf for an escrow that points to nothing which will change.
func (s *Records) Hand(payment protocol.PaymentID, e *protocol.Escrow) {
	b := &s.beside
	if !node.Busy() || len(b.keys) >= maxBeside {
		s.AddOf(payment, e)
		return
	}
	if b.keys == nil {
		b.keys, b.belt.Load = map[uint64]bool{}, 96
		b.belt.Do = func(a *added) { s.encode(a.after, a.payment, a.batch, &a.Escrow) }
	}
	if len(b.keys) == 0 {
		for _, key := range s.open.Keys {
			b.keys[key] = true
		}
	}
	b.keys[segment.Key(e.ID[:])] = true
	b.belt.Put(&added{s.advance(e), payment, s.takeBatch(), *e})
}

// join must come before any use of the open block, or of the log's end.
func (s *Records) join() {
	if len(s.beside.keys) > 0 {
		s.beside.belt.Wait()
		clear(s.beside.keys)
	}
}

// surelyLacks reports whether, without a join, no record is found to have a key.
func (s *Records) surelyLacks(key uint64) bool {
	if len(s.beside.keys) == 0 || s.beside.keys[key] {
		return false
	}
	var room [1]uint64
	numbers, err := s.log.Lookup(key, s.from+1, s.through, true, room[:0])
	return err == nil && len(numbers) == 0
}

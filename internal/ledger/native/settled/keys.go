package settled

import (
	"bytes"
	"math"
	"slices"
	"time"

	"example.com/relay/internal/storage/segment"
	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

// An order's key must never pay again, though its records leave. If its own time will not show that it is old, a digest
// of it is kept for good, in a second log. Each replica adds that as it adds the record, so all have the same digests.

// KeysDir is the folder of that log, within the records'.
const KeysDir = "keys"

const (
	// DigestSize gives a fresh key one chance in 10^17 of being taken for one of a trillion others. It would be refused, and not paid.
	DigestSize      = 12
	digestsPerBlock = 256

	// KeyLead is how far a key's time may be beyond its record's, and LockLead how far a deadline may, for the floor to wait for it.
	KeyLead  = 10 * time.Second
	LockLead = 3 * time.Hour
)

var keyLimits = segment.Limits{Bytes: 2 << 20, Span: math.MaxInt64, Filters: 16 << 20}

// lasts reports whether a record's key needs a digest. A connector's slot has a trail or no note, and is spent once its payment has expired.
func lasts(e *protocol.Escrow) bool {
	switch {
	case e.Attempt == protocol.LedgersAttempt: // No command can name that.
		return false
	case e.Time != 0:
		return e.Time > e.SettledAt.Add(KeyLead)
	case len(e.Note) > 0:
		return !e.HasTrail() && !e.IsRecord()
	}
	return e.Terms.Mode == protocol.Plain && e.State == protocol.Executed || max(e.Terms.Deadline, e.Expiry) > e.SettledAt.Add(LockLead)
}

type keys struct {
	log  *segment.Log
	open segment.Block
	own  uint64 // The last block that is not of an unfinished copy.
}

// KeysOfDigests is what a segment.Log needs to index blocks of digests.
func KeysOfDigests(data []byte) (keys []uint64, _ error) {
	if len(data) == 0 || len(data)%DigestSize != 0 {
		return nil, ErrMalformed
	}
	for digest := range slices.Chunk(data, DigestSize) {
		keys = append(keys, segment.Key(digest))
	}
	return keys, nil
}

// firstSlot returns the ID of the first attempt under a record's key.
func (s *Records) firstSlot(e *protocol.Escrow) protocol.EscrowID {
	if slot := e.Slot; slot.Attempt > 0 {
		slot.Attempt = 0
		return slot.On(s.open.ledger)
	}
	return e.ID
}

// Undigested returns the digests that some records of this history should have here, and do not.
func (s *Records) Undigested(records []*Record) (digests []byte) {
	for _, r := range records {
		if first := s.firstSlot(&r.Escrow); !r.Pause && lasts(&r.Escrow) && s.Used(first) == 0 {
			digests = append(digests, first[:DigestSize]...)
		}
	}
	return digests
}

func (s *Records) addKey(e *protocol.Escrow) {
	first, b := s.firstSlot(e), &s.keys.open
	if b.Number, b.Time, b.Data = e.Cursor, e.SettledAt, append(b.Data, first[:DigestSize]...); len(b.Data) == digestsPerBlock*DigestSize {
		s.endKeys()
	}
}

// endKeys puts all this replica's own digests in the log, and takes out any others.
func (s *Records) endKeys() {
	k := &s.keys
	if s.check(k.log.Drop(k.own)) && len(k.open.Data) > 0 {
		k.open.Keys, _ = KeysOfDigests(k.open.Data)
		k.log.Add(k.open)
		k.own, k.open = k.open.Number, segment.Block{}
	}
}

// Used is given the ID of a key's first slot. If the key has a digest, it returns a cursor at or soon after its last record. Otherwise it returns zero.
func (s *Records) Used(first protocol.EscrowID) uint64 {
	has := func(b *segment.Block) bool {
		for at := 0; at < len(b.Data); at += DigestSize {
			if bytes.Equal(b.Data[at:at+DigestSize], first[:DigestSize]) {
				return true
			}
		}
		return false
	}
	k := &s.keys
	if has(&k.open) {
		return k.open.Number
	}
	var room [1]uint64
	for high := k.own; high > 0; high = room[0] - 1 {
		if numbers, err := k.log.Lookup(segment.Key(first[:]), 1, high, true, room[:0]); !s.check(err) || len(numbers) == 0 {
			break
		}
		var b segment.Block
		if _, err := k.log.Read(room[0], &b); s.check(err) && has(&b) {
			return b.Number
		}
	}
	return 0
}

// Digests are one block of them, in a copy.
type Digests struct {
	Last uint64 // The cursor of the last one's record.
	Data []byte
}

func (d *Digests) Code(c *wire.Coder) { c.Fields(&d.Last, &d.Data) }

// DigestsAfter returns the next block of a copy, if there is one up to a cursor at which a flush ended.
func (s *Records) DigestsAfter(cursor, through uint64) (_ Digests, ok bool) {
	var b segment.Block
	found, err := s.keys.log.Read(cursor+1, &b)
	return Digests{b.Number, b.Data}, s.check(err) && found && b.Number <= through
}

// FirstDigest returns the oldest, with the end of its block. That is zero until a block has been closed.
func (s *Records) FirstDigest() Digests {
	d, ok := s.DigestsAfter(0, s.keys.own)
	if !ok {
		return Digests{}
	}
	return Digests{d.Last, d.Data[:DigestSize]}
}

// BeginsAfter reports whether the digests here lack another replica's FirstDigest, and are all later than that.
func (s *Records) BeginsAfter(theirs Digests) bool {
	var first protocol.EscrowID
	own := s.FirstDigest()
	return copy(first[:], theirs.Data) == DigestSize && s.Used(first) == 0 && (own.Last == 0 || theirs.Last < own.Last)
}

// HasKeysThrough reports whether the digests here, with those of a copy, go up to a cursor.
func (s *Records) HasKeysThrough(cursor uint64) bool {
	return cursor <= max(s.through, s.keys.log.Last())
}

// Lasts returns the cursors of the last record, and of the last whose key has a digest.
func (s *Records) Lasts() (record, key uint64) {
	return s.through, max(s.keys.own, s.keys.open.Number)
}

// receiveKeys may be given a few digests that are here already, since replicas end their blocks at different records.
func (s *Records) receiveKeys(blocks []Digests, first bool) error {
	if first {
		s.endKeys()
	}
	for _, d := range blocks {
		keys, err := KeysOfDigests(d.Data)
		if err != nil || s.HasKeysThrough(d.Last) {
			return errOutOfStep
		}
		if s.keys.log.Last() == s.keys.own {
			s.keys.log.Seal()
		}
		s.keys.log.Add(segment.Block{Number: d.Last, Keys: keys, Data: d.Data})
	}
	return nil
}

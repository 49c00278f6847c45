package observe

import (
	"encoding/binary"
	"hash/maphash"
	"iter"

	"example.com/relay/internal/node/warm"
	"example.com/relay/protocol"
)

// A table finds the payments in memory. It is an open table of its own, and not a map, so that a batch's look-ups can wait for memory together.
// Its zero value is empty.
type table struct {
	slots []slot // A power of two, at most half of which are used.
	used  int
}

type slot struct {
	hash    uint64
	payment *Payment
}

const fewestSlots = 64

// seed keeps anyone from choosing IDs that crowd one part of a table. No decision depends on it.
var seed = maphash.MakeSeed()

// prefix is as good as an ID to tell nearly all payments apart. Two can be made to share one, but not many.
func prefix(id *protocol.PaymentID) uint64 { return binary.LittleEndian.Uint64(id[:]) }

func hashOf(id *protocol.PaymentID) uint64 { return maphash.Comparable(seed, prefix(id)) }

func (t *table) mask() uint64 { return uint64(len(t.slots) - 1) }

// find returns the place of a payment, or the empty one where it would go.
func (t *table) find(id *protocol.PaymentID, hash uint64) uint64 {
	for at := hash & t.mask(); ; at = (at + 1) & t.mask() {
		if s := &t.slots[at]; s.payment == nil || s.hash == hash && s.payment.id == *id {
			return at
		}
	}
}

func (t *table) get(id protocol.PaymentID) *Payment {
	if t.used == 0 {
		return nil
	}
	return t.slots[t.find(&id, hashOf(&id))].payment
}

// expect warms the places of some payments, and then those of them that are there.
func (t *table) expect(verdicts []protocol.Verdict, there bool) {
	for i := 0; i < len(verdicts) && t.used > 0; i++ {
		warm.Value(&t.slots[hashOf(&verdicts[i].Payment)&t.mask()])
	}
	for i := 0; i < len(verdicts) && t.used > 0 && there; i++ {
		hash := hashOf(&verdicts[i].Payment)
		at := hash & t.mask()
		for t.slots[at].payment != nil && t.slots[at].hash != hash {
			at = (at + 1) & t.mask()
		}
		warm.Value(t.slots[at].payment)
	}
}

// add takes a payment that the table lacks.
func (t *table) add(p *Payment) {
	if t.used++; 2*t.used > len(t.slots) {
		t.resize(max(2*len(t.slots), fewestSlots))
	}
	hash := hashOf(&p.id)
	t.slots[t.find(&p.id, hash)] = slot{hash, p}
}

// remove takes out one that it has, and closes the gap.
func (t *table) remove(p *Payment) {
	gap := t.find(&p.id, hashOf(&p.id))
	for at := (gap + 1) & t.mask(); t.slots[at].payment != nil; at = (at + 1) & t.mask() {
		if (at-t.slots[at].hash)&t.mask() >= (at-gap)&t.mask() {
			t.slots[gap], gap = t.slots[at], at
		}
	}
	t.slots[gap] = slot{}
	if t.used--; 16*t.used < len(t.slots) && len(t.slots) > fewestSlots {
		t.resize(len(t.slots) / 2)
	}
}

func (t *table) resize(slots int) {
	old := t.slots
	t.slots = make([]slot, slots)
	for _, s := range old {
		if s.payment != nil {
			t.slots[t.find(&s.payment.id, s.hash)] = s
		}
	}
}

// all yields the payments in no order. The table must not change meanwhile.
func (t *table) all() iter.Seq[*Payment] {
	return func(yield func(*Payment) bool) {
		for _, s := range t.slots {
			if s.payment != nil && !yield(s.payment) {
				return
			}
		}
	}
}

package book

import (
	"encoding/binary"
	"math/bits"
	"math/rand/v2"

	"example.com/relay/internal/node/warm"
	"example.com/relay/protocol"
)

// An index finds held escrows by one of their IDs. A replica's caches are cold at each round, so what a search costs is the memory
// that it reads. A map would have a second copy of each ID to read, and would never shrink after a surge. This is open addressing.
type index struct {
	ofPayments bool   // Otherwise it goes by the escrows' own IDs.
	slots      []slot // A power of two, at most half full.
	len        int
}

type slot struct {
	hash uint64
	held *Held
}

// seeds keep members, who choose IDs, from making them collide. Nothing depends on the order of the slots.
var seeds = [2]uint64{rand.Uint64(), rand.Uint64()}

// hashOf needs only part of an ID, since that is a digest.
func hashOf(id *protocol.Hash) uint64 {
	high, low := bits.Mul64(binary.LittleEndian.Uint64(id[:])^seeds[0], binary.LittleEndian.Uint64(id[24:])^seeds[1])
	return high ^ low
}

const leastSlots = 256

func newIndex(ofPayments bool) index {
	return index{ofPayments: ofPayments, slots: make([]slot, leastSlots)}
}

func (x *index) key(h *Held) *protocol.Hash {
	if x.ofPayments {
		return (*protocol.Hash)(&h.payment)
	}
	return (*protocol.Hash)(&h.ID)
}

func (x *index) wrap(place uint64) uint64 { return place & uint64(len(x.slots)-1) }

// get returns nil if there is none.
func (x *index) get(id *protocol.Hash) *Held {
	hash := hashOf(id)
	for i := x.wrap(hash); ; i = x.wrap(i + 1) {
		if s := x.slots[i]; s.held == nil || s.hash == hash && *x.key(s.held) == *id {
			return s.held
		}
	}
}

func (x *index) expect(id *protocol.Hash) { warm.Value(&x.slots[x.wrap(hashOf(id))]) }

// guess is get without a look at the escrow, and so is very rarely wrong.
func (x *index) guess(id *protocol.Hash) *Held {
	hash := hashOf(id)
	for i := x.wrap(hash); ; i = x.wrap(i + 1) {
		if s := x.slots[i]; s.held == nil || s.hash == hash {
			return s.held
		}
	}
}

// add is for an escrow whose ID it lacks.
func (x *index) add(h *Held) {
	if x.len++; 2*x.len > len(x.slots) {
		x.resize(2 * len(x.slots))
	}
	x.place(slot{hashOf(x.key(h)), h})
}

func (x *index) place(s slot) {
	i := x.wrap(s.hash)
	for x.slots[i].held != nil {
		i = x.wrap(i + 1)
	}
	x.slots[i] = s
}

// remove does nothing unless it has that very escrow.
func (x *index) remove(h *Held) {
	hole := x.wrap(hashOf(x.key(h)))
	for ; x.slots[hole].held != h; hole = x.wrap(hole + 1) {
		if x.slots[hole].held == nil {
			return
		}
	}
	// Each that follows moves back, unless that would put it before its own place.
	for i := x.wrap(hole + 1); x.slots[i].held != nil; i = x.wrap(i + 1) {
		if x.wrap(i-x.slots[i].hash) >= x.wrap(i-hole) {
			x.slots[hole], hole = x.slots[i], i
		}
	}
	x.slots[hole] = slot{}
	if x.len--; 32*x.len < len(x.slots) && len(x.slots) > leastSlots {
		x.resize(len(x.slots) / 2)
	}
}

func (x *index) resize(size int) {
	old := x.slots
	x.slots = make([]slot, size)
	for _, s := range old {
		if s.held != nil {
			x.place(s)
		}
	}
}

package segment

import (
	"hash/maphash"
	"slices"

	"example.com/relay/internal/node/warm"
)

// heads has the last link of each of a part's keys. Every new escrow is looked up in it, and it is far larger than a cache,
// so what a search costs is the memory that it reads. This is open addressing, which as a rule reads one line.
type heads struct {
	slots []head // A power of two, at most three quarters full.
	len   int
}

type head struct {
	key  [2]uint32 // So that there is no padding.
	link uint32    // Its name. Zero if the slot is empty.
}

// headSeed keeps members, who choose keys, from making them collide. Nothing depends on the order of the slots.
var headSeed = maphash.MakeSeed()

const leastHeads = 64

func (h *head) whole() uint64 { return uint64(h.key[1])<<32 | uint64(h.key[0]) }

func (t *heads) home(key uint64) int {
	return int(maphash.Comparable(headSeed, key) & uint64(len(t.slots)-1))
}

// slot returns a key's, or else the empty one that it would take.
func (t *heads) slot(key uint64, home int) *head {
	for i := home; ; i = (i + 1) & (len(t.slots) - 1) {
		if h := &t.slots[i]; h.link == 0 || h.whole() == key {
			return h
		}
	}
}

// get returns zero for a key that is absent.
func (t *heads) get(key uint64) uint32 {
	if t.len == 0 {
		return 0
	}
	return t.slot(key, t.home(key)).link
}

// update replaces the link of each key, which is zero if it is absent, with one that is not.
func (t *heads) update(keys []uint64, next func(link uint32) uint32) {
	t.grow(len(keys))
	for some := range slices.Chunk(keys, warm.Group) {
		var homes [warm.Group]int
		for i, key := range some {
			homes[i] = t.expect(key)
		}
		for i, key := range some {
			h := t.slot(key, homes[i])
			if h.link == 0 {
				t.len++
			}
			*h = head{[2]uint32{uint32(key), uint32(key >> 32)}, next(h.link)}
		}
	}
}

// expect warms a key's slot, and returns its place.
func (t *heads) expect(key uint64) (home int) {
	if len(t.slots) > 0 {
		home = t.home(key)
		warm.Value(&t.slots[home])
	}
	return home
}

// grow makes room for so many more keys.
func (t *heads) grow(more int) {
	size, old := max(len(t.slots), leastHeads), t.slots
	for 4*(t.len+more) > 3*size {
		size *= 2
	}
	if size == len(old) {
		return
	}
	t.slots = make([]head, size)
	for _, h := range old {
		if h.link != 0 {
			*t.slot(h.whole(), t.home(h.whole())) = h
		}
	}
}

func (t *heads) sortedKeys() []uint64 {
	keys := make([]uint64, 0, t.len)
	for _, h := range t.slots {
		if h.link != 0 {
			keys = append(keys, h.whole())
		}
	}
	slices.Sort(keys)
	return keys
}

package roster

import "slices"

// Numbers has one number for each of some replicas: an ID, its number, the next ID, and so on.
// It is never written to, since a message or a job may have it.
type Numbers = []uint64

// Number returns a replica's, or zero.
func Number(list Numbers, id uint64) uint64 {
	for ; len(list) >= 2; list = list[2:] {
		if list[0] == id {
			return list[1]
		}
	}
	return 0
}

// WithNumber returns a copy with one changed.
func WithNumber(list Numbers, id, number uint64) Numbers {
	return append(Only(list, func(other uint64) bool { return other != id }), id, number)
}

// Only returns a copy with just some replicas' numbers.
func Only(list Numbers, wanted func(id uint64) bool) (kept Numbers) {
	for pair := range slices.Chunk(list, 2) {
		if wanted(pair[0]) {
			kept = append(kept, pair...)
		}
	}
	return kept
}

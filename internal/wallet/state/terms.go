package state

import (
	"encoding/binary"

	"example.com/relay/protocol"
)

// A restore takes the term back, so in a new era its size cannot tell a process that it has a successor.
// A term's lowest byte therefore counts the ledger's eras when it was taken.

// terms are those of this process.
type terms struct {
	held  uint64          // The last that the ledger gave us, or zero.
	asked map[uint64]bool // It may have given us any of these.
}

// next returns a term to ask for.
func (t *terms) next(last uint64, era uint8, random protocol.Hash) uint64 {
	const eraBits = 8
	step := 1 + binary.BigEndian.Uint64(random[:])%(protocol.MaxTermStep>>eraBits-1)
	term := (last>>eraBits+step)<<eraBits | uint64(era)
	if t.asked == nil {
		t.asked = map[uint64]bool{}
	}
	t.asked[term] = true
	return term
}

// supersededBy reports whether another process has taken a term since we last held one: later in that era, or in the present one.
func (t *terms) supersededBy(inForce uint64, era uint8) bool {
	switch {
	case t.held == 0, inForce == 0, t.asked[inForce]:
		return false
	case uint8(inForce) == uint8(t.held):
		return inForce > t.held
	}
	return uint8(inForce) == era
}

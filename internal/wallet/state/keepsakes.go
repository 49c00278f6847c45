package state

import (
	"bytes"
	"slices"

	"example.com/relay/protocol"
)

// Each of a node's keys may have a keepsake: a secret that is sealed under that key alone. So a thief of an older key cannot read it,
// though it can read every row. They share one row, which no View shows. An earlier release leaves that alone, but rewrites the keyring.

const (
	keepsakesRow = "state/keepsakes"
	keepsakeSize = nonceSize + len(protocol.Hash{}) + 16 // Once it is sealed.
)

var keepsakeName = []byte("keepsake")

// keepsakes are by the key that seals each.
type keepsakes map[protocol.Hash]protocol.Hash

// findIn adds those that a keyring has for some keys.
func (found keepsakes) findIn(ring *keyring, keys []protocol.Hash) {
	for _, key := range keys {
		if keepsake, ok := ring.find(keepsakeName, key); ok {
			found[key] = keepsake
		}
	}
}

// Keepsakes returns all that the rows have had for our keys, by key. It reports false until they have first been read.
// Only the core may call it, and the map must not be changed.
func (s *Store) Keepsakes() (_ map[protocol.Hash]protocol.Hash, read bool) {
	return s.found, s.found != nil
}

// noteKeepsakes keeps those of earlier loads too, since a restore may have taken them from the rows.
func (s *Store) noteKeepsakes() {
	if s.found == nil {
		s.found = keepsakes{}
	}
	s.found.findIn(&keyring{Copies: slices.Collect(slices.Chunk(s.load.keepsakes, keepsakeSize))}, s.settings.Keys)
}

// sealKeepsakes returns what their row is to have.
func (s *Store) sealKeepsakes() (sealed []byte) {
	for i, key := range s.settings.Keys {
		keepsake, ok := s.found[key]
		if i < len(s.settings.Keepsakes) {
			keepsake, ok = s.settings.Keepsakes[i], true
		}
		if ok {
			sealed = append(sealed, newBox(key).close(keepsakeName, keepsake[:])...)
		}
	}
	return sealed
}

// keepsakesDue returns their row, sealed and not, unless the ledger has it already.
func (s *Store) keepsakesDue() (_ protocol.Row, value []byte) {
	if value = s.sealKeepsakes(); value == nil || bytes.Equal(value, s.load.keepsakes) {
		return protocol.Row{}, nil
	}
	return s.load.sealer.seal(Row{Key: keepsakesRow, Value: value}), value
}

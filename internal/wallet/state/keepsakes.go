package state

import "example.com/relay/protocol"

// Each of a node's keys may have a keepsake in the keyring: a secret that is sealed under that key alone. So a thief of an older
// key cannot read it, though it can read every row. It lies among the copies, where earlier releases pass over it.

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

// Keepsakes returns all that the keyring has had for our keys, by key. It reports false until the keyring has first been read.
// Only the core may call it, and the map must not be changed.
func (s *Store) Keepsakes() (_ map[protocol.Hash]protocol.Hash, read bool) {
	return s.found, s.found != nil
}

// noteKeepsakes keeps those of earlier loads too, since a restore may have taken them from the keyring.
func (s *Store) noteKeepsakes() {
	if s.found == nil {
		s.found = keepsakes{}
	}
	s.found.findIn(&s.load.decoded, s.settings.Keys)
}

// sealKeepsakes returns what the keyring is to have.
func (s *Store) sealKeepsakes() (sealed [][]byte) {
	for i, key := range s.settings.Keys {
		keepsake, ok := s.found[key]
		if i < len(s.settings.Keepsakes) {
			keepsake, ok = s.settings.Keepsakes[i], true
		}
		if ok {
			sealed = append(sealed, newBox(key).close(keepsakeName, keepsake[:]))
		}
	}
	return sealed
}

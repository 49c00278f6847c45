package state

import (
	"strings"

	"example.com/relay/protocol/wire"
)

// EarlierKeyring rewrites one as release 4ac16274 does, with nothing but a copy of the secret for each key.
func EarlierKeyring(stored []byte, keys int) ([]byte, error) {
	var ring keyring
	if err := wire.Decode(stored, &ring); err != nil {
		return nil, err
	}
	ring.Copies = ring.Copies[:keys]
	return wire.Encode(&ring), nil
}

// The tests' own rows have short names of any sort, and show their values though they are in doubt.
func init() { kinds = append(kinds, kind{}) }

// OnlyTheProductsKinds takes those away, until undo is called.
func OnlyTheProductsKinds() (undo func()) {
	all := kinds
	kinds = kinds[:len(kinds)-1]
	return func() { kinds = all }
}

// ShadowedKinds lists the prefixes that begin with another.
func ShadowedKinds() (shadowed []string) {
	for i, k := range kinds {
		for j, other := range kinds {
			if i != j && strings.HasPrefix(k.prefix, other.prefix) {
				shadowed = append(shadowed, k.prefix)
			}
		}
	}
	return shadowed
}

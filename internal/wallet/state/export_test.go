package state

import "example.com/relay/protocol/wire"

// EarlierKeyring rewrites one as release 4ac16274 does, with nothing but a copy of the secret for each key.
func EarlierKeyring(stored []byte, keys int) ([]byte, error) {
	var ring keyring
	if err := wire.Decode(stored, &ring); err != nil {
		return nil, err
	}
	ring.Copies = ring.Copies[:keys]
	return wire.Encode(&ring), nil
}

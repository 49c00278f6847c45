package customer

import (
	"encoding/binary"

	"example.com/relay/protocol"
)

// Eight bytes of a payment's nonce are fresh. The next eight are its order's tag, which the sender's wallet derives from
// the key under a secret. By that a receiver's bank knows a repeat of an order that every ledger has lost.
const tagAt = 8

// TagIn returns the tag in a nonce. That of an earlier release is random.
func TagIn(nonce *protocol.Hash) uint64 { return binary.BigEndian.Uint64(nonce[tagAt:]) }

// Tagged returns a nonce with a tag in it.
func Tagged(nonce protocol.Hash, tag uint64) protocol.Hash {
	binary.BigEndian.PutUint64(nonce[tagAt:], tag)
	return nonce
}

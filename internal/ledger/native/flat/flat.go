// Package flat is how an entry of a ledger's log holds its commands. Each byte is sent to every follower and synced on every replica, and much of what
// a round's commands hold is the same few keys, names and signatures. So an entry has a table of words, of 32 bytes each, and its
// commands name those by number. A command is a byte for its kind and flags, its caller, its term, and then its body.
package flat

import (
	"encoding/binary"
	"math/bits"

	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

// Contents are an entry's commands, as a Writer makes them.
type Contents struct{ Words, Commands []byte }

// Size is how many bytes they take at the end of their entry.
func (c Contents) Size() int {
	var room [2 * binary.MaxVarintLen64]byte
	return len(binary.AppendUvarint(binary.AppendUvarint(room[:0], uint64(len(c.Words))), uint64(len(c.Commands)))) + len(c.Words) + len(c.Commands)
}

// ContentsOf reads those bytes in place. If they are malformed there are no commands.
func ContentsOf(data []byte) (c Contents) {
	r := Reader{rest: data}
	c.Words = r.bytes(r.uint())
	c.Commands = r.bytes(r.uint())
	return c
}

// A Batch is some executions with one seal and one signature of their receiver's, whose certificates have their acceptances' paths.
type Batch struct {
	Len  int
	Tree []byte // The paths, as multiproof has them. It must never change.
	// Cursors is nil unless the batch cites some held escrows, and its entry lacks their payments' IDs. It is zero for each other leaf.
	Cursors []uint64
}

// Cites reports whether a batch, which may be nil, does that.
func (b *Batch) Cites() bool { return b != nil && b.Cursors != nil }

// MaxBatch bounds the hashing that it takes to read one of them.
const MaxBatch = 64

// A Command is a request that passed the book's Check, with what the leader found out about
// it. The leader has verified the signatures on every charter and verdict, the receiver's too.
type Command struct {
	Caller   protocol.PublicKey
	Operator bool
	// Verified is said of a claim's signature, which the leader cannot verify if it has yet to see the escrow.
	// Of a Void or a Reinstate, it says that nothing beyond the horizon stands in the way. Of Verdicts, it says that their paths lead to one root.
	Verified bool
	Body     wire.Value
	Term     uint64 // As in its Request.
	Known    *Known // It may be nil.

	// A Writer or a Reader fills in the rest.
	Number uint32 // Its place in its entry, from 1.
	Batch  *Batch // If its entry has it as one. A Writer may be given its Cursors.
}

// Known are the IDs of a command's slots, which a leader need not work out twice. They are not logged.
type Known struct {
	ID      protocol.EscrowID
	Records []protocol.EscrowID // Of a Receive.
	Payment protocol.PaymentID  // Of an atomic Prepare, once the book has foreseen it.
}

// LeastTail is the shortest ending that is worth sharing.
const LeastTail = 16

// SharedTail returns how many of their last bytes two strings have in common.
func SharedTail(a, b []byte) (n int) {
	for most := min(len(a), len(b)); n+8 <= most; n += 8 {
		if differ := binary.LittleEndian.Uint64(a[len(a)-n-8:]) ^ binary.LittleEndian.Uint64(b[len(b)-n-8:]); differ != 0 {
			return n + bits.LeadingZeros64(differ)/8
		}
	}
	for n < min(len(a), len(b)) && a[len(a)-1-n] == b[len(b)-1-n] {
		n++
	}
	return n
}

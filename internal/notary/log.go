package notary

import "example.com/relay/protocol"

// A Log is one member's end of a committee's Byzantine agreement on an order of
// entries. It answers with the inputs below. None of its methods may block.
//
// Every honest member gets the same Blocks, and a block once delivered stays
// decided, whoever crashes. An entry that was offered may be lost, or be
// delivered twice, and a block may hold anything at all.
type Log interface {
	// Offer puts a member's entry in line for a block.
	Offer(member int, entry []byte)
	// Receive takes what another member's log sent as an Outgoing.
	Receive(member int, data []byte)
	// Lost says that the link to a member has ended, so that it may not be worth waiting for.
	Lost(member int)
	// Checkpoint says that the effect of every block up to applied is in the
	// store, so those need not be delivered, and that those below keep may go.
	Checkpoint(applied, keep uint64)
	// Kept returns the heights of the first and last blocks in the store, and Entries those of one. Both outlast Stop.
	Kept() (first, last uint64)
	Entries(height uint64) [][]byte
	// Stop ends the log. The function that it returns waits until the log no longer uses the store.
	Stop() (wait func())
}

// OpenLog starts this notary's end of a log, which delivers the blocks after applied.
type OpenLog func(committee protocol.Committee, key protocol.PrivateKey, applied uint64) Log

// A Block is an input: the next entries in a log. Heights count from 1.
type Block struct {
	Within
	Height  uint64
	Entries [][]byte
}

// Outgoing is an input: a log's message to another member.
type Outgoing struct {
	Packet
	To int
}

// Pruned is an input: the next block may no longer be had.
type Pruned struct{ Within }

// Parted is an input: a quorum is on another branch than this member's blocks, and no more will come.
type Parted struct{ Within }

package comet

import (
	"crypto/sha256"

	"example.com/relay/internal/notary/store"
	"example.com/relay/protocol/wire"
)

// A member saves a block when it locks on it, and that is nearly always the one decided. So the block has a row of its own, among those
// of its height and under its digest. The journal and the decided block then have only that digest, which is too short to be a block.

func (c *chain) lockedKey(height uint64, digest []byte) []byte {
	return append(store.Blocks.Key(c.id, height), digest...)
}

// lock returns the changes that save a block as the one that the member is locked on.
func (c *chain) lock(height uint64, block []byte) []store.Change {
	if !c.disk.Upgraded() {
		return []store.Change{{Key: store.Journal.Key(c.id, lockedBlockRow), Value: block}}
	}
	digest := sha256.Sum256(block)
	return []store.Change{{Key: c.lockedKey(height, digest[:]), Value: block}, {Key: store.Journal.Key(c.id, lockedBlockRow), Value: digest[:]}}
}

// resolve returns a block, given either that or its digest.
func (c *chain) resolve(get func([]byte) []byte, height uint64, block []byte) []byte {
	if len(block) != sha256.Size {
		return block
	}
	return get(c.lockedKey(height, block))
}

// rowOf leaves out a decided block that is saved already.
func (c *chain) rowOf(height uint64, d decided) []byte {
	if digest := sha256.Sum256(d.block); c.disk.Any(c.lockedKey(height, digest[:])) {
		d.block = digest[:]
	}
	return wire.Encode(&d)
}

// read returns a decided block as it is sent, or nil.
func (c *chain) read(get func([]byte) []byte, height uint64) []byte {
	var d decided
	row := get(store.Blocks.Key(c.id, height))
	if wire.DecodeInPlace(row, &d) != nil || len(d.block) != sha256.Size {
		return row
	}
	if d.block = c.resolve(get, height, d.block); d.block == nil {
		return nil
	}
	return wire.Encode(&d)
}

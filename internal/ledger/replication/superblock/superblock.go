// Package superblock is a replica's one state file: all that it knows of its disk and its peers, beside the log and the store.
//
// Its invariants:
//
//   - It is written before the log's first entry. A log with entries and no superblock is corrupt.
//   - It is replaced whole, after the log's sync in the same job. So it never speaks of entries that are not durable,
//     and nothing that waits for a sync leaves the replica before it is durable too.
//   - Founders are set once, before the first entry. Only a restore, or an empty log, changes them.
//   - Unfilled and Restored are set only while the replica is stopped. A running one only clears them.
//   - Incarnations, Confirmed, Stays and the index of Roster never go down, though a replica that has left is forgotten.
//     Confirmed is at most the replica's own incarnation.
//   - No checkpoint passes a record of the roster until Roster is that record, or a later one.
package superblock

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/relay/internal/ledger/replication/roster"
	"example.com/relay/internal/storage/files"
	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

// Name is the file's, in the folder of the log.
const Name = "superblock"

// spareName is that of a file with only the founders. It ties a log to its history if the superblock is destroyed.
const spareName = "superblock.founders"

// A Block is the file's contents. Its slices are replaced and never written to, so a copy can be saved while the replica runs on.
type Block struct {
	Genesis protocol.Hash // The digest of the settings, as the store has it. A running replica has its store locked.
	Past    Past

	Incarnations roster.Numbers // The latest that is known of each replica.
	Confirmed    uint64         // The last of this replica's own that a peer said it had.
	Stays        roster.Numbers // Where each replica last ran, with a count of its moves, likewise.
	Roster       roster.Record
}

func init() { wire.Stored[Block]("ledger replica's superblock, with a proviso", 2) }

func (b *Block) Code(c *wire.Coder) {
	c.Fields(&b.Genesis, &b.Past, &b.Incarnations, &b.Confirmed, &b.Stays, &b.Roster)
}

// A Past is what a replica tells its peers of its disk.
type Past struct {
	Founders []uint64 // Which history of the ledger it is of.
	Unfilled bool     // It began empty, and has not yet caught up.
	Restored bool     // Its operator has begun an era on it, which a majority have yet to copy.
}

func (p *Past) Code(c *wire.Coder) { c.Fields(&p.Founders, &p.Unfilled, &p.Restored) }

// ErrDamaged means that neither of the file's two copies is sound.
var ErrDamaged = errors.New("the superblock fails its checksum")

// Write saves a block durably. The file has it twice, so that the founders of a disk which is set aside outlast a bad bit.
func Write(disk vfs.FS, dir string, b *Block) error { return write(disk, disk.PathJoin(dir, Name), b) }

// KeepFounders brings the spare file up to date.
func KeepFounders(disk vfs.FS, dir string, founders []uint64) error {
	path := disk.PathJoin(dir, spareName)
	if kept, err := read(disk, path); err == nil && slices.Equal(kept.Past.Founders, founders) {
		return nil
	}
	return write(disk, path, &Block{Past: Past{Founders: founders}})
}

// Founders returns a folder's, or nil if neither file can be read.
func Founders(disk vfs.FS, dir string) []uint64 {
	for _, name := range []string{Name, spareName} {
		if b, err := read(disk, disk.PathJoin(dir, name)); err == nil {
			return b.Past.Founders
		}
	}
	return nil
}

func write(disk vfs.FS, path string, b *Block) error {
	data := encode(b)
	data = binary.BigEndian.AppendUint32(data, crc32.ChecksumIEEE(data))
	if err := files.Replace(disk, path, append(data, data...)); err != nil {
		return fmt.Errorf("saving the superblock: %w", err)
	}
	return nil
}

// Read returns the block in a folder.
func Read(disk vfs.FS, dir string) (Block, error) { return read(disk, disk.PathJoin(dir, Name)) }

func read(disk vfs.FS, path string) (Block, error) {
	file, err := files.Read(disk, path)
	if err != nil {
		return Block{}, err
	}
	for _, half := range [][]byte{file[:len(file)/2], file[len(file)/2:]} {
		if n := len(half) - 4; n > 0 && crc32.ChecksumIEEE(half[:n]) == binary.BigEndian.Uint32(half[n:]) {
			var b Block
			if err := decode(half[:n], &b); err == nil {
				return b, b.Roster.Roster.Readable()
			} else if errors.Is(err, wire.ErrTooNew) {
				return b, err
			}
		}
	}
	return Block{}, ErrDamaged
}

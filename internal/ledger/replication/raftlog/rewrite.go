package raftlog

import (
	"encoding/binary"
	"hash/crc32"
	"math"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/relay/internal/storage/files"
	"example.com/relay/protocol/wire"
)

// Rewrite changes, in order, the data of the entries that follow a checkpoint, and drops those before.
// It is for a log from Read, whose base is not beyond that. A crash leaves all of the old log, or all of the new.
func (l *Log) Rewrite(disk vfs.FS, dir string, checkpoint Position, change func([]byte) ([]byte, error)) (err error) {
	l.Checkpointed(checkpoint)
	r := record{l.generation + 1, l.term, l.vote, checkpoint, l.After(checkpoint.Index, math.MaxInt)}
	for i := range r.Entries {
		if r.Entries[i].Data, err = change(r.Entries[i].Data); err != nil {
			return err
		}
	}
	body := wire.Encode(&r)
	header := binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(nil, uint32(len(body))), crc32.Checksum(body, castagnoli))
	return files.Replace(disk, disk.PathJoin(dir, fileName(r.Generation)), append(header, body...))
}

// AcceptDamage lets the log in a folder be opened as far as it is sound, though more had been synced.
func AcceptDamage(disk vfs.FS, dir string) error {
	return disk.RemoveAll(disk.PathJoin(dir, witnessFile))
}

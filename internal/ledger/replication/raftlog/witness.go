package raftlog

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/relay/internal/node/counts"
)

// The log alone cannot show whether a bad record was torn by a power cut, and so never confirmed, or was
// damaged later. Looking beyond it for good records would not do: what lies there is left over from earlier
// generations, and has bytes that customers chose. So a third file says how far the log has been synced.
const witnessFile = "synced"

// A witness is written after each sync of the log, so it never says too much. No commit waits for it to be synced.
type witness struct {
	file  vfs.File
	dirty bool
}

// An extent is how far the log's files have been written. On disk a checksum follows it.
type extent struct {
	generation uint64
	offset     int64
}

func (e extent) encode() []byte {
	data := binary.BigEndian.AppendUint64(nil, e.generation)
	data = binary.BigEndian.AppendUint64(data, uint64(e.offset))
	return binary.BigEndian.AppendUint32(data, crc32.Checksum(data, castagnoli))
}

// decodeExtent returns the zero extent for a witness that is missing or torn.
func decodeExtent(data []byte) extent {
	if len(data) != 20 || crc32.Checksum(data[:16], castagnoli) != binary.BigEndian.Uint32(data[16:]) {
		return extent{}
	}
	return extent{binary.BigEndian.Uint64(data), int64(binary.BigEndian.Uint64(data[8:]))}
}

func (w *witness) write(synced extent) error {
	if _, err := w.file.WriteAt(synced.encode(), 0); err != nil {
		return fmt.Errorf("writing the log's witness: %w", err)
	}
	return nil
}

func checkWitness(disk vfs.FS, dir string, found extent) error {
	data, err := readIfAny(disk, disk.PathJoin(dir, witnessFile))
	if err != nil {
		return err
	}
	switch synced := decodeExtent(data); {
	case found.generation < synced.generation:
		return fmt.Errorf("%w: %s has lost its first record", ErrDamaged, fileName(synced.generation))
	case found.generation == synced.generation && found.offset < synced.offset:
		return fmt.Errorf("%w: %s is sound for %d bytes of %d", ErrDamaged, fileName(found.generation), found.offset, synced.offset)
	}
	return nil
}

// RequireWitness returns ErrDamaged if nothing in a folder says how far its log was synced.
func RequireWitness(disk vfs.FS, dir string) error {
	data, err := readIfAny(disk, disk.PathJoin(dir, witnessFile))
	if err == nil && decodeExtent(data) == (extent{}) {
		return fmt.Errorf("%w: the file %s is gone or damaged, so nothing shows how far the log went", ErrDamaged, witnessFile)
	}
	return err
}

// SyncWitness returns a job that makes the witness outlast a power cut, or nil if there is no need.
// The job may run beside that of Sync.
func (l *Log) SyncWitness() func() error {
	if !l.witness.dirty {
		return nil
	}
	l.witness.dirty = false
	return func() error {
		counts.Syncs.Add(1)
		if err := l.witness.file.SyncData(); err != nil {
			return fmt.Errorf("syncing the log's witness: %w", err)
		}
		return nil
	}
}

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
	dirty bool // It has been written since its last sync,
	fresh bool // and since the last tick.
	due   bool // The log's next sync takes it along.
	ticks int  // Since its last sync.
	quiet int  // Since it was last written.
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
	if len(data) < extentSize || crc32.Checksum(data[:16], castagnoli) != binary.BigEndian.Uint32(data[16:]) {
		return extent{}
	}
	return extent{binary.BigEndian.Uint64(data), int64(binary.BigEndian.Uint64(data[8:]))}
}

// From format 4.4 on, the checkpoint's position follows the extent, in the same form.
const extentSize = 20

func (w *witness) write(synced extent, checkpoint Position) error {
	if _, err := w.file.WriteAt(append(synced.encode(), extent{checkpoint.Term, int64(checkpoint.Index)}.encode()...), 0); err != nil {
		return fmt.Errorf("writing the log's witness: %w", err)
	}
	return nil
}

func (l *Log) checkWitness(disk vfs.FS, dir string, found extent) error {
	data, err := readIfAny(disk, disk.PathJoin(dir, witnessFile))
	if err != nil {
		return err
	}
	if len(data) > extentSize {
		at := decodeExtent(data[extentSize:])
		l.witnessed = Position{uint64(at.offset), at.generation}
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

// SkipToCheckpoint has a damaged log from Read end no earlier than its last checkpoint, though it then has no entries. That much was committed.
func (l *Log) SkipToCheckpoint() {
	if l.End().Behind(l.witnessed) {
		l.Checkpointed(l.witnessed)
	}
}

// push starts writing the witness to the disk, whose cache the log's own sync then flushes. No file system promises that.
func (w *witness) push() error {
	_, err := w.file.SyncTo(2 * extentSize)
	return err
}

// TickWitness is SyncWitness for ten times a second. While the log is being synced, nine of those only have that take the witness along.
func (l *Log) TickWitness() func() error {
	const mostTicks, mostQuiet = 10, 2
	w := &l.witness
	if w.ticks, w.quiet = w.ticks+1, w.quiet+1; w.fresh {
		w.quiet, w.fresh = 0, false
	}
	if w.due = w.dirty && w.ticks < mostTicks && w.quiet < mostQuiet; w.due {
		return nil
	}
	return l.SyncWitness()
}

// SyncWitness returns a job that makes the witness outlast a power cut, or nil if there is no need.
// The job may run beside that of Sync.
func (l *Log) SyncWitness() func() error {
	if !l.witness.dirty {
		return nil
	}
	l.witness.dirty, l.witness.ticks = false, 0
	return func() error {
		counts.Syncs.Add(1)
		if err := l.witness.file.SyncData(); err != nil {
			return fmt.Errorf("syncing the log's witness: %w", err)
		}
		return nil
	}
}

package segment

import (
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Spill returns a job that writes the blocks so far, which leaves the next flush less to do. They count for nothing until
// that flush's End is stored. It is run as a flush's job is. There is none if a file must first be closed or removed.
func (l *Log) Spill() func() error {
	l.mu.Lock()
	defer l.mu.Unlock()
	p := l.open()
	if len(l.parts) > 1 || len(l.garbage) > 0 || len(p.unwritten) == 0 {
		return nil
	}
	b := &batch{p, p.Summary, slices.Clip(p.unwritten), false}
	return func() error { return l.write(b) }
}

// trickleBytes takes a disk about a millisecond. See journal/stall.md.
const trickleBytes = 1 << 20

// A trickle syncs a long write as it goes. A disk serves requests in order, so one sync
// of all of it would hold up every commit on the machine for as long as that took.
type trickle struct {
	file   vfs.File
	synced uint64
}

// reached takes note that the file has been written up to an offset.
func (t *trickle) reached(offset uint64) error {
	if offset-t.synced < trickleBytes {
		return nil
	}
	t.synced = offset
	return t.file.SyncData()
}

package segment

import "github.com/cockroachdb/pebble/v2/vfs"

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

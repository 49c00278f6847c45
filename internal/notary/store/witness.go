package store

import (
	"errors"
	"fmt"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"

	"example.com/relay/internal/node/counts"
	"example.com/relay/internal/storage/files"
)

// Pebble takes damage near the end of its write-ahead log for a torn write, and opens without the rest. Other members make that good, as they do
// an old disk. A store that is the only copy therefore counts its syncs, in a row and then in the name of an empty file. That witness is never ahead
// of a sound store. It doubles the syncs, so no other store has one.

const (
	witnessPrefix       = "synced.log."
	syncCount     Table = 'S' // Its one row has the count.
)

type witness struct {
	wanted atomic.Bool

	mu    sync.Mutex
	count uint64
	path  string // Empty until there is one.
}

// SoleCopy has each later Sync leave a witness.
func (p *Pebble) SoleCopy() { p.witness.wanted.Store(true) }

// checkWitness is for a store that has just been opened. A crash may have left two, and each is true.
func (p *Pebble) checkWitness() error {
	w, disk, dir := &p.witness, p.values.disk, p.values.dir
	row, err := p.get([]byte{byte(syncCount)})
	if len(row) == 8 {
		w.count = order.Uint64(row)
	}
	names, unlisted := disk.List(dir)
	if err := errors.Join(err, unlisted); err != nil {
		return err
	}
	for _, name := range names {
		number, found := strings.CutPrefix(name, witnessPrefix)
		count, err := strconv.ParseUint(number, 10, 64)
		if !found || err != nil {
			continue
		}
		if w.path = disk.PathJoin(dir, name); count > w.count {
			return fmt.Errorf("%s shows that its write-ahead log has lost the last %d syncs", w.path, count-w.count)
		}
	}
	return nil
}

func (p *Pebble) syncWithWitness() error {
	w, disk := &p.witness, p.values.disk
	w.mu.Lock()
	defer w.mu.Unlock()
	w.count++
	counts.Syncs.Add(1)
	if err := p.db.Set([]byte{byte(syncCount)}, order.AppendUint64(nil, w.count), pebble.Sync); err != nil {
		return err
	}
	was := w.path
	if w.path = disk.PathJoin(p.values.dir, witnessPrefix+strconv.FormatUint(w.count, 10)); was == "" {
		return files.Touch(disk, w.path)
	}
	if err := disk.Rename(was, w.path); err != nil {
		return err
	}
	return files.SyncDir(disk, p.values.dir)
}

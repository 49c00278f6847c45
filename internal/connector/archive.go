package connector

import (
	"errors"
	"io"
	"io/fs"
	"log/slog"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/relay/internal/connector/ration"
	"example.com/relay/internal/protocol"
)

const archiveEvery = time.Minute

// The archive keeps parties' records across a restart. No payment waits for it,
// and nothing is synced: without it, everybody is a newcomer again.
type archive struct {
	disk vfs.FS // Nil if records are not kept.
	due  protocol.Instant
	busy bool
}

type archived struct{}

// Recall reads the records that an earlier run saved, and has them saved from now on.
func (c *Connector) Recall(disk vfs.FS) {
	// Connectors that start together should not all write together.
	stagger := time.Duration(c.config.Key.Public()[0]) * archiveEvery / 256
	c.archive = archive{disk: disk, due: c.now.Add(archiveEvery/2 + stagger/2)}
	for _, ledger := range ledgersOf(c.listing) {
		data, err := readFile(disk, c.recordsPath(ledger))
		if err == nil {
			err = c.accounts[ledger].pool.Restore(data)
		}
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			slog.Warn("starting without parties' records", "ledger", ledger, "error", err)
		}
	}
}

func (c *Connector) recordsPath(ledger string) string {
	return c.archive.disk.PathJoin(c.config.Resolve(c.config.Data), "records-"+ledger)
}

func (c *Connector) saveRecords() {
	a := &c.archive
	if a.disk == nil || a.busy || c.now < a.due {
		return
	}
	a.due = c.now.Add(archiveEvery)
	var paths []string
	var snapshots []*ration.Snapshot
	for _, ledger := range ledgersOf(c.listing) {
		if s := c.accounts[ledger].pool.Snapshot(); s != nil {
			paths, snapshots = append(paths, c.recordsPath(ledger)), append(snapshots, s)
		}
	}
	if a.busy = len(paths) > 0; !a.busy {
		return
	}
	disk := a.disk
	c.out.Do(func() (any, error) {
		for i, path := range paths {
			if err := replaceFile(disk, path, snapshots[i].Encode()); err != nil {
				slog.Warn("could not save parties' records", "error", err)
			}
		}
		return archived{}, nil
	})
}

func readFile(disk vfs.FS, path string) ([]byte, error) {
	file, err := disk.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return io.ReadAll(file)
}

func replaceFile(disk vfs.FS, path string, data []byte) error {
	if err := disk.MkdirAll(disk.PathDir(path), 0o700); err != nil {
		return err
	}
	file, err := disk.Create(path+".new", vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = file.Write(data)
	if err = errors.Join(err, file.Close()); err != nil {
		return err
	}
	return disk.Rename(path+".new", path)
}

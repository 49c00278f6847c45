package connector

import (
	"errors"
	"io/fs"
	"log/slog"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/relay/internal/config"
	"example.com/relay/internal/connector/liquidity"
	"example.com/relay/internal/storage/files"
	"example.com/relay/protocol"
)

const archiveEvery = time.Minute

// The archive keeps parties' records across a restart. No payment waits for it,
// and nothing is synced: without it, everybody is a newcomer again.
type archive struct {
	disk   vfs.FS // Nil if records are not kept.
	due    protocol.Instant
	busy   bool
	marked protocol.Instant // When the marks of the search for losses were last saved. Zero has them saved at once.
	lost   protocol.Instant // When a loss was last reported.
}

type archived struct{}

// Recall reads the ledgers and records that an earlier run saved, and has them saved from now on.
func (c *Connector) Recall(disk vfs.FS) {
	// Connectors that start together should not all write together.
	stagger := time.Duration(c.config.Key.Public()[0]) * archiveEvery / 256
	c.archive = archive{disk: disk, due: c.now.Add(archiveEvery/2 + stagger/2)}
	c.prices.Recall(c.now, disk)
	c.reconciler.Signatures.Open(disk, c.dataPath("signatures-paid"))
	for _, ledger := range c.venues.recall(disk, c.config) {
		c.trade(c.open(ledger))
	}
	for _, a := range c.traded {
		a.losses.recalled = c.recallMark(c.lossMarkPath(a))
	}
	if firstRun := disk.Remove(c.dataPath(config.FirstRunFile)) == nil; !firstRun {
		c.watchEveryLedger()
	}
	for _, ledger := range ledgersOf(c.prices.Listing()) {
		data, err := files.Read(disk, c.recordsPath(ledger))
		if err == nil {
			err = c.accounts[ledger].pool.Restore(data)
		}
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			slog.Warn("starting without parties' records", "ledger", ledger, "error", err)
		}
	}
}

func (c *Connector) dataPath(name string) string {
	return c.archive.disk.PathJoin(c.config.Resolve(c.config.Data), name)
}

func (c *Connector) recordsPath(ledger string) string { return c.dataPath("records-" + ledger) }

func (c *Connector) saveRecords() {
	a := &c.archive
	if a.disk == nil || a.busy || c.now < a.due && a.due.Sub(c.now) <= archiveEvery {
		return
	}
	a.due = c.now.Add(archiveEvery)
	var paths []string
	var snapshots []*liquidity.Snapshot
	for _, ledger := range ledgersOf(c.prices.Listing()) {
		if s := c.accounts[ledger].pool.Snapshot(); s != nil {
			paths, snapshots = append(paths, c.recordsPath(ledger)), append(snapshots, s)
		}
	}
	if len(paths) == 0 {
		return
	}
	a.busy = true
	disk := a.disk
	c.out.Do(func() (any, error) {
		for i, path := range paths {
			err := disk.MkdirAll(disk.PathDir(path), 0o700)
			if err == nil {
				err = files.ReplaceUnsynced(disk, path, snapshots[i].Encode())
			}
			if err != nil {
				slog.Warn("could not save parties' records", "error", err)
			}
		}
		return archived{}, nil
	})
}

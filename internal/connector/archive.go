package connector

import (
	"errors"
	"io/fs"
	"log/slog"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/relay/internal/config"
	"example.com/relay/internal/connector/liquidity"
	"example.com/relay/internal/files"
	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

const archiveEvery = time.Minute

// The archive keeps parties' records, and our listing's date, across a restart. No payment waits for it,
// and nothing is synced: without it, everybody is a newcomer again.
type archive struct {
	disk   vfs.FS // Nil if records are not kept.
	due    protocol.Instant
	busy   bool
	issued protocol.Instant // The date of our latest listing, as saved.
	marked protocol.Instant // When the marks of the search for losses were last saved. Zero has them saved at once.
	lost   protocol.Instant // When a loss was last reported.
}

type archived struct{}

// Recall reads the ledgers and records that an earlier run saved, and has them saved from now on.
func (c *Connector) Recall(disk vfs.FS) {
	// Connectors that start together should not all write together.
	stagger := time.Duration(c.config.Key.Public()[0]) * archiveEvery / 256
	c.archive = archive{disk: disk, due: c.now.Add(archiveEvery/2 + stagger/2)}
	c.recallPrices(disk)
	var issued protocol.Instant
	if data, err := files.Read(disk, c.dataPath("issued")); err == nil && wire.Decode(data, &issued) == nil && issued >= c.issued {
		c.issued = issued
		c.issue(new(*c.offered))
	}
	for _, ledger := range c.venues.recall(disk, c.config) {
		c.venues.add(&c.open(ledger).venue)
	}
	for _, v := range c.venues.all {
		a := c.accounts[v.ledger.Ledger.ID]
		a.losses.recalled = c.recallMark(c.lossMarkPath(a))
	}
	if firstRun := disk.Remove(c.dataPath(config.FirstRunFile)) == nil; !firstRun {
		c.watchEveryLedger()
	}
	for _, ledger := range ledgersOf(c.listing) {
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

func (c *Connector) saveIssued() {
	a := &c.archive
	if a.disk == nil || a.busy || a.issued == c.issued {
		return
	}
	a.busy, a.issued = true, c.issued
	disk, path, data := a.disk, c.dataPath("issued"), wire.Encode(&a.issued)
	c.out.Do(func() (any, error) {
		if err := errors.Join(disk.MkdirAll(disk.PathDir(path), 0o700), files.ReplaceUnsynced(disk, path, data)); err != nil {
			slog.Warn("could not save the date of the price list", "error", err)
		}
		return archived{}, nil
	})
}

func (c *Connector) saveRecords() {
	a := &c.archive
	if a.disk == nil || a.busy || c.now < a.due && a.due.Sub(c.now) <= archiveEvery {
		return
	}
	a.due = c.now.Add(archiveEvery)
	var paths []string
	var snapshots []*liquidity.Snapshot
	for _, ledger := range ledgersOf(c.listing) {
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

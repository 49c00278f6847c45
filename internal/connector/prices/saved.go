package prices

import (
	"encoding/json"
	"errors"
	"io/fs"
	"log/slog"
	"maps"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/relay/internal/config"
	"example.com/relay/internal/files"
	"example.com/relay/internal/node"
	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

const ratesFile, issuedFile = "rates.json", "issued"

// saved is what a desk keeps across a restart. No payment waits for it.
type saved struct {
	disk   vfs.FS // Nil if nothing is kept.
	busy   bool
	stale  bool             // The rates have changed since.
	issued protocol.Instant // The date of the latest listing.
}

// Saved is the result of the job that Save starts.
type Saved struct{}

func pathOf(disk vfs.FS, c *config.Node, name string) string {
	return disk.PathJoin(c.Resolve(c.Data), name)
}

// LastRates reads the rates that a connector last offered. It has none before its first start, or after it has lost its disk.
func LastRates(disk vfs.FS, c *config.Node) config.Rates {
	var last config.Rates
	data, err := files.Read(disk, pathOf(disk, c, ratesFile))
	if err == nil {
		err = json.Unmarshal(data, &last)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		slog.Warn("the prices cannot be compared with the last that were offered", "error", err)
	}
	if err != nil || last == nil {
		return config.Rates{}
	}
	return last
}

// Recall reads what an earlier run saved, and has that saved from now on. It comes before any wallet has seen our listing.
func (d *Desk) Recall(now protocol.Instant, disk vfs.FS) {
	d.saved, d.last, d.lists = saved{disk: disk}, LastRates(disk, d.config), nil
	d.remember()
	var issued protocol.Instant
	if data, err := files.Read(disk, pathOf(disk, d.config, issuedFile)); err != nil || wire.Decode(data, &issued) != nil {
		issued = 0
	}
	if offered := d.offer(); issued >= d.issued || !slices.Equal(offered.Pairs, d.offered.Pairs) {
		d.issued = max(d.issued, issued)
		d.issue(now, offered)
	}
}

// Save starts a write, if one is due.
func (d *Desk) Save(out *node.Outbox) {
	s := &d.saved
	if s.disk == nil || s.busy || d.bequeathed || !s.stale && s.issued == d.issued {
		return
	}
	disk, c, issued, stale, last := s.disk, d.config, wire.Encode(&d.issued), s.stale, maps.Clone(d.last)
	s.busy, s.stale, s.issued = true, false, d.issued
	out.Do(func() (any, error) {
		path := pathOf(disk, c, issuedFile)
		if err := errors.Join(disk.MkdirAll(disk.PathDir(path), 0o700), files.ReplaceUnsynced(disk, path, issued)); err != nil {
			slog.Warn("could not save the date of the price list", "error", err)
		}
		if !stale {
			return Saved{}, nil
		}
		data, err := json.Marshal(last)
		if err := errors.Join(err, files.Replace(disk, pathOf(disk, c, ratesFile), data)); err != nil {
			slog.Warn("could not save the rates", "error", err)
		}
		return Saved{}, nil
	})
}

// EndSave takes a Saved.
func (d *Desk) EndSave() { d.saved.busy = false }

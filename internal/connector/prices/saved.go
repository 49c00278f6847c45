package prices

import (
	"encoding/json"
	"errors"
	"io/fs"
	"log/slog"
	"maps"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/relay/internal/config"
	"example.com/relay/internal/node"
	"example.com/relay/internal/storage/files"
	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

const ratesFile, issuedFile, firmFile = "rates.json", "issued", "firm.json"

// renewEvery is the time between saves while a price is firm. They tell the next run when this one ended, to within half of any firm time.
func (d *Desk) renewEvery() time.Duration {
	every := time.Minute
	for _, pair := range d.offered.Pairs {
		if pair.Firm > quotable {
			every = min(every, pair.Firm/4)
		}
	}
	return every
}

// saved is what a desk keeps across a restart. No payment waits for it.
type saved struct {
	disk     vfs.FS // Nil if nothing is kept.
	busy     bool
	stale    bool             // The rates have changed since.
	relisted bool             // So have the lists.
	issued   protocol.Instant // The date of the latest listing.
	firm     bool             // The firmFile may have some,
	renewed  protocol.Instant // as of then,
	every    time.Duration    // and is renewed after so long.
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
	d.saved, d.last, d.lists = saved{disk: disk}, LastRates(disk, d.config), recallLists(disk, d.config)
	d.remember()
	var issued protocol.Instant
	if data, err := files.Read(disk, pathOf(disk, d.config, issuedFile)); err != nil || wire.Decode(data, &issued) != nil {
		issued = 0
	}
	d.recallPromises(now, disk)
	if offered := d.offer(); issued >= d.issued || !slices.Equal(offered.Pairs, d.offered.Pairs) || len(d.promises) > 0 {
		d.issued, d.offered = max(d.issued, issued), nil // Nobody has seen it, so it promises nothing.
		d.issue(now, offered)
	}
}

func (d *Desk) recallPromises(now protocol.Instant, disk vfs.FS) {
	var promises []protocol.FirmPrice
	data, err := files.Read(disk, pathOf(disk, d.config, firmFile))
	if err == nil {
		err = json.Unmarshal(data, &promises)
	}
	if err != nil {
		if !errors.Is(err, fs.ErrNotExist) {
			slog.Error("the prices that are still firm cannot be read, and will not be honoured", "error", err)
		}
		return
	}
	d.saved.firm = len(promises) > 0
	for _, p := range promises {
		if now <= p.Until {
			d.keep(now, promise{p.Pair, p.Largest, min(p.Until, now.Add(p.Pair.Firm))})
		}
	}
}

// Save starts a write, if one is due.
func (d *Desk) Save(now protocol.Instant, out *node.Outbox) {
	s := &d.saved
	if s.disk == nil || s.busy || d.bequeathed {
		return
	}
	if !s.stale && !s.relisted && s.issued == d.issued && (!s.firm || now.Sub(s.renewed).Abs() < s.every) {
		if s.firm {
			out.WakeAt(s.renewed.Add(s.every))
		}
		return
	}
	s.every = d.renewEvery()
	promises := d.owing(now)
	firm := s.firm || len(promises) > 0
	s.firm, s.renewed = len(promises) > 0, now
	disk, c, issued, stale, last := s.disk, d.config, wire.Encode(&d.issued), s.stale, maps.Clone(d.last)
	s.busy, s.stale, s.issued = true, false, d.issued
	var listed lists
	if s.relisted {
		listed, s.relisted = slices.Clone(d.lists), false
	}
	out.Do(func() (any, error) {
		path := pathOf(disk, c, issuedFile)
		if err := errors.Join(disk.MkdirAll(disk.PathDir(path), 0o700), files.ReplaceUnsynced(disk, path, issued)); err != nil {
			slog.Warn("could not save the date of the price list", "error", err)
		}
		save := func(file string, content any) {
			data, err := json.Marshal(content)
			if err := errors.Join(err, files.Replace(disk, pathOf(disk, c, file), data)); err != nil {
				slog.Warn("could not save the rates", "file", file, "error", err)
			}
		}
		if firm {
			save(firmFile, promises)
		}
		if stale {
			save(ratesFile, last)
		}
		if listed != nil {
			listed.save(disk, c)
		}
		return Saved{}, nil
	})
}

// EndSave takes a Saved.
func (d *Desk) EndSave() { d.saved.busy = false }

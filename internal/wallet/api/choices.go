package api

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"maps"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/relay/internal/files"
	"example.com/relay/internal/node"
	"example.com/relay/internal/wallet"
	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

// presets are the choices of accounts that have none on the ledger. A wallet never changes them:
// they were written by a release that kept choices on its own disk, or by WriteChoices.
type presets struct {
	Format     int             `json:"format"`
	AutoAccept map[string]bool `json:"auto_accept"`
	// Unchosen says that WriteChoices made them up. Otherwise customers chose them, and they must outlive this disk.
	Unchosen bool `json:"unchosen,omitempty"`
}

const (
	choicesFile   = "choices.json"
	choicesFormat = 2 // The same as 1, but a release that reads no choice from the ledger refuses to start with it.
)

// openPresets leaves a file of our format, so that no earlier release takes it for all that customers have chosen.
func openPresets(disk vfs.FS, dir string) (presets, error) {
	p, err := readPresets(disk, dir)
	if err == nil && p.Format != choicesFormat {
		if err := p.write(disk, dir); err != nil {
			slog.Warn("an earlier release would not refuse this data folder", "error", err)
		}
	}
	return p, err
}

func (p presets) write(disk vfs.FS, dir string) error {
	p.Format = choicesFormat
	data, _ := json.Marshal(&p) // Every field can be encoded.
	return errors.Join(disk.MkdirAll(dir, 0o700), files.Replace(disk, disk.PathJoin(dir, choicesFile), data))
}

func readPresets(disk vfs.FS, dir string) (presets, error) {
	path := disk.PathJoin(dir, choicesFile)
	data, err := files.Read(disk, path)
	if errors.Is(err, fs.ErrNotExist) {
		return presets{}, disk.MkdirAll(dir, 0o700)
	} else if err != nil {
		return presets{}, err
	}
	var saved presets
	err = json.Unmarshal(data, &saved)
	if saved.Format > choicesFormat {
		return presets{}, fmt.Errorf("reading %s: %w", path, wire.ErrTooNew)
	}
	if err != nil || saved.Format < 1 {
		return presets{}, files.SetAside(disk, path, errors.New("it cannot be read, so a customer with no choice on the ledger is back at the default"))
	}
	return saved, nil
}

// save copies customers' presets to the ledger, one at a time, while the wallet serves. What is refused is tried at the next start.
func (p presets) save(ctx context.Context, c core) {
	if p.Unchosen || len(p.AutoAccept) == 0 {
		return
	}
	for left := slices.Sorted(maps.Keys(p.AutoAccept)); len(left) > 0; {
		refusal, err := ask(ctx, c, func(w *wallet.Wallet, done wallet.Answer[protocol.Refusal]) {
			w.SavePreset(left[0], func(refusal protocol.Refusal) { done(refusal, nil) })
		})
		if err != nil || refusal == protocol.Unavailable || refusal == protocol.Busy || refusal == protocol.DiskFull {
			if !node.Sleep(ctx, 50*time.Millisecond) {
				return
			}
			continue
		}
		if refusal != protocol.OK {
			slog.Warn("the ledger has refused a choice from "+choicesFile, "account", left[0], "refusal", refusal)
		}
		left = left[1:]
	}
	slog.Info("finished copying " + choicesFile + " to the ledger")
}

// WriteChoices presets which accounts accept automatically, in the data folder of a wallet that is not running.
func WriteChoices(disk vfs.FS, dir string, autoAccept map[string]bool) error {
	return presets{AutoAccept: autoAccept, Unchosen: true}.write(disk, dir)
}

const defaultFile = "default.json"

// noteDefault returns the time since which every process has accepted by default, or zero if
// this one does not. With no note that is now, since we cannot tell what the last one did.
func noteDefault(disk vfs.FS, dir string, on bool, now protocol.Instant) protocol.Instant {
	var note struct {
		Since protocol.Instant `json:"auto_accept_since"`
	}
	path := disk.PathJoin(dir, defaultFile)
	data, err := files.Read(disk, path)
	known := errors.Is(err, fs.ErrNotExist) || err == nil && json.Unmarshal(data, &note) == nil
	was := note.Since
	switch {
	case !on:
		note.Since = 0
	case was <= 0 || was > now:
		note.Since = now
	}
	if !known || note.Since != was {
		data, _ = json.Marshal(&note) // Every field can be encoded.
		if err := files.Replace(disk, path, data); err != nil {
			slog.Warn("the next start may not know whether auto_accept was on", "file", path, "error", err)
		}
	}
	return note.Since
}

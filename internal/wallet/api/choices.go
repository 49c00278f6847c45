package api

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/relay/internal/files"
	"example.com/relay/protocol/wire"
)

// presets are the choices of accounts that have none on the ledger. A wallet only reads them:
// they were written by a release that kept choices on its own disk, or by WriteChoices.
type presets struct {
	Format     int             `json:"format"`
	AutoAccept map[string]bool `json:"auto_accept"`
}

const (
	choicesFile   = "choices.json"
	choicesFormat = 1
)

func readPresets(disk vfs.FS, dir string) (map[string]bool, error) {
	path := disk.PathJoin(dir, choicesFile)
	data, err := files.Read(disk, path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, disk.MkdirAll(dir, 0o700)
	} else if err != nil {
		return nil, err
	}
	var saved presets
	err = json.Unmarshal(data, &saved)
	if saved.Format > choicesFormat {
		return nil, fmt.Errorf("reading %s: %w", path, wire.ErrTooNew)
	}
	if err != nil || saved.Format != choicesFormat {
		return nil, files.SetAside(disk, path, errors.New("it cannot be read, so a customer with no choice on the ledger is back at the default"))
	}
	return saved.AutoAccept, nil
}

// WriteChoices presets which accounts accept automatically, in the data folder of a wallet that is not running.
func WriteChoices(disk vfs.FS, dir string, autoAccept map[string]bool) error {
	data, _ := json.Marshal(&presets{Format: choicesFormat, AutoAccept: autoAccept})
	return errors.Join(disk.MkdirAll(dir, 0o700), files.Replace(disk, disk.PathJoin(dir, choicesFile), data))
}

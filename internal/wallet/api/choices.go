package api

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/relay/internal/files"
	"example.com/relay/protocol/wire"
)

// choices are the customers' settings. No money depends on them: after a lost
// disk, every customer is back at the wallet's default.
type choices struct {
	sync.Mutex `json:"-"`
	Format     int             `json:"format"`
	AutoAccept map[string]bool `json:"auto_accept"`

	disk vfs.FS
	path string
}

const choicesFile = "choices.json"

func readChoices(disk vfs.FS, dir string) (*choices, error) {
	c := &choices{Format: 1, AutoAccept: map[string]bool{}, disk: disk, path: disk.PathJoin(dir, choicesFile)}
	data, err := files.Read(disk, c.path)
	if errors.Is(err, fs.ErrNotExist) {
		return c, disk.MkdirAll(dir, 0o700)
	} else if err != nil {
		return nil, err
	}
	var saved choices
	err = json.Unmarshal(data, &saved)
	if saved.Format > c.Format {
		return nil, fmt.Errorf("reading %s: %w", c.path, wire.ErrTooNew)
	}
	if err != nil || saved.Format != c.Format {
		return c, files.SetAside(disk, c.path, errors.New("it cannot be read, so every customer is back at the default"))
	}
	maps.Copy(c.AutoAccept, saved.AutoAccept)
	return c, nil
}

func (c *choices) save(account string, on bool) error {
	next := &choices{Format: c.Format, AutoAccept: maps.Clone(c.AutoAccept)}
	next.AutoAccept[account] = on
	data, _ := json.Marshal(next) // Every field can be encoded.
	if err := files.Replace(c.disk, c.path, data); err != nil {
		return err
	}
	c.AutoAccept = next.AutoAccept
	return nil
}

// WriteChoices sets which accounts accept automatically, in the data folder of a wallet that is not running.
func WriteChoices(disk vfs.FS, dir string, autoAccept map[string]bool) error {
	data, _ := json.Marshal(&choices{Format: 1, AutoAccept: autoAccept})
	return errors.Join(disk.MkdirAll(dir, 0o700), files.Replace(disk, disk.PathJoin(dir, choicesFile), data))
}

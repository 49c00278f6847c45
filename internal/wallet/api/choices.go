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
	"example.com/relay/internal/wallet"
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

func readChoices(disk vfs.FS, dir string, into *wallet.Wallet) (*choices, error) {
	path := disk.PathJoin(dir, choicesFile)
	c := &choices{Format: 1, AutoAccept: map[string]bool{}, disk: disk, path: path}
	data, err := files.Read(disk, path)
	if errors.Is(err, fs.ErrNotExist) {
		return c, disk.MkdirAll(dir, 0o700)
	} else if err != nil {
		return nil, err
	}
	if err := json.Unmarshal(data, c); err != nil || c.Format != 1 {
		return nil, fmt.Errorf("%s is damaged; remove it to put every customer back at the default", path)
	}
	for account, on := range c.AutoAccept {
		into.SetAutoAccept(account, on)
	}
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

package api

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/relay/internal/wallet"
)

// choices are the customers' settings. No money depends on them: after a lost
// disk, every customer is back at the wallet's default.
type choices struct {
	sync.Mutex `json:"-"`
	Format     int             `json:"format"`
	AutoAccept map[string]bool `json:"auto_accept"`

	disk vfs.FS
	dir  string
}

const choicesFile = "choices.json"

func readChoices(disk vfs.FS, dir string, into *wallet.Wallet) (*choices, error) {
	c := &choices{Format: 1, AutoAccept: map[string]bool{}, disk: disk, dir: dir}
	path := disk.PathJoin(dir, choicesFile)
	file, err := disk.Open(path)
	if errors.Is(err, fs.ErrNotExist) {
		return c, disk.MkdirAll(dir, 0o700)
	} else if err != nil {
		return nil, err
	}
	defer file.Close()
	if err := json.NewDecoder(file).Decode(c); err != nil || c.Format != 1 {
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
	if err := replaceFile(c.disk, c.dir, choicesFile, next); err != nil {
		return err
	}
	c.AutoAccept = next.AutoAccept
	return nil
}

// replaceFile writes a value as JSON, durably and all at once.
func replaceFile(disk vfs.FS, folder, name string, value any) error {
	path := disk.PathJoin(folder, name)
	file, err := disk.Create(path+".new", vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	if err := errors.Join(json.NewEncoder(file).Encode(value), file.Sync(), file.Close()); err != nil {
		return err
	}
	if err := disk.Rename(path+".new", path); err != nil {
		return err
	}
	dir, err := disk.OpenDir(folder)
	if err != nil {
		return err
	}
	return errors.Join(dir.Sync(), dir.Close())
}

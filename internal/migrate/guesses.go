package migrate

import (
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/relay/internal/config"
)

// dropSkips removes a wallet's note of its ledger's skips. A ledger names its eras now.
func dropSkips(_ *config.Node, disk vfs.FS, folder string) error {
	return disk.RemoveAll(disk.PathJoin(folder, "skips.json"))
}

// dropTakings removes a connector's copies of its latest payments. It reads those from its ledgers now.
func dropTakings(_ *config.Node, disk vfs.FS, folder string) error {
	names, err := disk.List(folder)
	for _, name := range names {
		if err == nil && strings.HasPrefix(name, "takings-") {
			err = disk.RemoveAll(disk.PathJoin(folder, name))
		}
	}
	return err
}

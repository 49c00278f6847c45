package ledger

import (
	"errors"
	"fmt"
	"io/fs"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/relay/internal/config"
	"example.com/relay/internal/ledger/native/book"
	"example.com/relay/internal/ledger/replication/raftlog"
	"example.com/relay/internal/ledger/replication/superblock"
	"example.com/relay/protocol"
)

var errOtherSettings = errors.New("it was written under other [ledger] settings")

// Check makes a start's checks of a replica's settings. It writes nothing, and the replica may be running.
func Check(c *config.Node, disks vfs.FS) error {
	if err := checkSettings(c); err != nil {
		return err
	}
	d := disk{fs: disks, root: c.Resolve(c.Data)}
	if len(c.Network.Ledger(c.Self().Ledger).Replicas) == 1 {
		if err := d.checkUnmarked(); err != nil {
			return fmt.Errorf("%s: %w", d.root, pastMending(err))
		} else if err := d.checkFounded(); err != nil {
			return fmt.Errorf("%s: %w", d.root, err)
		}
	}
	// A superblock that is missing or damaged says nothing of the settings.
	b, err := d.readBlock()
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, superblock.ErrDamaged) {
		return nil
	} else if err != nil {
		return err
	}
	if b.Genesis == (protocol.Hash{}) || b.Genesis == book.DigestGenesis(c.Self().Ledger, c.Ledger) {
		return nil
	}
	if log, err := raftlog.Read(d.fs, d.path(currentDir)); err == nil && log.End().Index == 0 {
		return nil
	}
	return fmt.Errorf("%s: %w", d.root, errOtherSettings)
}

func checkSettings(c *config.Node) error {
	if !c.Network.Is(c.Name, config.Replica) || c.Ledger == nil {
		return fmt.Errorf("%s must be a ledger's replica in the directory, and have a [ledger] section", c.Name)
	}
	return book.CheckGenesis(c.Ledger)
}

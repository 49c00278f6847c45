package ledger

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/relay/internal/config"
	"example.com/relay/internal/ledger/book"
	"example.com/relay/internal/ledger/raftlog"
	"example.com/relay/internal/ledger/superblock"
	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

var errOtherSettings = errors.New("it was written under other [ledger] settings, or another list of replicas")

// Check makes a start's checks of a replica's settings. It writes nothing, and the replica may be running.
func Check(c *config.Node, disks vfs.FS) error {
	if err := checkSettings(c); err != nil {
		return err
	}
	d := disk{fs: disks, root: c.Resolve(c.Data)}
	if len(c.Network.Ledger(c.Self().Ledger).Replicas) == 1 {
		if err := d.checkFounded(); err != nil {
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
	if b.Genesis == (protocol.Hash{}) || b.Genesis == digestGenesis(c.Network.Ledger(c.Self().Ledger), c.Ledger) {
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

func digestGenesis(ledger *config.Ledger, g *config.LedgerSettings) protocol.Hash {
	replicas := slices.Sorted(slices.Values(ledger.Replicas))
	fields := []any{&ledger.ID, &replicas, &g.Customers, &g.CustomerBalance, &g.CustomerOwner}
	byName := func(a, b config.Account) int { return cmp.Compare(a.Name, b.Name) }
	for _, a := range slices.SortedFunc(slices.Values(g.Accounts), byName) {
		fields = append(fields, &a.Name, &a.Owner, wire.Optional(&a.Watcher), &a.Balance)
	}
	return protocol.Digest("genesis", fields...)
}

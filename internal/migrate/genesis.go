package migrate

import (
	"errors"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/relay/internal/config"
	"example.com/relay/internal/files"
	"example.com/relay/internal/ledger/book"
	"example.com/relay/internal/ledger/raftlog"
	"example.com/relay/internal/ledger/roster"
	"example.com/relay/protocol"
)

// convertGenesis converts a digest of a ledger's settings. In format 3 that also covered the names of its replicas.
// A backup may be from before the ledger grew, so any of the listed names will do.
// Nothing else says who the members were, so it leaves a marker for the superblock.
func convertGenesis(c *config.Node, disk vfs.FS, folder string, old protocol.Hash) (protocol.Hash, error) {
	id := c.Self().Ledger
	all := roster.Listed(c.Network, id).All
	for set := 1<<len(all) - 1; set > 0 && c.Ledger != nil; set-- {
		var names []string
		for i, name := range all {
			if set>>i&1 == 1 {
				names = append(names, name)
			}
		}
		if old == book.DigestGenesis(id, c.Ledger, &names) {
			return book.DigestGenesis(id, c.Ledger), files.Replace(disk, disk.PathJoin(folder, "replica", membersFile), []byte(strings.Join(names, "\n")))
		}
	}
	if log, err := raftlog.Read(disk, disk.PathJoin(folder, "replica")); err != nil && !errors.Is(err, raftlog.ErrNoLog) {
		return old, err
	} else if log.End().Index == 0 {
		return old, nil // Nothing rests on the settings yet.
	}
	return old, errors.New("it was written under other [ledger] settings, or with a replica that is no longer listed")
}

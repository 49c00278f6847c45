package migrate

import (
	"errors"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/relay/internal/config"
	"example.com/relay/internal/ledger/native/book"
	"example.com/relay/internal/ledger/replication/raftlog"
	"example.com/relay/internal/ledger/replication/roster"
	"example.com/relay/internal/storage/files"
	"example.com/relay/protocol"
)

// convertGenesis converts a digest of a ledger's settings. In format 3 that also covered the names of its replicas.
// A backup may be from before the ledger grew or shrank, so any names that it has listed together will do.
// Nothing else says who the members were, so it leaves a marker for the superblock.
func convertGenesis(c *config.Node, disk vfs.FS, folder string, old protocol.Hash) (protocol.Hash, error) {
	id := c.Self().Ledger
	listings, err := knownReplicas(c)
	for _, all := range listings {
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
	}
	if err != nil {
		return old, err
	}
	if log, err := raftlog.Read(disk, disk.PathJoin(folder, "replica")); err != nil && !errors.Is(err, raftlog.ErrNoLog) {
		return old, err
	} else if log.End().Index == 0 {
		return old, nil // Nothing rests on the settings yet.
	}
	return old, errOtherGenesis
}

var errOtherGenesis = errors.New("it was written under other [ledger] settings, or with a replica that this one has never heard of")

// knownReplicas returns those of the ledger's present entry, and of each earlier one that the node remembers.
func knownReplicas(c *config.Node) ([][]string, error) {
	id := c.Self().Ledger
	listings := [][]string{roster.Listed(c.Network, id).All}
	_, remembered, err := c.Copies()
	if err != nil {
		return listings, err
	}
	for _, e := range remembered.Entries {
		var names []string
		for _, n := range e.Nodes {
			if e.Name == id && n.Name != id+"/operator" {
				names = append(names, n.Name)
			}
		}
		slices.Sort(names)
		listings = append(listings, names)
	}
	return listings, nil
}

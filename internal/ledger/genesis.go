package ledger

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/relay/internal/config"
	"example.com/relay/internal/files"
	"example.com/relay/internal/ledger/book"
	"example.com/relay/internal/ledger/raftlog"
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
	noted, err := files.Read(d.fs, d.path(currentDir, genesisFile))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	if genesis := digestGenesis(c.Network.Ledger(c.Self().Ledger), c.Ledger); bytes.Equal(noted, genesisNote(genesis[:])) {
		return nil
	}
	// A damaged note says nothing of the settings, and a start writes it again.
	if !bytes.Equal(noted, genesisNote(noted[:min(len(noted), len(protocol.Hash{}))])) {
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

// noteGenesis copies the store's digest to where Check can read it, since a running replica has its store locked.
func (d *disk) noteGenesis(genesis protocol.Hash) error {
	path, note := d.path(currentDir, genesisFile), genesisNote(genesis[:])
	if noted, _ := files.Read(d.fs, path); bytes.Equal(noted, note) {
		return nil
	}
	return files.Replace(d.fs, path, note)
}

// genesisNote is a digest followed by its checksum.
func genesisNote(digest []byte) []byte {
	return binary.BigEndian.AppendUint32(slices.Clone(digest), crc32.ChecksumIEEE(digest))
}

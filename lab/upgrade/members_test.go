package upgrade

import (
	"path/filepath"
	"slices"
	"testing"

	"example.com/relay/internal/directory"
	"example.com/relay/internal/ledger/replication/roster"
	"example.com/relay/internal/ledger/replication/superblock"
	"example.com/relay/internal/local"
	"example.com/relay/internal/migrate"
)

// A replica that took the entry's word for its members would serve alone, with whatever its own log had.
func TestAnUpgradedDiskKeepsItsMembersThoughTheEntryHasChanged(t *testing.T) {
	eachFixture(t, func(t *testing.T, archive string) {
		dir, tried := t.TempDir(), false
		unpack(archive, dir)
		network := must(local.Open(dir))
		for _, l := range network.Directory.Ledgers {
			c, folder := must(network.Config(l.Replicas[0])), network.Path(l.Replicas[0], local.DataFolder)
			want := roster.Listed(c.Network, l.ID).First().IDs()
			for _, name := range l.Replicas[1:] {
				c.Network.Member(name).Duty, tried = directory.Follower, true
			}
			disk := load(folder)
			check(migrate.Folder(c, disk, folder))
			if got := must(superblock.Read(disk, filepath.Join(folder, "replica"))).Roster.Roster; !slices.Equal(got.IDs(), want) {
				t.Errorf("the members were %v, and the disk says %v", l.Replicas, got.Members)
			}
		}
		if !tried {
			t.Error("set-up: no ledger has several replicas")
		}
	})
}

func TestAnOldDiskIsUpgradedThoughAReplicaHasSinceBeenRemoved(t *testing.T) {
	eachFixture(t, func(t *testing.T, archive string) {
		dir := t.TempDir()
		unpack(archive, dir)
		network := must(local.Open(dir))
		c, folder := must(network.Config("kenya/0")), network.Path("kenya/0", local.DataFolder)
		want := roster.Listed(c.Network, "kenya").First().IDs()
		c.Network.Ledger("kenya").Replicas = []string{"kenya/0", "kenya/1"}
		disk := load(folder)
		if err := migrate.Folder(c, disk, folder); err != nil {
			t.Fatal(err)
		}
		if got := must(superblock.Read(disk, filepath.Join(folder, "replica"))).Roster.Roster; !slices.Equal(got.IDs(), want) {
			t.Errorf("the disk says that the members were %v", got.Members)
		}
	})
}

package ledger

import (
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/relay/internal/ledger/native/archive"
	"example.com/relay/lab/testkit/memdisk"
)

// storeBehind does for a backup of a replica what the command does before that counts.
func (c *cluster) storeBehind(h *host, b *bucket) error {
	c.t.Helper()
	_, _, view, err := CheckBackup(c.node(h), h.backUp(), h.data, EarlierBackup{})
	must(c.t, err)
	return archive.Move{Disk: h.disk, Folder: "/data/archive", Ledger: h.replica.ledger.ID, Signer: view.Signer, Store: b.Store}.StoreBehind(view)
}

// holdingVolumes returns a cluster whose replicas can list their store, but have been able to put nothing in it.
func holdingVolumes(t *testing.T, replicas int) (*cluster, *bucket) {
	c, b := storing(t, replicas, 0, true)
	b.put = func(string, func() error) error { return errDown }
	c.up().payOverTime(20)
	c.forget()
	return c, b
}

func TestABackupDoesNotCountWhileOnlyOtherReplicasHaveItsHistory(t *testing.T) {
	t.Parallel()
	c, b := holdingVolumes(t, 3)
	h := c.follower()
	back := c.moveVolumes(slices.DeleteFunc(slices.Clone(c.replicas), func(other *host) bool { return other == h })...) // So that it has yet to fetch them.
	c.restart(h, memdisk.New())
	for c.up(); !h.replica.Status().ArchiveLacks; {
		c.fill()
	}
	if err := c.storeBehind(h, b); err == nil || !strings.Contains(err.Error(), "neither this replica nor") {
		t.Fatalf("the store has %v, and the backup ends with %v", b.volumes(), err)
	}
	back()
	c.await("it to fetch them", 30*time.Second, func() bool { return !h.replica.Status().ArchiveLacks })
	must(t, c.storeBehind(h, b))
	if volumes := b.volumes(); len(volumes) == 0 || volumes[0].After != 0 {
		t.Errorf("the store has %v", volumes)
	}
}

func TestABackupSendsTheSoundVolumesAndFailsForOneThatLacksItsSeal(t *testing.T) {
	t.Parallel()
	c, b := holdingVolumes(t, 1)
	h := c.leader()
	volumes := h.volumes()
	must(t, h.disk.Rename("/data/archive/"+volumes[0].Name+"/seal", "/seal"))
	if err := c.storeBehind(h, b); err == nil || len(b.volumes()) != len(volumes)-1 {
		t.Errorf("the store has %d of %d volumes, and the backup ends with %v", len(b.volumes()), len(volumes), err)
	}
	must(t, h.disk.Rename("/seal", "/data/archive/"+volumes[0].Name+"/seal"))
	must(t, c.storeBehind(h, b))
}

func TestABackupDoesNotCountWhileTheStoreHasLostAVolume(t *testing.T) {
	t.Parallel()
	c, b := storing(t, 1, 0, true)
	c.up().payOverTime(20)
	c.ship()
	c.pass(5 * time.Second)
	must(t, c.storeBehind(c.leader(), b))
	must(t, b.disk.RemoveAll("/store/"+b.volumes()[1].Name))
	if err := c.storeBehind(c.leader(), b); err == nil || !strings.Contains(err.Error(), "has lost") {
		t.Errorf("the backup ends with %v", err)
	}
}

// Some stores go on listing a folder whose objects have all been deleted.
func TestABackupDoesNotCountWhileAListedVolumeLacksItsFiles(t *testing.T) {
	t.Parallel()
	for _, spared := range []string{"nothing", "seal"} {
		c, b := storing(t, 1, 0, true)
		c.up().payOverTime(20)
		c.ship()
		c.pass(5 * time.Second)
		must(t, c.storeBehind(c.leader(), b))
		folder := "/store/" + b.volumes()[1].Name
		names, err := b.disk.List(folder)
		must(t, err)
		for _, name := range names {
			if name != spared {
				must(t, b.disk.Remove(folder+"/"+name))
			}
		}
		if err := c.storeBehind(c.leader(), b); err == nil || !strings.Contains(err.Error(), "has lost") {
			t.Errorf("with %s left, the backup ends with %v", spared, err)
		}
	}
}

func TestVolumesThatWereMovedAwayHoldUpNoBackup(t *testing.T) {
	t.Parallel()
	c, b := holdingVolumes(t, 1)
	c.moveVolumes(c.leader())
	must(t, c.storeBehind(c.leader(), b))
}

package ledger

import (
	"errors"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/relay/internal/ledger/native/archive"
	"example.com/relay/internal/storage/files"
	"example.com/relay/internal/storage/segment"
	"example.com/relay/lab/testkit/memdisk"
	"example.com/relay/lab/testkit/slow"
	"example.com/relay/protocol"
)

func TestATrialsArchiveIsNotServedThoughItHasNoThroughFile(t *testing.T) {
	slow.Medium(t)
	t.Parallel()
	serveBesideAnUnmarkedArchive(t, (*cluster).restart)
}

func TestATrialsArchiveIsNotServedAfterAKillAsTheReplicaCatchesUp(t *testing.T) {
	slow.Medium(t)
	t.Parallel()
	serveBesideAnUnmarkedArchive(t, func(c *cluster, h *host, disk *memdisk.Disk) {
		must(t, files.Replace(disk, "/data/archive/.through", []byte("damaged\n"))) // So that nothing has been moved by then.
		c.restart(h, disk)
		c.up().pass(10 * time.Second)
		c.kill(h)
		must(t, h.disk.Remove("/data/archive/.through"))
	})
}

func TestATrialsArchiveIsNotServedThoughItWasTakenOverBeforeTheUpgrade(t *testing.T) {
	slow.Medium(t)
	t.Parallel()
	serveBesideAnUnmarkedArchive(t, func(c *cluster, h *host, disk *memdisk.Disk) {
		c.kill(h)
		must(t, h.disk.RemoveAll("/data/archive"))
		_, err := vfs.Clone(disk, h.disk, "/data/archive", "/data/archive")
		must(t, err)
	})
}

func serveBesideAnUnmarkedArchive(t *testing.T, give func(*cluster, *host, *memdisk.Disk)) {
	trial, c := forgetful(t, 3, 1).up(), forgetful(t, 3, 2)
	sealer := trial.leader()
	trial.sealNameless()
	trial.payOverTime(30)
	trial.forget()
	want := c.up().payOverTime(10)
	c.forget()
	h, disk := c.follower(), memdisk.New()
	_, err := vfs.Clone(sealer.disk, disk, "/data/archive", "/data/archive")
	must(t, err)
	must(t, disk.RemoveAll("/data/archive/.through"))
	give(c, h, disk)
	for c.up().pass(10 * time.Second); c.leader() != h; c.up() {
		c.kill(c.leader())
		c.pass(2 * time.Second)
	}
	c.member("wallet").wantHistory("1", want)
}

// sealNameless has the replicas seal as a release before format 4.2 did.
func (c *cluster) sealNameless() { c.editView = func(v *archive.View) { v.Signer.History = "" } }

// upgradeArchives restarts every replica with none of the files that this release adds to an archive.
func (c *cluster) upgradeArchives(meanwhile func(*host)) {
	c.editView = nil
	for _, h := range c.replicas {
		c.kill(h)
		must(c.t, errors.Join(h.disk.RemoveAll("/data/archive/.adopted"), h.disk.RemoveAll("/data/archive/.unproven")))
		meanwhile(h)
	}
	c.up()
}

func TestNamelessVolumesThatLeadToTheStoreAreReadAtOnce(t *testing.T) {
	t.Parallel()
	for _, replicas := range []int{1, 3} {
		c := forgetful(t, replicas, 0).up()
		c.sealNameless()
		want := c.payOverTime(20)
		c.forget()
		c.upgradeArchives(func(*host) {})
		c.member("wallet").wantHistory("1", want)
		c.moveVolumes(c.replicas...) // One that comes back alone is still proven.
		h := c.leader()
		cold, err := segment.NewArchive(h.disk, "/cold", "").Volumes()
		must(t, errors.Join(err, h.disk.Rename("/cold/"+cold[0].Name, "/data/archive/"+cold[0].Name)))
		c.member("wallet").ok(&protocol.History{Account: "1", Limit: 1})
		if s := h.replica.Status(); s.ArchiveLacks || s.UnprovenVolumes > 0 || s.ArchiveFault != "" {
			t.Errorf("its status is %+v", s)
		}
	}
}

func TestAPeerProvesTheNamelessVolumesThatAReplicaHadFetched(t *testing.T) {
	t.Parallel()
	c := forgetful(t, 3, 0).up()
	c.sealNameless()
	want := c.payOverTime(20)
	c.forget()
	h := c.follower()
	c.restart(h, memdisk.New())
	c.up().pass(10 * time.Second)
	fetched := h.volumes()
	c.upgradeArchives(func(*host) {})
	for c.pass(5 * time.Second); c.leader() != h; c.up() {
		c.kill(c.leader())
		c.pass(2 * time.Second)
	}
	c.member("wallet").wantHistory("1", want)
	if s := h.replica.Status(); len(fetched) == 0 || s.ArchiveLacks || s.UnprovenVolumes > 0 {
		t.Errorf("it had fetched %d volumes, and its status is %+v", len(fetched), s)
	}
}

// A gap in the chain leaves the volumes before it unproven, until it is filled or the operator vouches.
func TestNamelessVolumesThatNothingProvesWaitForTheOperator(t *testing.T) {
	t.Parallel()
	for _, vouch := range []bool{false, true} {
		c := forgetful(t, 1, 0).up()
		c.sealNameless()
		want := c.payOverTime(20)
		c.forget()
		h := c.leader()
		gap := "/data/archive/" + h.volumes()[2].Name
		c.upgradeArchives(func(*host) { must(t, h.disk.Rename(gap, "/tape")) })
		first := &protocol.History{Account: "1", Limit: 1}
		c.member("wallet").want(protocol.Archived, first)
		waiting, err := archive.ReadUnproven(h.disk, "/data/archive")
		if s := h.replica.Status(); err != nil || len(waiting.Volumes) != 2 || s.UnprovenVolumes != 2 || !s.ArchiveLacks {
			t.Fatalf("it lists %+v, with %v, and its status is %+v", waiting, err, s)
		}
		if vouch {
			must(t, waiting.Vouch(h.disk, "/data/archive"))
			c.member("wallet").ok(first)
		}
		must(t, h.disk.Rename("/tape", gap))
		for range 3 { // Each read that misses has it look again.
			c.member("wallet").history("1", false)
			c.pass(3 * time.Second)
		}
		c.member("wallet").wantHistory("1", want)
		if s := h.replica.Status(); s.ArchiveLacks || s.UnprovenVolumes > 0 {
			t.Errorf("at last its status is %+v", s)
		}
	}
}

// They were away from every replica at the upgrade, and no read of the follower's own needs them.
func TestNamelessVolumesThatComeBackToAFollowerAreLent(t *testing.T) {
	slow.Medium(t)
	t.Parallel()
	c := forgetful(t, 3, 0).up()
	c.sealNameless()
	want := c.payOverTime(20)
	c.forget()
	back := map[*host]func(){}
	c.upgradeArchives(func(h *host) { back[h] = c.moveVolumes(h) })
	c.pass(5 * time.Second)
	back[c.follower()]()
	for range 2 * len(want) {
		c.member("wallet").history("1", false)
		c.pass(3 * time.Second)
	}
	c.member("wallet").wantHistory("1", want)
}

func TestOneVouchCoversAllTheNamelessVolumesThatHaveComeBack(t *testing.T) {
	t.Parallel()
	c := forgetful(t, 1, 0).up()
	c.sealNameless()
	c.payOverTime(20)
	c.forget()
	h, back := c.leader(), func() {}
	volumes := h.volumes()
	c.upgradeArchives(func(*host) { back = c.moveVolumes(h) })
	c.pass(5 * time.Second)
	back()
	must(t, h.disk.Rename("/data/archive/"+volumes[3].Name, "/tape"))
	c.member("wallet").want(protocol.Archived, &protocol.History{Account: "1", Limit: 1})
	c.pass(3 * time.Second)
	if waiting, err := archive.ReadUnproven(h.disk, "/data/archive"); err != nil || len(waiting.Volumes) != 3 {
		t.Errorf("of the three before the gap it lists %v (%v)", waiting.Volumes, err)
	}
}

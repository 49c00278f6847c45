package ledger

import (
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/relay/internal/storage/segment"
	"example.com/relay/lab/bugs"
	"example.com/relay/lab/testkit/memdisk"
	"example.com/relay/protocol"
)

func TestAVolumeThatIsTakenOutIsFetchedOnceAReadNeedsIt(t *testing.T) {
	t.Parallel()
	c := forgetful(t, 3, 0).up()
	wallet, h, want := c.member("wallet"), c.leader(), c.payOverTime(20)
	c.forget()
	must(t, h.disk.Rename("/data/archive/"+h.volumes()[2].Name, "/taken-out"))
	if _, refusal := wallet.history("1", false); refusal != protocol.Archived {
		t.Fatalf("the history ends with %q", refusal)
	}
	c.pass(5 * time.Second)
	wallet.wantHistory("1", want)
}

func TestTheArchiveOfATrialIsNotTakenForTheLedgers(t *testing.T) {
	t.Parallel()
	trial, c := forgetful(t, 3, 1).up(), forgetful(t, 3, 2)
	trial.payOverTime(30)
	trial.forget()
	c.now = trial.now.Add(time.Hour)
	key := protocol.SlotOf("3", uuidAt(c.up().now))
	c.member("wallet").ok(&protocol.Transfer{Slot: key, Payee: "2", Amount: 1})
	want := c.payOverTime(10)
	c.forget()
	h, disk := c.follower(), memdisk.New()
	_, err := vfs.Clone(trial.leader().disk, disk, "/data/archive", "/data/archive")
	must(t, err)
	c.restart(h, disk)
	for c.up().pass(10 * time.Second); c.leader() != h; c.up() {
		c.kill(c.leader())
		c.pass(2 * time.Second)
	}
	c.member("wallet").ok(key.Find())
	c.member("wallet").wantHistory("1", want)
	if c.pass(5 * time.Second); h.replica.Status().ArchiveLacks {
		t.Error("it looks for what only the trial had")
	}
}

func TestALoneReplicaWithADamagedOldSegmentCanGrow(t *testing.T) {
	t.Parallel()
	c := newListed(t, "v--", 0)
	c.horizon, c.options.Segments = shortHorizon, segment.Limits{}
	h := c.up().leader()
	c.payOverTime(10)
	c.spoilVolume(h, "/data/replica/state/history")
	c.restart(h, h.disk)
	for c.up(); h.replica.Status().ArchiveFault == ""; {
		c.fill()
	}
	c.list("vvv")
	c.await("the newcomers to serve without it", 10*time.Second, func() bool { return c.leader() != nil && c.leader() != h })
	c.wantBalance("1", opening-10, 0)
}

func TestAFollowerFetchesAVolumeThatIsTakenOut(t *testing.T) {
	bugs.Open(t, 2784, bugs.Always)
	c := forgetful(t, 3, 0).up()
	c.payOverTime(20)
	c.forget()
	h := c.follower()
	taken := h.volumes()[2]
	must(t, h.disk.Rename("/data/archive/"+taken.Name, "/taken-out"))
	c.pass(2 * time.Minute)
	covers := func(v segment.Volume) bool { return v.After < taken.Last && taken.Last <= v.Last }
	if !slices.ContainsFunc(h.volumes(), covers) && !h.replica.Status().ArchiveLacks {
		t.Error("it neither has the volume, nor says so")
	}
}

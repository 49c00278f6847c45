package ledger

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/relay/internal/ledger/native/archive"
	"example.com/relay/internal/ledger/replication"
	"example.com/relay/internal/storage/segment"
	"example.com/relay/lab/testkit/memdisk"
	"example.com/relay/lab/testkit/slow"
	"example.com/relay/protocol"
)

func TestAVouchAloneDoesNotLetAMovedMajorityServe(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 0).up()
	c.pay(1)
	c.pass(time.Second)
	for _, h := range c.replicas {
		c.kill(h)
	}
	moved := c.replicas[:2]
	for _, h := range moved {
		h.place = "another machine of " + h.name
		c.start(h)
	}
	c.pass(5 * time.Second)
	why := moved[0].replica.Unready()
	if !errors.Is(why, replication.ErrNeedsVouch) || strings.Contains(why.Error(), "--old-machines-off") {
		return
	}
	for _, h := range moved {
		c.kill(h)
		c.startWith(h, Options{Vouched: true})
	}
	if c.until(10*time.Second, func() bool { return c.leader() != nil }) {
		t.Errorf("they serve, though nobody has said that the old machines are off, and they had said only: %v", why)
	}
	for _, h := range moved {
		if why := h.replica.Unready(); !errors.Is(why, replication.ErrMoved) {
			t.Errorf("with a vouch, it says %v", why)
		}
		c.kill(h)
		c.startWith(h, Options{Vouched: true, OldMachinesOff: true})
	}
	c.pay(1)
}

func TestAnOldVolumeDoesNotSpeakForTheUncommittedEndOfABackup(t *testing.T) {
	t.Parallel()
	restoreWithUncommitted(t, 1, RestoreOptions{}, false)
}

func TestAnOldVolumeDoesNotSpeakForAnUncommittedEndThatIsLongerThanIt(t *testing.T) {
	slow.Medium(t)
	t.Parallel()
	restoreWithUncommitted(t, 12, RestoreOptions{}, false)
}

func TestAnOldVolumeDoesNotSpeakForAnUncommittedEndInAWidenedWindow(t *testing.T) {
	slow.Medium(t)
	t.Parallel()
	restoreWithUncommitted(t, 12, RestoreOptions{LostSince: 1}, false)
}

func TestAnOldVolumeDoesNotSpeakForAnUncommittedEndAfterAnEarlierReleasesRestore(t *testing.T) {
	t.Parallel()
	restoreWithUncommitted(t, 12, RestoreOptions{LostSince: 1}, true)
}

func restoreWithUncommitted(t *testing.T, transfers int, o RestoreOptions, unrecorded bool) {
	c := forgetful(t, 3, 0).up()
	c.payOverTime(5)
	deposed := c.leader()
	c.sever(deposed)
	for i := range transfers {
		c.round(deposed, "wallet", &protocol.Request{Body: transfer(fmt.Sprint("never committed ", i))})
	}
	c.pass(100 * ms)
	backup := deposed.backUp()
	c.kill(deposed)
	c.heal(deposed)
	c.pass(3 * time.Second)
	lost := c.payOverTime(5)
	c.forget()
	cold := c.leader().backUp()

	era := c.restore(backup, o)
	for _, h := range c.replicas[1:] {
		_, err := vfs.Clone(cold, h.disk, "/data/archive", "/data/archive", vfs.CloneSync)
		must(t, err)
	}
	old := c.replicas[1].volumes()
	if unrecorded { // Such a restore did not say where the backup's committed entries ended.
		c.editView = func(v *archive.View) { v.Committed = nil }
	}
	c.up()
	for _, name := range append([]string{"carol"}, colluders...) {
		c.member(name).ok(&protocol.Reconciled{Era: era.ID, Finished: true})
	}
	want, _ := c.member("wallet").history("1", false)
	if len(want) != 5+transfers {
		t.Fatalf("the restore kept %d records", len(want))
	}
	for c.forget(); c.leader() == c.replicas[0]; c.up() {
		c.kill(c.leader())
		c.pass(2 * time.Second)
	}
	// Which of two volumes is read depends on where each begins. Without the new one, the answer must be right or refused.
	h := c.leader()
	for _, v := range h.volumes() {
		if !slices.Contains(old, v) && v.Last <= max(era.Last, old[len(old)-1].Last) {
			must(t, h.disk.Rename("/data/archive/"+v.Name, "/"+v.Name))
		} else if _, err := h.disk.Stat("/data/archive/" + v.Name + ".resealed"); err == nil { // A new one has an old one's name.
			must(t, h.disk.Rename("/data/archive/"+v.Name, "/"+v.Name))
			must(t, h.disk.Rename("/data/archive/"+v.Name+".resealed", "/data/archive/"+v.Name))
		}
	}
	if got, _ := c.member("wallet").history("1", false); slices.Contains(got, lost[0]) {
		t.Fatal("the history has a transfer that the restore gave up, in place of one that it kept")
	}
	c.await("the history that was kept", time.Minute, func() bool {
		got, refusal := c.member("wallet").history("1", false)
		return refusal == protocol.OK && slices.Equal(got, want)
	})
}

func TestAReplicaMayNotStopWhileAnotherIsFarBehind(t *testing.T) {
	slow.Medium(t)
	t.Parallel()
	c := newCluster(t, 3, 0).up()
	followers := c.without(c.leader())
	behind, next := followers[0], followers[1]
	behind.line = 20_000
	c.payWithLongNotes(1500)
	for range 50 {
		if c.mayStop(next) == nil {
			if has, all := behind.replica.book.Cursor(), next.replica.book.Cursor(); has < all/2 {
				t.Errorf("it may stop, though the other follower has %d of %d changes", has, all)
			}
			return
		}
	}
}

func TestALeaderMayNotStopIfItsFollowersCannotReachEachOther(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 0).up()
	c.pay(1)
	rest := c.without(c.leader())
	c.link(rest[0], rest[1]).held, c.link(rest[1], rest[0]).held = true, true
	if c.pass(time.Minute); c.mayStop(c.leader()) == nil {
		t.Error("it may stop, though the others could elect nobody")
	}
}

func TestADamagedVolumeDoesNotKeepLaterOnesFromBeingFetched(t *testing.T) {
	slow.Medium(t)
	t.Parallel()
	c := forgetful(t, 3, 0).up()
	c.payOverTime(30)
	c.forget()
	h := c.follower()
	sound := h.volumes()[3]
	for _, other := range c.without(h) {
		c.spoilVolume(other, "/data/archive/"+other.volumes()[0].Name)
	}
	c.restart(h, memdisk.New())
	c.up().pass(time.Minute)
	if !slices.ContainsFunc(h.volumes(), func(v segment.Volume) bool { return v.After < sound.Last && sound.Last <= v.Last }) {
		t.Errorf("it has not fetched the cursor %d, which both its peers have", sound.Last)
	}
}

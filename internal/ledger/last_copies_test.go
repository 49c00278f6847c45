package ledger

import (
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/relay/internal/ledger/native/archive"
	"example.com/relay/lab/testkit/memdisk"
	"example.com/relay/protocol"
)

func (c *cluster) mayRemove(asked, leaving *host) error {
	asked.replica.AskArchives(protocol.Digest("poll", &c.now))
	c.pass(3 * TickEvery)
	return asked.replica.MayRemove([]string{leaving.name})
}

func (c *cluster) wipe(h *host) {
	c.kill(h)
	h.disk = memdisk.New()
	c.up()
}

func TestReplicasThatAreReplacedAsSoonAsTheyMayStopKeepTheArchive(t *testing.T) {
	t.Parallel()
	c := forgetful(t, 3, 0).up()
	want := c.payOverTime(60)
	c.forget()
	c.apart = 40 * ms // Each volume takes some round trips, so the archive takes far longer than the log.
	for _, h := range c.replicas {
		for began := c.now; c.mayStop(h) != nil; {
			if c.now.Sub(began) > time.Minute {
				t.Fatalf("%s may never stop: %v", h.name, c.mayStop(h))
			}
		}
		c.wipe(h)
	}
	c.pass(20 * time.Second)
	c.member("wallet").wantHistory("1", want)
}

func TestAReplicaIsNeededUntilAMajorityHaveItsArchive(t *testing.T) {
	t.Parallel()
	c := forgetful(t, 3, 0).up()
	c.payOverTime(5)
	c.forget()
	first, second, last := c.replicas[0], c.replicas[1], c.replicas[2]
	back := c.moveVolumes(second, last)
	c.wipe(first)
	c.pass(5 * time.Second)
	for what, err := range map[string]error{"stop": c.mayStop(second), "be removed": c.mayRemove(last, second)} {
		if err == nil || !strings.Contains(err.Error(), "lack some: "+first.name) {
			t.Errorf("while %s lacks volumes, another that asks whether it may %s is told: %v", first.name, what, err)
		}
	}
	if err := c.mayStop(first); err != nil {
		t.Errorf("the replica that lacks them is needed: %v", err)
	}
	back()
	c.pass(10 * time.Second)
	if err := c.mayRemove(last, second); err != nil {
		t.Errorf("once it has fetched them: %v", err)
	}
}

// So it is after a restore with no archive.
func TestVolumesThatNoReplicaHasHadKeepNoneFromGoing(t *testing.T) {
	t.Parallel()
	c := forgetful(t, 3, 0).up()
	c.payOverTime(5)
	c.forget()
	c.horizon = time.Hour
	for _, h := range c.replicas {
		c.kill(h)
		must(t, h.disk.RemoveAll("/data/archive"))
	}
	c.up().pass(5 * time.Second)
	asked, leaving := c.replicas[0], c.replicas[1]
	if err := c.mayRemove(asked, leaving); err != nil || !asked.replica.Status().ArchiveLacks {
		t.Errorf("it lacks volumes: %v, and another's removal is told: %v", asked.replica.Status().ArchiveLacks, err)
	}
	if c.kill(leaving); c.mayRemove(asked, leaving) == nil {
		t.Error("a silent replica is taken to lack them too")
	}
}

func TestAFetchDoesNotWaitForPeersThatHaveBeenRemoved(t *testing.T) {
	t.Parallel()
	c := forgetful(t, 3, 0).up()
	c.payOverTime(60)
	c.forget()
	c.apart = 40 * ms
	removed, fetching := c.replicas[0], c.replicas[2]
	c.wipe(fetching)
	c.await("its first volume", 10*time.Second, func() bool { return len(fetching.volumes()) > 0 && fetching.replica.Status().ArchiveLacks })
	c.link(removed, fetching).held = true
	c.editView = func(v *archive.View) {
		v.Peers = slices.DeleteFunc(v.Peers, func(name string) bool { return name == removed.name })
	}
	c.await("the rest", 15*time.Second, func() bool { return !fetching.replica.Status().ArchiveLacks })
}

// The guide has an operator remove that file for the volumes that were moved away. Later ones are still with the peers.
func TestRemovingTheListOfWhatIsLackingWaivesNothingThatIsBeingFetched(t *testing.T) {
	t.Parallel()
	for _, restarts := range []bool{false, true} {
		c := forgetful(t, 3, 0).up()
		c.payOverTime(5)
		c.forget()
		c.moveVolumes(c.replicas...)
		c.payOverTime(60)
		c.forget()
		c.apart = 40 * ms
		other, fetching := c.replicas[0], c.replicas[2]
		c.wipe(fetching)
		c.await("its first volume", 10*time.Second, func() bool { return len(fetching.volumes()) > 0 })
		if restarts {
			c.kill(fetching)
		}
		must(t, fetching.disk.Remove("/data/archive/.lacks"))
		c.up().pass(time.Second)
		if has, all := len(fetching.volumes()), len(other.volumes()); c.mayStop(other) == nil || has >= all {
			t.Errorf("restarts %v: it has %d volumes of %d, and another that asks whether it may stop is told: %v", restarts, has, all, c.mayStop(other))
			continue
		}
		c.pass(30 * time.Second)
		must(t, fetching.disk.Remove("/data/archive/.lacks"))
		c.pass(5 * time.Second)
		if has, all := len(fetching.volumes()), len(other.volumes()); c.mayStop(other) != nil || has < all {
			t.Errorf("restarts %v: in the end it has %d volumes of %d, and the other is told: %v", restarts, has, all, c.mayStop(other))
		}
	}
}

package ledger

import (
	"testing"
	"time"

	"example.com/relay/lab/memdisk"
)

// A replica is upgraded and put back. Later all are upgraded, it last. No disk has been touched, so all must serve.
func TestACanaryThatWasPutBackIsOfTheSameHistory(t *testing.T) {
	t.Parallel()
	const founders, unread = "/data/replica/founders", "/data/replica/unread"
	c := newCluster(t, 3, 0).up()
	c.pay(3)
	for _, h := range c.replicas {
		c.kill(h)
		must(t, h.disk.Remove(founders))
		h.earlier = true
	}
	// The earlier release neither reads nor writes the file, so it gets one of its own.
	restart := func(h *host, earlier bool) {
		c.kill(h)
		if h.earlier {
			_ = h.disk.Remove(founders)
			_ = h.disk.Rename(unread, founders)
		}
		if earlier {
			_ = h.disk.Rename(founders, unread)
		}
		h.earlier = earlier
		c.up().pay(1)
	}
	c.up()
	canary := c.replicas[0]
	restart(canary, false)
	restart(canary, true)
	restart(c.replicas[2], true)
	for _, i := range []int{1, 2, 0, 1, 2, 0} {
		restart(c.replicas[i], false)
	}
	c.wantAgreement(12)
}

// upgradeAgainWithANewDisk undoes an upgrade, replaces one disk, and upgrades again, that replica first. It returns that one.
func upgradeAgainWithANewDisk(t *testing.T) (*cluster, *host) {
	c := newCluster(t, 3, 0).up()
	first, others := c.replicas[0], c.replicas[1:]
	c.restart(first, first.disk)
	c.up().pay(1)
	c.pass(time.Second)
	unread := []string{"/data/replica/founders", "/data/replica/incarnations"} // By the earlier release.
	for _, h := range c.replicas {
		c.kill(h)
	}
	for _, h := range others {
		h.earlier = true
		for _, file := range unread {
			must(t, h.disk.Rename(file, file+".unread"))
		}
	}
	first.disk = memdisk.New()
	c.up().pay(1)
	for _, h := range others {
		c.kill(h)
		h.earlier = false
		for _, file := range unread {
			must(t, h.disk.Rename(file+".unread", file))
		}
		c.up().pay(1)
	}
	return c, first
}

func TestAnUpgradeThatWasUndoneCanBeMadeAgainWithANewDisk(t *testing.T) {
	t.Parallel()
	c, _ := upgradeAgainWithANewDisk(t)
	c.wantAgreement(4)
}

func TestANewDiskTakesFoundersInASecondUpgrade(t *testing.T) {
	t.Parallel()
	c, h := upgradeAgainWithANewDisk(t)
	c.pass(5 * time.Second)
	_, err := h.disk.Stat("/data/replica/founders")
	must(t, err)
}

package ledger

import (
	"errors"
	"testing"
	"time"

	"example.com/relay/internal/config"
	"example.com/relay/internal/directory"
	"example.com/relay/internal/node"
	"example.com/relay/lab/testkit/memdisk"
)

// backFromBeforeItGrew grows a ledger to three, and then starts the first replica on its old directory, out of its peers' reach.
func backFromBeforeItGrew(t *testing.T, empty bool) (*cluster, *host, uint64) {
	c := newListed(t, "v--", 0).up()
	c.pay(1)
	h := c.nth(0)
	disk, old := h.backUp(), c.directory
	c.list("vvv")
	c.awaitVoters("012", 3*time.Second)
	c.pay(1)
	if empty {
		disk = memdisk.New()
	}
	c.kill(h)
	old.Signed, h.directory = new(directory.Register), old
	c.sever(h)
	c.restart(h, disk)
	return c, h, old.Member(h.name).Firm.Serial
}

func TestAnImageFromBeforeTheLedgerGrewWaitsForItsEntry(t *testing.T) {
	t.Parallel()
	c, h, serial := backFromBeforeItGrew(t, false)
	c.round(h, "wallet", node.Lists{Serial: serial})
	c.round(h, "operator", node.Lists{Serial: serial})
	if c.until(time.Minute, h.serving) || !errors.Is(h.replica.Unready(), errUnconfirmedEntry) {
		t.Fatalf("on the word of its own machine, it says: %v", h.replica.Unready())
	}
	c.round(h, "n0", node.Lists{Serial: serial + 1})
	if c.tell(h); c.until(time.Minute, h.serving) {
		t.Fatal("it serves without its peers")
	}
	c.heal(h)
	c.wantAgreement(2)
}

func TestAnEmptyFolderWithADirectoryFromBeforeTheLedgerGrewIsFilled(t *testing.T) {
	t.Parallel()
	c, h, serial := backFromBeforeItGrew(t, true)
	c.round(h, "n0", node.Lists{Serial: serial + 1})
	c.round(h, "", node.Reload{Config: &config.Node{File: config.File{Name: h.name, Data: h.data, Ledger: &c.genesis}, Key: h.key, Network: c.directory}})
	c.heal(h)
	c.wantAgreement(2)
}

func TestALoneReplicaServesOnceOthersHaveConfirmedItsEntry(t *testing.T) {
	t.Parallel()
	says := func(serials map[string]uint64) func(*cluster, *host) {
		return func(c *cluster, h *host) {
			for name, serial := range serials {
				c.round(h, name, node.Lists{Serial: h.replica.group.Listed.Serial + serial})
			}
		}
	}
	for name, way := range map[string]struct {
		out    func(*cluster, *host)
		within time.Duration
	}{
		"two notaries":           {says(map[string]uint64{"n0": 0, "n1": 0}), pollTime},
		"a connector and a liar": {says(map[string]uint64{"carol": 0, "n1": 9}), time.Second},
		"one notary":             {says(map[string]uint64{"n0": 0}), 650 * ms},
		"a vouch":                {func(c *cluster, h *host) { c.kill(h); c.startWith(h, Options{Vouched: true}) }, 3 * time.Second},
	} {
		c := newCluster(t, 1, 0)
		c.directory.Signed = new(directory.Register)
		c.up().pay(1)
		h := c.leader()
		c.restart(h, h.disk)
		if way.out(c, h); !c.until(way.within, h.serving) {
			t.Errorf("after %s, it says: %v", name, h.replica.Unready())
		}
		c.restart(h, memdisk.New())
		if way.out(c, h); c.until(2*time.Second, h.serving) || !errors.Is(h.err, ErrNeverFounded) {
			t.Errorf("after %s, an empty folder ends with: %v", name, h.err)
		}
	}
}

func TestADiskThatArrivesAfterAStartOnAnEmptyFolderIsLeftAsItIs(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 0)
	c.directory.Signed = new(directory.Register)
	c.up().pay(1)
	h := c.leader()
	c.kill(h)
	must(t, h.disk.Rename("/data", "/unmounted"))
	c.start(h)
	must(t, errors.Join(h.disk.Rename("/data", "/beneath"), h.disk.Rename("/unmounted", "/data")))
	c.await("it to stop", 2*time.Second, func() bool { return errors.Is(h.err, ErrNeverFounded) })
	c.startWith(h, Options{Vouched: true})
	c.wantAgreement(1)
}

func TestDisksThatArriveAfterThreeReplicasHaveStartedKeepTheirSuperblocks(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 0).up()
	c.pay(1)
	for _, h := range c.replicas {
		c.kill(h)
		must(t, h.disk.Rename("/data", "/unmounted"))
		c.start(h)
		must(t, errors.Join(h.disk.Rename("/data", "/beneath"), h.disk.Rename("/unmounted", "/data")))
	}
	c.pass(2 * time.Second)
	for _, h := range c.replicas {
		c.kill(h)
	}
	c.wantAgreement(1)
}

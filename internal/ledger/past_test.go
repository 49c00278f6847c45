package ledger

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/relay/internal/config"
	"example.com/relay/internal/directory"
	"example.com/relay/internal/ledger/native/store"
	"example.com/relay/internal/ledger/replication"
	"example.com/relay/internal/node"
	"example.com/relay/internal/storage/files"
	"example.com/relay/lab/testkit/memdisk"
	"example.com/relay/lab/testkit/slow"
	"example.com/relay/protocol"
)

func (h *host) backUp() *memdisk.Disk { return h.disk.CrashClone(vfs.CrashCloneCfg{}) }

// restart starts a replica again, on the disk that is given.
func (c *cluster) restart(h *host, disk *memdisk.Disk) {
	c.t.Helper()
	c.kill(h)
	h.disk = disk
	c.start(h)
}

// condemn stops a replica as a read that finds its store corrupt does.
func (c *cluster) condemn(h *host) {
	h.replica.store.Corrupt("says a test")
	c.kill(h)
}

// putBack stops a replica, and gives it the data that it set aside, as the guide says.
func (c *cluster) putBack(h *host) {
	c.kill(h)
	must(c.t, h.disk.RemoveAll("/data/replica"))
	must(c.t, h.disk.Rename("/data/replica.corrupt", "/data/replica"))
	must(c.t, h.disk.Remove("/data/replica/corrupt"))
}

func (c *cluster) wantWaiting(why error, hosts ...*host) {
	c.t.Helper()
	c.pass(10 * time.Second)
	for _, h := range hosts {
		if err := h.replica.Unready(); !errors.Is(err, why) || h.serving() {
			c.t.Fatalf("%s should wait because %v, and says: %v", h.name, why, err)
		}
	}
}

func TestALoneReplicaRefusesToStartWithPartOfItsDataMissing(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		transfers int
		lost      []string
	}{{200, []string{"state"}}, {200, []string{"log-0", "log-1", "synced"}}, {2, []string{"log-0", "log-1", "synced"}}} {
		c := newCluster(t, 1, 0).up()
		c.pay(test.transfers)
		h := c.replicas[0]
		c.kill(h)
		for _, name := range test.lost {
			must(t, h.disk.RemoveAll("/data/replica/"+name))
		}
		for range 2 { // The first try must not make it look sound.
			if _, err := c.open(h, c.options); !errors.Is(err, store.ErrCorrupt) {
				t.Fatalf("%+v: opening it gives %v", test, err)
			}
		}
	}
}

func TestALoneReplicaFindsDamageToItsLogAfterAPowerCut(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 0).up()
	c.pay(5)
	c.pass(2 * TickEvery)
	h := c.replicas[0]
	c.powerOff(h, 0)
	scribbleAt(t, h, "/data/replica", "log-1", 100) // Just after the first term's first record.
	if _, err := c.open(h, c.options); !errors.Is(err, store.ErrCorrupt) {
		t.Fatalf("opening it gives %v", err)
	}
	must(t, h.disk.Remove("/data/replica/synced")) // As the guide says, to go on without what follows.
	c.up()
}

// A supervisor starts it again in the middle of a restore.
func TestALoneReplicaWhoseStoreWasMovedAwayDoesNotStartFromGenesis(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 0).up()
	c.pay(5)
	h := c.replicas[0]
	c.kill(h)
	must(t, h.disk.Rename("/data/replica", "/data/given-up"))
	for range 2 {
		if _, err := c.open(h, c.options); err == nil {
			t.Fatal("it starts")
		}
	}
	must(t, h.disk.Rename("/data/given-up", "/data/replica"))
	c.up().wantAgreement(5)
}

func TestAMajorityOfCorruptDisksAreCopiedAfreshOnlyFromOneThatHasEverything(t *testing.T) {
	t.Parallel()
	for _, lags := range []bool{false, true} {
		c := newCluster(t, 3, 0).up()
		c.pay(3)
		c.pass(time.Second)
		survivor := c.follower()
		if lags {
			c.kill(survivor)
		}
		c.pay(3)
		c.pass(time.Second)
		corrupt := slices.DeleteFunc(slices.Clone(c.replicas), func(h *host) bool { return h == survivor })
		for _, h := range corrupt {
			c.condemn(h)
		}
		for _, h := range c.replicas {
			c.restart(h, h.disk)
		}
		if lags {
			c.wantWaiting(replication.ErrSetAside, corrupt...)
			c.putBack(corrupt[0]) // One is enough.
		}
		c.wantAgreement(6)
	}
}

// Each replica has a bad bit in its history. Their operator puts the disks back, and mends them from backups.
func TestDisksThatArePutBackHaveAllThatWasConfirmed(t *testing.T) {
	slow.Medium(t)
	t.Parallel()
	const transfers, state = 200, "/data/replica/state/history/"
	c := newCluster(t, 3, 0).up()
	c.payWithLongNotes(transfers)
	c.pass(time.Second)
	rotten, backups := map[*host]string{}, map[*host]*memdisk.Disk{}
	for i, h := range c.replicas {
		c.kill(h)
		backups[h], rotten[h] = h.backUp(), rotHistory(t, h, 1+i)
		c.up()
	}
	for after := range uint64(transfers) {
		c.member("operator").tell(c.replicas[0], &protocol.Request{Body: &protocol.Export{After: after}})
	}
	for range 30 {
		c.pass(time.Second)
		for _, h := range c.replicas {
			if h.core != nil {
				continue
			}
			if !strings.Contains(h.err.Error(), rotten[h]) {
				t.Errorf("%s does not name the file %s: %v", h.name, rotten[h], h.err)
			}
			c.start(h)
		}
	}
	c.wantWaiting(replication.ErrSetAside, c.replicas...)

	for _, h := range c.replicas {
		c.putBack(h)
	}
	c.up().wantBalance("carol", opening+transfers, 0)
	for _, h := range c.replicas {
		c.kill(h)
		sound, err := files.Read(backups[h], state+rotten[h])
		must(t, errors.Join(err, files.Replace(h.disk, state+rotten[h], sound)))
	}
	c.wantAgreement(transfers)
}

func TestWhatWasSetAsideOutlastsALaterCorruption(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 0).up()
	c.pay(3)
	for range 2 { // The second time, what they set aside is empty.
		for _, h := range c.replicas {
			c.condemn(h)
		}
		for _, h := range c.replicas {
			c.start(h)
		}
		c.wantWaiting(replication.ErrSetAside, c.replicas...)
	}
}

func TestAVouchIsRefusedUntilADiskThatBeganEmptyHasCaughtUp(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 0)
	c.options.CheckpointBytes = 0
	h, source, lagging := c.replicas[0], c.replicas[1], c.replicas[2]
	c.up().kill(lagging)
	c.pay(100)
	c.start(lagging)
	c.restart(h, memdisk.New())
	c.await("the copy to begin", time.Minute, func() bool { return h.replica.log.Synced() > 0 })
	vouch := func() {
		c.kill(source)
		for _, h := range []*host{h, lagging} {
			c.powerOff(h, 0)
			c.startWith(h, Options{Vouched: true})
		}
	}
	vouch()
	if c.pass(10 * time.Second); c.leader() != nil {
		t.Fatal("a disk that is half copied has helped to elect a leader")
	}
	c.wantAgreement(100)
	vouch()
	c.pay(1)
}

// afterATrial returns a ledger that has gone live, and a backup from its trial, which reached a higher term.
func afterATrial(t *testing.T, replicas int) (*cluster, *memdisk.Disk) {
	trial := newCluster(t, replicas, 1).up()
	for range 3 {
		trial.kill(trial.leader())
		trial.up().pay(5)
	}
	c := newCluster(t, replicas, 2).up()
	c.pay(3)
	return c, trial.replicas[0].backUp()
}

func TestADiskOfAnotherHistoryStaysOutEvenIfItIsVouchedFor(t *testing.T) {
	t.Parallel()
	for _, replicas := range []int{3, 5} {
		for _, vouched := range []bool{false, true} {
			c, backup := afterATrial(t, replicas)
			h := c.replicas[0]
			c.kill(h)
			h.disk = backup
			c.startWith(h, Options{Vouched: vouched})
			c.wantWaiting(replication.ErrOtherHistory, h)
			c.pay(1)
			c.restart(h, memdisk.New())
			c.wantAgreement(4)
		}
	}
}

func TestNobodyCopiesFromADiskOfAnotherHistory(t *testing.T) {
	t.Parallel()
	for _, empty := range []bool{false, true} {
		c, backup := afterATrial(t, 3)
		stranger, h := c.replicas[0], c.replicas[1]
		c.pass(time.Second)
		c.restart(stranger, backup)
		own := h.disk
		if c.kill(h); empty {
			h.disk = memdisk.New()
		}
		c.start(h)
		c.wantWaiting(replication.ErrOtherHistory, stranger, h)
		if c.restart(stranger, memdisk.New()); empty {
			c.wantWaiting(replication.ErrNotWhole, stranger, h) // A majority of the disks are now new.
			c.restart(h, own)
		}
		c.wantAgreement(3)
	}
}

// However the first start is interrupted, no replica may take another for a stranger.
func TestReplicasThatStartAmidCrashesAreOfOneHistory(t *testing.T) {
	slow.Medium(t)
	t.Parallel()
	for seed := range uint64(*seeds) {
		c := newCluster(t, 3+2*int(seed%2), seed)
		c.trip, c.sync = 10*ms, 10*ms
		for _, h := range c.replicas {
			c.start(h)
		}
		for range 12 {
			c.pass(c.upTo(200 * ms >> c.random.IntN(5)))
			h := c.replicas[c.random.IntN(len(c.replicas))]
			c.powerOff(h, 0)
			c.start(h)
		}
		c.up().pay(1)
		for _, h := range c.replicas {
			c.restart(h, h.disk)
		}
		c.wantAgreement(1)
	}
}

func TestADamagedSuperblockIsCorruption(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 0).up()
	c.pay(3)
	h := c.follower()
	c.kill(h)
	must(t, files.Replace(h.disk, "/data/replica/superblock", nil))
	c.wantAgreement(3)
	_, err := h.disk.Stat("/data/" + asideDir)
	must(t, err)
}

// rekeyed returns the directory with a new key for one replica. It passes for one that has come from a peer.
func (c *cluster) rekeyed(h *host) *config.Directory {
	d := &config.Directory{Format: config.Format, Ledgers: slices.Clone(c.directory.Ledgers), Members: slices.Clone(c.directory.Members)}
	d.Members[slices.Index(c.replicas, h)].Key = pub("successor")
	must(c.t, d.Index())
	d.Signed = new(directory.Register)
	return d
}

func (c *cluster) reload(h *host, d *config.Directory) {
	c.round(h, "", node.Reload{Config: &config.Node{Key: h.key, Network: d}})
}

func TestASuccessorWaitsUntilItsPeersHaveItsKeyOnDisk(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 0).up()
	c.pay(1)
	successor, peers := c.replicas[0], c.replicas[1:]
	c.directory = c.rekeyed(successor)
	c.restart(successor, memdisk.New())
	for _, h := range peers {
		c.reload(h, c.directory)
	}
	for _, h := range peers {
		if c.pass(5 * time.Second); successor.serving() {
			t.Fatalf("it has rejoined, though %s would forget it in a crash", h.name)
		}
		c.round(h, "", node.Remembered{Network: c.directory})
	}
	c.wantAgreement(1)
}

func TestAChangeOfKeysVoidsTheAnswersSoFar(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 0).up()
	c.pay(1)
	replaced, h, other := c.replicas[0], c.replicas[1], c.replicas[2]
	c.link(other, h).held = true
	c.restart(h, memdisk.New())
	c.pass(time.Second) // The old machine answers.
	next := c.rekeyed(replaced)
	learn := func(h *host) {
		c.reload(h, next)
		c.round(h, "", node.Remembered{Network: next})
	}
	learn(h)
	learn(other)
	c.link(other, h).held = false
	if c.pass(5 * time.Second); h.serving() {
		t.Fatal("it has counted the answer of a machine that was replaced")
	}
	learn(replaced) // So it was only a change of key.
	c.wantAgreement(1)
}

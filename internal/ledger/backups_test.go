package ledger

import (
	"errors"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"example.com/relay/internal/storage/files"
	"example.com/relay/lab/testkit/memdisk"
	"example.com/relay/lab/testkit/slow"
	"example.com/relay/protocol"
)

// shelf returns a disk with a replica's own data, unless that is nil, and with copies of others' at /0, /1 and so on.
func shelf(t testing.TB, own *memdisk.Disk, backups ...*memdisk.Disk) (disk *memdisk.Disk, folders []string) {
	if disk = memdisk.New(); own != nil {
		disk = own.CrashClone(vfs.CrashCloneCfg{})
	}
	for i, backup := range backups {
		folders = append(folders, "/"+string(rune('0'+i)))
		_, err := vfs.Clone(backup, disk, "/data", folders[i], vfs.CloneSync)
		must(t, errors.Join(err, files.SyncDir(disk, "/")))
	}
	return disk, folders
}

// restoreBest is restore among several folders, and returns which it took.
func (c *cluster) restoreBest(own *memdisk.Disk, backups ...*memdisk.Disk) (era protocol.Era, chosen string) {
	c.t.Helper()
	disk, folders := shelf(c.t, own, backups...)
	era = c.restore(disk, RestoreOptions{From: folders, Looked: func(s Source) {
		if s.Chosen {
			chosen = s.Folder
		}
	}})
	return era, chosen
}

func TestARestoreTakesTheLongestLog(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 0).up()
	var disks []*memdisk.Disk
	for range 3 {
		c.pay(40)
		c.pass(2 * time.Second)
		disks = append(disks, c.replicas[len(disks)].backUp())
	}
	era, chosen := c.restoreBest(disks[0], disks[2], disks[1])
	c.up().pay(1)
	if c.wantAgreement(121); chosen != "/0/replica" || era.Last != 120 {
		t.Errorf("it took %s, and began %+v", chosen, era)
	}
	if _, err := c.replicas[0].disk.Stat("/data/given-up.1/replica/state"); err != nil {
		t.Errorf("what it replaced is not kept: %v", err)
	}
}

// The old disks have served a member that knew no better, so they have the later term and the later time.
func TestARestorePrefersWhatAWitnessSawToOldDisksThatWentOn(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 0).up()
	c.pay(2)
	c.pass(time.Second)
	old := c.backUp()
	c.pay(3)
	c.pass(2 * time.Second)
	right := c.replicas[1].backUp()
	c.hosts["wallet"].paused = c.now.Add(10 * time.Second)
	c.wipeRegistrars()
	c.goBack(old)
	for i := range uint64(9) {
		c.member("carol").ok(&protocol.Transfer{Slot: slot("carol", i), Payee: "1", Amount: 1})
	}
	c.pass(10 * time.Second)
	c.wantHalted("wallet")
	era, chosen := c.restoreBest(c.replicas[0].backUp(), right)
	c.up().pay(1)
	c.member("carol").ok(&protocol.GetBalance{Account: "carol"})
	if c.wantAgreement(6); chosen != "/0/replica" {
		t.Errorf("it took %s, and began %+v", chosen, era)
	}
}

func TestABackupOfAnAbandonedEraIsRefused(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 0).up()
	h := c.replicas[0]
	c.pay(2)
	early := h.backUp()
	c.pay(30)
	late := h.backUp()
	c.restore(early, RestoreOptions{})
	c.up().pay(1)
	c.pass(2 * time.Second)
	if _, chosen := c.restoreBest(h.backUp(), late); chosen != "/data/replica" {
		t.Errorf("it took %s, which is longer, and was given up", chosen)
	}
	c.up().pay(1)
	c.pass(2 * time.Second)

	c.condemn(h)
	disk, folders := shelf(t, h.disk, late)
	if _, err := Restore(c.node(h), disk, RestoreOptions{From: folders, Now: c.now}); !errors.Is(err, ErrAbandoned) {
		t.Errorf("beside a corrupt disk of the later era, a restore gives %v", err)
	}

	// With that disk gone too, only the members know. The operator may then go on, having been told.
	c.restore(late, RestoreOptions{})
	c.wipeRegistrars()
	c.start(h)
	c.wantHalted("wallet")
	c.restore(h.backUp(), RestoreOptions{})
	c.up().pay(1)
	c.wantAgreement(33)
}

func TestOneBackupMayBeRestoredTwice(t *testing.T) {
	forEachSize(t, func(c *cluster) {
		c.pay(2)
		c.pass(time.Second)
		backup := c.replicas[0].backUp()
		var eras []protocol.EraID
		for range 2 {
			c.pay(3)
			c.pass(2 * time.Second)
			lost := c.leader().replica.book.Cursor()
			eras = append(eras, c.restore(backup, RestoreOptions{}).ID)
			c.up().payBeyond(lost)
		}
		if c.wantAgreement(3); len(slices.Compact(eras)) != 2 {
			c.t.Error("the two eras have one ID")
		}
	})
}

func TestALedgerWithNoCopyLeftStartsOnlyFromADeclaredLossOfEverything(t *testing.T) {
	forEachSize(t, func(c *cluster) {
		began := c.now
		c.pay(2)
		c.pass(2 * time.Second)
		if _, err := Restore(c.node(c.replicas[0]), memdisk.New(), RestoreOptions{Now: c.now}); !errors.Is(err, ErrNoBackup) {
			c.t.Errorf("a restore of nothing gives %v", err)
		}
		era := c.restore(memdisk.New(), RestoreOptions{FromNothing: true})
		c.up().payBeyond(2)
		if c.wantAgreement(1); !era.Lost(began) || era.Last != 0 {
			c.t.Errorf("the era is %+v", era)
		}
	})
}

func TestARestoreRefusesWhatItCannotUseAndChangesNothing(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 0).up()
	h := c.replicas[0]
	c.pay(2)
	if _, err := Restore(c.node(h), h.disk, RestoreOptions{Now: c.now}); err == nil || !strings.Contains(err.Error(), "using it") {
		t.Errorf("a restore of a running replica gives %v", err)
	}
	other := newCluster(t, 1, 1)
	other.genesis.Customers++
	other.up().pay(9)
	c.kill(h)
	h.disk, _ = shelf(t, h.disk, other.replicas[0].backUp())
	for folder, why := range map[string]string{"/0": "other [ledger] settings", "/nowhere": "not a copy of a replica's data"} {
		if _, err := Restore(c.node(h), h.disk, RestoreOptions{From: []string{folder}, FromNothing: true, Now: c.now}); err == nil || !strings.Contains(err.Error(), why) {
			t.Errorf("a restore from %s gives %v", folder, err)
		}
	}
	if c.wantAgreement(2); len(h.replica.book.Eras()) != 1 {
		t.Error("it has begun an era")
	}
}

func TestARestoreTakesALogAsFarAsItIsSound(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 0).up()
	h := c.replicas[0]
	c.pay(10)
	c.pass(2 * time.Second)
	c.kill(h)
	data, err := files.Read(h.disk, "/data/replica/log-1")
	must(t, err)
	data[len(strings.TrimRight(string(data), "\x00"))-1] ^= 1
	must(t, files.Replace(h.disk, "/data/replica/log-1", data))
	if _, err := c.open(h, c.options); err == nil {
		t.Fatal("it starts with a damaged log")
	}
	c.restore(h.disk, RestoreOptions{AcceptDamage: true})
	c.up().payBeyond(10)
	c.wantAgreement(10)
}

// The replica's own log is the longest, so a restore that is run again must still find that.
func TestAPowerCutInARestoreLosesNothing(t *testing.T) {
	slow.Medium(t)
	t.Parallel()
	c := newCluster(t, 1, 0).up()
	h := c.replicas[0]
	c.pay(2)
	backup := h.backUp()
	c.pay(3)
	c.kill(h)
	disk, folders := shelf(t, h.disk, backup)
	var mu sync.Mutex
	var cuts []*memdisk.Disk
	cut := func(op errorfs.Op) error {
		if op.Kind.ReadOrWrite() == errorfs.OpIsWrite {
			mu.Lock()
			defer mu.Unlock()
			cuts = append(cuts, disk.CrashClone(vfs.CrashCloneCfg{}), disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: c.random}))
		}
		return nil
	}
	_, err := Restore(c.node(h), errorfs.Wrap(disk, errorfs.InjectorFunc(cut)), RestoreOptions{From: folders, Now: c.now})
	must(t, err)
	for i, disk := range cuts {
		if i < len(cuts)-60 && i%16 > 1 {
			continue // Until the end, it writes only to its copies.
		}
		era, err := Restore(c.node(h), disk, RestoreOptions{From: folders, Now: c.now + 1, Seed: [32]byte{1}})
		if err != nil || era.Last < 5 {
			t.Fatalf("after a cut at write %d of %d, a restore gives %+v, %v", i/2, len(cuts)/2, era, err)
		}
	}
}

func TestAFalseVouchIsExposedByAHead(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 0).up()
	c.pay(1)
	c.pass(time.Second)
	old := c.backUp()
	c.pay(3)
	c.pass(2 * time.Second)
	for _, h := range c.replicas {
		c.kill(h)
	}
	clear(c.leaders)
	c.wipeRegistrars()
	c.replicas = c.replicas[:2]
	for i, h := range c.replicas {
		h.disk = old[i]
		c.startWith(h, Options{Vouched: true})
	}
	c.wantHalted("wallet")
}

// blindTo returns a disk that fails whenever a path with some ending is looked for or opened.
func blindTo(disk vfs.FS, ending string) vfs.FS {
	return errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if (op.Kind == errorfs.OpStat || op.Kind == errorfs.OpOpen) && strings.HasSuffix(op.Path, ending) {
			return syscall.EIO
		}
		return nil
	}))
}

func TestALogThatCannotBeReadIsNotTakenForNone(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 0).up()
	h := c.replicas[0]
	c.pay(2)
	backup := h.backUp()
	c.pay(3)
	c.kill(h)
	for _, path := range []string{"/data/replica", "/data/replica/log-1", "/data/replica/corrupt", "1/replica/superblock"} {
		disk, folders := shelf(t, h.disk, backup)
		if era, err := Restore(c.node(h), blindTo(disk, path), RestoreOptions{From: folders, Now: c.now}); !errors.Is(err, syscall.EIO) {
			t.Errorf("without %s, a restore keeps %d changes of 5: %v", path, era.Last, err)
		}
	}
	if MarkFirstStart(blindTo(h.disk, "log-1"), "/data") == nil {
		t.Error("a folder that has served is marked for a first start")
	}
}

func TestARestoreThatCannotWriteACopyDoesNotPassOverIt(t *testing.T) {
	slow.Medium(t)
	t.Parallel()
	c := newCluster(t, 1, 0).up()
	h := c.replicas[0]
	c.pay(2)
	backup := h.backUp()
	c.pay(3)
	c.kill(h)
	for failing := int64(1); ; failing++ {
		var steps atomic.Int64
		disk, folders := shelf(t, h.disk, backup)
		faulty := errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind != errorfs.OpFileSync && strings.Contains(op.Path, stagingDir+"/1/") && steps.Add(1) == failing { // Pebble panics if a sync fails.
				return syscall.ENOSPC
			}
			return nil
		}))
		if era, err := Restore(c.node(h), faulty, RestoreOptions{From: folders, Now: c.now}); err == nil && era.Last != 5 {
			t.Errorf("when step %d fails, it keeps %d changes of 5", failing, era.Last)
		}
		if steps.Load() < failing {
			return
		}
	}
}

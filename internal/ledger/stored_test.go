package ledger

import (
	"errors"
	"io"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/relay/internal/config"
	"example.com/relay/internal/storage/files"
	"example.com/relay/internal/storage/objects"
	"example.com/relay/internal/storage/segment"
	"example.com/relay/lab/testkit/memdisk"
	"example.com/relay/lab/testkit/slow"
	"example.com/relay/protocol"
)

// A bucket is a store in memory that keeps versions, and fails as it is told.
type bucket struct {
	objects.Store
	disk              *memdisk.Disk
	down, unversioned bool
	put               func(key string, write func() error) error // Unless nil, it stands before each write.
	reads, listings   int                                        // The second counts those of its whole top.
	counting          sync.Mutex                                 // A backup makes several requests at once.
}

var errDown = errors.New("the store is down")

func (b *bucket) reach(call func() error) error {
	if b.down {
		return errDown
	}
	return call()
}

func (b *bucket) Put(key string, from io.ReaderAt, size int64) error {
	write := func() error { return b.reach(func() error { return b.Store.Put(key, from, size) }) }
	if b.put != nil {
		return b.put(key, write)
	}
	return write()
}

func (b *bucket) ReadAt(key string, into []byte, at int64) error {
	b.counting.Lock()
	b.reads++
	b.counting.Unlock()
	return b.reach(func() error { return b.Store.ReadAt(key, into, at) })
}

func (b *bucket) List(folder string) ([]objects.Entry, error) { return b.ListAfter(folder, "") }

func (b *bucket) ListAfter(folder, name string) (entries []objects.Entry, _ error) {
	b.counting.Lock()
	if b.reads++; folder == "" && name == "" {
		b.listings++
	}
	b.counting.Unlock()
	err := b.reach(func() (err error) { entries, err = b.Store.ListAfter(folder, name); return err })
	return entries, err
}

func (b *bucket) Safe() error {
	return b.reach(func() error { return map[bool]error{true: errors.New("it keeps no versions")}[b.unversioned] })
}

func (b *bucket) volumes() []segment.Volume {
	volumes, _ := segment.NewArchive(b.disk, "/store", "").Volumes()
	return volumes
}

// storing returns a cluster whose replicas share a store.
func storing(t *testing.T, replicas int, seed uint64, onlyCopy bool) (*cluster, *bucket) {
	c, b := forgetful(t, replicas, seed), &bucket{disk: memdisk.New()}
	var err error
	b.Store, err = objects.Open(t.Context(), "file:///store", config.Store{}, b.disk)
	must(t, errors.Join(err, b.disk.MkdirAll("/store", 0o700)))
	c.options.Store, c.options.OnlyCopy = b, onlyCopy
	return c, b
}

// ship waits until all that has settled so far is on no replica's disk.
func (c *cluster) ship() {
	c.t.Helper()
	cursor := c.leader().replica.book.Cursor()
	c.forget()
	for round := 0; slices.ContainsFunc(c.replicas, func(h *host) bool { return h.core != nil && len(h.volumes()) > 0 && h.volumes()[0].After < cursor }); round++ {
		if c.fill(); round == 50 {
			c.t.Fatalf("the cursor %d is still on a disk: %+v", cursor, c.leader().replica.Status())
		}
	}
}

func (c *cluster) wantFault(phrase string) {
	c.t.Helper()
	c.await("the fault to be "+phrase, 30*time.Second, func() bool {
		return !slices.ContainsFunc(c.replicas, func(h *host) bool {
			s := h.replica.Status()
			return !strings.Contains(s.ArchiveFault, phrase) || phrase == "" && (s.ArchiveFault != "" || s.ArchiveLacks)
		})
	})
}

func TestReplicasShareOneCopyInAStoreAndServeItsHistory(t *testing.T) {
	slow.Medium(t)
	t.Parallel()
	c, b := storing(t, 3, 0, true)
	want := c.up().payOverTime(40)
	c.ship()
	volumes := b.volumes()
	for i := range volumes[1:] {
		if volumes[i].Last != volumes[i+1].After {
			t.Errorf("the store has %v beside %v", volumes[i], volumes[i+1])
		}
	}
	for _, h := range c.replicas { // Each leads in turn, with an empty disk.
		c.member("wallet").wantHistory("1", want)
		c.kill(h)
		h.disk = memdisk.New()
		c.up().pass(10 * time.Second)
	}
	c.wantFault("")
	c.member("wallet").wantHistory("1", want)
}

func TestAStoreIsListedWholeOnlyOnceInAHorizon(t *testing.T) {
	slow.Medium(t)
	t.Parallel()
	c, b := storing(t, 1, 0, true)
	began := c.now
	want := c.up().payOverTime(100)
	c.ship()
	if most := 1 + int(c.now.Sub(began)/shortHorizon); b.listings > most {
		t.Errorf("%d volumes have taken %d listings, and %d would do", len(b.volumes()), b.listings, most)
	}
	c.member("wallet").wantHistory("1", want)
}

func TestNothingIsDeletedWithoutTheSettingAndVersions(t *testing.T) {
	t.Parallel()
	for _, onlyCopy := range []bool{false, true} {
		c, b := storing(t, 1, 0, onlyCopy)
		b.unversioned = onlyCopy
		c.up().payOverTime(20)
		c.forget()
		c.pass(time.Second)
		if ours, theirs := c.replicas[0].volumes(), b.volumes(); len(ours) != len(theirs) || ours[0].After != 0 {
			t.Errorf("the replica has %v, and the store %v", ours, theirs)
		}
		c.wantFault(map[bool]string{true: "no versions"}[onlyCopy])
	}
}

func TestPaymentsGoOnAndVolumesStayWhileTheStoreIsDown(t *testing.T) {
	slow.Medium(t)
	t.Parallel()
	c, b := storing(t, 3, 0, true)
	want := c.up().payOverTime(10)
	c.ship()
	b.down = true
	for _, h := range c.replicas {
		c.kill(h)
	}
	want = append(want, c.up().payOverTime(20)...)
	c.forget()
	c.wantFault("down")
	if got, refusal := c.member("wallet").history("1", true); refusal != protocol.Archived || len(got) < 20 {
		t.Errorf("the history ends with %q, after %d", refusal, len(got))
	}
	b.down = false
	c.ship()
	c.wantFault("")
	c.member("wallet").wantHistory("1", want)
}

func TestAnOldKeyNeverPaysAgainThoughTheStoreIsWiped(t *testing.T) {
	slow.Medium(t)
	t.Parallel()
	c, b := storing(t, 3, 0, true)
	wallet := c.up().member("wallet")
	keys := []string{"invoice 7", uuidAt(c.now)}
	pay := func(key string) *protocol.Transfer {
		return &protocol.Transfer{Slot: protocol.SlotOf("1", key), Payee: "2", Amount: 1}
	}
	for _, key := range keys {
		wallet.ok(pay(key))
	}
	c.ship()
	for _, key := range keys {
		wallet.ok(pay(key)) // It is told what was done.
	}
	must(t, errors.Join(b.disk.Rename("/store", "/versions"), b.disk.MkdirAll("/store", 0o700)))
	c.wantFault("has lost")
	for _, h := range c.replicas {
		for _, key := range keys {
			wallet.want(protocol.TooOld, pay(key))
			wallet.want(protocol.TooOld, &protocol.Void{Slot: pay(key).Slot, Deadline: pay(key).Time})
			wallet.want(protocol.Archived, pay(key).Find())
		}
		c.kill(h)
		h.disk = memdisk.New()
		c.up().pass(10 * time.Second)
	}
	c.wantBalance("1", opening-2, 0)
	names, _ := b.disk.List("/versions")
	for _, name := range names {
		must(t, b.disk.Rename("/versions/"+name, "/store/"+name))
	}
	c.wantFault("")
	wallet.ok(pay(keys[0]).Find())
}

func TestAStoredVolumeThatRotsIsFoundUnreadAndMendedFromACopy(t *testing.T) {
	slow.Medium(t)
	t.Parallel()
	for _, spoil := range []string{".seg", "seal", "gone"} {
		c, b := storing(t, 3, 0, true)
		want := c.up().payOverTime(20)
		c.ship()
		dir := "/store/" + b.volumes()[1].Name
		_, err := vfs.Clone(b.disk, c.replicas[1].disk, dir, "/tape")
		must(t, err)
		switch names, _ := files.List(b.disk, dir); spoil {
		case ".seg":
			c.spoilVolume(&host{disk: b.disk}, dir)
		case "seal":
			must(t, b.disk.Remove(dir+"/seal"))
		default:
			must(t, b.disk.Remove(dir+"/"+names[0]))
		}
		c.wantFault("has lost or damaged")
		if _, refusal := c.member("wallet").history("1", false); refusal != protocol.Archived {
			t.Errorf("with its %s spoilt, the history ends with %q", spoil, refusal)
		}
		must(t, c.replicas[1].disk.Rename("/tape", "/data/archive/"+b.volumes()[1].Name))
		c.ship()
		c.pass(time.Second)
		c.member("wallet").wantHistory("1", want)
		if fault := c.follower().replica.Status().ArchiveFault; strings.Contains(fault, "has lost") {
			t.Errorf("with its %s spoilt, the fault stays: %s", spoil, fault)
		}
	}
}

// Writes are lost, stored though they fail, or stored wrongly, and replicas lose power in the middle of them.
func TestNoVolumeIsLostWhateverBefallsItsUpload(t *testing.T) {
	slow.Medium(t)
	t.Parallel()
	for seed := range uint64(4) {
		c, b := storing(t, 3, seed, true)
		b.put = func(key string, write func() error) error {
			switch c.random.IntN(16) {
			case 0:
				return errDown
			case 1:
				return errors.Join(write(), errDown)
			case 2:
				return nil
			case 3:
				return b.Store.Put(key, strings.NewReader("rot"), 3)
			}
			return write()
		}
		var want []protocol.EscrowID
		for i := range 6 {
			want = append(want, c.up().payOverTime(15)...)
			c.powerOff(c.replicas[i%3], 50)
			want = append(want, c.payOverTime(15)...)
		}
		b.put = nil
		c.up().ship()
		c.member("wallet").wantHistory("1", want)
	}
}

func TestARestoreReadsItsHistoryFromTheStoreAndNothingThatItGaveUp(t *testing.T) {
	slow.Medium(t)
	t.Parallel()
	c, _ := storing(t, 3, 0, true)
	want := c.up().payOverTime(40)
	c.pass(time.Second)
	backup := c.replicas[1].backUp()
	c.payOverTime(20) // These are lost, though the store has them.
	c.ship()
	c.kill(c.hosts["wallet"])
	c.kill(c.hosts["operator"])
	era := c.restore(backup, RestoreOptions{})
	for _, name := range c.up().leader().replica.connectors() {
		c.member(name).ok(&protocol.Reconciled{Era: era.ID, Finished: true})
	}
	c.member("wallet").wantHistory("1", want)
	want = append(want, c.payOverTime(20)...)
	c.ship()
	c.wantFault("")
	c.member("wallet").wantHistory("1", want)
}

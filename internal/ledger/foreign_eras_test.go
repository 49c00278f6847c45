package ledger

import (
	"errors"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/relay/internal/ledger/native/archive"
	"example.com/relay/internal/storage/files"
	"example.com/relay/internal/storage/segment"
	"example.com/relay/lab/bugs"
	"example.com/relay/lab/testkit/memdisk"
	"example.com/relay/protocol"
)

// killMembers has them forget the heads that they have seen.
func (c *cluster) killMembers() {
	c.wipeRegistrars()
	for _, name := range slices.Sorted(maps.Keys(c.hosts)) {
		if h := c.hosts[name]; !slices.Contains(c.replicas, h) {
			c.kill(h)
		}
	}
}

// serveFrom restores a backup, and ends its reconciling.
func (c *cluster) serveFrom(backup *memdisk.Disk) {
	c.t.Helper()
	c.killMembers()
	era := c.restore(backup, RestoreOptions{})
	for _, name := range c.up().leader().replica.connectors() {
		c.member(name).ok(&protocol.Reconciled{Era: era.ID, Finished: true})
	}
}

// afterADrill returns a ledger whose store a restored copy has used, with the payments that it has itself made.
func afterADrill(t *testing.T) (c *cluster, b *bucket, want []protocol.EscrowID) {
	c, b = storing(t, 1, 0, true)
	want = c.up().payOverTime(20)
	c.pass(time.Second)
	h := c.leader()
	backup := h.backUp()
	c.serveFrom(backup)
	c.payOverTime(10)
	c.ship()

	c.killMembers()
	clear(c.leaders)
	c.restart(h, backup) // The ledger itself, which was never restored.
	want = append(want, c.up().payOverTime(20)...)
	c.ship()
	return c, b, want
}

func TestADrillThatUsesTheLedgersStoreHidesNoneOfItsPayments(t *testing.T) {
	t.Parallel()
	c, b, want := afterADrill(t)
	c.member("wallet").wantHistory("1", want)
	c.wantFault("")
	must(t, c.storeBehind(c.leader(), b))
}

func TestVerifyingFindsALostVolumeThoughADrillHasUsedTheStore(t *testing.T) {
	bugs.Open(t, 7318, bugs.Always)
	c, b, _ := afterADrill(t)
	h := c.leader()
	own := slices.DeleteFunc(b.volumes(), func(v segment.Volume) bool { return v.Last > h.replica.book.Cursor() })
	last := own[len(own)-1]
	want := segment.Expected{Trusted: []protocol.PublicKey{h.key.Public()}, Through: last.Last}
	_, err := segment.VerifyArchive(b.disk, []string{"/store"}, want)
	must(t, errors.Join(err, b.disk.RemoveAll("/store/"+last.Name)))
	if _, err := segment.VerifyArchive(b.disk, []string{"/store"}, want); err == nil {
		t.Errorf("it passes without %s", last.Name)
	}
}

// restoreOlderThenNewer leaves the archive as the abandoned era left it, and returns the payments that the newer backup has.
func (c *cluster) restoreOlderThenNewer(between time.Duration) (want []protocol.EscrowID) {
	c.t.Helper()
	h := c.up().leader()
	want = c.payOverTime(20)
	c.pass(time.Second)
	older := h.backUp()
	want = append(want, c.payOverTime(10)...)
	c.pass(between)
	newer := h.backUp()
	c.serveFrom(older)
	c.payOverTime(5)
	c.forget()
	for _, v := range h.volumes() {
		path := "/data/archive/" + v.Name
		must(c.t, newer.RemoveAll(path))
		_, err := vfs.Clone(h.disk, newer, path, path, vfs.CloneSync)
		must(c.t, err)
	}
	must(c.t, files.SyncDir(newer, "/data/archive"))
	c.serveFrom(newer)
	c.forget()
	return want
}

func TestAVolumeOfAnAbandonedEraHidesNoPaymentOfANewerBackup(t *testing.T) {
	t.Parallel()
	c := forgetful(t, 1, 0)
	want := c.restoreOlderThenNewer(time.Second)
	c.member("wallet").wantHistory("1", want)
	c.wantFault("")
}

func TestAVolumeOfAnAbandonedEraHidesNoPaymentThoughItsSealNamesNoEra(t *testing.T) {
	t.Parallel()
	c := forgetful(t, 1, 0)
	c.editView = func(v *archive.View) { v.Signer.Era = "" } // As under format 4.2.
	want := c.restoreOlderThenNewer(time.Second)
	c.member("wallet").wantHistory("1", want)
}

func TestAVolumeThatNamesNoEraHidesNoPaymentThoughItsEraBeganSoonAfterAnother(t *testing.T) {
	bugs.Open(t, 7319, bugs.Always)
	c := forgetful(t, 1, 0)
	c.editView = func(v *archive.View) { v.Signer.Era = "" }
	c.serveFrom(c.up().leader().backUp())
	want := c.restoreOlderThenNewer(time.Second)
	c.member("wallet").wantHistory("1", want)
}

// The abandoned era has sealed again some volumes that the newer backup no longer has at hand.
func TestAVolumeOfAnAbandonedEraIsReadIfTheHistoryFollowsFromIt(t *testing.T) {
	t.Parallel()
	c := forgetful(t, 1, 0)
	want := c.restoreOlderThenNewer(2 * shortHorizon)
	c.member("wallet").wantHistory("1", want)
	if adopted, _ := c.leader().disk.List("/data/archive/.adopted"); len(adopted) == 0 {
		t.Errorf("it has adopted none of %v", c.leader().volumes())
	}
	c.wantFault("")
}

package ledger

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/relay/internal/files"
	"example.com/relay/internal/ledger/archive"
	"example.com/relay/lab/bugs"
	"example.com/relay/lab/memdisk"
)

func TestATrialsArchiveIsNotServedThoughItHasNoThroughFile(t *testing.T) {
	t.Parallel()
	serveBesideAnUnmarkedArchive(t, (*cluster).restart)
}

func TestATrialsArchiveIsNotServedAfterAKillAsTheReplicaCatchesUp(t *testing.T) {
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
	bugs.Open(t, 2950, bugs.Always)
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
	sealer.replica.archive.View = func() archive.View {
		v := sealer.replica.archiveView()
		v.Signer.Reticent = true
		return v
	}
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

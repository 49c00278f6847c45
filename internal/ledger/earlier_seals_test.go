package ledger

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/relay/internal/storage/files"
	"example.com/relay/lab/testkit/memdisk"
	"example.com/relay/lab/testkit/slow"
)

func TestATrialsArchiveThatAnEarlierReleaseSealedIsNotTakenForTheLedgers(t *testing.T) {
	slow.Medium(t)
	t.Parallel()
	serveBesideATrialsArchive(t, true)
}

func TestATrialsArchiveIsNotTakenForThatOfALedgerThatIsAsOld(t *testing.T) {
	slow.Medium(t)
	t.Parallel()
	serveBesideATrialsArchive(t, false)
}

func serveBesideATrialsArchive(t *testing.T, foundedLater bool) {
	trial, c := forgetful(t, 3, 1).up(), forgetful(t, 3, 2)
	sealer := trial.leader()
	trial.sealNameless()
	trial.payOverTime(30)
	trial.forget()
	if foundedLater {
		c.now = trial.now.Add(time.Hour)
	}
	want := c.up().payOverTime(10)
	c.forget()
	h, disk := c.follower(), memdisk.New()
	_, err := vfs.Clone(sealer.disk, disk, "/data/archive", "/data/archive")
	must(t, err)
	must(t, files.Replace(disk, "/data/archive/.through", []byte("0 1000\n")))
	c.restart(h, disk)
	for c.up().pass(10 * time.Second); c.leader() != h; c.up() {
		c.kill(c.leader())
		c.pass(2 * time.Second)
	}
	c.member("wallet").wantHistory("1", want)
}

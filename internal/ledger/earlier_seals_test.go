package ledger

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/relay/internal/files"
	"example.com/relay/internal/ledger/archive"
	"example.com/relay/lab/memdisk"
	"example.com/relay/protocol"
)

func TestATrialsArchiveThatAnEarlierReleaseSealedIsNotTakenForTheLedgers(t *testing.T) {
	t.Parallel()
	serveBesideATrialsArchive(t, true)
}

func TestATrialsArchiveIsNotTakenForThatOfALedgerThatIsAsOld(t *testing.T) {
	t.Parallel()
	serveBesideATrialsArchive(t, false)
}

func serveBesideATrialsArchive(t *testing.T, foundedLater bool) {
	trial, c := forgetful(t, 3, 1).up(), forgetful(t, 3, 2)
	sealer := trial.leader()
	sealer.replica.archive.View = func() archive.View {
		v := sealer.replica.archiveView()
		v.Signer.Reticent = true
		return v
	}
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

func TestALedgerThatWasFoundedWithAFastClockDisownsNoLaterRecord(t *testing.T) {
	t.Parallel()
	c := forgetful(t, 1, 0)
	h := c.replicas[0]
	h.skew = year
	c.up().pass(time.Second)
	c.kill(h)
	h.skew = 0
	c.startWith(h, Options{ClockIsRight: true})
	if e := c.up().member("wallet").ok(transfer(1)).(*protocol.Escrow); e.SettledAt < h.replica.book.Dawn() {
		t.Errorf("it dates its dawn %v after its first record", h.replica.book.Dawn().Sub(e.SettledAt))
	}
}

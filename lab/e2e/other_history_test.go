package e2e

import (
	"fmt"
	"os"
	"syscall"
	"testing"
	"time"

	"example.com/relay/internal/local"
	"example.com/relay/lab/testkit/slow"
)

// A ledger has a trial. Its operator then empties the three data folders and goes live, with the same keys and settings.
// Later one replica's disk is put back from a backup. The two others are sound, so that replica must catch up or stay out,
// and the ledger must go on with every transfer. In the control the backup was made after going live, and not before.
func TestABackupOfAnEarlierLifeDoesNotReplaceTheLedger(t *testing.T) {
	slow.Test(t)
	for _, c := range []struct {
		starts  int // Of the trial. Each begins a new term.
		ofTrial bool
	}{{1, false}, {1, true}, {4, true}} {
		t.Run(fmt.Sprintf("starts=%d,backupOfTheTrial=%v", c.starts, c.ofTrial), func(test *testing.T) {
			b := newBank(test)
			all := append([]string{"A/wallet"}, bankReplicas...)
			backUp := func() { b.run("cp -a " + b.data("A/0") + " backup") }

			for start := range c.starts {
				b.up(all...)
				b.wait(all...)
				b.run(fmt.Sprint("relay issue A:4 1,000,000 --key play-", start))
				b.down(all...)
			}
			if c.ofTrial {
				backUp()
			}
			for _, name := range all {
				b.check(os.RemoveAll(b.data(name)))
			}
			for _, name := range bankReplicas {
				b.run("relay ledger found " + b.net.Path(name, local.ConfigFile))
			}

			b.up(all...)
			b.wait(all...)
			if !c.ofTrial {
				backUp()
			}
			for i := range 5 {
				b.run(fmt.Sprint("relay issue A:1 100 --key deposit-", i), "Issued")
			}
			if has, _ := b.balance("A:1", patience); has != 500 {
				b.Fatalf("A:1 has %d to begin with", has)
			}

			b.net.Kill("A/0")
			b.run("rm -r " + b.data("A/0") + " && cp -a backup " + b.data("A/0"))
			b.up("A/0")
			for _, name := range bankReplicas[1:] { // Whichever leads has a short pause, so that another takes over.
				time.Sleep(2 * time.Second)
				b.check(b.net.Signal(name, syscall.SIGSTOP))
				time.Sleep(2 * time.Second)
				b.check(b.net.Signal(name, syscall.SIGCONT))
			}
			deposits, answered := b.balance("A:1", 20*time.Second)
			if !answered {
				b.Fatalf("two replicas were sound, and the ledger has not answered for 20 s: %v", b.net.Err())
			}
			if play, _ := b.balance("A:4", 20*time.Second); deposits != 500 || play != 0 {
				b.Fatalf("the ledger confirmed 500 in A:1 and nothing in A:4, and now answers %d and %d", deposits, play)
			}
		})
	}
}

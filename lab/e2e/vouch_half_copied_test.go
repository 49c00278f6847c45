package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"example.com/relay/client"
	"example.com/relay/internal/local"
	"example.com/relay/lab/testkit/slow"
)

// A/2 is down while A/0 and A/1 confirm transfers. A/0 then gets a new disk, and A/2 comes back. A/1 crashes before they
// have copied all from it, so both ask to be vouched for, and the operator does so: neither disk has lost a byte that
// was written to it. A replica refuses that word for a disk that is still empty, which is the control. It must also
// refuse it for one that began empty and has not finished its copy.
func TestAVouchDoesNotPassAHalfCopiedDisk(t *testing.T) {
	slow.Test(t)
	for _, begun := range []bool{false, true} {
		t.Run(fmt.Sprint("copyBegun=", begun), func(test *testing.T) {
			b, line := newBank(test), new(longLine)
			b.carry(line)
			b.check(b.net.Up(b.Context()))
			b.wait(bankReplicas...)
			b.run("relay issue A:1 1,000,000 --key opening")
			b.down("A/2")

			logged := func(name string) (size int64) {
				files, _ := filepath.Glob(filepath.Join(b.data(name), "replica", "log-*"))
				for _, file := range files {
					if info, err := os.Stat(file); err == nil {
						size += info.Size()
					}
				}
				return size
			}
			wallet, err := b.net.Client("A")
			b.check(err)
			var payers sync.WaitGroup
			for payer := range 16 {
				payers.Go(func() {
					for i := 0; logged("A/1") < 2<<20 && !b.Failed(); i++ {
						o := client.Order{Key: fmt.Sprint(payer, "-", i), Sender: "A:1", Receiver: "A:2", Amount: 1, MaxCost: 1, Memo: strings.Repeat("m", 100)}
						_, err := wallet.Pay(b.Context(), o)
						if err == nil {
							_, err = wallet.Wait(b.Context(), o.Sender, o.Key)
						}
						if err != nil {
							b.Error(err)
						}
					}
				})
			}
			payers.Wait()
			b.run("relay issue A:3 500 --key deposit", "Issued")

			b.net.Kill("A/0")
			b.check(os.RemoveAll(b.data("A/0")))
			line.rate.Store(512 << 10)
			if !begun {
				b.net.Kill("A/1")
			}
			b.up("A/0", "A/2")
			if begun {
				b.eventually("the copy to begin", func() bool { return logged("A/0") > 256<<10 })
				b.net.Kill("A/1")
			}
			line.rate.Store(0)

			for _, name := range []string{"A/0", "A/2"} {
				b.await("cat "+b.net.Path(name, local.LogFile), "there is no answer from A/1")
			}
			var vouched []*job
			for _, name := range []string{"A/0", "A/2"} {
				b.down(name)
				job := b.start("relay ledger --vouch "+b.net.Path(name, local.ConfigFile), "starting")
				vouched = append(vouched, job)
			}
			if has, answered := b.balance("A:3", 5*time.Second); answered && has != 500 {
				b.Errorf("the ledger confirmed 500 in A:3, and answers %d", has)
			}

			b.up("A/1")
			time.Sleep(2 * time.Second)
			for i, name := range []string{"A/0", "A/2"} {
				select {
				case <-vouched[i].done: // It may refuse by stopping.
					b.up(name)
				default:
				}
			}
			if has, answered := b.balance("A:3", time.Minute); has != 500 {
				b.Errorf("with every replica up again, A:3 has %d (answered: %v)", has, answered)
			}
		})
	}
}

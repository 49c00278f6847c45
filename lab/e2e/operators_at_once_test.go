package e2e

import (
	"fmt"
	"sync"
	"testing"
	"time"

	"example.com/relay/lab/testkit/slow"
)

// The replicas are 50 ms apart, there and back, so a commit takes a tenth of what the ledger publishes.
// Two of the operator's commands must be answered, whether they are given one after the other or at once.
func TestTwoOfAnOperatorsCommandsAtOnceAreBothAnswered(t *testing.T) {
	slow.Test(t)
	for _, together := range []bool{false, true} {
		t.Run(fmt.Sprint("together=", together), func(test *testing.T) {
			b := newBank(test)
			b.carry(&longLine{delay: 25 * time.Millisecond})
			b.check(b.net.Up(b.Context()))
			b.wait(bankReplicas...)

			var commands sync.WaitGroup
			for _, account := range []string{"A:1", "A:2"} {
				commands.Go(func() {
					began := time.Now()
					output, status := b.try("relay issue " + account + " 100 --timeout 20s --key deposit-" + account)
					took := time.Since(began).Round(time.Millisecond)
					if has, _ := b.balance(account, 10*time.Second); status != 0 {
						b.Errorf("after %v, and with %d in %s, the command says: %s", took, has, account, output)
					} else {
						b.Logf("%s was answered after %v", account, took)
					}
				})
				if !together {
					commands.Wait()
				}
			}
			commands.Wait()
		})
	}
}

// No lock reaches from one machine to another, which a copy of the operator's folder stands for.
func TestAnOperatorsCommandsFromTwoMachinesAreBothAnswered(test *testing.T) {
	slow.Medium(test)
	b := newBank(test)
	b.carry(&longLine{delay: 25 * time.Millisecond})
	b.check(b.net.Up(b.Context()))
	b.wait(bankReplicas...)
	b.run("cp -Rp relay-net/nodes/A.operator relay-net/nodes/copy")
	var commands sync.WaitGroup
	for _, folder := range []string{"A.operator", "copy"} {
		commands.Go(func() {
			if output, status := b.try("relay issue A:1 100 --timeout 20s --config relay-net/nodes/" + folder + "/node.toml"); status != 0 {
				b.Errorf("from %s, the command says: %s", folder, output)
			}
		})
	}
	commands.Wait()
}

func TestStatusesAtOnceCallNoHealthyReplicaDown(test *testing.T) {
	slow.Medium(test)
	b := newBank(test)
	b.check(b.net.Up(b.Context()))
	b.wait(bankReplicas...)
	var asking sync.WaitGroup
	for range 16 {
		asking.Go(func() {
			if answers, err := b.net.Statuses(b.Context(), bankReplicas, patience); len(answers) != len(bankReplicas) {
				b.Errorf("%d replicas answered: %v", len(answers), err)
			}
		})
	}
	asking.Wait()
}

package attacks_test

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"example.com/relay/internal/link"
	"example.com/relay/lab/testkit/slow"
	"example.com/relay/protocol"
)

// The wallet of a third ledger withdraws made-up payments from B's, within its quota, and B's declines each one.
// Those declines must not use up B's credit with the notaries, for which its customers' signatures would then wait.
func TestWithdrawalsDoNotDelayAnotherWalletsSignatures(t *testing.T) {
	slow.Timed(t)
	const third = `"ledgers": [{"id": "Z", "asset": "USD", "scale": 2, "replicas": 1, "customers": 1, "balance": 1, "trust": "all"},`
	n := start(t, strings.Replace(spec, `"ledgers": [`, third, 1))
	must(0, must(n.Client("B")).SetAutoAccept(t.Context(), "B:2", true))
	n.Kill("Z/wallet")
	ctx, stop := context.WithTimeout(t.Context(), 18*time.Second)
	var work sync.WaitGroup
	defer work.Wait()
	defer stop()

	committee := committeeOf(n, 4)
	c := must(n.Config("Z/wallet"))
	mesh := must(link.New(ctx, c.Key, c.Network))
	must(0, mesh.Listen(c.Listen))
	defer mesh.StopListening()
	deadline := protocol.InstantOf(time.Now().Add(time.Minute))
	withdraw := func(i int) {
		name := fmt.Sprint("nobody", i)
		d := protocol.Details{Sender: protocol.Address{Ledger: "Z", Account: name}, Receiver: protocol.Address{Ledger: "B", Account: "2"}, Amount: 1}
		terms := protocol.Terms{
			Mode: protocol.Atomic, Committee: committee.ID(), Deadline: deadline,
			Receiver: n.Directory.Member("B/wallet").Key.Key(), Details: d.Digest(),
		}
		mesh.Send("B/wallet", &protocol.Withdraw{Terms: terms, Invitation: protocol.Invitation{Details: d, Ledgers: []string{"B"}}})
	}
	declined := 0
	work.Go(func() {
		count := func(_ string, input any) {
			if m, ok := input.(*protocol.Progress); ok && m.Refusal == protocol.Withdrawn {
				declined++
			}
		}
		const each = 40
		serve(ctx, mesh, count, 10*time.Millisecond, func(round int) {
			for i := range each {
				withdraw(round*each + i)
			}
		})
	})
	newBystanders(t, n).payUntil(ctx)
	work.Wait()
	if declined < 10_000 {
		t.Errorf("only %d were declined", declined)
	}
}

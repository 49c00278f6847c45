package e2e

import (
	"context"
	"os"
	"strings"
	"testing"
	"time"

	"example.com/relay/internal/local"
	"example.com/relay/lab/testkit/slow"
)

// withThreeReplicas starts a network, and returns a way to have ledger A commit something.
func withThreeReplicas(t terminal) (n *local.Network, commit func(account string)) {
	t.write("network.json", strings.Replace(expelledMemberNetwork, `"replicas": 1`, `"replicas": 3`, 1))
	t.run("relay init network.json")
	n = t.network()
	t.check(n.Up(t.Context()))
	wallet, err := n.Client("A")
	t.check(err)
	return n, func(account string) {
		t.Helper()
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		t.check(wallet.SetAutoAccept(ctx, account, false))
	}
}

func TestADemotedReplicaThatRestartsStandsInForALostVoter(test *testing.T) {
	slow.Timed(test)
	t := newTerminal(test)
	n, commit := withThreeReplicas(t)
	status := "relay admin status " + n.Path("A/1", local.ConfigFile)
	t.await(status, `"format": "4.4"`)
	n.Kill("A/2")
	t.await(status, `"demoted"`)
	commit("A:1")
	n.Kill("A/0")
	t.check(n.Start("A/2"))
	commit("A:2")
}

func TestNotariesStopALedgerThatHasGoneBackWhileItsCallersAreDown(test *testing.T) {
	slow.Timed(test)
	t := newTerminal(test)
	n, commit := withThreeReplicas(t)
	replicas := []string{"A/0", "A/1", "A/2"}
	each := func(do func(data string)) {
		for _, name := range replicas {
			n.Kill(name)
		}
		for _, name := range replicas {
			c, err := n.Config(name)
			t.check(err)
			do(c.Resolve(c.Data))
		}
		t.check(n.StartAll(replicas))
	}
	n.Kill("K")
	each(func(data string) { t.check(os.CopyFS(data+".old", os.DirFS(data+"/replica"))) })
	commit("A:1")
	n.Kill("A/2") // Each head is then lodged as it is confirmed.
	commit("A:2")
	commit("A:3")
	n.Kill("A/wallet")
	each(func(data string) {
		t.check(os.RemoveAll(data + "/replica"))
		t.check(os.Rename(data+".old", data+"/replica"))
	})
	t.await("relay admin status "+n.Path("A/0", local.ConfigFile), `"halted_by": "N`)
}

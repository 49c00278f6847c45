package api_test

import (
	"context"
	"strconv"
	"testing"
	"time"

	"example.com/relay/client"
	"example.com/relay/internal/local"
	"example.com/relay/internal/wallet/api"
	"example.com/relay/lab/pocket"
)

func autoAccepts(n *pocket.Network, address string) bool {
	account, err := n.Wallet(address[:1]).Account(n.Context(), address)
	n.Check(err)
	return account.AutoAccept
}

func TestTheLastOfManyChoicesIsFoundWithAnEmptyDisk(t *testing.T) {
	n := pocket.New(t, local.Options{})
	for _, count := range []int{1, 2, 5, 14} {
		for left := count; left > 0; left-- {
			n.Check(n.Wallet("B").SetAutoAccept(t.Context(), "B:1", left == 1))
			n.Check(n.Wallet("B").SetAutoAccept(t.Context(), "B:2", left != 1))
		}
		n.Restart("B/wallet", func(*pocket.Node) { n.Wipe("B/wallet") })
		if !autoAccepts(n, "B:1") || autoAccepts(n, "B:2") {
			t.Fatalf("after %d more choices each, an earlier one applies", count)
		}
	}
	n.Restart("B/wallet", func(*pocket.Node) { n.Wipe("B/wallet") })
	pay(n, "unasked", "A:1", "B:1", 1)
	history, err := n.Wallet("B").History(t.Context(), "B:1", 0)
	if n.Check(err); len(history.Events) != 1 || history.Events[0].Payment.State != client.Paid {
		t.Errorf("the history should have one paid payment, and no choice: %+v", history.Events)
	}
}

func TestAChoiceOnTheLedgerOverridesAnOldFile(t *testing.T) {
	n := pocket.New(t, local.Options{})
	n.Check(n.Wallet("B").SetAutoAccept(t.Context(), "B:1", false))
	n.Restart("B/wallet", func(w *pocket.Node) {
		n.Check(api.WriteChoices(w.Disk, w.Config.Resolve(w.Config.Data), map[string]bool{"1": true, "2": true}))
	})
	if chosen, preset := autoAccepts(n, "B:1"), autoAccepts(n, "B:2"); chosen || !preset {
		t.Errorf("the account that chose off has %v, and the one that only the file names has %v", chosen, preset)
	}
}

// Whatever becomes of a call that is cut short, a restart must not change what the wallet has said since.
func TestAChoiceThatIsCutShortIsTheSameAfterARestart(t *testing.T) {
	n := pocket.New(t, local.Options{})
	others := map[string]bool{} // So many that a wallet which saved them all with each choice would be caught at it.
	for i := range 20_000 {
		others["other"+strconv.Itoa(i)] = true
	}
	n.Restart("B/wallet", func(w *pocket.Node) { n.Check(api.WriteChoices(w.Disk, w.Config.Resolve(w.Config.Data), others)) })
	said := map[string]bool{}
	for i := range 10 {
		address := "B:" + strconv.Itoa(i)
		ctx, cancel := context.WithTimeout(t.Context(), time.Duration(1+i)*500*time.Microsecond)
		_ = n.Wallet("B").SetAutoAccept(ctx, address, true)
		cancel()
		said[address] = false
		time.Sleep(30 * time.Millisecond)
	}
	time.Sleep(500 * time.Millisecond)
	for address := range said {
		said[address] = autoAccepts(n, address)
	}
	n.Restart("B/wallet", nil)
	for address, before := range said {
		if autoAccepts(n, address) != before {
			t.Errorf("auto_accept of %s was %v, and a restart has changed it", address, before)
		}
	}
}

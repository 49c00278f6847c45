package api_test

import (
	"os"
	"testing"

	"example.com/relay/client"
	"example.com/relay/internal/local"
	"example.com/relay/lab/bugs"
	"example.com/relay/lab/testkit/pocket"
)

// The twin would serve under the provider's token that it started with, which its successor may have replaced on another machine.
func TestATwinThatIsFirstToARestoredLedgerDoesNotServe(t *testing.T) {
	bugs.Open(t, 2418, bugs.Always)
	wantTwinStoppedByARestore(pocket.New(t, local.Options{}), func() {})
}

func TestATwinThatIsFirstToARestoredLedgerStopsIfItsTokenWasChanged(t *testing.T) {
	n := pocket.New(t, local.Options{})
	wantTwinStoppedByARestore(n, func() {
		c := n.Nodes["B/wallet"].Config
		n.Check(os.WriteFile(c.Resolve(c.Wallet.TokenFile), []byte(client.NewKey()), 0o600))
	})
}

func wantTwinStoppedByARestore(n *pocket.Network, whileItSleeps func()) {
	twin := startSleeper(n, "B")
	backup, wake := n.Backup("B/0"), twin.sleep(n.T)
	whileItSleeps()
	n.Start("B/wallet")
	n.Ready()
	n.Stop("B/wallet")
	n.Stop("B/0")
	n.Restore("B/0", backup)
	n.Start("B/0")
	wake()
	n.Eventually("the twin to stop", func() bool {
		if twin.SetAutoAccept(briefly(n.T), "B:1", true) == nil {
			n.Fatal("the twin serves")
		}
		return len(twin.stopped) > 0
	})
}

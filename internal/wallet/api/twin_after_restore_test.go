package api_test

import (
	"testing"

	"example.com/relay/internal/local"
	"example.com/relay/lab/bugs"
	"example.com/relay/lab/testkit/pocket"
)

// The twin would serve under the provider's token that it started with, which its successor may have replaced.
func TestATwinThatIsFirstToARestoredLedgerDoesNotServe(t *testing.T) {
	bugs.Open(t, 2418, bugs.Always)
	n := pocket.New(t, local.Options{})
	twin := startSleeper(n, "B")
	backup, wake := n.Backup("B/0"), twin.sleep(t)
	n.Start("B/wallet")
	n.Ready()
	n.Stop("B/wallet")
	n.Stop("B/0")
	n.Restore("B/0", backup)
	n.Start("B/0")
	wake()
	n.Eventually("the twin to stop", func() bool {
		if twin.SetAutoAccept(briefly(t), "B:1", true) == nil {
			t.Fatal("the twin serves")
		}
		return len(twin.stopped) > 0
	})
}

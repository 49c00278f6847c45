package bank_test

import (
	"testing"
	"time"

	"example.com/relay/client"
	"example.com/relay/client/banking"
	"example.com/relay/lab/testkit/pocket"
	"example.com/relay/lab/testkit/slow"
)

func TestCommitsGoOnPastAVolumeThatIsAway(t *testing.T) {
	slow.Test(t)
	w := newWorld(t)
	w.posted("2541", 1000)
	w.a.unlisted.Store(true)         // So the sweep commits nothing, as it cannot for a plain transfer.
	w.a.fails.Store(banking.Release) // A credit from the ledger begins with its mark.
	w.pay("old", "A:1", "A:2541", 70, "paid")
	w.Restart("A/0", func(n *pocket.Node) { n.Config.Horizon.Duration = time.Second })
	w.Forget("A")
	back := w.MoveVolumes("A")
	w.Restart("A/wallet", func(*pocket.Node) { w.a.fails.Store(banking.Verb("")) })
	w.pay(client.NewKey(), "A:1", "A:2542", 1, "paid")
	w.Eventually("a later payment to be posted", func() bool { return w.a.Account("2542").Balance == 9001 })
	w.Restart("A/wallet", nil)
	w.posted("2541", 1000)
	back()
	w.agree(w.a, "A", map[string]int64{"2541": 1070})
}

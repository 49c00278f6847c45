package api_test

import (
	"math"
	"regexp"
	"slices"
	"testing"
	"time"

	"example.com/relay/client"
	"example.com/relay/internal/local"
	"example.com/relay/internal/node"
	"example.com/relay/internal/wallet"
	"example.com/relay/internal/wallet/state"
	"example.com/relay/internal/wallet/webhooks/owed"
	"example.com/relay/lab/testkit/pocket"
	"example.com/relay/lab/testkit/slow"
)

func TestAPaymentThatIsPutBackKeepsItsWebhookID(t *testing.T) {
	slow.Test(t)
	for ledger, what := range map[string]string{"A": "outgoing.paid rent", "B": "incoming.paid rent"} {
		t.Run(ledger, func(t *testing.T) {
			n := pocket.New(t, local.Options{AutoAccept: true})
			e := newEndpoint(n)
			n.Restart(ledger+"/wallet", func(node *pocket.Node) { node.Config.Webhook = e.hook })
			backup := n.Backup(ledger + "/0")
			pay(n, "rent", "A:1", "B:2", 10)
			e.await(what, 1)
			n.Restart(ledger+"/0", func(*pocket.Node) { n.Restore(ledger+"/0", backup) })
			if ids := slices.Compact(e.await(what, 2)); len(ids) != 1 {
				t.Errorf("it came as %q", ids)
			}
		})
	}
}

// beforeAnUpgrade has a ledger's wallet post to an endpoint as 4ac16274 did, until it is upgraded.
func beforeAnUpgrade(t *testing.T, n *pocket.Network, ledger string) (_ *endpoint, upgrade func()) {
	e, started := newEndpoint(n), make(chan *wallet.Wallet, 1)
	restart := func(change func(*state.Tx)) {
		n.Restart(ledger+"/wallet", func(w *pocket.Node) {
			w.Config.Webhook, w.Wrap = e.hook, func(c node.Core) node.Core { started <- c.(*wallet.Wallet); return c }
		})
		n.Check((<-started).Rows().Do(t.Context(), func(tx *state.Tx) error { change(tx); return nil }))
	}
	// The wallet of the second start names every outcome as 4ac16274 did, and leaves the rows that it left.
	restart(func(tx *state.Tx) { owed.SetLastPlaced(tx, math.MaxInt64) })
	restart(func(tx *state.Tx) { tx.Delete("migrated/the IDs of webhooks") })
	return e, func() { restart(func(*state.Tx) {}) }
}

func TestAPaymentFromBeforeAnUpgradeThatIsPutBackIsNotAnnouncedAsPaidTwice(t *testing.T) {
	slow.Test(t)
	for ledger, side := range map[string]string{"A": "outgoing", "B": "incoming"} {
		t.Run(ledger, func(t *testing.T) {
			n := pocket.New(t, local.Options{AutoAccept: true})
			e, upgrade := beforeAnUpgrade(t, n, ledger)
			backup := n.Backup(ledger + "/0")
			pay(n, "rent", "A:1", "B:2", 10)
			e.await(side+".paid rent", 1)
			upgrade()
			n.Restart(ledger+"/0", func(*pocket.Node) { n.Restore(ledger+"/0", backup) })
			e.await(side+".restored rent", 1)
			n.LiftHalt(ledger)
			n.Check(n.Wallet("B").SetAutoAccept(t.Context(), "B:2", true))
			pay(n, "new", "A:1", "B:2", 10)
			for _, what := range []string{".paid new", ".paid rent"} {
				if ids := slices.Compact(e.await(side+what, 1)); len(ids) != 1 {
					t.Errorf("%s came as %q", side+what, ids)
				}
			}
		})
	}
}

func TestAnOutcomeThatWasPostedBeforeAnUpgradeKeepsItsWebhookID(t *testing.T) {
	slow.Test(t)
	n := pocket.New(t, local.Options{AutoAccept: true})
	e, upgrade := beforeAnUpgrade(t, n, "A")
	e.setDown(true)
	pay(n, "before", "A:1", "B:2", 10)
	var first string
	n.Eventually("a try that gets no answer", func() bool {
		e.Lock()
		defer e.Unlock()
		for first = range e.tried {
		}
		return first != ""
	})
	upgrade()
	e.setDown(false)
	pay(n, "after", "A:1", "B:2", 10)
	old := regexp.MustCompile(`^A-\d+-outgoing-\d+$`)
	if before, after := e.await("outgoing.paid before", 1)[0], e.await("outgoing.paid after", 1)[0]; before != first || !old.MatchString(first) || old.MatchString(after) {
		t.Errorf("%s came again as %s, and the next payment as %s", first, before, after)
	}
}

func TestAFirstWebhookNeedsNoOldVolume(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	n := pocket.New(t, local.Options{AutoAccept: true})
	e := newEndpoint(n)
	n.Restart("A/0", func(node *pocket.Node) { node.Config.Horizon.Duration = time.Second })
	n.Forget("A")
	n.MoveVolumes("A")
	n.Restart("A/wallet", func(node *pocket.Node) { node.Config.Webhook = e.hook })
	pay(n, "new", "A:1", "A:2", 10)
	e.await("outgoing.paid new", 1)
}

func TestWebhooksGoOnPastAVolumeThatIsAway(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	n := pocket.New(t, local.Options{AutoAccept: true})
	e := newEndpoint(n)
	_, err := n.Wallet("A").Pay(t.Context(), client.Order{Key: "old", Sender: "A:1", Receiver: "nowhere:1", Amount: 1, MaxCost: 1, Memo: "old", Deadline: time.Now().Add(time.Second)})
	n.Check(err)
	n.Restart("A/0", func(node *pocket.Node) { node.Config.Horizon.Duration = time.Second })
	n.Forget("A")
	back := n.MoveVolumes("A")
	pay(n, "later", "A:1", "A:2", 10)
	n.Restart("A/wallet", func(node *pocket.Node) { node.Config.Webhook = e.hook })
	e.await("incoming.paid later", 1)
	if _, err := n.Wallet("A").Webhooks(t.Context(), 0); wallet.RefusalOf(err) != "archived" {
		t.Errorf("the list of what is owed gets %v", err)
	}
	n.Restart("A/wallet", nil)
	back()
	e.await("outgoing.refused old", 1)
}

// The restore loses the order's slots, and the wallet ends it again from the hop that is left on B.
func TestARefundThatARestoreLosesKeepsItsWebhookID(t *testing.T) {
	slow.Test(t)
	n := pocket.New(t, local.Options{})
	e := newEndpoint(n)
	n.Restart("A/wallet", func(node *pocket.Node) { node.Config.Webhook = e.hook })
	backup := n.Backup("A/0")
	_, err := n.Wallet("A").Pay(t.Context(), client.Order{Key: "rent", Memo: "rent", Sender: "A:1", Receiver: "B:2", Amount: 10, MaxCost: 100})
	n.Check(err)
	n.Eventually("the decline", func() bool {
		offers, _ := n.Wallet("B").Offers(t.Context())
		return len(offers) > 0 && n.Wallet("B").Decline(t.Context(), offers[0].ID) == nil
	})
	for restores := range 3 {
		if ids := slices.Compact(e.await("outgoing.refunded rent", restores+1)); len(ids) != 1 {
			t.Fatalf("after %d restores it has come as %q", restores, ids)
		}
		n.Restart("A/0", func(*pocket.Node) { n.Restore("A/0", backup) })
	}
}

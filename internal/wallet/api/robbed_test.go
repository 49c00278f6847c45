package api_test

import (
	"testing"

	"example.com/relay/internal/local"
	"example.com/relay/internal/node"
	"example.com/relay/internal/wallet"
	"example.com/relay/internal/wallet/state"
	"example.com/relay/internal/wallet/webhooks/owed"
	"example.com/relay/lab/testkit/pocket"
)

func TestWebhooksGoOnThoughAThiefWroteOffWhatWasToCome(t *testing.T) {
	n := pocket.New(t, local.Options{AutoAccept: true})
	e, started := newEndpoint(n), make(chan *wallet.Wallet, 2)
	n.Restart("A/wallet", func(w *pocket.Node) {
		w.Config.Webhook, w.Wrap = e.hook, func(c node.Core) node.Core { started <- c.(*wallet.Wallet); return c }
	})
	n.Check((<-started).Rows().Do(t.Context(), func(tx *state.Tx) error { owed.Adopt(tx, 1_000_000, []uint64{900_000}, owed.Untimed{}); return nil }))
	next := replaceKey(n, "A/wallet")
	n.Restart("A/wallet", func(w *pocket.Node) { w.Config = next })
	pay(n, "new", "A:1", "A:2", 10)
	e.await("outgoing.paid new", 1)
}

package api_test

import (
	"sync/atomic"
	"testing"

	"example.com/relay/internal/local"
	"example.com/relay/internal/node"
	"example.com/relay/internal/wallet"
	"example.com/relay/lab/testkit/pocket"
	"example.com/relay/lab/testkit/slow"
	"example.com/relay/protocol"
)

// unhearing is a core that can be kept from hearing any peer.
type unhearing struct {
	node.Core
	cut *atomic.Bool
}

func (u unhearing) Step(now protocol.Instant, from string, input any) {
	if from == "" || !u.cut.Load() {
		u.Core.Step(now, from, input)
	}
}

func TestAWalletThatIsCutOffDeniesNoOffer(t *testing.T) {
	slow.Test(t) // It waits out the ledger's bounds.
	n, cut, unknown := pocket.New(t, local.Options{}), new(atomic.Bool), protocol.PaymentID{1}.String()
	n.Restart("B/wallet", func(w *pocket.Node) { w.Wrap = func(c node.Core) node.Core { return unhearing{c, cut} } })
	accept := func() protocol.Refusal { return wallet.RefusalOf(n.Wallet("B").Accept(t.Context(), unknown)) }
	n.Eventually("a denial", func() bool { return accept() == protocol.NotFound })
	cut.Store(true)
	defer cut.Store(false)
	if got := accept(); got != protocol.Unavailable {
		t.Errorf("it answers %q", got)
	}
}

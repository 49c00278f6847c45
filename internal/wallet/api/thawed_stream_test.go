package api_test

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"example.com/relay/client"
	"example.com/relay/internal/local"
	"example.com/relay/internal/node"
	"example.com/relay/lab/testkit/pocket"
	"example.com/relay/lab/testkit/slow"
	"example.com/relay/protocol"
)

// A thawing core stops once it is frozen. After the thaw its ledger's replies are lost, as if with the links that its successor takes back.
type thawing struct {
	node.Core
	frozen, asleep *atomic.Bool
	thaw           <-chan struct{}
}

func (c thawing) Step(now protocol.Instant, from string, input any) {
	if c.frozen.Load() {
		c.asleep.Store(true)
		<-c.thaw
		if _, lost := input.(*protocol.Reply); lost {
			return
		}
	}
	c.Core.Step(now, from, input)
}

func TestAThawedWalletStreamsNothingToATokenThatItsSuccessorRevoked(t *testing.T) {
	slow.Test(t)
	n := pocket.New(t, local.Options{AutoAccept: true})
	var frozen, asleep atomic.Bool
	thawed := make(chan struct{})
	thaw := sync.OnceFunc(func() { close(thawed) })
	defer thaw()
	n.Restart("A/wallet", func(one *pocket.Node) {
		one.Wrap = func(core node.Core) node.Core { return thawing{core, &frozen, &asleep, thawed} }
	})
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	token, err := n.Wallet("A").IssueToken(ctx, client.TokenRequest{Name: "till", Scopes: []client.Scope{client.MayRead}})
	n.Check(err)
	stream, err := client.New("http://"+n.Nodes["A/wallet"].Config.Wallet.Listen, token.Secret).Events(ctx, client.Now)
	n.Check(err)

	frozen.Store(true)
	n.Eventually("the freeze", asleep.Load)
	successor, _ := n.StartTwin("A/wallet", nil)
	n.Eventually("the revocation", func() bool { return successor.RevokeToken(t.Context(), "till") == nil })
	n.Eventually("a later order", func() bool {
		_, err := successor.Pay(t.Context(), client.Order{Key: "later", Sender: "A:1", Receiver: "B:2", Amount: 1, MaxCost: 3})
		return err == nil
	})
	_, err = successor.Wait(t.Context(), "A:1", "later")
	n.Check(err)
	thaw()
	time.AfterFunc(2*time.Second, cancel)
	if e, err := stream.Next(); err == nil {
		t.Errorf("the revoked token is shown the order %q", e.Payment.Key)
	}
}

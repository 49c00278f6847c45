package api_test

import (
	"slices"
	"sync/atomic"
	"testing"

	"example.com/relay/client"
	"example.com/relay/internal/local"
	"example.com/relay/internal/node"
	"example.com/relay/internal/wallet"
	"example.com/relay/lab/testkit/pocket"
	"example.com/relay/protocol"
)

// A tardy wallet does not say that its answers have left, as if they waited for a long beat, until that has come.
type tardy struct {
	node.Core
	beat *atomic.Bool
	held []any
}

func (c *tardy) Ready(now protocol.Instant) node.Effects {
	effects := c.Core.Ready(now)
	effects.Notify = slices.DeleteFunc(effects.Notify, func(news any) bool {
		_, sent := news.(wallet.Sent)
		if sent {
			c.held = append(c.held, news)
		}
		return sent
	})
	if c.beat.Load() {
		effects.Notify, c.held = append(effects.Notify, c.held...), nil
	}
	return effects
}

func TestNoCallConfirmsAnAcceptanceBeforeItHasLeft(t *testing.T) {
	n, beat := pocket.New(t, local.Options{}), new(atomic.Bool)
	n.Restart("B/wallet", func(w *pocket.Node) { w.Wrap = func(c node.Core) node.Core { return &tardy{Core: c, beat: beat} } })
	ctx, sender, receiver := t.Context(), n.Wallet("A"), n.Wallet("B")
	for call, accept := range map[string]func(offer string) error{
		"single": func(offer string) error { return receiver.Accept(ctx, offer) },
		"batch": func(offer string) error {
			result, err := receiver.Batch(ctx, client.Batch{Accept: []string{"unknown", offer}})
			if err == nil && result.Accept[1] != nil {
				return result.Accept[1]
			}
			return err
		},
	} {
		beat.Store(false)
		_, err := sender.Pay(ctx, client.Order{Key: call, Sender: "A:1", Receiver: "B:1", Amount: 10, MaxCost: 20})
		n.Check(err)
		var offers []client.Payment
		n.Eventually("the offer", func() bool { offers, _ = receiver.Offers(ctx); return len(offers) == 1 })
		confirmed := make(chan error, 1)
		go func() { confirmed <- accept(offers[0].ID) }()
		_, err = sender.Wait(ctx, "A:1", call)
		n.Check(err)
		n.Check(receiver.SetAutoAccept(ctx, "B:2", false)) // This commits after the answer's row.
		if len(confirmed) > 0 {
			t.Errorf("the %s call has returned before the beat", call)
		}
		beat.Store(true)
		_, err = receiver.Account(ctx, "B:1") // So that there is a round.
		n.Check(err)
		n.Check(<-confirmed)
	}
}

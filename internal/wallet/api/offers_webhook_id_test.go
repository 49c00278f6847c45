package api_test

import (
	"maps"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"example.com/relay/client"
	"example.com/relay/internal/local"
	"example.com/relay/internal/node"
	"example.com/relay/lab/bugs"
	"example.com/relay/lab/pocket"
	"example.com/relay/protocol"
)

// A wallet that gets no Void out leaves the ledger as a release that kept no records did. Those put no time in an ID.
func TestOffersKeepTheirIDsAcrossAnUpgradeAndALostDisk(t *testing.T) {
	bugs.Open(t, 610, bugs.Always)
	n, tried := pocket.New(t, local.Options{}), new(atomic.Bool)
	n.Restart("B/wallet", func(w *pocket.Node) {
		n.Stop("B/0")
		n.Wipe("B/0")
		n.Start("B/0")
		w.Wrap = func(c node.Core) node.Core { return voidless{c, tried} }
	})
	_, err := n.Wallet("A").Pay(t.Context(), client.Order{
		Key: "old", Sender: "A:1", Receiver: "B:2", Amount: 1, MaxCost: 3, Deadline: time.Now().Add(5 * time.Minute),
	})
	n.Check(err)
	n.Eventually("the last hop", func() bool {
		p, _ := n.Wallet("A").Trace(t.Context(), "A:1", "old")
		return len(p.Hops) == 2 && p.Hops[1].State == "prepared"
	})

	e := newEndpoint(n)
	e.setDown(true)
	posted := func() (ids []string) {
		n.Eventually("both offers", func() bool {
			e.Lock()
			defer e.Unlock()
			ids = slices.Sorted(maps.Keys(e.tried))
			return len(ids) == 2
		})
		return ids
	}
	afresh := func(w *pocket.Node) {
		n.Wipe("B/wallet")
		w.Wrap, w.Config.Webhook = nil, e.hook
		e.Lock()
		defer e.Unlock()
		clear(e.tried)
	}
	n.Restart("B/wallet", afresh)
	offer(n, "new")
	ids := posted()
	if strings.HasSuffix(ids[0], "-incoming") == strings.HasSuffix(ids[1], "-incoming") {
		t.Errorf("just the offer from before the upgrade should have no time in its ID: %q", ids)
	}
	n.Restart("B/wallet", afresh)
	if again := posted(); !slices.Equal(again, ids) {
		t.Errorf("the IDs were %q, and with a new disk are %q", ids, again)
	}
}

// A blankless wallet writes no record until it has been shown an escrow, as the last release did.
type blankless struct {
	node.Core
	shown bool
	held  []node.Envelope
}

func (b *blankless) Step(now protocol.Instant, from string, input any) {
	if m, ok := input.(*protocol.Changes); ok && len(m.Escrows) > 0 {
		b.shown = true
	}
	b.Core.Step(now, from, input)
}

func (b *blankless) Ready(now protocol.Instant) node.Effects {
	effects := b.Core.Ready(now)
	if b.shown {
		effects.Send, b.held = append(b.held, effects.Send...), nil
		return effects
	}
	effects.Send = slices.DeleteFunc(effects.Send, func(e node.Envelope) (void bool) {
		if r, ok := e.Message.(*protocol.Request); ok {
			if _, void = r.Body.(*protocol.Void); void {
				b.held = append(b.held, e)
			}
		}
		return void
	})
	return effects
}

func TestAnOfferFromBeforeTheFirstRecordKeepsItsIDAfterALostDisk(t *testing.T) {
	n := pocket.New(t, local.Options{})
	e := newEndpoint(n)
	e.setDown(true)
	n.Restart("B/wallet", func(w *pocket.Node) {
		n.Stop("B/0")
		n.Wipe("B/0")
		n.Start("B/0")
		n.Wipe("B/wallet")
		w.Wrap = func(c node.Core) node.Core { return &blankless{Core: c} }
	})
	offer(n, "first")
	n.Restart("B/wallet", func(w *pocket.Node) {
		n.Wipe("B/wallet")
		w.Wrap, w.Config.Webhook = nil, e.hook
	})
	n.Eventually("the webhook", func() bool {
		e.Lock()
		defer e.Unlock()
		for id := range e.tried {
			if strings.HasSuffix(id, "-incoming") {
				t.Errorf("its ID had a time, and is now %q", id)
			}
		}
		return len(e.tried) > 0
	})
}

package api_test

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"example.com/relay/client"
	"example.com/relay/internal/local"
	"example.com/relay/internal/node"
	"example.com/relay/lab/testkit/pocket"
	"example.com/relay/protocol"
)

// A delaying core puts aside the inputs that it picks, for as long as it is on.
type delaying struct {
	node.Core
	picks func(input any) bool
	on    *atomic.Bool
	aside []func(protocol.Instant)
}

func (d *delaying) Step(now protocol.Instant, from string, input any) {
	if d.picks(input) && (d.on.Load() || len(d.aside) > 0) {
		d.aside = append(d.aside, func(now protocol.Instant) { d.Core.Step(now, from, input) })
	} else {
		d.Core.Step(now, from, input)
	}
}

func (d *delaying) Ready(now protocol.Instant) node.Effects {
	if !d.on.Load() {
		for _, step := range d.aside {
			step(now)
		}
		d.aside = nil
	}
	return d.Core.Ready(now)
}

// delay restarts a node so that it delays some inputs while the switch that it returns is on.
func delay(n *pocket.Network, name string, picks func(any) bool) *atomic.Bool {
	on := new(atomic.Bool)
	n.Restart(name, func(one *pocket.Node) {
		one.Wrap = func(c node.Core) node.Core { return &delaying{Core: c, picks: picks, on: on} }
	})
	return on
}

func resume(n *pocket.Network, wallet *client.Client) *client.Stream {
	ctx, cancel := context.WithTimeout(n.Context(), time.Minute)
	n.Cleanup(cancel)
	stream, err := wallet.Events(ctx, 0)
	n.Check(err)
	n.Cleanup(func() { stream.Close() })
	return stream
}

// until reads a stream as far as an incoming payment that is paid, and checks that no payment goes back from a final state.
func until(n *pocket.Network, stream *client.Stream, memo string, ended map[string]client.State) {
	for {
		e, err := stream.Next()
		n.Check(err)
		p := e.Payment
		if p.State.Final() {
			ended[p.ID] = p.State
		} else if ended[p.ID] != "" {
			n.Errorf("%q was %s, and is now %s", p.Memo, ended[p.ID], p.State)
		}
		if p.Memo == memo && p.State == client.Paid && p.Incoming {
			return
		}
	}
}

func TestAResumedStreamTellsNoEarlierStateAfterAnOutcome(t *testing.T) {
	n := pocket.New(t, local.Options{AutoAccept: true})
	slow := delay(n, "B/0", func(input any) (page bool) {
		if m, ok := input.(*protocol.Request); ok {
			_, page = m.Body.(*protocol.History)
		}
		return page
	})
	slow.Store(true)
	stream := resume(n, n.Wallet("B"))
	pay(n, "in", "A:1", "B:2", 1)
	pay(n, "out", "B:2", "A:1", 1)
	slow.Store(false)
	ended := map[string]client.State{}
	until(n, stream, "in", ended)
	pay(n, "last", "A:1", "B:2", 1)
	until(n, stream, "last", ended)
}

package statetest

import (
	"example.com/relay/internal/node"
	"example.com/relay/internal/wallet/state"
	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

// A Process is a store for a test that plays the core, and so calls Settle at the end of each round.
type Process struct {
	*state.Store
	Ledger *Rows
	Paused bool // The ledger answers nothing.

	out    node.Outbox
	client client
}

// Start returns a store that has yet to take its term.
func (r *Rows) Start(settings state.Settings) *Process {
	p := &Process{Ledger: r, client: client{era: r.Era}}
	p.Store = state.New(settings, &p.client, &p.out)
	return p
}

// Settle runs rounds until the store has nothing more to ask, and returns when it wants the next, or zero.
func (p *Process) Settle(now protocol.Instant) protocol.Instant {
	c := &p.client
	p.SetTime(now)
	if c.era != p.Ledger.Era && !p.Paused {
		c.era = p.Ledger.Era
		p.Restart()
	}
	for p.Ready(); len(c.requests) > 0 && !p.Paused; p.Ready() {
		next := c.requests[0]
		c.requests = c.requests[1:]
		next.done(p.Ledger.Answer(now, next.body))
	}
	return p.out.Take().Wake
}

// A client is the store's state.Ledger.
type client struct {
	era      protocol.Era
	requests []request
}

type request struct {
	body wire.Value
	done func(*protocol.Reply)
}

func (c *client) Fence(uint64, func())   {}
func (c *client) Eras() protocol.Lineage { return protocol.Lineage{c.era} }
func (c *client) Session() uint64        { return 0 }

func (c *client) Do(_ protocol.Instant, body wire.Value, done func(*protocol.Reply)) {
	c.requests = append(c.requests, request{body, done})
}

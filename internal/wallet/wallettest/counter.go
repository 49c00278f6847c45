// Package wallettest runs one part of a wallet for a test, which plays everybody else.
package wallettest

import (
	"slices"
	"testing"
	"time"

	"example.com/relay/internal/config"
	"example.com/relay/internal/ledger/client/ledgerclient"
	"example.com/relay/internal/node"
	"example.com/relay/internal/wallet/customer"
	"example.com/relay/internal/wallet/market"
	"example.com/relay/internal/wallet/state/statetest"
	"example.com/relay/lab/testkit/firms"
	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

// Clock is the time of every step, unless the test gives another.
const Clock protocol.Instant = 1e15

// Key is a member's key.
func Key(name string) protocol.PrivateKey { return protocol.KeyFromSeed(protocol.KeyOf(name)) }

// Committee has the notary N alone.
var Committee = protocol.Committee{Members: firms.Members(Key("N").Public())}

// A Part is a sender or a receiver.
type Part interface {
	SetTime(protocol.Instant)
	Reload(*config.Node)
	Step(from *market.Peer, input any)
	Changed(*protocol.Escrow)
	Ready() protocol.Instant
}

// A Counter is the wallet of ledger A, with its market and at most one other part. The test
// plays ledgers A and B, B's wallet, the notary N, and the connectors "honest", "cheap" and "1".
type Counter struct {
	T       *testing.T
	Config  *config.Node
	Out     node.Outbox
	Ledgers *ledgerclient.Set
	Home    *customer.Home
	Market  *market.Market
	Rows    *statetest.Process // Their ledger answers at the start of each round's end.
	Part    Part
	Sent    []wire.Value // In the last round.

	// Lost and Followed, unless nil, hear of a lost peer and of the cursor of each batch of changes.
	Lost     func(*market.Peer)
	Followed func(uint64)
}

// New returns a counter that has heard from B's wallet and from "honest".
func New(t *testing.T) *Counter {
	network := &config.Directory{Format: config.Format, Ledgers: []config.Ledger{{ID: "A", CommitMS: 100}, {ID: "B", CommitMS: 100}}}
	for role, names := range map[config.Role][]string{
		config.Replica: {"A/0", "B/0"}, config.Wallet: {"A/wallet", "B/wallet"}, config.Notary: {"N"}, config.Connector: {"honest", "cheap", "1"},
	} {
		for _, name := range names {
			network.Members = append(network.Members, config.Member{Name: name, Role: role, Key: Key(name).Public(), Ledger: name[:1]})
		}
	}
	if err := network.Index(); err != nil {
		t.Fatal(err)
	}
	file := config.File{
		Name: "A/wallet", Wallet: &config.WalletSettings{Customers: 10},
		Trust: &config.Trust{Notaries: map[string]protocol.PublicKey{"N": Key("N").Public()}},
	}
	c := &Counter{T: t, Config: &config.Node{File: file, Key: Key("A/wallet"), Network: network}}
	c.Ledgers = ledgerclient.NewSet(network, &c.Out)
	c.Home = customer.NewHome(c.Config, c.Ledgers.Of("A"), &c.Out)
	c.Home.Watch(protocol.Watch{After: protocol.Present, Held: true, Proofs: true}, c.changed)
	c.Market = market.New(c.Config, &c.Out, Clock)
	c.Market.Open()
	c.Rows = statetest.NewRows().Start(statetest.Settings)
	c.Round("A/0", &protocol.Leading{Term: 1})
	c.Show()
	c.List("B/wallet")
	c.List("honest", protocol.Pair{From: "A", To: "B", Num: 1, Den: 1, Fee: 5})
	return c
}

func (c *Counter) changed(m *protocol.Changes) {
	if part, ok := c.Part.(interface{ Showing(*protocol.Changes) }); ok {
		part.Showing(m)
		defer part.Showing(nil)
	}
	for i := range m.Escrows {
		c.Part.Changed(&m.Escrows[i])
	}
	if c.Followed != nil {
		c.Followed(m.Cursor)
	}
}

func (c *Counter) setTime(now protocol.Instant) {
	c.Home.SetTime(now)
	c.Market.SetTime(now)
	if c.Part != nil {
		c.Part.SetTime(now)
	}
}

// Step takes one input, as a wallet does.
func (c *Counter) Step(now protocol.Instant, from string, input any) {
	c.setTime(now)
	c.Ledgers.Step(now, from, input)
	p := c.Market.Peer(from)
	if p != nil {
		if _, down := input.(node.Down); down && c.Market.Unlink(p) && c.Lost != nil {
			c.Lost(p)
		}
		c.Market.Step(p, input)
	}
	if c.Part != nil {
		c.Part.Step(p, input)
	}
}

// Ready ends a round, as a wallet does.
func (c *Counter) Ready(now protocol.Instant) node.Effects {
	c.setTime(now)
	c.Rows.Settle(now)
	c.Market.ReadListings()
	if c.Part != nil {
		c.Out.WakeAt(c.Part.Ready())
	}
	c.Market.Ready()
	c.Ledgers.Ready(now)
	return c.Out.Take()
}

// Round takes some inputs from one member, and ends the round.
func (c *Counter) Round(from string, inputs ...any) {
	for _, input := range inputs {
		c.Step(Clock, from, input)
	}
	c.At(0)
}

// At runs a round at a later time.
func (c *Counter) At(later time.Duration) {
	c.Sent = nil
	for _, e := range c.Ready(Clock.Add(later)).Send {
		c.Sent = append(c.Sent, e.Message)
	}
}

// Show has ledger A report some escrows.
func (c *Counter) Show(escrows ...protocol.Escrow) {
	c.Round("A/0", &protocol.Changes{Stream: 1, Live: true, Escrows: escrows})
}

// List has a member send its listing.
func (c *Counter) List(name string, pairs ...protocol.Pair) {
	l := &protocol.Listing{Pairs: pairs}
	l.Signature = Key(name).Sign(l.Statement())
	c.Round(name, l)
	// So that no payment waits for a look at its balance.
	c.Market.Peer(name).Heed(Clock, market.Lane{Ledger: "B", Destination: "B"}, &protocol.Answer{Room: 1 << 40, Share: 1 << 40})
}

// Reload changes a copy of the directory, and adopts it.
func (c *Counter) Reload(change func(*config.Directory)) {
	next, old := *c.Config, c.Config.Network
	next.Network = &config.Directory{Format: old.Format, Ledgers: slices.Clone(old.Ledgers), Members: slices.Clone(old.Members)}
	change(next.Network)
	if err := next.Network.Index(); err != nil {
		c.T.Fatal(err)
	}
	c.Config = &next
	c.Ledgers.SetDirectory(next.Network)
	c.Part.Reload(&next)
	c.Market.Reload(&next)
	c.Round("")
}

// Rekey reloads the directory with a new key for one member.
func (c *Counter) Rekey(name string) {
	c.Reload(func(d *config.Directory) {
		m := &d.Members[slices.IndexFunc(d.Members, func(m config.Member) bool { return m.Name == name })]
		m.Key, m.Firm = Key("next").Public(), firms.Entry(Key(name), Key("next").Public())
	})
}

// Sent returns the messages of one kind that the last round sent.
func Sent[T wire.Value](c *Counter) (messages []T) {
	for _, m := range c.Sent {
		if m, ok := m.(T); ok {
			messages = append(messages, m)
		}
	}
	return messages
}

// Requests returns the bodies of one kind that the last round sent to ledgers, by tag.
func Requests[T any](c *Counter) map[uint64]T {
	bodies := map[uint64]T{}
	for _, r := range Sent[*protocol.Request](c) {
		if body, ok := r.Body.(T); ok {
			bodies[r.Tag] = body
		}
	}
	return bodies
}

// Charter is a genuine charter of Committee.
func Charter(until protocol.Instant) *protocol.Charter {
	vote := func(h protocol.Hash) []protocol.Vote { return []protocol.Vote{{Signature: Key("N").Sign(h)}} }
	id := Committee.ID()
	return &protocol.Charter{Committee: Committee, Grants: firms.Grants(Key("N")), Founders: vote(id.Founding()), Until: until, Renewers: vote(id.Renewal(until))}
}

// Signed is a connector's listing of one pair, from A to B.
func Signed(by string, issued protocol.Instant, fee protocol.Amount) *protocol.Listing {
	l := &protocol.Listing{Issued: issued, Pairs: []protocol.Pair{{From: "A", To: "B", Num: 1, Den: 1, Fee: fee}}}
	l.Signature = Key(by).Sign(l.Statement())
	return l
}

package node

import (
	"testing"

	"example.com/relay/internal/config"
	"example.com/relay/protocol"
)

type quietCore struct {
	Outbox
	inputs int
}

func (c *quietCore) Step(protocol.Instant, string, any) { c.inputs++ }
func (c *quietCore) Ready(protocol.Instant) Effects     { return c.Take() }

func TestAWalletKeepsToTheWindowThatAConnectorAsksFor(t *testing.T) {
	const now, most, all = 1e15, 2000, 500
	key := func(name string) protocol.PrivateKey { return protocol.KeyFromSeed(protocol.KeyOf(name)) }
	network := &config.Directory{Ledgers: []config.Ledger{{ID: "L"}}, Members: []config.Member{
		{Name: "L/0", Role: config.Replica, Ledger: "L", Key: key("L/0").Public()},
		{Name: "wallet", Role: config.Wallet, Ledger: "L", Key: key("wallet").Public()},
		{Name: "C", Role: config.Connector, Key: key("C").Public()},
	}}
	if err := network.Index(); err != nil {
		t.Fatal(err)
	}
	core := new(quietCore)
	d := WithDetours(&config.Node{File: config.File{Name: "wallet"}, Key: key("wallet"), Network: network}, core)
	d.Step(now, "C", &protocol.Narrow{Bytes: most})
	for tag := range uint64(all) {
		core.Send("C", &protocol.Propose{Tag: tag, In: protocol.Hop{Payee: "a payee with a name of some length"}})
	}
	sent := uint64(0)
	round := func() (bytes int) {
		var echo *protocol.Echo
		for _, e := range d.Ready(now).Send {
			if m, ok := e.Message.(*protocol.Propose); !ok {
				echo = e.Message.(*protocol.Echo)
			} else if sent, bytes = sent+1, bytes+len(encode(m)); m.Tag != sent-1 {
				t.Fatalf("proposal %d is sent in place %d", m.Tag, sent-1)
			}
		}
		if len(d.Ready(now).Send) > 0 {
			t.Fatal("more is sent before anything has arrived")
		}
		if echo != nil {
			d.Step(now, "C", &protocol.Echo{Number: echo.Number, Answer: true})
		}
		return bytes
	}
	for sent < all/2 {
		if bytes := round(); bytes < most/2 || bytes > most+200 {
			t.Fatalf("%d bytes are in a line that may hold %d", bytes, most)
		}
	}
	d.Step(now, "C", &protocol.Narrow{})
	if round(); sent != all || core.inputs != 0 {
		t.Errorf("with the bound lifted, %d of %d have been sent, and the core has had %d inputs", sent, all, core.inputs)
	}
}

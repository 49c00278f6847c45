package accounts_test

import (
	"testing"
	"time"

	"example.com/relay/client"
	"example.com/relay/internal/node"
	"example.com/relay/lab/testkit/pocket"
	"example.com/relay/lab/testkit/slow"
	"example.com/relay/protocol"
)

type deafToNoMatch struct{ node.Core }

func (d deafToNoMatch) Step(now protocol.Instant, from string, input any) {
	if m, ok := input.(*protocol.Progress); !ok || m.Refusal != protocol.NoMatch {
		d.Core.Step(now, from, input)
	}
}

func TestAPaymentForAnEarlierHolderIsNotCalledDeclined(t *testing.T) {
	slow.Medium(t)
	f := newFirm(t)
	f.Restart("A/wallet", func(n *pocket.Node) { n.Wrap = func(c node.Core) node.Core { return deafToNoMatch{c} } })
	b := firm{f.Network, f.Wallet("B")}
	b.name(client.Open, "B:ada", "Ada Obi", "")
	f.stopPeer("AB")
	o := order("gift", "A:1", "B:ada", 100)
	o.ReceiverName, o.Deadline = "Ada Obi", time.Now().Add(30*time.Minute)
	f.Check(second(f.api.Pay(t.Context(), o)))
	b.change(client.Close, "", "B:ada")
	b.name(client.Reopen, "B:ada", "Brian Otieno", "")
	f.Start("AB")
	if p := f.end(o); p.Failure == nil || p.Failure.Code == "declined" {
		t.Errorf("it is %s (%v)", p.State, p.Failure)
	}
}

package accounts_test

import (
	"slices"
	"testing"

	"example.com/relay/client"
	"example.com/relay/internal/node"
	"example.com/relay/lab/testkit/pocket"
	"example.com/relay/lab/testkit/slow"
	"example.com/relay/protocol"
)

// silentOrigin never says that it has kept a signature.
type silentOrigin struct{ node.Core }

func (s silentOrigin) Ready(now protocol.Instant) node.Effects {
	effects := s.Core.Ready(now)
	effects.Send = slices.DeleteFunc(effects.Send, func(e node.Envelope) bool { _, kept := e.Message.(*protocol.Kept); return kept })
	return effects
}

// The news of a universal payment waits for its origin, and the account changes hands meanwhile.
func TestTheNextHolderIsNotToldOfTheLastOnesPayment(t *testing.T) {
	slow.Medium(t)
	f := newFirm(t)
	b := f
	b.api = f.Wallet("B")
	b.change(client.Open, "", "B:"+client.Float)
	f.Restart("A/wallet", func(n *pocket.Node) { n.Wrap = func(c node.Core) node.Core { return silentOrigin{c} } })
	follow := func(c *client.Client) *client.Stream {
		events, err := c.Follow(t.Context(), client.Now)
		f.Check(err)
		t.Cleanup(func() { _ = events.Close() })
		return events
	}
	paidUntil := func(events *client.Stream, last string) (memos []string) {
		for !slices.Contains(memos, last) {
			e, err := events.Next()
			if f.Check(err); e.Payment.State == client.Paid {
				memos = append(memos, e.Payment.Memo)
			}
		}
		return memos
	}
	pay := func(from firm, sender, memo string) {
		o := order(memo, sender, "B:1", 100)
		o.Memo, o.Mode = memo, client.Universal
		f.Check(second(from.api.Pay(t.Context(), o)))
		p, err := from.api.Wait(t.Context(), o.Sender, o.Key)
		if f.Check(err); p.State != client.Paid {
			t.Fatalf("%s is %s (%v)", memo, p.State, p.Failure)
		}
	}
	providers := follow(b.api)
	pay(f, "A:1", "the last holder's")
	b.handOver("B:1")
	holders := follow(b.holder("B:1"))
	paidUntil(providers, "the last holder's")
	pay(b, "B:2", "its own")
	if told := paidUntil(holders, "its own"); slices.Contains(told, "the last holder's") {
		t.Errorf("the next holder is told of %q", told)
	}
}

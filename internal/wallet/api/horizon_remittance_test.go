package api_test

import (
	"reflect"
	"strings"
	"testing"
	"time"

	"example.com/relay/client"
	"example.com/relay/internal/local"
	"example.com/relay/internal/wallet"
	"example.com/relay/lab/testkit/pocket"
	"example.com/relay/lab/testkit/slow"
	"example.com/relay/protocol"
)

func TestPartyDataAndAReturnsAnswerOutlastTheHorizon(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	n := pocket.New(t, local.Options{AutoAccept: true})
	a, ctx, began := n.Wallet("A"), t.Context(), time.Now()
	deadline := began.Add(15 * time.Second)
	ends := func(o client.Order, want client.State) client.Payment {
		t.Helper()
		_, err := a.Pay(ctx, o)
		n.Check(err)
		p, err := a.Wait(ctx, o.Sender, o.Key)
		if err != nil || p.State != want {
			t.Fatalf("%s ends as %+v, %v", o.Key, p, err)
		}
		return p
	}
	original := ends(client.Order{Key: "first", Sender: "A:1", Receiver: "A:2", Amount: 10, MaxCost: 10, Deadline: deadline, Parties: client.Parties(`{"name":"Amina"}`)}, client.Paid)
	back := func(key string) client.Order {
		return client.Order{Key: key, Sender: "A:2", Returns: original.ID, Whole: true, MinAmount: 1, Deadline: deadline}
	}
	answers := []client.Payment{ends(back("all"), client.Paid), ends(back("too much"), client.Refused)}
	n.Restart("A/0", func(node *pocket.Node) { node.Config.Horizon.Duration = time.Second })
	n.Forget("A")

	for _, from := range []time.Time{{}, began} {
		if data, err := a.ReceivedParties(ctx, "A:2", original.ID, from); !strings.Contains(string(data), "Amina") {
			t.Errorf("from %v, the party data is %s: %v", from, data, err)
		}
	}
	for _, first := range answers {
		if again, err := a.Pay(ctx, back(first.Key)); !reflect.DeepEqual(again, first) {
			t.Errorf("a repeat of %q gets %+v and %v, and not %+v", first.Key, again, err, first)
		}
	}
	ends(client.Order{Key: "late", Sender: "A:2", Receiver: "A:1", Returns: original.ID, Send: 1, MinAmount: 1}, client.Refused)

	n.MoveVolumes("A")
	if _, err := a.Received(ctx, "A:2", original.ID); wallet.RefusalOf(err) != protocol.Archived {
		t.Errorf("with its volume away, the payment is %v", err)
	}
}

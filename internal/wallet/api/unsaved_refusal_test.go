package api_test

import (
	"context"
	"testing"
	"time"

	"example.com/relay/client"
	"example.com/relay/internal/ledger/client/ledgerclient"
	"example.com/relay/internal/local"
	"example.com/relay/internal/node"
	"example.com/relay/lab/testkit/pocket"
	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

// An operatorsErrand is a core that is nothing but a ledger's client, as in "relay open" and "relay issue".
type operatorsErrand struct {
	*ledgerclient.Client
	out node.Outbox
}

func (e *operatorsErrand) Ready(now protocol.Instant) node.Effects {
	e.Client.Ready(now)
	return e.out.Take()
}

func asOperatorOfA(n *pocket.Network, command wire.Value) {
	c, err := n.Local.Config(local.Operator("A"))
	n.Check(err)
	ctx, stop := context.WithTimeout(n.Context(), time.Minute)
	defer stop()
	var reply *protocol.Reply
	e, world := new(operatorsErrand), node.Real()
	e.Client = ledgerclient.New(c.Network.Ledger("A"), &e.out)
	e.Do(world.Now(), command, func(r *protocol.Reply) { reply = r; stop() })
	n.Check(node.NewShell(c, world).Run(ctx, e))
	if reply == nil || reply.Refusal != protocol.OK {
		n.Fatalf("set-up: the ledger answered %T with %+v", command, reply)
	}
}

// An order comes a moment before the operator opens and funds its sender's account, and is then sent again.
func TestARefusalIsFinalThoughTheAccountIsOpenedLater(t *testing.T) {
	for name, opened := range map[string]bool{"control: the account is open and empty": true, "the account is not yet open": false} {
		t.Run(name, func(t *testing.T) {
			n := pocket.New(t, local.Options{AutoAccept: true})
			wallet := n.Wallet("A")
			open := &protocol.Open{Account: "amina", Owner: n.Nodes["A/wallet"].Config.Self().Identity()}
			if opened {
				asOperatorOfA(n, open)
			}
			order := client.Order{Key: "rent", Sender: "A:amina", Receiver: "B:1", Amount: 100, MaxCost: 200}
			first, err := wallet.Pay(t.Context(), order)
			if err != nil || !first.State.Final() {
				return // An error is no final answer, and promises nothing.
			}

			asOperatorOfA(n, open)
			asOperatorOfA(n, &protocol.Transfer{Slot: protocol.SlotOf(protocol.Mint, "deposit"), Payee: "amina", Amount: 1000})
			_, err = wallet.Pay(t.Context(), order)
			n.Check(err)
			second, err := wallet.Wait(t.Context(), order.Sender, order.Key)
			n.Check(err)
			if second.State != first.State {
				t.Errorf("the order was %s (%v), and is now %s at a cost of %d", first.State, first.Failure, second.State, second.Cost)
			}
		})
	}
}

// No event can ever tell of such an order, so its batch must.
func TestABatchNamesAnOrderFromAnAccountThatIsNotOpen(t *testing.T) {
	n := pocket.New(t, local.Options{AutoAccept: true})
	asOperatorOfA(n, &protocol.Open{Account: "amina", Owner: n.Nodes["A/wallet"].Config.Self().Identity()})
	var b client.Batch
	for _, sender := range []string{"A:1", "A:nobody", "A:amina"} {
		b.Orders = append(b.Orders, client.Order{Key: "rent", Sender: sender, Receiver: "B:1", Amount: 100, MaxCost: 200})
	}
	result, err := n.Wallet("A").Batch(t.Context(), b)
	if n.Check(err); len(result.Orders) != 1 || result.Orders[1] == nil || result.Orders[1].Code != string(protocol.UnknownAccount) {
		t.Errorf("the orders that were not taken are %v", result.Orders)
	}
}

package pocket

import (
	"context"

	"example.com/relay/internal/config"
	"example.com/relay/internal/ledger/client/ledgerclient"
	"example.com/relay/internal/local"
	"example.com/relay/internal/node"
	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

// An operator is a core that is nothing but a ledger's client.
type operator struct {
	*ledgerclient.Client
	out node.Outbox
}

func (o *operator) Step(now protocol.Instant, from string, input any) {
	o.Client.Step(now, from, input)
}

func (o *operator) Ready(now protocol.Instant) node.Effects {
	o.Client.Ready(now)
	return o.out.Take()
}

func (n *Network) operatorOf(ledger string) *config.Node {
	c, err := config.Load(n.Local.Path(ledger+"/operator", local.ConfigFile))
	n.Check(err)
	return c
}

// Operate sends a request as a ledger's operator.
func (n *Network) Operate(ledger string, request wire.Value) (reply *protocol.Reply) {
	c := n.operatorOf(ledger)
	ctx, stop := context.WithTimeout(n.Context(), patience)
	defer stop()
	o := new(operator)
	o.Client = ledgerclient.New(c.Network.Ledger(ledger), &o.out)
	o.Do(node.Real().Now(), request, func(r *protocol.Reply) { reply = r; stop() })
	if n.Check(node.NewShell(c, node.Real()).Run(ctx, o)); reply == nil {
		n.Fatalf("%s does not answer its operator's %T", ledger, request)
	}
	return reply
}

// FundSuspense opens a ledger's suspense account, with some money.
func (n *Network) FundSuspense(ledger string, amount protocol.Amount) {
	n.Helper()
	n.Operate(ledger, &protocol.Open{Account: protocol.Suspense, Owner: n.operatorOf(ledger).Self().Identity()})
	if r := n.Operate(ledger, &protocol.Transfer{Slot: protocol.SlotOf(protocol.Mint, protocol.Suspense), Payee: protocol.Suspense, Amount: amount}); r.Refusal != protocol.OK {
		n.Fatalf("%s funds no suspense account: %s", ledger, r.Refusal)
	}
}

// DismissDoubt is the operator's refund of the one escrow that a restore has left in doubt, once the ledger allows that.
func (n *Network) DismissDoubt(ledger string) {
	n.Helper()
	n.Eventually("the dismissal", func() bool {
		listed := n.Operate(ledger, new(protocol.GetBreaks)).Body.(*protocol.Breaks).Breaks
		return len(listed) == 1 && listed[0].Frozen() && n.Operate(ledger, &protocol.Settle{Break: listed[0].ID(), Dismiss: true}).Refusal == protocol.OK
	})
}

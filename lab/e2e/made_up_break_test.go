package e2e

import (
	"context"
	"os"
	"testing"
	"time"

	"example.com/relay/internal/config"
	"example.com/relay/internal/ledger/client/ledgerclient"
	"example.com/relay/internal/local"
	"example.com/relay/internal/node"
	"example.com/relay/lab/testkit/slow"
	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

// A liar is a core that is nothing but a ledger's client.
type liar struct {
	*ledgerclient.Client
	out node.Outbox
}

func (l *liar) Step(now protocol.Instant, from string, input any) { l.Client.Step(now, from, input) }

func (l *liar) Ready(now protocol.Instant) node.Effects {
	l.Client.Ready(now)
	return l.out.Take()
}

// commandAs gives a command with the key of a member that has stopped.
func (t terminal) commandAs(n *local.Network, member, ledger string, command wire.Value) {
	c, err := config.Load(n.Path(member, local.ConfigFile))
	t.check(err)
	c.Listen = ""
	ctx, stop := context.WithTimeout(t.Context(), time.Minute)
	defer stop()
	l, refusal := new(liar), protocol.Unavailable
	l.Client = ledgerclient.New(c.Network.Ledger(ledger), &l.out)
	l.Do(node.Real().Now(), command, func(r *protocol.Reply) { refusal = r.Refusal; stop() })
	if t.check(node.NewShell(c, node.Real()).Run(ctx, l)); refusal != protocol.OK {
		t.Fatalf("%s's %T is refused as %s", member, command, refusal)
	}
}

// K2 lists a break for a payment that never was, and the operator follows the guide.
func TestSettleAllPaysNoBreakThatAConnectorHasMadeUp(test *testing.T) {
	slow.Test(test)
	t := newTerminal(test)
	t.write("network.json", threeLedgers)
	t.run("relay init network.json")
	n := t.network()
	t.check(n.Up(t.Context()))
	t.run("relay issue B:1 1") // So that it has been founded.
	replicas, backup := []string{"B/0", "B/1", "B/2"}, t.TempDir()
	for _, name := range replicas {
		n.Kill(name)
	}
	var copies string
	for _, name := range replicas {
		t.check(os.CopyFS(backup+"/"+name, os.DirFS(n.Path(name, local.DataFolder))))
		t.check(os.RemoveAll(n.Path(name, local.DataFolder)))
		copies += " " + backup + "/" + name
	}
	t.run("relay ledger restore " + n.Path("B/0", local.ConfigFile) + copies)
	for _, name := range replicas {
		t.check(n.Start(name))
	}
	t.await("relay ledger breaks B", "every connector has finished")
	n.Kill("K2")
	madeUp := &protocol.Break{Kind: protocol.Unpaid, Payment: protocol.PaymentID{1}, Escrow: protocol.EscrowID{1}, Payer: "K1", Payee: "K2", Amount: 5000, Other: "C"}
	t.commandAs(n, "K2", "B", madeUp)

	t.run("relay open B:suspense --owner B/operator")
	t.run("relay issue B:suspense 5000")
	t.run("relay ledger settle B --all", "Closed 0 breaks", "Passed over 1 break")
	t.run("relay ledger settle B --all --unvouched", "Closed 0 breaks", "Passed over 1 break")
	var b struct {
		Owed int64
		Paid int64 `json:"from_suspense"`
	}
	if t.read("relay ledger breaks B --json", &b); b.Owed != 5000 || b.Paid != 0 {
		t.Fatalf("after --all, %d is owed and the suspense account has paid %d", b.Owed, b.Paid)
	}
	t.run("relay ledger settle B "+madeUp.ID().String(), "Closed 1 break")
	if t.read("relay ledger breaks B --json", &b); b.Paid != 5000 {
		t.Errorf("the break was named, and the suspense account has paid %d", b.Paid)
	}
}

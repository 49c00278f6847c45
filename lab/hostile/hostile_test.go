// Package hostile_test sets three members, with their real keys, on a network of
// real processes: the connector H, the wallet of ledger M, and the notary N4.
package hostile_test

import (
	"context"
	"fmt"
	"net"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"example.com/relay/client"
	"example.com/relay/internal/config"
	"example.com/relay/internal/link"
	"example.com/relay/internal/local"
	"example.com/relay/internal/notary"
	"example.com/relay/lab/testkit/slow"
	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

// H has an account on B, and none on A.
const spec = `{"format": 1, "bounds": {"message_ms": 3000, "commit_ms": 2000, "skew_ms": 200, "down_ms": 0},
 "ledgers": [
  {"id": "A", "asset": "USD", "scale": 2, "replicas": 1, "customers": 10, "balance": 100000, "trust": "all"},
  {"id": "B", "asset": "USD", "scale": 2, "replicas": 1, "customers": 10, "balance": 100000, "trust": "all"},
  {"id": "M", "asset": "USD", "scale": 2, "replicas": 1, "customers": 10, "balance": 100000, "trust": "all"}],
 "notaries": [{"id": "N0"}, {"id": "N1"}, {"id": "N2"}, {"id": "N3"}, {"id": "N4"}],
 "trust": {"all": {"notaries": ["N0", "N1", "N2", "N3", "N4"], "f": 1}},
 "connectors": [
  {"id": "C", "trust": "all", "accounts": {"A": 0, "B": 100000}, "pairs": [{"from": "A", "to": "B", "rate": [1, 1], "fee": 2}]},
  {"id": "H", "trust": "all", "accounts": {"M": 0, "B": 100000}, "pairs": [{"from": "M", "to": "B", "rate": [1, 1], "fee": 2}]}]}`

var attackers = []string{"H", "M/wallet", "N4"}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func TestPaymentsGoOnAndNoOtherMoneyMoves(t *testing.T) {
	slow.Test(t)
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute) // For a machine that is far too busy.
	defer cancel()
	n := must(local.Create(t.TempDir(), must(local.ParseSpec([]byte(spec))), local.Options{AutoAccept: true}))
	defer n.Close()
	n.Executable = filepath.Join(t.TempDir(), "relay")
	must(exec.Command("go", "build", "-o", n.Executable, "example.com/relay/cmd/relay").Output())
	var attacks sync.WaitGroup
	defer attacks.Wait()
	defer cancel()
	for _, node := range n.Spec.Nodes() {
		if slices.Contains(attackers, node.Name) {
			c := must(n.Config(node.Name))
			attacks.Go(func() { attack(ctx, c) })
		} else {
			must(0, n.Start(node.Name))
		}
	}
	wallet := must(n.Client("A"))
	for info := (client.Info{}); ctx.Err() == nil && !info.Ready; time.Sleep(50 * time.Millisecond) {
		info, _ = wallet.Info(ctx)
	}
	for range 600 { // A stranger, who says nothing.
		defer must(net.Dial("tcp", n.Directory.Member("C").Address)).Close()
	}

	const payments = 20
	for i, paid := 0, 0; paid < payments; i++ {
		order := client.Order{Key: fmt.Sprint(i), Sender: "A:0", Receiver: "B:0", Amount: 100, MaxCost: 200}
		order.Mode = []client.Mode{client.Atomic, client.Universal}[paid%2]
		p, err := wallet.Pay(ctx, order)
		if err == nil {
			p, err = wallet.Wait(ctx, order.Sender, order.Key)
		}
		switch {
		case err != nil || n.Err() != nil:
			t.Fatalf("after %d payments: %v; %v", paid, err, n.Err())
		case p.State == client.Paid:
			paid++
		case p.State != client.Refused || !slices.Contains([]string{"unavailable", "ledger_slow", "no_charter"}, p.Failure.Code):
			t.Fatalf("payment %d is %s: %v", i, p.State, p.Failure) // Only a busy machine may get in the way.
		}
		time.Sleep(200 * time.Millisecond)
	}

	for ledger, want := range map[string]string{"A": "0=97960 C=2040", "B": "0=102000 C=98000 H=100000"} {
		for have := ""; have != want; time.Sleep(50 * time.Millisecond) { // The last claim may be on its way.
			if next := balances(ctx, must(n.Config(local.Operator(ledger))), ledger); ctx.Err() == nil {
				have = next
			} else {
				t.Fatalf("%s has %s, and should have %s", ledger, have, want)
			}
		}
	}
	if err := n.Err(); err != nil {
		t.Error(err)
	}
}

// balances lists the free money of every account that has been used.
func balances(ctx context.Context, operator *config.Node, ledger string) string {
	ctx, hangUp := context.WithCancel(ctx)
	defer hangUp()
	mesh := must(link.New(ctx, operator.Key, operator.Network))
	mesh.Send(local.Replica(ledger, 0), &protocol.Request{Body: &protocol.ExportBalances{}})
	mesh.Flush()
	var list []string
	for list == nil && ctx.Err() == nil {
		select {
		case <-ctx.Done():
		case e := <-mesh.Urgent():
			mesh.Handle(e, func(_ string, m any) {
				switch m := m.(type) { // A link also brings the directory's gossip.
				case link.Down:
					list = []string{"no answer"}
				case *protocol.Reply:
					balances, ok := m.Body.(*protocol.Balances)
					if !ok {
						list = []string{fmt.Sprintf("the answer %+v", m)}
						return
					}
					for _, b := range balances.Accounts {
						list = append(list, fmt.Sprintf("%s=%d", b.Account, b.Available))
					}
				}
			})
		}
	}
	return strings.Join(list, " ")
}

// attack agrees to every proposal, and sends everybody everything, over and over.
func attack(ctx context.Context, c *config.Node) {
	mesh := must(link.New(ctx, c.Key, c.Network))
	must(0, mesh.Listen(c.Listen))
	for round, ticks := 0, time.Tick(100*time.Millisecond); ; mesh.Flush() {
		select {
		case <-ctx.Done():
			return
		case e := <-mesh.Urgent():
			mesh.Handle(e, func(string, any) {})
		case e := <-mesh.Events():
			mesh.Handle(e, func(from string, m any) {
				if m, ok := m.(*protocol.Propose); ok {
					mesh.Send(from, &protocol.Answer{Tag: m.Tag, Room: protocol.MaxAmount, Share: protocol.MaxAmount})
				}
			})
		case <-ticks:
			round++
			messages := arsenal(c, round)
			for _, victim := range c.Network.All() {
				for _, m := range messages {
					if !slices.Contains(attackers, victim.Name) {
						mesh.Send(victim.Name, m)
					}
				}
			}
		}
	}
}

func arsenal(c *config.Node, round int) []wire.Value {
	now, trust := protocol.InstantOf(time.Now()), c.Trust.Keys()
	due, fresh := now.Add(time.Minute), protocol.Digest(c.Name, &round)
	listing := &protocol.Listing{Issued: now, Trust: trust, Pairs: []protocol.Pair{
		{From: "A", To: "B", Den: 1, Fee: 1}, {From: "A", To: "B"}, {From: "A", To: "A", Num: 1, Den: 1, Fee: -1, Gap: -1}, {From: "?"},
	}}
	listing.Signature = c.Key.Sign(listing.Statement())

	// A committee of the attacker alone is genuine, if it is a notary. The honest one's charter is forged.
	own, honest := protocol.Committee{Members: []protocol.Member{c.Self().Seat(now)}, Founded: protocol.Instant(round)}, protocol.Committee{}
	for i := range 4 {
		honest.Members = append(honest.Members, c.Network.Member(fmt.Sprint("N", i)).Seat(0))
	}
	slices.SortFunc(honest.Members, protocol.Member.Compare)
	votes := func(h protocol.Hash, n int) (votes []protocol.Vote) {
		for i := range n {
			votes = append(votes, protocol.Vote{Member: i, Signature: c.Key.Sign(h)})
		}
		return votes
	}
	charter := func(of protocol.Committee) *protocol.Charter {
		n, until := len(of.Members), now.Add(1000*time.Hour)
		var grants []protocol.Grant
		for _, m := range of.Members {
			grants = append(grants, c.Network.Identified(m.Identity).SigningGrant(now))
		}
		return &protocol.Charter{Committee: of, Grants: grants, Founders: votes(of.ID().Founding(), n), Until: until, Renewers: votes(of.ID().Renewal(until), n)}
	}

	details := protocol.Details{Sender: protocol.Address{Ledger: "M", Account: "0"}, Receiver: protocol.Address{Ledger: "B", Account: "1"}, Amount: 5, Nonce: fresh}
	terms := protocol.Terms{Mode: protocol.Atomic, Committee: honest.ID(), Deadline: due, Receiver: c.Network.Member("B/wallet").Key.Key(), Details: details.Digest()}
	forgedEntries := c.Network.Signed.All()
	for i := range forgedEntries.Entries {
		e := &forgedEntries.Entries[i]
		e.Serial, e.Nodes = 9, []protocol.Node{{Name: e.Nodes[0].Name, Key: c.Key.Public()}}
		e.Signature = c.Key.Sign(e.Statement())
	}
	mine, lapsed := terms, terms
	mine.Receiver, lapsed.Deadline = c.Key.Public().Key(), 1
	verdict := protocol.Verdict{Payment: terms.ID(), Execute: true}
	verdicts := &protocol.Verdicts{Seal: protocol.Seal{Committee: honest.ID()}, Leaves: []protocol.Leaf{{Payment: verdict.Payment, Execute: true}}}
	verdicts.Seal.Votes = votes(verdicts.Seal.Statement(verdict.Leaf()), 3)
	theirs := protocol.Slot{Payer: "0", Key: protocol.KeyOf(fmt.Sprint(round / 4))} // About the honest sender's next.
	leg := protocol.Leg{Out: protocol.Hop{Ledger: "B", Payee: "H", Amount: 100}, Destination: "B"}

	messages := []wire.Value{
		listing, charter(own), charter(honest), verdicts, &protocol.Charters{Charters: []protocol.Charter{*charter(honest)}},
		forgedEntries, &protocol.Compare{Names: []string{"?", "A"}, Serials: []uint64{9}}, &protocol.Compare{Names: []string{"Z"}, Serials: []uint64{9}},
		&protocol.Found{Committee: honest}, &notary.Founding{Committee: honest, Founders: charter(honest).Founders},
		c.Key.Submit(protocol.Response{Terms: mine, Accept: true, Ledgers: []string{"A", "B", "?"}}),
		&protocol.Submit{Committee: honest.ID()}, &protocol.Leaves{Committee: honest.ID(), Root: verdict.Leaf(), Leaves: verdicts.Leaves},
		&protocol.Votes{Committee: honest.ID(), Fast: true, Roots: []protocol.Hash{verdict.Leaf()}, Member: round, Payments: []protocol.PaymentID{verdict.Payment}},
		&protocol.Submit{Committee: honest.ID(), Receiver: terms.Receiver, Lines: []protocol.Line{{Deadline: terms.Deadline, Details: terms.Details, Accept: true}}, Fast: true, Gather: true, Carrier: -1}, &protocol.Ask{Payments: []protocol.Terms{lapsed, {}}},
		&protocol.Propose{Terms: terms, In: protocol.Hop{Ledger: "A", Payee: "C", Amount: 102}, Leg: leg},
		&protocol.Invite{Terms: terms, Details: details}, &protocol.Withdraw{Terms: terms, Invitation: protocol.Invitation{Details: details}},
		&protocol.Answer{Tag: uint64(round / 2), Refusal: protocol.Declined}, &protocol.Progress{}, &protocol.Release{},
		&protocol.Lock{Terms: terms, Route: protocol.Route{Origin: c.Name}}, &protocol.Consented{Payment: terms.ID()}, &protocol.Remind{Payment: terms.ID()},
		&protocol.Unattended{None: round%2 == 0}, &protocol.WatchMarket{}, &protocol.Informed{}, &protocol.Unwatch{}, &protocol.Hearsay{Lister: "C", Listing: *listing},
		&protocol.Hello{}, &protocol.WatchListing{}, &protocol.WatchCharters{}, &protocol.WatchVerdicts{Term: 1 << 60},
		&protocol.Leading{Term: 1 << 60}, &protocol.Watch{Held: true, Account: "0"}, &protocol.Request{}, &protocol.Reply{},
		&protocol.Changes{Stream: 1, Live: true, Escrows: []protocol.Escrow{{State: protocol.Executed}}},
	}
	for _, command := range []wire.Value{
		charter(own), charter(honest), verdicts, &protocol.Open{Account: "mine", Owner: c.Self().Identity()}, &protocol.Void{Slot: theirs},
		&protocol.Transfer{Slot: theirs, Payee: "H", Amount: 1}, &protocol.Transfer{Slot: protocol.Slot{Payer: protocol.Mint, Key: fresh}, Payee: "H", Amount: 1},
		&protocol.Prepare{Slot: protocol.Slot{Payer: "C", Key: fresh}, Payee: "H", Amount: 1, Terms: mine},
		&protocol.Claim{Escrow: theirs.On("A")}, &protocol.HandBack{Escrow: theirs.On("A")}, &protocol.History{}, &protocol.Export{},
		&protocol.Bar{Terms: mine},
	} {
		messages = append(messages, &protocol.Request{Body: command})
	}
	if round%20 == 0 { // One that is many times its size in memory, and one that ends the link.
		messages = append(messages, &protocol.Submit{Lines: make([]protocol.Line, 1), Audiences: make([]protocol.Audience, 1<<18)}, nil)
	}
	return messages
}

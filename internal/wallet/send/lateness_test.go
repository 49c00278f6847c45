package send

import (
	"fmt"
	"strconv"
	"testing"
	"time"

	"example.com/relay/client"
	"example.com/relay/internal/config"
	"example.com/relay/internal/wallet/orders"
	"example.com/relay/internal/wallet/slots"
	"example.com/relay/internal/wallet/wallettest"
	"example.com/relay/protocol"
)

// A network that is late must not be asked more for that.

func TestOneYesEndsTheDoubtOfAWalletThatWasLate(t *testing.T) {
	c := newFarCounter(t)
	c.Market.TimedOut(c.Market.Peer("B/wallet"))
	c.Round("B/wallet", &protocol.Echo{Answer: true})
	c.order("first", 10, 10*time.Second)
	invites := sent[*protocol.Invite](c)
	if len(invites) != 1 {
		t.Fatalf("a wallet that had let a question time out was sent %d", len(invites))
	}
	c.Round("B/wallet", &protocol.Answer{Tag: invites[0].Tag})
	if p := c.order("second", 10, 10*time.Second); p.stage != preparing {
		t.Errorf("after its yes, the next payment is %v", p.stage)
	}
}

func TestASlowLedgerPutsNoSenderInDoubt(t *testing.T) {
	c := newFarCounter(t)
	c.Market.Peer("B/wallet").MayLag(c.now)
	first := c.order("first", 10, 10*time.Second)
	if c.Round("B/wallet", &protocol.Answer{Tag: sent[*protocol.Invite](c)[0].Tag, Refusal: protocol.LedgerSlow}); first.stage != pausing {
		t.Fatalf("the payment is %v", first.stage)
	}
	another := &payment{note: note{Order: first.Order, Deadline: first.Deadline}}
	if c.wary(another) || !c.shares.unproven.has(c.now, "0") {
		t.Error("its sender's next payment must show its money if it asks a connector, and need not ask them all")
	}
}

func TestARefusedOrderIsAskedAboutOnlyIfSomeAccountMayAcceptAutomatically(t *testing.T) {
	for _, none := range []bool{false, true} {
		c := newFarCounter(t)
		c.Round("B/wallet", &protocol.Unattended{None: none})
		asked := 0
		for i := range 3 {
			in := client.Order{Key: "k", Sender: "A:" + strconv.Itoa(i), Receiver: "B:0", Amount: 1, MaxCost: 10}
			if c.appeal(&entry{Request: new(orders.Read("A", &in))}, waiter{}) {
				asked++
			}
		}
		if c.Round(""); len(sent[*protocol.Invite](c)) != asked || (asked == 0) != none {
			t.Errorf("none does: %v, and %d were asked about", none, asked)
		}
	}
}

// newBusyCounter keeps a beat, and can pay a ledger X too.
func newBusyCounter(t *testing.T) *counter {
	c := newFarCounter(t)
	c.Counter.Reload(func(d *config.Directory) { d.Ledgers = append(d.Ledgers, config.Ledger{ID: "X"}) })
	c.Round("A/0", &protocol.Beat{Every: protocol.LongestBeat})
	return c
}

// give lists a connector's one pair, with a line for us.
func (c *counter) give(connector, from, to string, fee, line protocol.Amount) {
	l := &protocol.Listing{Trust: c.Config.Trust.Keys(), Pairs: []protocol.Pair{{From: from, To: to, Num: 1, Den: 1, Fee: fee}}}
	l.Signature = wallettest.Key(connector).Sign(l.Statement())
	c.Round(connector, l, &protocol.Room{Ledger: to, Room: 1 << 30, Small: line})
}

func (c *counter) orderMillion(key string) *payment {
	c.PayFor(nil, client.Order{Key: key, Sender: "A:0", Receiver: "B:0", Amount: 1e6, MaxCost: 2e6, Mode: client.Atomic}, nil)
	c.Round("")
	return c.payments[slots.Key{Sender: "0", Digest: protocol.KeyOf(key)}]
}

func TestTheLastOfALineIsBetterThanAQuestion(t *testing.T) {
	const full, crowded, roomy = 5e5, 12e5, 1e8
	for name, row := range map[string]struct {
		cheap, honest, fee protocol.Amount
		payee              string
		stage              stage
	}{
		"both have room":            {roomy, roomy, 5, "cheap", preparing},
		"the cheapest is crowded":   {crowded, roomy, 5, "honest", preparing},
		"the other is full":         {crowded, full, 5, "cheap", preparing},
		"the other is only crowded": {full, crowded, 5, "honest", preparing},
		"the other is too dear":     {full, roomy, 1e4, "cheap", funding},
	} {
		c := newBusyCounter(t)
		c.give("cheap", "A", "B", 0, row.cheap)
		c.give("honest", "A", "B", row.fee, row.honest)
		c.shares.unproven.add(c.now, "0") // So a payment that would ask stops sooner.
		p := c.orderMillion("k")
		if p.stage != row.stage || p.stage == preparing && p.Hops[0].Payee != row.payee {
			t.Errorf("if %s, the payment is %v, by %v", name, p.stage, p.Hops)
		}
	}
}

func TestANoForWantOfRoomPutsNoOtherConnectorInDoubt(t *testing.T) {
	c := newBusyCounter(t)
	c.give("cheap", "A", "X", 0, 1)
	c.give("1", "A", "X", 1e4, 1e8)
	c.give("honest", "X", "B", 0, 1e8)
	p := c.orderMillion("k")
	c.Round("cheap", &protocol.Answer{Tag: p.tags[0], Refusal: protocol.OverLimit, Passing: true})
	c.Round("B/wallet", &protocol.Answer{Tag: p.tags[1]})
	if p.stage != preparing || p.Hops[0].Payee != "1" {
		t.Errorf("the payment is %v, by %v", p.stage, p.Hops)
	}
}

func TestPaymentsEndTheDoubtOfTheirSenderButNotTheCheckOfItsMoney(t *testing.T) {
	c := newBusyCounter(t)
	c.give("honest", "A", "B", 0, 1e8)
	var underWay []*payment
	for i := range 30 {
		underWay = append(underWay, c.orderMillion(fmt.Sprint(i)))
	}
	c.shares.doubt(c.now, "0")
	for i, p := range underWay {
		if !c.shares.doubted.has(c.now, "0") {
			t.Fatalf("the doubt has ended after %d payments", i)
		}
		c.end(p, &protocol.Escrow{State: protocol.Executed})
	}
	if c.shares.doubted.has(c.now, "0") || !c.shares.unproven.has(c.now, "0") {
		t.Error("after thirty payments it should only have to show its money")
	}
}

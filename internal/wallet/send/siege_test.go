package send

import (
	"strconv"
	"testing"
	"time"

	"example.com/relay/client"
	"example.com/relay/internal/wallet/admission"
	"example.com/relay/internal/wallet/slots"
	"example.com/relay/protocol"
)

func TestAGriefersNewAccountsDoNotCrowdTheGate(t *testing.T) {
	c := newCounter(t)
	c.List("B/wallet")
	c.narrow(16, 8) // Overloaded, with half of the window free.
	for range 4 * admission.Besiegers {
		c.gate.Siege.Full(c.now, "B")
	}
	pay := func(sender int, receiver string) *payment {
		account := strconv.Itoa(sender)
		if refusal := c.PayFor(nil, client.Order{Key: "k", Sender: "A:" + account, Receiver: receiver, Amount: 1, MaxCost: 10}, nil); refusal != nil {
			t.Fatal(refusal)
		}
		return c.payments[slots.Key{Sender: account, Digest: protocol.KeyOf("k")}]
	}
	griefer, honest, elsewhere := pay(1, "B:1"), pay(2, "B:2"), pay(3, "A:0")
	if griefer.stage != queued || honest.stage != queued || elsewhere.stage == queued {
		t.Fatalf("the orders to the besieged ledger are %v and %v, and another is %v", griefer.stage, honest.stage, elsewhere.stage)
	}
	c.Round("")
	for _, m := range sent[*protocol.Invite](c) {
		if m.Details.Receiver.Ledger == "B" {
			c.Round("B/wallet", &protocol.Answer{Tag: m.Tag, Standing: m.Details.Receiver.Account == "2"})
		}
	}
	if griefer.stage != queued || honest.stage == queued || !honest.prompt {
		t.Fatalf("only the second receiver accepts automatically, and the orders are %v and %v", griefer.stage, honest.stage)
	}
	if c.gate.SuspectsWait(c.now) {
		t.Error("a burst is taken for overload, so payments would not wait their turn")
	}
	c.SetTime(clock.Add(2 * admission.Target))
	if !c.gate.SuspectsWait(c.now) {
		t.Error("suspects that find their routes full would wait there too")
	}
	c.narrow(32, 0)
	if c.Round(""); griefer.stage == queued {
		t.Error("with room to spare, an order that may wait is still kept out")
	}
}

func TestAWalletThatStallsIsNotBelieved(t *testing.T) {
	c := newCounter(t)
	p := &payment{note: note{Order: order{Receiver: protocol.Address{Ledger: "B", Account: "1"}}, Deadline: clock}}
	p.terms.Prompt = true
	p.pursue()
	c.noteStanding(p, &protocol.Answer{Standing: true})
	refund := func(held time.Duration) {
		c.checkPrompt(p, &protocol.Escrow{PreparedAt: clock.Add(-held), SettledAt: clock})
	}
	if refund(stallTime / 2); !c.mayBePrompt(p) {
		t.Fatal("a customer has framed a wallet, with a deadline that nobody could meet")
	}
	if refund(stallTime); c.mayBePrompt(p) {
		t.Fatal("it stalled, and is still believed")
	}
	if c.At(time.Minute); !c.mayBePrompt(p) {
		t.Fatal("it is never forgiven")
	}
}

func TestAGriefersBacklogLeavesRoomForOrders(t *testing.T) {
	c := newCounter(t)
	c.List("B/wallet")
	c.narrow(16, 8)
	for range 4 * admission.Besiegers {
		c.gate.Siege.Full(c.now, "B")
	}
	for i := range 2*admission.MaxSuspects + 10 {
		if refusal := c.PayFor(nil, client.Order{Key: "k", Sender: "A:" + strconv.Itoa(i), Receiver: "B:1", Amount: 1, MaxCost: 10}, nil); refusal != nil {
			t.Fatal(refusal)
		}
	}
	c.Round("")
	if _, voids := asked[*protocol.Void](c); len(voids) != 10 || voids[0].Payer != "0" {
		t.Errorf("it has turned away %d, and should have the oldest 10", len(voids))
	}
}

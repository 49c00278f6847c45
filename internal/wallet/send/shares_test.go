package send

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"example.com/relay/client"
	"example.com/relay/internal/node"
	"example.com/relay/internal/wallet/admission"
	"example.com/relay/internal/wallet/customer"
	"example.com/relay/internal/wallet/slots"
	"example.com/relay/protocol"
)

// hold takes an order as far as its first escrow.
func (c *counter) hold(sender, key string) *payment {
	c.T.Helper()
	if refusal := c.pay(sender, key, "B:0"); refusal != nil {
		return nil
	}
	tag, prepare := c.agree()
	c.Round("A/0", &protocol.Reply{Tag: tag, Body: &protocol.Escrow{Prepare: *prepare, PreparedAt: clock}})
	c.Round("B/wallet", &protocol.Progress{Payment: prepare.Terms.ID()})
	return c.attempts[prepare.Terms.ID()]
}

func TestAFloodTakesOnlyItsPartOfTheWindow(t *testing.T) {
	for window, part := range map[int]int{admission.MaxOpen: admission.MaxPart, admission.Spare: admission.Spare / 2} {
		c := newCounter(t)
		c.narrow(window, 0)
		for i := range client.MaxBatch {
			c.pay("A:0", fmt.Sprint(i), "B:0")
		}
		if c.Round(""); len(sent[*protocol.Propose](c)) != part {
			t.Errorf("in a window of %d, it began %d of one sender's payments", window, len(sent[*protocol.Propose](c)))
		}
		c.pay("A:1", "k", "B:0")
		if c.Round(""); len(sent[*protocol.Propose](c)) != 1 {
			t.Errorf("in a window of %d, another sender waits", window)
		}
		c.gate.Park(&c.payments[slots.Key{Sender: "0", Digest: protocol.KeyOf("0")}].place)
		if c.Round(""); c.payments[slots.Key{Sender: "0", Digest: protocol.KeyOf(fmt.Sprint(part))}].stage != proposing || c.gate.Moving() != part+1 {
			t.Errorf("in a window of %d, the next in line did not take the free place", window)
		}
	}
}

func TestASenderWhosePaymentsAreTurnedAwayLeavesTheGate(t *testing.T) {
	c := newCounter(t)
	for i := range 2 * admission.MaxPart {
		c.pay("A:0", fmt.Sprint(i), "B:0")
	}
	account := c.payments[slots.Key{Sender: "0", Digest: protocol.KeyOf("0")}].place.Account
	for range 10 {
		c.At(defaultDeadline)
	}
	if c.At(defaultDeadline + 2*admission.MaxTransit); c.gate.Moving()+account.Moving() > 0 || c.next() != nil {
		t.Errorf("%d are moving, or have just left the line", c.gate.Moving())
	}
}

func TestDustFillsOnlyItsSendersRoom(t *testing.T) {
	c := newCounter(t)
	open := 0
	for ; open < admission.MaxBulk && c.hold("A:0", fmt.Sprint(open)) != nil; open++ {
	}
	if refusal := c.pay("A:0", "more", "B:0"); open != admission.FewPayments+admission.MaxBulk/2 || customer.RefusalOf(refusal) != protocol.Busy {
		t.Errorf("with %d open, its next order gets %v", open, refusal)
	}
	if c.hold("A:1", "k") == nil {
		t.Error("another sender is refused")
	}
}

func TestThousandsOfTimersDoNotDelayAnotherSenders(t *testing.T) {
	c := newCounter(t)
	var payments []*payment
	wake := func(sender string) {
		p := &payment{note: note{Order: order{Sender: sender}}, slot: protocol.Slot{Payer: sender}}
		c.gate.Open(&p.place, p, sender, "B")
		c.waitUntil(clock.Add(time.Second), p)
		payments = append(payments, p)
	}
	for range 10 * customer.MaxChores {
		wake("flood")
	}
	wake("other")
	other := payments[len(payments)-1]
	c.At(time.Second)
	fired := slices.DeleteFunc(payments, func(p *payment) bool { return p.stage == queued })
	if len(fired) != customer.MaxChores || !slices.Contains(fired, other) {
		t.Errorf("the first round served %d timers, and the other sender's was number %d", len(fired), slices.Index(fired, other))
	}
}

func TestOneSenderCannotUseUpTheReadsOrTheWaiting(t *testing.T) {
	c := newCounter(t)
	c.Round("B/wallet", node.Down{})
	for i := range 2 * customer.MaxReading {
		c.balance("A:0", func(*client.Error) {})
		if c.pay("A:0", fmt.Sprint(i), "B:0") == nil {
			c.gate.Park(&c.payments[slots.Key{Sender: "0", Digest: protocol.KeyOf(fmt.Sprint(i))}].place)
		}
	}
	c.balance("A:1", func(refusal *client.Error) { t.Errorf("another's read gets %v", refusal) })
	c.pay("A:1", "k", "B:0")
	if p := c.payments[slots.Key{Sender: "1", Digest: protocol.KeyOf("k")}]; p.stage != pausing {
		t.Errorf("another's payment does not wait for the receiver to come back: %v", p.Failure)
	}
}

func TestASenderWhoseProposalCameToNothingMustShowItsMoney(t *testing.T) {
	c := newCounter(t)
	c.pay("A:0", "first", "B:0")
	tag, _ := c.agree()
	c.Round("A/0", &protocol.Reply{Tag: tag, Refusal: protocol.InsufficientFunds})
	proposals := func(batch string, balance protocol.Amount) int {
		for i := range 10 {
			c.pay("A:0", fmt.Sprint(batch, i), "B:0")
		}
		c.Round("")
		early := len(sent[*protocol.Propose](c))
		var replies []any
		for tag := range requests[*protocol.GetBalance](c) {
			replies = append(replies, &protocol.Reply{Tag: tag, Body: &protocol.Balance{Available: balance}})
		}
		c.Round("A/0", replies...)
		return early + len(sent[*protocol.Propose](c))
	}
	if none, two := proposals("a", 14), proposals("b", 30); none != 0 || two != 2 {
		t.Errorf("with money for none it proposed %d, and with money for two, %d", none, two)
	}
	c.pay("A:1", "k", "B:0")
	if c.Round(""); len(sent[*protocol.Propose](c)) != 1 {
		t.Error("another sender waits for a read")
	}
}

func TestASenderThatAsksForMuchOfAConnectorsMoneyMustShowItsOwn(t *testing.T) {
	c := newCounter(t)
	c.hold("A:1", "k") // The connector says that it has 1,000.
	c.PayFor(nil, client.Order{Key: "k", Sender: "A:0", Receiver: "B:0", Amount: 500, MaxCost: 600, Mode: client.Universal}, nil)
	if c.Round(""); len(sent[*protocol.Propose](c)) > 0 || len(requests[*protocol.GetBalance](c)) != 1 {
		t.Errorf("it sent %+v", c.Sent)
	}
}

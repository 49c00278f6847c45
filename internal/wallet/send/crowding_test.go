package send

import (
	"fmt"
	"runtime"
	"testing"
	"time"
	"weak"

	"example.com/relay/client"
	"example.com/relay/internal/node"
	"example.com/relay/internal/wallet/admission"
	"example.com/relay/internal/wallet/customer"
	"example.com/relay/internal/wallet/slots"
	"example.com/relay/protocol"
)

func TestAFewAccountsCannotFillANarrowWindow(t *testing.T) {
	for _, accounts := range []int{1, 2, 3, 4, 8} {
		c := newCounter(t)
		c.List("A/wallet")
		c.gate.StartSlowly(c.now, admission.Spare)
		c.Round("B/wallet", node.Down{}) // So their payments cannot move on.
		for account := range accounts {
			for i := range admission.Spare {
				c.pay(fmt.Sprint("A:", account), fmt.Sprint(i), "B:0")
			}
		}
		c.pay("A:8", "k", "A:9")
		if c.Round(""); len(sent[*protocol.Invite](c)) != 1 {
			t.Errorf("%d accounts have %d of %d places, and another sender waits", accounts, c.gate.Moving(), c.gate.Size())
		}
	}
}

func TestAPaymentThatWaitedInLineIsForgottenSoonAfterItEnds(t *testing.T) {
	c := newCounter(t)
	c.narrow(2, 0)
	var ended []weak.Pointer[payment]
	for _, key := range []string{"let in at once", "waited in line"} {
		c.PayFor(nil, client.Order{Key: key, Sender: "A:0", Receiver: "B:0", Amount: 10, MaxCost: 20, Deadline: clock.Add(customer.MaxDeadline).Time()}, nil)
		ended = append(ended, weak.Make(c.payments[slots.Key{Sender: "0", Digest: protocol.KeyOf(key)}]))
	}
	for _, p := range ended {
		c.void(p.Value())
	}
	c.At(time.Minute)
	runtime.GC()
	for _, p := range ended {
		if p := p.Value(); p != nil {
			t.Errorf("a minute after its end, it keeps the payment that was %s", p.Order.Key)
		}
	}
	runtime.KeepAlive(c)
}

func (c *counter) void(p *payment) {
	c.sent(&protocol.Escrow{Prepare: protocol.Prepare{Slot: p.slot}, State: protocol.Voided}, &p.note)
	c.Round("")
}

func TestPaymentsThatPausedGoOnOnlyAsTheWindowAllows(t *testing.T) {
	c := newCounter(t)
	c.gate.StartSlowly(c.now, admission.Spare)
	c.Round("B/wallet", node.Down{})
	for i := range 2 * admission.Spare {
		c.pay(fmt.Sprint("A:", i%10), fmt.Sprint(i), "B:0")
	}
	c.List("B/wallet")
	if c.At(2 * pause); len(sent[*protocol.Propose](c)) != admission.Spare {
		t.Errorf("%d went on at once", len(sent[*protocol.Propose](c)))
	}
}

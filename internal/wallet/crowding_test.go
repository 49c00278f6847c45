package wallet

import (
	"fmt"
	"runtime"
	"testing"
	"time"
	"weak"

	"example.com/relay/client"
	"example.com/relay/internal/node"
	"example.com/relay/protocol"
)

func TestAFewAccountsCannotFillANarrowWindow(t *testing.T) {
	for _, accounts := range []int{1, 2, 3} {
		c := newCounter(t)
		c.list("A/wallet")
		c.startSlowly()
		c.step("B/wallet", node.Down{}) // So their payments stay in the window.
		for account := range accounts {
			for i := range headroom {
				c.pay(fmt.Sprint("A:", account), fmt.Sprint(i), "B:0")
			}
		}
		c.pay("A:8", "k", "A:9")
		if c.step(""); len(sent[*protocol.Invite](c)) != 1 {
			t.Errorf("%d accounts have %d of %.0f places, and another sender waits", accounts, c.moving, c.window)
		}
	}
}

func TestAPaymentThatWaitedInLineIsForgottenSoonAfterItEnds(t *testing.T) {
	c := newCounter(t)
	c.window, c.adjusted = 2, clock
	var ended []weak.Pointer[payment]
	for _, key := range []string{"let in at once", "waited in line"} {
		c.Pay(client.Order{Key: key, Sender: "A:0", Receiver: "B:0", Amount: 10, MaxCost: 20, Deadline: clock.Add(maxDeadline).Time()}, nil)
		ended = append(ended, weak.Make(c.payments[paymentKey{"0", protocol.KeyOf(key)}]))
	}
	for _, p := range ended {
		c.void(p.Value())
	}
	c.at(time.Minute)
	runtime.GC()
	for _, p := range ended {
		if p := p.Value(); p != nil {
			t.Errorf("a minute after its end, it keeps the payment that was %s", p.Order.Key)
		}
	}
	runtime.KeepAlive(c)
}

func (c *counter) void(p *payment) {
	c.Wallet.sent(&protocol.Escrow{Prepare: protocol.Prepare{Slot: p.slot}, State: protocol.Voided}, &p.note)
	c.step("")
}

func TestAWithdrawalThatOurLedgerRefusesIsForgotten(t *testing.T) {
	c := accepting(t)
	terms, details := madeUp("0")
	terms.Deadline = clock.Add(maxDeadline / 2)
	c.step("B/wallet", &protocol.Withdraw{Terms: terms, Invitation: protocol.Invitation{Details: details}})
	o := weak.Make(c.offers[terms.ID()])
	c.answerBars(protocol.OverLimit)
	c.at(time.Minute)
	if runtime.GC(); o.Value() != nil {
		t.Error("it is still in memory, and in nobody's room")
	}
	runtime.KeepAlive(c)
}

func TestAWalletGainsNoWithdrawalsByInventingSenders(t *testing.T) {
	c, submits := accepting(t), 0
	for i := range 2 * withdrawalBurst {
		terms, details := madeUp("0")
		details.Sender.Account = fmt.Sprint("invented", i)
		terms.Details = details.Digest()
		c.step("B/wallet", &protocol.Withdraw{Terms: terms, Invitation: protocol.Invitation{Details: details}})
		c.answerBars(protocol.OK)
		submits += len(sent[*protocol.Submit](c))
	}
	if submits != withdrawalBurst {
		t.Errorf("it spent %d of its quota with the notary", submits)
	}
}

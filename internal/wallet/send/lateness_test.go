package send

import (
	"strconv"
	"testing"
	"time"

	"example.com/relay/client"
	"example.com/relay/internal/wallet/orders"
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
	if c.wary(another) || !c.shares.mayLackFunds(c.now, "0") {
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

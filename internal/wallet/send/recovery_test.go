package send

import (
	"fmt"
	"testing"

	"example.com/relay/client"
	"example.com/relay/internal/node"
	"example.com/relay/internal/wallet/customer"
	"example.com/relay/protocol"
)

func TestOnlySoManyPaymentsWaitForAPeerToComeBack(t *testing.T) {
	c := newCounter(t)
	c.Round("B/wallet", node.Down{})
	refused := 0
	for i := range maxHesitating/2 + 10 { // One sender has half the room.
		c.pay("A:0", fmt.Sprint(i), "B:0")
		c.Round("")
		refused += len(sent[*protocol.Request](c))
		c.park(c.payments[paymentKey{"0", protocol.KeyOf(fmt.Sprint(i))}])
	}
	if refused != 10 {
		t.Errorf("%d slots were closed; want only those of the 10 too many", refused)
	}
}

func TestAWalletThatComesBackStartsSlowly(t *testing.T) {
	c := newCounter(t)
	c.CaughtUp(1)
	c.Round("A/0", &protocol.Changes{Stream: 1, Live: true, Cursor: 1})
	for i := range 2 * headroom {
		c.pay(fmt.Sprint("A:", i%10), fmt.Sprint(i), "B:0")
	}
	if c.Round(""); len(sent[*protocol.Propose](c)) != headroom {
		t.Errorf("it began %d payments at once", len(sent[*protocol.Propose](c)))
	}
}

// A follower that could not resume would send all its orders again, and so keep the wallet full.
func TestAWalletThatIsFullOfOrdersStillReads(t *testing.T) {
	c := newCounter(t)
	for range maxStarting + 1 {
		c.home.Do(clock, &protocol.Void{}, nil)
	}
	refused := 0
	for range customer.MaxReading/2 + 1 { // One account has half the room.
		c.balance("", func(*client.Error) { refused++ })
	}
	if refused != 1 {
		t.Errorf("%d reads were refused; want only the one too many", refused)
	}
}

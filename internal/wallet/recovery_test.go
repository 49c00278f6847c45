package wallet

import (
	"fmt"
	"testing"

	"example.com/relay/client"
	"example.com/relay/internal/node"
	"example.com/relay/protocol"
)

func TestAPeerThatIsLostJustAfterTheStartStopsNothing(t *testing.T) {
	c := newCounter(t)
	for _, name := range []string{"A/wallet", "cheap", "1"} {
		c.list(name)
	}
	c.step("N", &protocol.Charters{})
	if c.step("cheap", node.Down{}); !c.Serving() {
		t.Error("it had heard from everyone, and no longer serves")
	}
}

func TestOnlySoManyPaymentsWaitForAPeerToComeBack(t *testing.T) {
	c := newCounter(t)
	c.step("B/wallet", node.Down{})
	refused := 0
	for i := range maxHesitating/2 + 10 { // One sender has half the room.
		c.pay("A:0", fmt.Sprint(i), "B:0")
		c.step("")
		refused += len(sent[*protocol.Request](c))
		c.park(c.payments[paymentKey{"0", protocol.KeyOf(fmt.Sprint(i))}])
	}
	if refused != 10 {
		t.Errorf("%d slots were closed; want only those of the 10 too many", refused)
	}
}

func TestAWalletThatComesBackStartsSlowly(t *testing.T) {
	c := newCounter(t)
	c.rebuilt = false
	c.step("A/0", &protocol.Changes{Stream: 1, Live: true, Cursor: 1})
	for i := range 2 * headroom {
		c.pay(fmt.Sprint("A:", i%10), fmt.Sprint(i), "B:0")
	}
	if c.step(""); len(sent[*protocol.Invite](c)) != headroom {
		t.Errorf("it began %d payments at once", len(sent[*protocol.Invite](c)))
	}
}

// A follower that could not resume would send all its orders again, and so keep the wallet full.
func TestAWalletThatIsFullOfOrdersStillReads(t *testing.T) {
	c := newCounter(t)
	for range maxStarting + 1 {
		c.home.Do(clock, &protocol.Void{}, nil)
	}
	refused := 0
	for range maxReading/2 + 1 { // One account has half the room.
		c.History("", 0, false, func(Page, *client.Error) { refused++ })
	}
	if refused != 1 {
		t.Errorf("%d reads were refused; want only the one too many", refused)
	}
}

func TestNoCommitteeIsReplacedWhileLinksAreStillComing(t *testing.T) {
	c := newCounter(t)
	four := protocol.Committee{Members: []protocol.PublicKey{key("N").Public(), {1}, {2}, {3}}}
	c.charters[four.ID()] = &protocol.Charter{Committee: four}
	slowStart := clock.Add(3 * foundingTime)
	if c.Step(slowStart, "N", &protocol.Charters{}); !c.awaitsQuorum() {
		t.Error("it does not wait for the others, though the first has only just answered")
	}
	if c.Step(slowStart.Add(2*foundingTime), "N", &protocol.Charters{}); c.awaitsQuorum() {
		t.Error("it waits for ever")
	}
}

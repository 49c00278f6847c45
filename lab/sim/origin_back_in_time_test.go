package sim

import (
	"fmt"
	"testing"
	"time"

	"example.com/relay/lab/testkit/slow"
	"example.com/relay/protocol"
)

const (
	oneConnector  = "ledger A\nledger C\nconnector c0 on=(A,C)"
	twoConnectors = "ledger A\nledger B\nledger C\nconnector c0 on=(A,B)\nconnector c1 on=(B,C)"
)

// payPastAStall has a receiver accept a universal payment while some connectors are paused, and some node is down.
// That starts again, with a slow disk, a while before the payment's hop on a ledger expires.
func payPastAStall(t *testing.T, network, faults, down, ledger string, before time.Duration) {
	s := newStory(t, lines(t, network))
	s.keepsFiles = true
	defer s.close()
	defer func() {
		if err := asError(recover()); err != nil {
			t.Errorf("with %s back %v before the expiry: %v", down, before, err)
		}
	}()
	s.playAll("spares\npay k from=A:0 to=C:1 mode=universal deadline=4s after=1s\nwait 800ms")
	o := s.byKey["k"]
	hop := o.slots[0]
	for hop.ledger != ledger {
		hop = hop.onward[0]
	}
	s.playAll(faults)
	s.runUntil(hop.Expiry.Add(-before))
	s.slowDisks(100*ms, s.named[down])
	s.playAll("start " + down + "\nwait 40s")
	if o.slots[0].State != protocol.Executed || hop.State != protocol.Executed {
		t.Errorf("the receiver was paid at a connector's expense:\n%s", s.tell(o))
	}
}

func TestAnOriginThatIsBackJustBeforeAnExpiryClaimsInTime(t *testing.T) {
	slow.Medium(t)
	for _, before := range []time.Duration{500 * ms, time.Second, 2 * time.Second, 3 * time.Second, 5 * time.Second} {
		t.Run(fmt.Sprint("one connector ", before), func(t *testing.T) {
			payPastAStall(t, oneConnector, "pause c0\nkill A/wallet", "A/wallet", "A", before)
		})
		t.Run(fmt.Sprint("the second of two ", before), func(t *testing.T) {
			payPastAStall(t, twoConnectors, "pause c1\nkill A/wallet", "A/wallet", "B", before)
		})
	}
}

func TestAnOriginClaimsItsOwnHopThoughTheNextIsPastItsExpiry(t *testing.T) {
	for _, before := range []time.Duration{500 * ms, 5 * time.Second} {
		payPastAStall(t, twoConnectors, "pause c0\nkill A/wallet", "A/wallet", "A", before)
	}
}

// The receiver's wallet is asked as soon as it is back, when it has yet to read its signatures from its slow disk.
func TestASpareThatIsAskedForDuringAStartComesInTime(t *testing.T) {
	for _, before := range []time.Duration{time.Second, 1500 * ms, 2 * time.Second} {
		payPastAStall(t, oneConnector, "pause c0\nkill A/wallet\nwait 2s\nkill C/wallet\nstart A/wallet", "C/wallet", "A", before)
	}
}

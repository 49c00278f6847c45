package sim

import (
	"fmt"
	"testing"
	"time"

	"example.com/relay/client"
	"example.com/relay/protocol"
)

// The cheaper of two connectors hangs, and closes no link. A universal payment that comes a second later locks nothing for it.
// An atomic one can be withdrawn, so it is the one to find out, and nothing is locked a second after that.
func TestNothingIsLockedForAConnectorThatHasBeenSilentForASecond(t *testing.T) {
	for _, c := range []struct {
		mode client.Mode
		away time.Duration
	}{{client.Atomic, 0}, {client.Universal, 0}, {client.Universal, 40 * ms}} {
		t.Run(fmt.Sprint(c), func(t *testing.T) {
			s := newStory(t, lines(t, "ledger A\nledger B\nconnector c0 on=(A,B) fee=1\nconnector c1 on=(A,B) fee=9"))
			defer s.close()
			play := func(format string, args ...any) {
				for _, l := range lines(t, fmt.Sprintf(format, args...)) {
					s.step(l)
				}
			}
			connectors := []*machine{s.named["c0"], s.named["c1"]}
			s.delay(connectors, s.others(connectors...), c.away)
			play("wait 5s\npay first mode=%s\nsettle\npause c0\nwait 1s", c.mode)
			if c.mode == client.Atomic {
				play("pay scout mode=atomic\nwait 1s")
			}
			play("pay second mode=%s", c.mode)
			o, scout := s.byKey["second"], s.byKey["scout"]
			paid := func(o *order) bool { return o == nil || o.answer != nil && o.answer.State == client.Paid }
			if scout != nil && !s.await(2*time.Second, func() bool { return paid(scout) }) {
				t.Fatal(s.tell(scout))
			}
			if !s.await(3*time.Second, func() bool { return paid(o) }) {
				t.Fatal(s.tell(o))
			}
			for _, e := range s.audit.shown {
				if e.ledger == "A" && e.State != protocol.Voided && e.order != scout && (e.Payee == "c0") != (e.order != o) {
					t.Errorf("%s has %s", e.order.Key, describe(&e.Escrow))
				}
			}
		})
	}
}

// The cheaper connector refuses and hands the money back, just when the receiver's wallet cannot say that it will not sign.
func TestAnotherAttemptWaitsForAReceiverThatIsAwayForAFewSeconds(t *testing.T) {
	s := newStory(t, lines(t, "ledger A\nledger B\nconnector c0 on=(A,B) fee=1\nconnector c1 on=(A,B) fee=9"))
	defer s.close()
	for _, l := range lines(t, "pay first mode=universal\nsettle\npause B/wallet") {
		s.step(l)
	}
	s.named["c0"].config.Connector.AtomicOnly = true
	s.step(lines(t, "pay second mode=universal")[0])
	for _, l := range lines(t, "wait 2500ms\nheal") {
		s.step(l)
	}
	o := s.byKey["second"]
	if !s.await(5*time.Second, func() bool { return o.answer.State == client.Paid }) || o.slots[0].State != protocol.Refunded {
		t.Fatal(s.tell(o))
	}
}

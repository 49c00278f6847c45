package sim

import (
	"fmt"
	"testing"
	"time"

	"example.com/relay/lab/bugs"
	"example.com/relay/protocol"
)

// stillHeldOn adds up the escrows that a ledger holds.
func stillHeldOn(s *story, ledger string) (sum protocol.Amount) {
	for _, e := range s.audit.shown {
		if e.ledger == ledger && e.State == protocol.Prepared {
			sum += e.Amount
		}
	}
	return sum
}

// A wallet pays through a connector, under its own key as the receiver's and with a deadline nine minutes off. Once the
// connector has forwarded, it declines, and names only its own ledger. Then it does the same again with the same money.
func TestAWalletThatHasItsMoneyBackKeepsNoneOfAConnectorsLocked(t *testing.T) {
	bugs.Open(t, 103, bugs.Always)
	for name, ledgers := range map[string][]string{"control: it names both ledgers": {"A", "B"}, "it names its own": {"A"}} {
		t.Run(name, func(t *testing.T) {
			s := newStory(t, lines(t, "ledger A\nledger B\nconnector c on=(A,B) money=10000"))
			defer s.close()
			for _, l := range lines(t, "pay first amount=1\nsettle") {
				s.step(l)
			}
			committee, most := s.audit.committee(), protocol.Amount(0)
			for i := range 80 {
				g := &theft{machine: s.named["A/wallet"], name: fmt.Sprint("grief", i), victim: s.spec.connectors[0]}
				g.terms = protocol.Terms{
					Mode: protocol.Atomic, Committee: committee, Deadline: s.now.Add(9 * time.Minute),
					Receiver: g.key().Public().Key(), Details: protocol.KeyOf(g.name),
				}
				g.pay(deal{out: 45})
				s.runUntil(s.now.Add(200 * ms))
				most = max(most, stillHeldOn(s, "A"))
				decline := g.key().Submit(protocol.Response{Terms: g.terms, Ledgers: ledgers})
				for _, notary := range s.spec.notaries {
					g.tell(s.named[notary], decline)
				}
				s.runUntil(s.now.Add(300 * ms))
			}
			s.runUntil(s.now.Add(5 * time.Minute))
			if own, theirs := stillHeldOn(s, "A"), stillHeldOn(s, "B"); theirs > own {
				t.Errorf("five minutes after the last abort, %d of the connector's 10000 is locked, and %d of the wallet's, which never had more than %d locked", theirs, own, most)
			}
		})
	}
}

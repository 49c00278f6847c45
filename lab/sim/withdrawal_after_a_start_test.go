package sim

import (
	"strings"
	"testing"

	"example.com/relay/client"
)

// A wallet that gives tickets grants no withdrawal of an escrow that its predecessor may have shown. One that came just after its start is no such escrow.
func TestAnEscrowThatCameJustAfterAWalletStartedCanBeWithdrawn(t *testing.T) {
	s := newStory(t, lines(t, "ledger A\nledger B\nledger C\nconnector c0 on=(A,B)\nconnector c1 on=(B,C)"))
	defer s.close()
	s.tickets = true
	for _, l := range lines(t, "slow A 100ms\nslow B 100ms\nslow C 100ms\nkill C/wallet\nstart C/wallet\npay first\nsettle\nwait 20s\n"+
		"kill C/wallet\nstart C/wallet\nwait 1s\nchatter\npause c0\npay second deadline=19s\nuntil A/wallet sends=Lock\nkill c0\nwait 6s") {
		s.step(l)
	}
	o := s.byKey["second"]
	if told := s.tell(o); strings.Count(told, "refunded early") != 2 {
		t.Error(told)
	}
	s.step(lines(t, "settle")[0]) // The order itself waits for its only connector.
	if o.answer.State != client.Refunded {
		t.Error(s.tell(o))
	}
}

package sim

import (
	"testing"
	"time"

	"example.com/relay/client"
	"example.com/relay/internal/config"
	"example.com/relay/protocol"
)

// With a standby that claims, a connector loses nothing on its short gap, though it is dead and both its ledgers lose their leaders.
func TestSixUniversalHopsLockForUnderThirtySecondsIfStandbysClaim(t *testing.T) {
	network := "ledger A\n"
	for _, pair := range []string{"A,B", "B,C", "C,D", "D,E", "E,F"} {
		network += "ledger " + pair[2:] + "\nconnector c" + pair[:1] + " on=(" + pair + ") standby standby-claims\n"
	}
	s := newStory(t, lines(t, network[:len(network)-1]))
	defer s.close()
	for _, l := range lines(t, "pay far mode=universal deadline=2s after=1900ms\nwait 1800ms\nkill cE\nuntil F/leader sends=Changes\npause F/leader\nwait 800ms\npause E/leader") {
		s.step(l)
	}
	o := s.byKey["far"]
	if !s.await(time.Minute, func() bool { return o.answer.State.Final() }) || o.answer.State != client.Paid || len(o.answer.Hops) != config.MaxRoute {
		t.Fatal(s.tell(o))
	}
	if lock := o.slots[0].Expiry.Sub(protocol.InstantOf(o.Deadline)); lock != 28_650*ms {
		t.Errorf("the sender's money could be locked for %v beyond the deadline", lock)
	}
}

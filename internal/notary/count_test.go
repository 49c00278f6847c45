package notary

import (
	"testing"

	"example.com/relay/internal/protocol"
)

// Any caller can tell each member of payments that the others have not heard of, until it has no room in the count.
func TestMembersWithNoRoomStillDecideWhatIsOpen(t *testing.T) {
	c := newCount(&protocol.Committee{Members: make([]protocol.PublicKey, 7)})
	say := func(member, payment int) (*tally, *protocol.Verdict) {
		return c.add(testimony{member, protocol.PaymentID(protocol.Digest("test", &payment)), new(Observation)})
	}
	for payment := range 7 * maxOpen {
		say(payment%7, payment)
	}
	if opened, _ := say(0, -1); opened != nil {
		t.Error("a member with no room opened a tally")
	}
	say(1, 0)
	if _, verdict := say(2, 0); verdict == nil {
		t.Error("no tally can be closed, so nobody will ever have room again")
	}
}

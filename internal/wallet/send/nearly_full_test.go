package send

import (
	"testing"

	"example.com/relay/protocol"
)

func TestAWalletThatSaysItIsNearlyFullIsInvited(t *testing.T) {
	for _, warned := range []bool{false, true} {
		c := newFarCounter(t)
		if warned {
			c.Round("B/wallet", &protocol.Answer{Refusal: protocol.Unavailable})
		}
		c.order("small", 10, brief)
		invited := len(sent[*protocol.Invite](c))
		locks := c.answerReads(1<<20, nil)
		if invited += len(sent[*protocol.Invite](c)); (invited > 0) != warned || (locks > 0) == warned {
			t.Errorf("warned: %v, and it sends %d invitations and %d locks", warned, invited, locks)
		}
	}
}

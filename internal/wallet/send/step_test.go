package send

import (
	"testing"

	"example.com/relay/protocol"
)

func TestNothingIsPlannedWhileAnEscrowIsHeld(t *testing.T) {
	c := newCounter(t)
	p := c.hold("A:0", "k")
	defer func() {
		if recover() == nil {
			t.Error("it began a second attempt")
		}
	}()
	c.admitted(p)
}

func TestAReplyForAnEarlierStageIsDropped(t *testing.T) {
	c := newCounter(t)
	c.pay("A:0", "k", "B:0")
	tag, prepare := c.agree()
	c.Show(protocol.Escrow{Prepare: *prepare})
	if c.Round("A/0", &protocol.Reply{Tag: tag, Refusal: protocol.Expired}); len(c.Sent) > 0 {
		t.Errorf("it sent %+v", c.Sent)
	}
}

package receive

import (
	"testing"

	"example.com/relay/internal/wallet/accounts/payee"
	"example.com/relay/internal/wallet/state"
	"example.com/relay/protocol"
)

// confirmName asks about a name that is right, and has something happen before the ledger has shown the account.
func confirmName(c *counter, meanwhile func()) []*protocol.Answer {
	c.write(func(t *state.Tx) { payee.SetName(t, "ada", "Ada Obi") })
	c.Round("B/wallet", &protocol.Confirm{Tag: 1, Sender: "0", Receiver: "ada", Name: "Ada Obi"})
	meanwhile()
	for tag := range requests[*protocol.GetBalance](c) {
		c.Round("A/0", &protocol.Reply{Tag: tag, Body: &protocol.Balance{Account: "ada"}})
	}
	return sent[*protocol.Answer](c)
}

func TestNoNameIsDeniedWhileTheRowsAreReadAgain(t *testing.T) {
	c := newCounter(t)
	answers := confirmName(c, func() {
		c.Rows.Paused = true
		c.Rows.Restart()
	})
	if len(answers) != 1 || answers[0].Refusal != protocol.LedgerSlow {
		t.Errorf("it answers %+v", answers)
	}
}

func TestANodeWithAPartnerConfirmsNoNameFromMemory(t *testing.T) {
	for _, cutOff := range []bool{false, true} {
		c := newCounter(t)
		c.Config.Self().Standby = "partner"
		answers := confirmName(c, func() { c.Rows.Paused = cutOff })
		if matched := len(answers) == 1 && answers[0].Refusal == protocol.OK; matched == cutOff {
			t.Errorf("cut off: %v, and it finds a match: %v", cutOff, matched)
		}
	}
}

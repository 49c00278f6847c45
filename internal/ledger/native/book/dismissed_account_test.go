package book

import (
	"testing"

	"example.com/relay/protocol"
)

func TestADismissedHopOfALostAccountKeepsItsKeyFromPaying(t *testing.T) {
	r, lost, repeat := newRuin(t), lostHop("rent", 0, 30), lostHop("rent", 0, 31)
	lost.Payer, repeat.Payer = "amina", "amina"
	r.restore()
	r.want(protocol.UnknownAccount, walletKey, lost)
	r.open()
	r.want(protocol.OK, operatorKey, &protocol.Settle{Break: breakOf(lost), Dismiss: true})
	if refusal := r.HoldsBack(&repeat.Prepare); refusal != protocol.Unavailable {
		t.Errorf("a repeat of its key is held back with %q", refusal)
	}
}

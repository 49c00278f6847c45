package book

import (
	"testing"

	"example.com/relay/protocol"
)

func TestNoStandingKeepsALostPaymentFromBeingPutBackForGood(t *testing.T) {
	r, m := newRuin(t), lostHop("rent", 0, 30)
	m.Payee = "amina"
	r.want(protocol.OK, walletKey, &protocol.Administer{Slot: protocol.SlotOf("0", "a"), Account: "1", Act: protocol.Freeze})
	r.want(protocol.OK, walletKey, &protocol.Administer{Slot: protocol.SlotOf("0", "b"), Account: m.Payee})
	r.want(protocol.OK, walletKey, &protocol.Administer{Slot: protocol.SlotOf("0", "c"), Account: m.Payee, Act: protocol.CloseAccount})
	r.restore()
	r.want(protocol.UnknownAccount, walletKey, m) // It was paid after a reopening, which is lost too.
	r.want(protocol.OK, walletKey, &protocol.Administer{Slot: protocol.SlotOf("0", "d"), Account: m.Payee})
	if payer, payee := r.Balance("1"), r.Balance(m.Payee); payer.Available != 70 || payee.Available != 30 || payer.Standing != protocol.Frozen {
		t.Errorf("the payer has %+v, and the payee %+v", payer, payee)
	}
}

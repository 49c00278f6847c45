package book

import (
	"testing"
	"time"

	"example.com/relay/lab/bugs"
	"example.com/relay/protocol"
)

func TestAFrozenEscrowIsNotRefundedAndThenPaid(t *testing.T) {
	bugs.Open(t, 2415, bugs.Always)
	r, m := newRuin(t), lostHop("payout", 0, 30)
	m.Payer, m.Payee = "C", "2"
	r.want(protocol.OK, walletKey, &protocol.Transfer{Slot: protocol.SlotOf("1", "float"), Payee: "C", Amount: 30})
	r.want(protocol.OK, connectorKey, &m.Prepare)
	r.restore()
	for range 2 {
		r.enter(&Entry{Now: r.Now().Add(time.Minute)}, Command{Body: &protocol.Conclude{Era: r.window.Era}})
	}
	told := r.Escrow(m.On("L"), false).State
	if r.want(protocol.OK, connectorKey, m); told == protocol.Refunded {
		t.Error("it was refunded while its payer had not finished, and is now paid")
	}
}

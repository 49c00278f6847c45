package receive

import (
	"testing"

	"example.com/relay/client"
	"example.com/relay/internal/wallet/holders"
	"example.com/relay/internal/wallet/payee"
	"example.com/relay/internal/wallet/state"
	"example.com/relay/lab/bugs"
	"example.com/relay/protocol"
)

func TestARefundedPaymentReadsTheSameAfterItsReceiverIsRenamed(t *testing.T) {
	bugs.Open(t, 2902, bugs.Always)
	c := accepting(t)
	c.write(func(t *state.Tx) { holders.Begin(t, "0", 1) })
	history := []protocol.Escrow{settled(withAnnex(&protocol.Annex{Name: "Ada Obi"}), protocol.Refunded)}
	for _, name := range []string{"Ada Obi", "Ada Okafor"} {
		c.write(func(t *state.Tx) { payee.SetName(t, "0", name) })
		var view *client.Payment
		c.Views("0", history, func(views []*client.Payment, _ protocol.Refusal) { view = views[0] })
		c.Round("")
		if c.keepRecords(); view == nil || view.Sender == "" || view.Memo == "" {
			t.Errorf("as %s, its holder is shown %+v", name, view)
		}
	}
}

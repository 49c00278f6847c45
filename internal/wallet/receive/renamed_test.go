package receive

import (
	"testing"

	"example.com/relay/client"
	"example.com/relay/internal/wallet/accounts/holders"
	"example.com/relay/internal/wallet/accounts/payee"
	"example.com/relay/internal/wallet/state"
	"example.com/relay/protocol"
)

func TestARefundedPaymentReadsTheSameAfterItsReceiverIsRenamed(t *testing.T) {
	c := accepting(t)
	c.write(func(t *state.Tx) { holders.Begin(t, "0", 1, 1) })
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

func TestAWithheldLetterStaysSoWhenTheAccountChangesHandsAgain(t *testing.T) {
	c := accepting(t)
	c.write(func(t *state.Tx) { holders.Begin(t, "0", 1, 1); payee.SetName(t, "0", "Brian Otieno") })
	e := withAnnex(&protocol.Annex{Name: "Ada Obi"})
	c.Show(e)
	c.keepRecords()
	e = settled(e, protocol.Refunded)
	c.Show(e)
	c.keepRecords()
	c.write(func(t *state.Tx) { holders.Begin(t, "0", 1000, 1) })
	var view *client.Payment
	c.Views("0", []protocol.Escrow{e}, func(views []*client.Payment, _ protocol.Refusal) { view = views[0] })
	c.Round("")
	if c.keepRecords(); view == nil || view.Sender != "" || view.Memo != "" {
		t.Errorf("it is shown as %+v", view)
	}
}

package send

import (
	"encoding/json"
	"testing"

	"example.com/relay/client"
	"example.com/relay/internal/wallet/customer"
	"example.com/relay/internal/wallet/wallettest"
	"example.com/relay/protocol"
)

// A wallet that has only its ledger's replies is asked about a payment whose committee its stream has yet to show.
func TestAPaidAnswerWaitsForItsCommittee(t *testing.T) {
	first := newFarCounter(t)
	p := first.order("k", 10, brief)
	order, paid := *first.orders.AsOrdered(&p.note), &protocol.Escrow{State: protocol.Executed, Acceptance: &protocol.Proof{}, Certificate: &protocol.Certificate{}}
	for _, prepare := range requests[*protocol.Prepare](first) {
		paid.Prepare = *prepare
	}
	for name, ask := range map[string]func(*counter, customer.Answer[client.Payment]){
		"a read":   func(c *counter, done customer.Answer[client.Payment]) { c.PaymentFor(nil, "A:0", "k", false, done) },
		"a wait":   func(c *counter, done customer.Answer[client.Payment]) { c.PaymentFor(nil, "A:0", "k", true, done) },
		"a repeat": func(c *counter, done customer.Answer[client.Payment]) { c.PayFor(nil, order, done) },
	} {
		t.Run(name, func(t *testing.T) {
			c := newCounter(t)
			var answers []client.Payment
			ask(c, func(view client.Payment, _ *client.Error) { answers = append(answers, view) })
			playLedger := func() {
				for range 4 {
					var replies []any
					for _, r := range sent[*protocol.Request](c) {
						replies = append(replies, &protocol.Reply{Tag: r.Tag, Body: paid})
					}
					c.Round("A/0", replies...)
				}
			}
			c.Round("")
			if playLedger(); len(answers) > 0 {
				t.Fatalf("before the stream has shown the committee, the receipt is %s", answers[0].Receipt)
			}
			c.Market.Record([]protocol.Charter{*wallettest.Charter(clock)})
			c.Show()
			if playLedger(); len(answers) != 1 {
				t.Fatalf("there are %d answers", len(answers))
			}
			var receipt protocol.Receipt
			if err := json.Unmarshal(answers[0].Receipt, &receipt); err != nil || receipt.Committee == nil || receipt.Certificate == nil {
				t.Errorf("the receipt is %s: %v", answers[0].Receipt, err)
			}
		})
	}
}

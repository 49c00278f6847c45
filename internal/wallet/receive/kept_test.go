package receive

import (
	"testing"

	"example.com/relay/client"
	"example.com/relay/protocol"
)

func TestAHistoryShowsAUniversalPaymentOnlyOnceItIsKept(t *testing.T) {
	for want, end := range map[protocol.Refusal]func(*counter, protocol.PaymentID){
		protocol.OK: func(c *counter, id protocol.PaymentID) {
			c.sayKept(&protocol.WantKept{Payments: []protocol.PaymentID{id}})
		},
		protocol.Unavailable: func(c *counter, _ protocol.PaymentID) { c.Receiver.NewEra() },
	} {
		c, paid := newCounter(t), settled(universal(1), protocol.Executed)
		c.Show(universal(1))
		c.Show(paid)
		var answers []protocol.Refusal
		c.Views("", []protocol.Escrow{paid}, func(_ []*client.Payment, refusal protocol.Refusal) { answers = append(answers, refusal) })
		c.Round("A/0")
		if c.keepRecords(); len(answers) > 0 || c.ended[client.Paid] > 0 {
			t.Fatalf("before its origin has spoken, the history gives %q, and the ends are %v", answers, c.ended)
		}
		end(c, paid.Terms.ID())
		if told := c.ended[client.Paid] == 1; len(answers) != 1 || answers[0] != want || told != (want == protocol.OK) {
			t.Errorf("the history gives %q and not %q, and the ends are %v", answers, want, c.ended)
		}
	}
}

package send

import (
	"testing"
	"time"

	"example.com/relay/client"
	"example.com/relay/protocol"
)

func TestARepeatHasALostPaymentsTermsOnlyIfTheReceiversLedgerHasIt(t *testing.T) {
	order := client.Order{Key: "rent", Sender: "A:0", Receiver: "B:0", Amount: 10, MaxCost: 20, Mode: client.Universal, Deadline: clock.Add(time.Minute).Time()}
	first := newCounter(t)
	first.Pay(order, nil)
	_, lost := first.agree()

	for name, c := range map[string]struct {
		hop  *protocol.Sighting
		same bool
	}{
		"executed": {&protocol.Sighting{Found: true, State: protocol.Executed}, true},
		"held":     {&protocol.Sighting{Found: true, State: protocol.Prepared}, true},
		"refunded": {&protocol.Sighting{Found: true, State: protocol.Refunded}, false},
		"lost":     {&protocol.Sighting{}, false},
		"silent":   {nil, true}, // And then it says that the payment is executed.
	} {
		t.Run(name, func(t *testing.T) {
			w := newCounter(t)
			w.Skipped(uint64(clock))
			w.Pay(order, nil)
			p := w.payments[paymentKey{"0", protocol.KeyOf("rent")}]
			wantAsked := func() {
				for tag, q := range w.questions {
					w.Step(clock, q.to.Name, &protocol.Answer{Tag: tag, Room: 1000, Share: 1000})
				}
				if p.stage != recalling {
					t.Fatalf("it is %v, and has not asked about the lost payment", p.stage)
				}
			}
			wantAsked()
			if c.hop == nil {
				w.step(p.ticket(), timeout{})
				wantAsked()
				c.hop = &protocol.Sighting{Found: true, State: protocol.Executed}
			}
			w.step(p.ticket(), reply{readLost{p.terms, p.id}, &protocol.Reply{Body: c.hop}})
			if _, repeat := w.agree(); repeat.Slot != lost.Slot || (repeat.Terms == lost.Terms) != c.same {
				t.Errorf("it prepares %+v, and the lost one was %+v", repeat, lost)
			}
		})
	}
}

package send

import (
	"testing"
	"time"

	"example.com/relay/client"
	"example.com/relay/lab/bugs"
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

// The order is first taken soon after one skip, and repeated after another. The receiver's ledger still has its payment.
func TestARepeatFindsALostPaymentThatWasMadeSoonAfterAnEarlierSkip(t *testing.T) {
	bugs.Open(t, 794, bugs.Always)
	order := client.Order{Key: "rent", Sender: "A:0", Receiver: "B:0", Amount: 10, MaxCost: 20, Mode: client.Universal, Deadline: clock.Add(time.Minute).Time()}
	var paid protocol.PaymentID
	for skips := range 2 {
		w := newCounter(t)
		w.SetTime(clock)
		for i := range skips + 1 {
			w.Skipped(uint64(clock.Add(time.Duration(i-2) * time.Second)))
		}
		w.Pay(order, nil)
		p := w.payments[paymentKey{"0", protocol.KeyOf("rent")}]
		found := false
		for range 5 {
			for tag, q := range w.questions {
				w.Step(clock, q.to.Name, &protocol.Answer{Tag: tag, Room: 1000, Share: 1000})
			}
			if p.stage == recalling {
				found = found || p.id == paid
				w.step(p.ticket(), reply{readLost{p.terms, p.id}, &protocol.Reply{Body: &protocol.Sighting{Found: p.id == paid, State: protocol.Executed}}})
			}
		}
		if p.stage != preparing {
			t.Fatalf("set-up: it is %v", p.stage)
		}
		if skips > 0 && !found {
			t.Error("the wallet never asked about the payment that the receiver has")
		}
		paid = p.id
	}
}

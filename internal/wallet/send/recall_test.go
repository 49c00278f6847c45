package send

import (
	"testing"
	"time"

	"example.com/relay/client"
	"example.com/relay/protocol"
)

var rent = client.Order{Key: "rent", Sender: "A:0", Receiver: "B:0", Amount: 10, MaxCost: 20, Mode: client.Universal, Deadline: clock.Add(time.Minute).Time()}

func skippedAt(t *testing.T, ago ...time.Duration) *counter { return newCounter(t).skip(ago...) }

// skip says that our ledger skipped so many seconds ago, and puts the wallet in touch with ledger B.
func (c *counter) skip(ago ...time.Duration) *counter {
	var skips []uint64
	for _, seconds := range ago {
		skips = append(skips, uint64(clock.Add(-seconds*time.Second)))
		c.Skipped(skips[len(skips)-1], skips[:len(skips)-1])
	}
	c.Ledgers.Of("B")
	c.Round("B/0", &protocol.Leading{Term: 1})
	return c
}

// consent says yes to every proposal.
func (c *counter) consent() {
	for tag, q := range c.questions {
		c.Step(clock, q.to.Name, &protocol.Answer{Tag: tag, Room: 1000, Share: 1000})
	}
	c.Round("")
}

// recall plays the receiver's ledger, which has only the payments given, until the wallet prepares its escrow.
func (c *counter) recall(has map[protocol.PaymentID]protocol.State) *protocol.Prepare {
	c.T.Helper()
	c.consent()
	for range 5 {
		for _, prepare := range requests[*protocol.Prepare](c) {
			return prepare
		}
		for tag, probe := range requests[*protocol.Probe](c) {
			state, found := has[probe.Payment]
			c.Step(clock, "B/0", &protocol.Reply{Tag: tag, Body: &protocol.Sighting{Found: found, State: state}})
		}
		c.consent()
	}
	c.T.Fatal("it prepared nothing")
	return nil
}

func (c *counter) payRent(has map[protocol.PaymentID]protocol.State) *protocol.Prepare {
	c.T.Helper()
	c.Pay(rent, nil)
	return c.recall(has)
}

func executed(p *protocol.Prepare) map[protocol.PaymentID]protocol.State {
	return map[protocol.PaymentID]protocol.State{p.Terms.ID(): protocol.Executed}
}

func TestARepeatHasALostPaymentsTermsOnlyIfTheReceiversLedgerHasIt(t *testing.T) {
	lost := skippedAt(t).payRent(nil)
	for name, c := range map[string]struct {
		has          map[protocol.PaymentID]protocol.State
		silent, same bool
	}{
		"executed": {has: executed(lost), same: true},
		"held":     {has: map[protocol.PaymentID]protocol.State{lost.Terms.ID(): protocol.Prepared}, same: true},
		"refunded": {has: map[protocol.PaymentID]protocol.State{lost.Terms.ID(): protocol.Refunded}},
		"lost":     {},
		"silent":   {has: executed(lost), silent: true, same: true},
	} {
		t.Run(name, func(t *testing.T) {
			w := skippedAt(t, 0)
			w.Pay(rent, nil)
			if p := w.payments[paymentKey{"0", protocol.KeyOf("rent")}]; c.silent {
				if w.consent(); p.stage != recalling {
					t.Fatalf("it is %v, and has not asked about the lost payment", p.stage)
				}
				w.step(p.ticket(), timeout{})
			}
			if repeat := w.recall(c.has); repeat.Slot != lost.Slot || (repeat.Terms == lost.Terms) != c.same {
				t.Errorf("it prepares %+v, and the lost one was %+v", repeat, lost)
			}
		})
	}
}

// The order is first taken soon after one skip. It is repeated after two more, or after the ledger has gone back to that one.
func TestARepeatFindsALostPaymentThatWasMadeSoonAfterAnEarlierSkip(t *testing.T) {
	lost := skippedAt(t, 3).payRent(nil)
	for _, skips := range [][]time.Duration{{3, 2, 1}, {2, 3}} {
		if repeat := skippedAt(t, skips...).payRent(executed(lost)); repeat.Terms != lost.Terms {
			t.Errorf("%d: the receiver has the lost payment, and is paid again", skips)
		}
		if repeat := skippedAt(t, skips...).payRent(nil); repeat.Terms == lost.Terms {
			t.Errorf("%d: both ledgers have lost the payment, and its signature would settle the repeat", skips)
		}
	}
}

func TestAnOrderWithADeadlineOfItsOwnWaitsToHearOfSkips(t *testing.T) {
	lost := skippedAt(t).payRent(nil)
	w := skippedAt(t)
	w.started = 0
	w.Pay(rent, nil)
	if w.consent(); len(sent[*protocol.Request](w)) > 0 {
		t.Fatal("it has gone ahead, and cannot know which terms a later process would look for")
	}
	w.CaughtUp(0)
	w.step(w.payments[paymentKey{"0", protocol.KeyOf("rent")}].ticket(), timeout{})
	if w.recall(nil).Terms != lost.Terms {
		t.Error("its ledger has never skipped, and yet it has other terms")
	}
}

// Each process learns for itself that a receiver accepts automatically, and whether to lock early.
func TestARepeatFindsALostPaymentThatWasMadeInAnotherWay(t *testing.T) {
	order := rent
	order.Mode = client.Atomic
	begin := func(prompt bool, ago ...time.Duration) (*counter, *payment) {
		w := newFarCounter(t).skip(ago...)
		w.standing.Put(protocol.Address{Ledger: "B", Account: "0"}, prompt)
		w.Pay(order, nil)
		return w, w.payments[paymentKey{"0", protocol.KeyOf("rent")}]
	}
	for _, prompt := range []bool{false, true} {
		for early := range uint8(2) {
			first, p := begin(prompt)
			first.recall(nil)
			p.Early = early
			lost := first.attempt(p, p.terms).Terms
			w, p := begin(!prompt, 0)
			if repeat := w.recall(map[protocol.PaymentID]protocol.State{lost.ID(): protocol.Executed}); repeat.Terms != lost || p.Early != early {
				t.Errorf("it prepares %+v, and the lost one was %+v", repeat.Terms, lost)
			} else if p.letIn != 0 {
				t.Error("it keeps a place in the window, where it may wait until its deadline")
			}
		}
	}
}

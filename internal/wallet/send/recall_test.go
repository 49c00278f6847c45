package send

import (
	"strings"
	"testing"
	"time"

	"example.com/relay/client"
	"example.com/relay/lab/bugs"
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

func (c *counter) answerProbes(probes map[uint64]*protocol.Probe, has map[protocol.PaymentID]protocol.State) {
	for tag, probe := range probes {
		state, found := has[probe.Payment]
		c.Step(clock, "B/0", &protocol.Reply{Tag: tag, Body: &protocol.Sighting{Found: found, State: state}})
	}
}

func sentPrepare(c *counter) *protocol.Prepare {
	for _, prepare := range requests[*protocol.Prepare](c) {
		return prepare
	}
	return nil
}

// recall plays the receiver's ledger, which has only the payments given, until the wallet prepares its escrow.
func (c *counter) recall(has map[protocol.PaymentID]protocol.State) *protocol.Prepare {
	c.T.Helper()
	c.consent()
	for range 5 {
		if prepare := sentPrepare(c); prepare != nil {
			return prepare
		}
		c.answerProbes(requests[*protocol.Probe](c), has)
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
			ask := func() {
				if w.consent(); len(requests[*protocol.Probe](w)) == 0 || sentPrepare(w) != nil {
					t.Fatal("it has not asked about the lost payment, or has not waited for the answer")
				}
			}
			if ask(); c.silent {
				w.rentTimesOut()
				ask()
			}
			w.answerProbes(requests[*protocol.Probe](w), c.has)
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
	w.rentTimesOut()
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

// rentTimesOut ends the wait for the receiver's ledger.
func (c *counter) rentTimesOut() {
	c.step(c.payments[paymentKey{"0", protocol.KeyOf("rent")}].ticket(), timeout{})
}

func TestAnAnswerAboutALostPaymentCountsHoweverLateItComes(t *testing.T) {
	lost := skippedAt(t).payRent(nil)
	for _, has := range []map[protocol.PaymentID]protocol.State{nil, executed(lost)} {
		w := skippedAt(t, 0)
		w.Pay(rent, nil)
		w.consent()
		asked := requests[*protocol.Probe](w)
		w.rentTimesOut()
		w.consent()
		w.answerProbes(asked, has)
		w.rentTimesOut()
		w.consent()
		if repeat := sentPrepare(w); repeat == nil || (repeat.Terms == lost.Terms) != (has != nil) {
			t.Errorf("the receiver's ledger has answered that it has %v, and the wallet prepares %+v", has, repeat)
		}
	}
}

func TestARepeatWaitsForTheReceiversLedgerUntilItsDeadline(t *testing.T) {
	w := skippedAt(t, 0)
	w.Pay(rent, nil)
	p := w.payments[paymentKey{"0", protocol.KeyOf("rent")}]
	for try := range 2 * maxRounds {
		if w.consent(); p.stage != recalling {
			t.Fatalf("after %d tries it is %v", try, p.stage)
		}
		w.rentTimesOut()
	}
	w.SetTime(p.Deadline)
	if w.rentTimesOut(); p.stage != closing {
		t.Errorf("at its deadline it is %v", p.stage)
	}
}

func TestARepeatFindsALostPaymentThoughNothingRemembersItsSkip(t *testing.T) {
	bugs.Open(t, 844, bugs.Always)
	lost := skippedAt(t, 3).payRent(nil)
	if repeat := skippedAt(t, 1).payRent(executed(lost)); repeat.Terms != lost.Terms {
		t.Error("the receiver has the lost payment, and is paid again")
	}
}

// An order makes dozens of guesses, and nearly all are wrong. Allocations stand in for CPU time, which no test can measure steadily.
func TestAGuessCostsFarLessThanAnAttempt(t *testing.T) {
	w := skippedAt(t, 0)
	w.Pay(rent, nil)
	w.consent()
	p := w.payments[paymentKey{"0", protocol.KeyOf("rent")}]
	g := w.guesses(p)[0]
	guess := testing.AllocsPerRun(100, func() { w.guessed(p, g, p.terms) })
	attempt := testing.AllocsPerRun(100, func() { w.attempt(p, p.terms) })
	if guess > attempt*3/4 {
		t.Errorf("a guess takes %v allocations, and an attempt with its letters %v", guess, attempt)
	}
}

// A guess is asked about before its letters are written, so the wallet cannot yet tell that it was never made.
func TestALedgerCannotMakeTheWalletSendLettersThatAreTooLong(t *testing.T) {
	w := skippedAt(t, 0)
	w.Pay(rent, nil)
	w.consent()
	p := w.payments[paymentKey{"0", protocol.KeyOf("rent")}]
	g := w.guesses(p)[0]
	lost := w.guessed(p, g, p.terms)
	lost.Details.Memo = strings.Repeat("m", protocol.MaxLetter) // As with a long route's requirements.
	p.stands[lost.LastHop()] = true
	w.recalled(p, readLost{g, lost, lost.LastHop(), p.terms})
	if p.stage != recalling {
		t.Errorf("our ledger could not read its Prepare, and yet it is %v", p.stage)
	}
}

// Each question costs the wallet's one thread, and a burst that keeps it busy is refused in part.
func TestANewOrderAsksNoMoreAfterManySkipsThanAfterOne(t *testing.T) {
	bugs.Open(t, 847, bugs.Always)
	questions := func(ago ...time.Duration) int {
		w := skippedAt(t, ago...)
		w.Pay(rent, nil)
		w.consent()
		return len(requests[*protocol.Probe](w))
	}
	if one, many := questions(1), questions(7, 6, 5, 4, 3, 2, 1); many > one {
		t.Errorf("a new order asks %d questions after one skip, and %d after seven", one, many)
	}
}

package receive

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"example.com/relay/internal/node"
	"example.com/relay/protocol"
)

// dueIn is how long after the test's clock its offers' deadline is.
const dueIn = time.Minute

// shownOffers has some offers wait for their receiver. They are from many senders, and have one deadline.
func shownOffers(t *testing.T, n int) (*counter, []protocol.PaymentID) {
	c := accepting(t)
	c.SetAutoAccept("0", false)
	var escrows []protocol.Escrow
	var ids []protocol.PaymentID
	for i := range n {
		e, _ := incoming(fmt.Sprint(i%100), i)
		escrows, ids = append(escrows, e), append(ids, e.Terms.ID())
	}
	c.Show(escrows...)
	for range n/roundWork + 1 { // Their senders are told that they have come.
		c.At(time.Second)
	}
	return c, ids
}

// acceptAt runs one round in which some offers are accepted, and returns how many of them leave in it.
func (c *counter) acceptAt(t *testing.T, later time.Duration, ids []protocol.PaymentID) (left int, effects node.Effects) {
	c.Step(clock.Add(later), "", nil)
	given := map[protocol.PaymentID]bool{}
	for _, id := range ids {
		if refusal := c.Decide(id, "", true); refusal != nil {
			t.Fatal(refusal)
		}
		given[id] = true
	}
	effects = c.Counter.Ready(clock.Add(later))
	for _, e := range effects.Send {
		if m, ok := e.Message.(*protocol.Submit); ok {
			for _, v := range m.Verdicts() {
				delete(given, v.Payment)
			}
		}
	}
	return len(ids) - len(given), effects
}

func TestABurstOfAcceptancesLeavesInTheRoundThatTakesIt(t *testing.T) {
	c, ids := shownOffers(t, 30_000)
	if left, _ := c.acceptAt(t, dueIn-400*time.Millisecond, ids); left != len(ids) {
		t.Errorf("%d of %d have left", left, len(ids))
	}
}

func TestAnAcceptanceThatIsNearlyDueDoesNotWaitBehindRepeats(t *testing.T) {
	const first = 4 * roundWork
	c, ids := shownOffers(t, 2*first)
	c.acceptAt(t, dueIn-time.Second, ids[:first])
	if c.At(dueIn - 400*time.Millisecond); c.turns.backlog.Len() == 0 {
		t.Fatal("set-up: no repeat waits")
	}
	if left, _ := c.acceptAt(t, dueIn-400*time.Millisecond, ids[first:]); left != first {
		t.Errorf("%d of %d have left", left, first)
	}
}

func TestCallsGoAheadOfSettlementsOnlyWhileABurstIsNearlyDue(t *testing.T) {
	const burst = protocol.MaxAnswers
	c, ids := shownOffers(t, 3*burst)
	for _, round := range []struct {
		left     time.Duration
		accepted int
		favoured bool
	}{{10 * time.Second, burst, false}, {time.Second, 1, false}, {time.Second, burst, true}, {time.Second / 2, 0, true}, {-time.Second, 0, false}} {
		_, effects := c.acceptAt(t, dueIn-round.left, ids[:round.accepted])
		if ids = ids[round.accepted:]; slices.ContainsFunc(effects.Favoured, func(f node.Favour) bool { return f.Sender == "" }) != round.favoured {
			t.Errorf("after %d acceptances with %v left, it favours %v", round.accepted, round.left, effects.Favoured)
		}
	}
}

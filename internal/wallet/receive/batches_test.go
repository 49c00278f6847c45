package receive

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"example.com/relay/protocol"
)

func TestWhatCouldSpoilABatchIsKeptOutOfIt(t *testing.T) {
	b := newBatches()
	add := func(details byte, left time.Duration, change func(*protocol.Terms)) {
		answer := &protocol.Response{Terms: protocol.Terms{Deadline: clock.Add(left), Details: protocol.Hash{details}}}
		change(&answer.Terms)
		b.add(clock, answer.Terms.ID(), answer)
	}
	same := func(*protocol.Terms) {}
	add(1, time.Minute, same)
	add(2, lateMargin-1, same)
	add(3, time.Minute, same)
	add(1, time.Minute, same) // The same terms, offered again.
	add(4, time.Minute, func(t *protocol.Terms) { t.Committee[0]++ })
	add(5, time.Minute, func(t *protocol.Terms) { t.Receiver.Value[0]++ })
	var got []string
	b.flush(clock, func(answers []protocol.Response, fast bool) {
		var payments []byte
		for _, answer := range answers {
			payments = append(payments, answer.Terms.Details[0])
		}
		got = append(got, fmt.Sprint(payments, fast))
	})
	if want := []string{"[1 3] true", "[2 1] false", "[4] true", "[5] true"}; !slices.Equal(got, want) {
		t.Errorf("the batches are %q", got)
	}
}

func TestAnAnswerIsRepeatedOnlyWhenItsVerdictIsOverdue(t *testing.T) {
	c := accepting(t)
	first, _ := incoming("sender", 0)
	second, _ := incoming("sender", 1)
	c.Show(first)
	first.State = protocol.Refunded
	c.Step(clock.Add(450*time.Millisecond), "A/0", &protocol.Changes{Stream: 1, Live: true, Escrows: []protocol.Escrow{first, second}})
	c.At(450 * time.Millisecond)
	for _, step := range []struct {
		at      time.Duration
		repeats int
	}{{1300 * time.Millisecond, 0}, {1400 * time.Millisecond, 1}} {
		if c.At(step.at); len(submitted(c)) != step.repeats {
			t.Errorf("after %v there are %d repeats", step.at, len(submitted(c)))
		}
	}
}

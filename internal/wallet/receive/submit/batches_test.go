package submit

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"example.com/relay/protocol"
)

const clock protocol.Instant = 1e15

func TestWhatCouldSpoilABatchIsKeptOutOfIt(t *testing.T) {
	b, seen := new(batches), map[protocol.PaymentID]bool{}
	add := func(details byte, left time.Duration, change func(*protocol.Terms)) {
		answer := &protocol.Response{Terms: protocol.Terms{Deadline: clock.Add(left), Details: protocol.Hash{details}}}
		change(&answer.Terms)
		b.add(clock, answer, seen[answer.Terms.ID()])
		seen[answer.Terms.ID()] = true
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

func TestAnAnswerIsNotCalledSentWhileItWaitsForItsBatch(t *testing.T) {
	b, now, given, flushed, held := &batches{beat: protocol.Beat{Every: protocol.LongestBeat}}, clock, 0, 0, false
	for i := range 1000 {
		now = now.Add(time.Millisecond)
		b.add(now, &protocol.Response{Terms: protocol.Terms{Deadline: now.Add(time.Minute)}}, false)
		given++
		b.await(func() {
			if flushed <= i {
				t.Fatalf("answer %d was called sent when only %d had been", i, flushed)
			}
			given--
		})
		b.flush(now, func(answers []protocol.Response, _ bool) { flushed += len(answers) })
		for _, w := range b.passed() {
			w.sent()
		}
		if held = held || given > 0; given != i+1-flushed {
			t.Fatalf("%d callers wait for %d answers", given, i+1-flushed)
		}
	}
	if !held {
		t.Error("set-up: no answer waited")
	}
}

func TestABurstDoesNotWaitForTheBeat(t *testing.T) {
	b, now, flushed := &batches{beat: protocol.Beat{Every: protocol.LongestBeat}}, clock.Add(time.Millisecond), 0
	for range mostGathered {
		b.add(now, &protocol.Response{Terms: protocol.Terms{Deadline: now.Add(time.Second)}}, false)
	}
	if b.flush(now, func(answers []protocol.Response, _ bool) { flushed += len(answers) }); flushed != mostGathered {
		t.Errorf("%d of %d have left", flushed, mostGathered)
	}
}

func TestTheBeatMakesNoAnswerLate(t *testing.T) {
	const ms = time.Millisecond
	for left, want := range map[time.Duration]time.Duration{time.Minute: 199 * ms, lateMargin + 199*ms: 199 * ms, lateMargin + 198*ms: 0, lateMargin: 0, ms: 0} {
		b, given := &batches{beat: protocol.Beat{Every: protocol.LongestBeat}}, clock.Add(ms)
		b.add(given, &protocol.Response{Terms: protocol.Terms{Deadline: given.Add(left)}}, false)
		waited := time.Duration(-1)
		for now := given; now != 0; {
			now = b.flush(now, func([]protocol.Response, bool) { waited = now.Sub(given) })
		}
		if waited != want {
			t.Errorf("an answer with %v left waited %v, want %v", left, waited, want)
		}
	}
}

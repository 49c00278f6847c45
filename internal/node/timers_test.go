package node

import (
	"slices"
	"testing"

	"example.com/relay/protocol"
)

func TestTimersFallDueByTimeAndThenInOrder(t *testing.T) {
	var timers Timers[string]
	timers.Add(2, "c")
	timers.Add(1, "a")
	timers.Add(3, "f")
	timers.Add(2, "d")
	timers.Add(1, "b")
	var got []string
	for item := range timers.Due(2) {
		if got = append(got, item); item == "c" {
			timers.Add(2, "e")
			break // Between two that share an instant.
		}
	}
	if next := timers.Next(); next != 2 {
		t.Errorf("the next is due at %d, want 2", next)
	}
	if got = slices.AppendSeq(got, timers.Due(2)); !slices.Equal(got, []string{"a", "b", "c", "d", "e"}) {
		t.Errorf("got %v", got)
	}
	timers.Add(1, "again")
	if got = slices.Collect(timers.Due(3)); !slices.Equal(got, []string{"again", "f"}) || timers.Next() != 0 || len(timers.heap) > 0 {
		t.Errorf("got %v, and %v are left", got, timers.heap)
	}
}

func TestTimersAddedWhileFallingDueTakeTheirPlace(t *testing.T) {
	var timers Timers[int]
	for _, at := range []int{5, 2, 7, 2, 6, 3, 4} {
		timers.Add(protocol.Instant(at), at)
	}
	var got []int
	for at := range timers.Due(7) {
		if got = append(got, at); len(got) == 1 {
			timers.Add(1, 1) // Ahead of the rest of this instant.
		}
	}
	if !slices.Equal(got, []int{2, 1, 2, 3, 4, 5, 6, 7}) {
		t.Errorf("got %v", got)
	}
}

// Ten thousand are waiting, for a mix of a short time and a long one.
func BenchmarkTimers(b *testing.B) {
	var t Timers[int]
	for now := protocol.Instant(1); b.Loop(); now++ {
		t.Add(now+1000+now%2*18_000, 0)
		for range t.Due(now) {
		}
	}
}

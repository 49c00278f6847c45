package node

import (
	"slices"
	"testing"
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
	if got = slices.Collect(timers.Due(3)); !slices.Equal(got, []string{"again", "f"}) || timers.Next() != 0 || len(timers.items) > 0 {
		t.Errorf("got %v, and %v are left", got, timers.items)
	}
}

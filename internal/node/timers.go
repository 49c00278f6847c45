package node

import (
	"iter"
	"slices"
	"time"

	"example.com/relay/protocol"
)

// Timers is a queue of things that fall due. There is no cancelling: whoever takes an item
// checks that it still matters. Ties keep their order. Items are held by value, so adding one allocates nothing.
type Timers[T any] struct {
	heap  []timer[T] // Each has four children, which lie side by side in memory.
	added uint64
}

type timer[T any] struct {
	at     protocol.Instant
	number uint64
	item   T
}

func (t *timer[T]) before(other *timer[T]) bool {
	return t.at < other.at || t.at == other.at && t.number < other.number
}

// Add makes an item fall due at a time.
func (t *Timers[T]) Add(at protocol.Instant, item T) {
	t.added++
	next, i := timer[T]{at, t.added, item}, len(t.heap)
	t.heap = append(t.heap, next)
	for ; i > 0 && at < t.heap[(i-1)/4].at; i = (i - 1) / 4 {
		t.heap[i] = t.heap[(i-1)/4]
	}
	t.heap[i] = next
}

// Len is the number of items.
func (t *Timers[T]) Len() int { return len(t.heap) }

// Next is when the first item falls due, or zero.
func (t *Timers[T]) Next() protocol.Instant {
	if len(t.heap) == 0 {
		return 0
	}
	return t.heap[0].at
}

// NextThat is Next, once the first items that no longer matter have been dropped. It spares the node a wake-up for each of those.
func (t *Timers[T]) NextThat(matters func(T) bool) protocol.Instant {
	for len(t.heap) > 0 && !matters(t.heap[0].item) {
		t.take()
	}
	return t.Next()
}

// Due removes and yields each item that is due.
func (t *Timers[T]) Due(now protocol.Instant) iter.Seq[T] {
	return func(yield func(T) bool) {
		for len(t.heap) > 0 && t.heap[0].at <= now && yield(t.take()) {
		}
	}
}

// StepBack is the least by which a clock must go back for timers to need Rewind.
const StepBack = time.Second

// Rewind makes every item fall due so much sooner. It is for when the clock has gone back by that.
func (t *Timers[T]) Rewind(by time.Duration) {
	for i := range t.heap {
		t.heap[i].at = t.heap[i].at.Add(-by)
	}
}

func (t *Timers[T]) take() T {
	n := len(t.heap) - 1
	item, last, heap, i := t.heap[0].item, t.heap[n], t.heap[:n], 0
	for 4*i+1 < n {
		least := 4*i + 1
		for child := least + 1; child < min(4*i+5, n); child++ {
			if heap[child].before(&heap[least]) {
				least = child
			}
		}
		if last.before(&heap[least]) {
			break
		}
		heap[i], i = heap[least], least
	}
	t.heap[i] = last
	t.heap[n], t.heap = timer[T]{}, heap
	if cap(heap) > 1<<12 && n < cap(heap)/16 { // A burst has passed.
		t.heap = slices.Clone(heap)
	}
	return item
}

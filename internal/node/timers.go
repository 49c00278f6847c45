package node

import (
	"container/heap"
	"iter"
	"time"

	"example.com/relay/protocol"
)

// Timers is a queue of things that fall due. There is no cancelling: whoever
// takes an item checks that it still matters. Ties keep their order.
type Timers[T any] struct {
	// A batch's items fall due together, and so share one place in the heap.
	instants instantHeap
	items    map[protocol.Instant][]T
	count    int
}

// Add makes an item fall due at a time.
func (t *Timers[T]) Add(at protocol.Instant, item T) {
	if t.items == nil {
		t.items = map[protocol.Instant][]T{}
	}
	items := t.items[at]
	if len(items) == 0 {
		heap.Push(&t.instants, at)
	}
	t.items[at] = append(items, item)
	t.count++
}

// Len is the number of items.
func (t *Timers[T]) Len() int { return t.count }

// Next is when the first item falls due, or zero.
func (t *Timers[T]) Next() protocol.Instant {
	if len(t.instants) == 0 {
		return 0
	}
	return t.instants[0]
}

// Due removes and yields each item that is due.
func (t *Timers[T]) Due(now protocol.Instant) iter.Seq[T] {
	return func(yield func(T) bool) {
		for len(t.instants) > 0 && t.Next() <= now && yield(t.take()) {
		}
	}
}

// StepBack is the least by which a clock must go back for timers to need Rewind.
const StepBack = time.Second

// Rewind makes every item fall due so much sooner. It is for when the clock has gone back by that.
func (t *Timers[T]) Rewind(by time.Duration) {
	items := make(map[protocol.Instant][]T, len(t.items))
	for i, at := range t.instants {
		t.instants[i] = at.Add(-by)
		items[t.instants[i]] = t.items[at]
	}
	t.items = items
}

func (t *Timers[T]) take() T {
	at := t.Next()
	t.count--
	items := t.items[at]
	if len(items) > 1 {
		t.items[at] = items[1:]
	} else {
		delete(t.items, at)
		heap.Pop(&t.instants)
	}
	return items[0]
}

type instantHeap []protocol.Instant

func (h instantHeap) Len() int           { return len(h) }
func (h instantHeap) Less(i, j int) bool { return h[i] < h[j] }
func (h instantHeap) Swap(i, j int)      { h[i], h[j] = h[j], h[i] }
func (h *instantHeap) Push(x any)        { *h = append(*h, x.(protocol.Instant)) }

// Pop returns nothing, which spares an allocation: take has already read the instant.
func (h *instantHeap) Pop() any {
	*h = (*h)[:len(*h)-1]
	return nil
}

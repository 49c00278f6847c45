package node

import (
	"iter"
	"time"

	"example.com/relay/protocol"
)

// Delays is a queue of things that each wait for the same time. Unlike Timers, it survives a
// clock that is put back: an item that seems to have been added in the future is due at once.
type Delays[T any] struct {
	Wait  time.Duration
	items []delayed[T]
}

type delayed[T any] struct {
	added protocol.Instant
	item  T
}

// Add makes an item fall due after the wait.
func (d *Delays[T]) Add(now protocol.Instant, item T) {
	d.items = append(d.items, delayed[T]{now, item})
}

// Next is when the first item falls due, or zero.
func (d *Delays[T]) Next() protocol.Instant {
	if len(d.items) == 0 {
		return 0
	}
	return d.items[0].added.Add(d.Wait)
}

// Due removes and yields each item that is due.
func (d *Delays[T]) Due(now protocol.Instant) iter.Seq[T] {
	return func(yield func(T) bool) {
		for len(d.items) > 0 && (d.Next() <= now || d.items[0].added > now) {
			item := d.items[0].item
			d.items[0], d.items = delayed[T]{}, d.items[1:]
			if !yield(item) {
				return
			}
		}
	}
}

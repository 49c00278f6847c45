package node

import (
	"iter"
	"time"

	"example.com/relay/internal/flow"
	"example.com/relay/protocol"
)

// Delays is a queue of things that each wait for the same time. Unlike Timers, it survives a
// clock that is put back: an item that seems to have been added in the future is due at once.
type Delays[T any] struct {
	Wait  time.Duration
	items flow.Ring[delayed[T]]
}

type delayed[T any] struct {
	added protocol.Instant
	item  T
}

// Add makes an item fall due after the wait.
func (d *Delays[T]) Add(now protocol.Instant, item T) {
	d.items.Push(delayed[T]{now, item})
}

// Len is the number of items.
func (d *Delays[T]) Len() int { return d.items.Len() }

// Next is when the first item falls due, or zero.
func (d *Delays[T]) Next() protocol.Instant {
	if d.items.Len() == 0 {
		return 0
	}
	return d.items.At(0).added.Add(d.Wait)
}

// NextThat is as for Timers.
func (d *Delays[T]) NextThat(matters func(T) bool) protocol.Instant {
	for d.items.Len() > 0 && !matters(d.items.At(0).item) {
		d.items.Pop()
	}
	return d.Next()
}

// Due removes and yields each item that is due.
func (d *Delays[T]) Due(now protocol.Instant) iter.Seq[T] {
	return func(yield func(T) bool) {
		for d.items.Len() > 0 && (d.Next() <= now || d.items.At(0).added > now) && yield(d.items.Pop().item) {
		}
	}
}

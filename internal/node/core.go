// Package node is the frame that every kind of node is built in: a Core that
// decides, and a Shell that does the I/O.
package node

import (
	"container/heap"

	"example.com/relay/internal/link"
	"example.com/relay/internal/protocol"
	"example.com/relay/internal/wire"
)

// A Core is a node's state machine. It reads no clock, opens no socket and
// starts no goroutine, so the same inputs always give the same Effects.
//
// It is driven in rounds: a Step for each input that is waiting, then Ready.
// The first round may have no inputs. Work that gains from batching belongs in Ready.
type Core interface {
	// Step takes one input: a message or a Down from the named member, or,
	// with from empty, a Tick, a Job's result or something posted locally.
	Step(now protocol.Instant, from string, input any)
	// Ready fires the timers that are due, and returns what the round asks for.
	// The slices in it are valid until the next call of either method.
	Ready(now protocol.Instant) Effects
}

// Down says that messages to or from a member may have been lost.
type Down = link.Down

// Tick is an input that comes at a steady pace, whatever the wall clock does.
type Tick struct{}

// Effects is what a round asks of the shell.
type Effects struct {
	Send   []Envelope
	Jobs   []Job
	Notify []any            // For the node's own front end, such as a wallet's API.
	Wake   protocol.Instant // When to run a round even if no input comes. Zero for never.
}

// An Envelope is a message to a member. The message must not change afterwards.
type Envelope struct {
	To      string
	Message wire.Value
	Lazy    bool // It may wait a little for company.
}

// A Job is slow work, such as a sync, to be done beside the core. Its result,
// unless nil, comes back as an input; an error stops the node. A core holds
// back whatever depends on a sync until then. Jobs may run in any order.
type Job func() (result any, err error)

// An Outbox gathers a round's effects.
type Outbox struct{ effects Effects }

// Send sends a message at the end of the round.
func (o *Outbox) Send(to string, m wire.Value) {
	o.effects.Send = append(o.effects.Send, Envelope{To: to, Message: m})
}

// SendLazily sends a message that nobody is waiting for.
func (o *Outbox) SendLazily(to string, m wire.Value) {
	o.effects.Send = append(o.effects.Send, Envelope{To: to, Message: m, Lazy: true})
}

// Do starts a job at the end of the round.
func (o *Outbox) Do(job Job) { o.effects.Jobs = append(o.effects.Jobs, job) }

// Notify passes news to the node's front end.
func (o *Outbox) Notify(news any) { o.effects.Notify = append(o.effects.Notify, news) }

// WakeAt asks for a round no later than t, unless t is zero. It lasts one round.
func (o *Outbox) WakeAt(t protocol.Instant) {
	if t != 0 && (o.effects.Wake == 0 || t < o.effects.Wake) {
		o.effects.Wake = t
	}
}

// Take returns the round's effects, and starts on the next.
func (o *Outbox) Take() Effects {
	e := o.effects
	o.effects = Effects{Send: e.Send[:0], Jobs: e.Jobs[:0], Notify: e.Notify[:0]}
	return e
}

// Timers is a queue of things that fall due. There is no cancelling: whoever
// takes an item checks that it still matters. Ties keep their order.
type Timers[T any] struct {
	queue timerHeap[T]
	added uint64
}

type timer[T any] struct {
	at    protocol.Instant
	order uint64
	item  T
}

// Add makes an item fall due at a time.
func (t *Timers[T]) Add(at protocol.Instant, item T) {
	t.added++
	t.queue = append(t.queue, timer[T]{at, t.added, item})
	heap.Fix(&t.queue, len(t.queue)-1)
}

// Next is when the first item falls due, or zero.
func (t *Timers[T]) Next() protocol.Instant {
	if len(t.queue) == 0 {
		return 0
	}
	return t.queue[0].at
}

// Due removes and yields each item that is due.
func (t *Timers[T]) Due(now protocol.Instant) func(yield func(T) bool) {
	return func(yield func(T) bool) {
		for len(t.queue) > 0 && t.queue[0].at <= now {
			item := t.queue[0].item
			heap.Pop(&t.queue)
			if !yield(item) {
				return
			}
		}
	}
}

type timerHeap[T any] []timer[T]

func (h timerHeap[T]) Len() int      { return len(h) }
func (h timerHeap[T]) Swap(i, j int) { h[i], h[j] = h[j], h[i] }
func (h *timerHeap[T]) Push(x any)   { *h = append(*h, x.(timer[T])) }

func (h timerHeap[T]) Less(i, j int) bool {
	return h[i].at < h[j].at || h[i].at == h[j].at && h[i].order < h[j].order
}

// Pop returns nothing, which spares an allocation: Due has already read the item.
func (h *timerHeap[T]) Pop() any {
	last := len(*h) - 1
	(*h)[last], *h = timer[T]{}, (*h)[:last]
	return nil
}

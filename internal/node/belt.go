package node

import (
	"sync"
	"sync/atomic"
)

// busy says that the process's core has much to do, and that it has threads to spare.
var busy atomic.Bool

// SetBusy says whether belts run beside their cores. A shell does that by itself. The simulator does, to show that it changes nothing.
func SetBusy(is bool) { busy.Store(is) }

// Busy reports whether they do. It may change how a core comes by a result, and never the result.
func Busy() bool { return busy.Load() }

// A Belt takes work that decides nothing, such as sealing or encoding, off a core's thread. Items are done one at a time, in order:
// beside the core while that is busy, and otherwise at once. So from a Put to the next Wait, the core must leave alone whatever
// Do writes, and change nothing that it reads. The outcome is then the same either way, and the core stays deterministic.
type Belt[T any] struct {
	Do func(*T)
	// Load is how many items are worth waking a thread for: about a tenth of a millisecond's work.
	Load int

	loading []T
	moving  bool // Some have been handed over since the last Wait.
	worker  sync.WaitGroup

	mu      sync.Mutex
	loads   [][]T
	spare   [][]T
	working bool
}

// Put adds an item, which it copies.
func (b *Belt[T]) Put(item *T) {
	b.loading = append(b.loading, *item)
	switch {
	case !b.moving && !busy.Load():
		b.loading = b.do(b.loading)
	case len(b.loading) >= b.Load:
		b.handOver()
	}
}

// Wait returns once every item is done.
func (b *Belt[T]) Wait() {
	if b.moving {
		b.worker.Wait()
		b.moving = false
	}
	b.loading = b.do(b.loading)
}

// do returns the items' space.
func (b *Belt[T]) do(items []T) []T {
	for i := range items {
		b.Do(&items[i])
	}
	clear(items)
	return items[:0]
}

func (b *Belt[T]) handOver() {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.loads, b.loading, b.moving = append(b.loads, b.loading), nil, true
	if last := len(b.spare) - 1; last >= 0 {
		b.loading, b.spare = b.spare[last], b.spare[:last]
	}
	if !b.working {
		b.working = true
		b.worker.Go(b.work)
	}
}

func (b *Belt[T]) work() {
	b.mu.Lock()
	defer b.mu.Unlock()
	for len(b.loads) > 0 {
		load := b.loads[0]
		b.loads = b.loads[1:]
		b.mu.Unlock()
		load = b.do(load)
		b.mu.Lock()
		b.spare = append(b.spare, load)
	}
	b.working = false
}

// Package flow shares a node among those who use it, so that whoever sends a
// lot slows only itself. A Queue shares time, a Room shares space, and a Limit
// caps a rate. Each knows its users by name, and forgets one that has gone idle.
//
// Nothing here reads a clock or depends on a map's order, so cores may use it.
// Nothing here is safe for concurrent use.
package flow

import (
	"container/heap"
	"fmt"
	"iter"
	"slices"
)

// Urgent, as a name in a path, gets urgentShare times the share of its
// siblings. It is the lane for work that saves money. It has no absolute
// priority, because anyone can send work that only looks as if it did.
const Urgent = "!urgent"

const urgentShare = 8

// A Queue is a fair queue. Each item has a cost, in any one unit, and a path
// that says who is charged for it, such as a caller and then one of its accounts.
// At each level of the paths, the names that have items waiting are served equal
// costs, and one that has been idle is served next. Items with the same path keep
// their order. No path may be a prefix of another.
//
// This is start-time fair queueing (Goyal, Vin and Cheng). Unlike deficit round
// robin, it does not make a light sender wait for a whole round of heavy ones.
// The zero value is an empty queue. It has no bound: callers check Cost first.
type Queue[T any] struct{ root class[T] }

// A class is all that is under one path.
type class[T any] struct {
	name      string
	turn      int64  // The virtual time at which it is next served, on its parent's clock.
	ticket    uint64 // Breaks ties, in order of arrival.
	index     int    // In its parent's order.
	len, cost int    // Of all that is waiting.

	items []entry[T] // Only at the end of a path.

	children map[string]*class[T]
	order    byTurn[T] // An idle child stays until its turn comes, so that pausing cancels no debt.
	busy     int       // Children with items waiting.
	clock    int64
	tickets  uint64
}

type entry[T any] struct {
	item T
	cost int
}

// Push adds an item.
func (q *Queue[T]) Push(item T, cost int, path ...string) {
	cost = max(cost, 1)
	c := q.grow(1, cost, path)
	c.items = append(c.items, entry[T]{item, cost})
}

// grow counts some more items along a path, and returns its end.
func (q *Queue[T]) grow(items, cost int, path []string) *class[T] {
	c := &q.root
	c.len, c.cost = c.len+items, c.cost+cost
	for _, name := range path {
		parent := c
		c = parent.child(name)
		if c.len == 0 {
			parent.busy++
		}
		c.len, c.cost = c.len+items, c.cost+cost
	}
	if c.children != nil {
		panic("flow: a path is a prefix of another")
	}
	return c
}

// Pop takes the item whose turn it is, and charges its path.
func (q *Queue[T]) Pop() (item T, ok bool) {
	if q.root.len == 0 {
		return item, false
	}
	return q.root.pop().item, true
}

// First returns a path's first item. There must be one.
func (q *Queue[T]) First(path ...string) T { return q.find(path).items[0].item }

// Take takes that item out of turn, and charges nobody.
func (q *Queue[T]) Take(path ...string) T {
	end := q.find(path)
	e := end.items[0]
	end.items[0], end.items = entry[T]{}, end.items[1:]
	q.shrink(1, e.cost, path)
	end.len, end.cost = end.len-1, end.cost-e.cost
	return e.item
}

// Round pops items until each name at the first level has had a quantum of cost,
// or has none left. An item that costs more than that is paid for by sitting out later rounds.
func (q *Queue[T]) Round(quantum int) iter.Seq[T] {
	return func(yield func(T) bool) {
		if q.root.len == 0 {
			return
		}
		end := max(q.root.clock, q.root.next().turn) + int64(quantum)*urgentShare
		for q.root.len > 0 && q.root.next().turn < end && yield(q.root.pop().item) {
		}
	}
}

// Serve pops items in turn, and passes over any path whose first item is not ready.
// That path keeps its items, and earns nothing by waiting. The loop must not push.
func (q *Queue[T]) Serve(ready func(T) bool) iter.Seq[T] {
	return func(yield func(T) bool) {
		var passed []aside[T]
		var path []string
		for q.root.len > 0 {
			c := &q.root
			for path = path[:0]; c.children != nil; path = append(path, c.name) {
				c = c.next()
			}
			if !ready(c.items[0].item) {
				passed = append(passed, aside[T]{slices.Clone(path), c.items, c.cost})
				q.Drop(path...)
			} else if !yield(q.root.pop().item) {
				break
			}
		}
		for _, a := range passed {
			q.grow(len(a.items), a.cost, a.path).items = a.items
		}
	}
}

// An aside is the items of a path that Serve has passed over.
type aside[T any] struct {
	path  []string
	items []entry[T]
	cost  int
}

// Charge adds a cost that was not known when an item was pushed.
func (q *Queue[T]) Charge(cost int, path ...string) {
	c := &q.root
	for _, name := range path {
		child := c.child(name)
		c.charge(child, cost)
		c = child
	}
}

// Drop discards the items under a path.
func (q *Queue[T]) Drop(path ...string) {
	dropped := q.find(path)
	if dropped == nil || dropped.len == 0 {
		return
	}
	q.shrink(dropped.len, dropped.cost, path)
	*dropped = class[T]{name: dropped.name, turn: dropped.turn, ticket: dropped.ticket, index: dropped.index}
}

// shrink counts some fewer items along a path, short of its end.
func (q *Queue[T]) shrink(n, cost int, path []string) {
	c := &q.root
	for _, name := range path {
		c.len, c.cost = c.len-n, c.cost-cost
		if c.children[name].len == n {
			c.busy--
		}
		c = c.children[name]
	}
}

// Len is the number of items waiting under a path, or in all.
func (q *Queue[T]) Len(path ...string) int {
	if c := q.find(path); c != nil {
		return c.len
	}
	return 0
}

// Cost is the cost of the items waiting under a path, or in all.
func (q *Queue[T]) Cost(path ...string) int {
	if c := q.find(path); c != nil {
		return c.cost
	}
	return 0
}

func (q *Queue[T]) find(path []string) *class[T] {
	c := &q.root
	for i := 0; c != nil && i < len(path); i++ {
		c = c.children[path[i]]
	}
	return c
}

func (c *class[T]) child(name string) *class[T] {
	if child := c.children[name]; child != nil {
		return child
	}
	if len(c.items) > 0 {
		panic(fmt.Sprintf("flow: the path that ends in %q is a prefix of another", c.name))
	}
	if c.children == nil {
		c.children = map[string]*class[T]{}
	}
	c.tickets++
	child := &class[T]{name: name, turn: c.clock, ticket: c.tickets}
	c.children[name] = child
	heap.Push(&c.order, child)
	return child
}

// next returns the busy child whose turn it is, and forgets the idle ones before it.
func (c *class[T]) next() *class[T] {
	for c.order[0].len == 0 {
		delete(c.children, heap.Pop(&c.order).(*class[T]).name)
	}
	return c.order[0]
}

func (c *class[T]) pop() (e entry[T]) {
	if c.children == nil {
		e, c.items[0] = c.items[0], e
		c.items = c.items[1:]
	} else {
		child := c.next()
		c.clock = max(c.clock, child.turn)
		e = child.pop()
		c.charge(child, e.cost)
		if child.len == 0 {
			c.busy--
		}
	}
	c.len, c.cost = c.len-1, c.cost-e.cost
	return e
}

// charge puts a child's turn back. The clock moves too, by each busy child's part
// of the cost: otherwise a stream of new names would all come before the rest.
func (c *class[T]) charge(child *class[T], cost int) {
	span := int64(cost)
	if child.name != Urgent {
		span *= urgentShare
	}
	child.turn += span
	c.clock += (span + int64(c.busy)) / int64(c.busy+1)
	c.tickets++
	child.ticket = c.tickets
	heap.Fix(&c.order, child.index)
}

type byTurn[T any] []*class[T]

func (h byTurn[T]) Len() int { return len(h) }

func (h byTurn[T]) Less(i, j int) bool {
	return h[i].turn < h[j].turn || h[i].turn == h[j].turn && h[i].ticket < h[j].ticket
}

func (h byTurn[T]) Swap(i, j int) {
	h[i], h[j] = h[j], h[i]
	h[i].index, h[j].index = i, j
}

func (h *byTurn[T]) Push(c any) {
	c.(*class[T]).index = len(*h)
	*h = append(*h, c.(*class[T]))
}

func (h *byTurn[T]) Pop() any {
	last := len(*h) - 1
	c := (*h)[last]
	(*h)[last], *h = nil, (*h)[:last]
	return c
}

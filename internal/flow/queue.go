// Package flow shares a node among those who use it, so that whoever sends a
// lot slows only itself. A Queue shares time, a Room shares space, and a Limit
// caps a rate. Each knows its users by name, and forgets one that has gone idle.
//
// Nothing here reads a clock or depends on a map's order, so cores may use it.
// Nothing here is safe for concurrent use.
package flow

import (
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
type Queue[T any] struct {
	root   class[T]
	spares spares[class[T]]
}

// A class is all that is under one path.
type class[T any] struct {
	name      string
	turn      int64  // The virtual time at which it is next served, on its parent's clock.
	ticket    uint64 // Breaks ties, in order of arrival.
	index     int    // In its parent's order.
	len, cost int    // Of all that is waiting.

	items Ring[entry[T]] // Only at the end of a path.

	inner    bool // Some path goes on from here.
	children names[class[T]]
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
	q.grow(1, cost, path).items.Push(entry[T]{item, cost})
}

// PushFront adds an item ahead of its path's others. It is for what is left of one that was popped.
func (q *Queue[T]) PushFront(item T, cost int, path ...string) {
	cost = max(cost, 1)
	q.grow(1, cost, path).items.PushFront(entry[T]{item, cost})
}

// grow counts some more items along a path, and returns its end.
func (q *Queue[T]) grow(items, cost int, path []string) *class[T] {
	c := &q.root
	c.len, c.cost = c.len+items, c.cost+cost
	for _, name := range path {
		parent := c
		c = q.child(parent, name)
		if c.len == 0 {
			parent.busy++
		}
		c.len, c.cost = c.len+items, c.cost+cost
	}
	if c.inner {
		panic("flow: a path is a prefix of another")
	}
	return c
}

// Pop takes the item whose turn it is, and charges its path.
func (q *Queue[T]) Pop() (item T, ok bool) {
	if q.root.len == 0 {
		return item, false
	}
	return q.pop(&q.root).item, true
}

// First returns a path's first item. There must be one.
func (q *Queue[T]) First(path ...string) T { return q.find(path).items.At(0).item }

// Take takes that item out of turn, and charges nobody.
func (q *Queue[T]) Take(path ...string) T {
	end := q.find(path)
	e := end.items.Pop()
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
		end := max(q.root.clock, q.next(&q.root).turn) + int64(quantum)*urgentShare
		for q.root.len > 0 && q.next(&q.root).turn < end && yield(q.pop(&q.root).item) {
		}
	}
}

// Serve pops items in turn, and passes over any path whose first item is not ready.
// That path keeps its items, and earns nothing by waiting. The loop must not push.
func (q *Queue[T]) Serve(ready func(T) bool) iter.Seq[T] {
	return func(yield func(T) bool) {
		var passed []aside[T]
		path := make([]string, 0, 4)
		for q.root.len > 0 {
			c := &q.root
			for path = path[:0]; c.inner; path = append(path, c.name) {
				c = q.next(c)
			}
			if !ready(c.items.At(0).item) {
				passed = append(passed, aside[T]{slices.Clone(path), c.items, c.cost})
				q.Drop(path...)
			} else if !yield(q.pop(&q.root).item) {
				break
			}
		}
		for _, a := range passed {
			q.grow(a.items.Len(), a.cost, a.path).items = a.items
		}
	}
}

// An aside is the items of a path that Serve has passed over.
type aside[T any] struct {
	path  []string
	items Ring[entry[T]]
	cost  int
}

// Charge adds a cost that was not known when an item was pushed.
func (q *Queue[T]) Charge(cost int, path ...string) {
	c := &q.root
	for _, name := range path {
		child := q.child(c, name)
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
		child := c.children.get(name)
		if child.len == n {
			c.busy--
		}
		c = child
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
		c = c.children.get(path[i])
	}
	return c
}

func (q *Queue[T]) child(c *class[T], name string) *class[T] {
	if child := c.children.get(name); child != nil {
		return child
	}
	if c.items.Len() > 0 {
		panic(fmt.Sprintf("flow: the path that ends in %q is a prefix of another", c.name))
	}
	c.inner = true
	c.tickets++
	child := q.spares.get()
	child.name, child.turn, child.ticket, child.index = name, c.clock, c.tickets, len(c.order)
	c.children.add(name, child)
	c.order = append(c.order, child)
	c.order.fix(child)
	return child
}

// next returns the busy child whose turn it is, and forgets the idle ones before it.
func (q *Queue[T]) next(c *class[T]) *class[T] {
	for c.order[0].len == 0 {
		idle := c.order.pop()
		c.children.remove(idle.name)
		q.recycle(idle)
	}
	return c.order[0]
}

// recycle keeps an idle class, and those within it, for names that are yet to come. One that has been large is left to the collector.
func (q *Queue[T]) recycle(c *class[T]) {
	if cap(c.order) > maxSpares || len(c.items.slots) > maxSpares {
		return
	}
	for _, child := range c.order {
		q.recycle(child)
	}
	clear(c.order)
	clear(c.children.few)
	clear(c.children.more)
	*c = class[T]{items: c.items, order: c.order[:0], children: names[class[T]]{c.children.few[:0], c.children.more}}
	q.spares.put(c)
}

func (q *Queue[T]) pop(c *class[T]) (e entry[T]) {
	if !c.inner {
		e = c.items.Pop()
	} else {
		child := q.next(c)
		c.clock = max(c.clock, child.turn)
		e = q.pop(child)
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
	c.order.fix(child)
}

func (c *class[T]) before(other *class[T]) bool {
	return c.turn < other.turn || c.turn == other.turn && c.ticket < other.ticket
}

// byTurn is a binary heap.
type byTurn[T any] []*class[T]

// fix moves a class to its place.
func (h byTurn[T]) fix(c *class[T]) {
	i := c.index
	move := func(from int) { h[i], h[from].index, i = h[from], i, from }
	for i > 0 && c.before(h[(i-1)/2]) {
		move((i - 1) / 2)
	}
	for child := 2*i + 1; child < len(h); child = 2*i + 1 {
		if child+1 < len(h) && h[child+1].before(h[child]) {
			child++
		}
		if c.before(h[child]) {
			break
		}
		move(child)
	}
	h[i], c.index = c, i
}

func (h *byTurn[T]) pop() *class[T] {
	n := len(*h) - 1
	first, last := (*h)[0], (*h)[n]
	(*h)[n], *h = nil, (*h)[:n]
	if n > 0 {
		last.index = 0
		h.fix(last)
	}
	return first
}

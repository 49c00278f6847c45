package book

import (
	"cmp"
	"container/heap"

	"example.com/relay/protocol"
)

// A queue has the held escrows of one mode by when they are due: at their expiry, or at their deadline. Nearly all settle long before
// that, and only a leader asks. So they are put in order only once the soonest may be due, and those that have settled by then never are.
type queue struct {
	mode    protocol.Mode
	sorted  byDue
	through uint64           // The cursor up to which they have been sorted.
	soonest protocol.Instant // None of the rest is due before this. Zero if there are none.
	rest    int
}

func (h *Held) due() protocol.Instant { return cmp.Or(h.Expiry, h.Terms.Deadline) }

func (q *queue) add(h *Held) {
	q.rest++
	q.soonest = min(cmp.Or(q.soonest, h.due()), h.due())
}

func (q *queue) remove(h *Held) {
	if h.place > 0 {
		heap.Remove(&q.sorted, h.place-1)
	} else if h.Cursor > q.through {
		if q.rest--; q.rest == 0 {
			q.soonest = 0
		}
	}
}

// next is when take may next return something, or zero.
func (q *queue) next() protocol.Instant {
	if len(q.sorted) == 0 {
		return q.soonest
	}
	return min(cmp.Or(q.soonest, protocol.Never), q.sorted[0].due())
}

// take returns an escrow that is due, or nil. It returns each only once.
func (q *queue) take(all *escrows, now protocol.Instant) *Held {
	if q.soonest != 0 && q.soonest <= now {
		q.sort(all)
	}
	if len(q.sorted) == 0 || q.sorted[0].due() > now {
		return nil
	}
	h := heap.Pop(&q.sorted).(*Held)
	h.lent = true
	return h
}

func (q *queue) sort(all *escrows) {
	for _, e := range all.from(q.through + 1) {
		if q.through = e.cursor; e.Held != nil && e.Terms.Mode == q.mode && e.place == 0 {
			heap.Push(&q.sorted, e.Held)
		}
	}
	q.soonest, q.rest = 0, 0
}

// reset forgets which escrows take has returned.
func (q *queue) reset(all *escrows) {
	q.through = 0
	q.sort(all)
}

// NextExpiry is when Expired may next return something, or zero.
func (b *Book) NextExpiry() protocol.Instant { return b.escrows.expiries.next() }

// HoldsOnlyAtomic reports whether some escrows wait for verdicts, and none can be claimed or put back.
func (b *Book) HoldsOnlyAtomic() bool {
	return b.escrows.byPayment.len > 0 && b.NextExpiry() == 0 && !b.Reconciling()
}

// Expired returns a universal escrow that is still held past its expiry, or nil.
// It returns each only once. Anyone's HandBack will refund it.
func (b *Book) Expired(now protocol.Instant) *Held {
	return b.escrows.expiries.take(&b.escrows, now)
}

// ResetExpired forgets which escrows Expired has returned.
func (b *Book) ResetExpired() { b.escrows.expiries.reset(&b.escrows) }

// NextOverdue is when Overdue may next return something, or zero.
func (b *Book) NextOverdue() protocol.Instant { return b.escrows.deadlines.next() }

// Overdue returns an atomic escrow that is still held past its deadline, or nil. It returns each one once.
func (b *Book) Overdue(now protocol.Instant) *Held {
	return b.escrows.deadlines.take(&b.escrows, now)
}

// ResetOverdue forgets which escrows Overdue has returned.
func (b *Book) ResetOverdue() { b.escrows.deadlines.reset(&b.escrows) }

// byDue is a heap. Ties go by cursor, so that the order does not depend on how the heap was built.
type byDue []*Held

func (q byDue) Len() int { return len(q) }

func (q byDue) Less(i, j int) bool {
	return q[i].due() < q[j].due() || q[i].due() == q[j].due() && q[i].Cursor < q[j].Cursor
}

func (q byDue) Swap(i, j int) {
	q[i], q[j] = q[j], q[i]
	q[i].place, q[j].place = i+1, j+1
}

func (q *byDue) Push(x any) {
	h := x.(*Held)
	*q = append(*q, h)
	h.place = len(*q)
}

func (q *byDue) Pop() any {
	last := len(*q) - 1
	h := (*q)[last]
	(*q)[last], *q, h.place = nil, (*q)[:last], 0
	return h
}

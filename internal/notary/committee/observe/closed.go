package observe

import (
	"example.com/relay/internal/notary/committee/tally"
	"example.com/relay/internal/notary/store"
	"example.com/relay/protocol"
)

// This file is the observer's part in closing the past.

// Close ends the member's voting on the deadlines up to an instant, for this life. It reports whether the log has
// every yes of the member's among those, and no answer that came in time for one still waits to be checked.
func (o *Observer) Close(until protocol.Instant) bool {
	o.closing = max(o.closing, until)
	for _, sub := range o.timely {
		for ; sub != nil; sub = sub.next {
			if sub.deadline() <= until {
				return false
			}
		}
	}
	for p := range o.payments.all() {
		if p.stage < Counted && p.finding == tally.Accepted && p.deadline <= until {
			return false
		}
	}
	return true
}

// mayVote reports whether a deadline is beyond all that the log has closed, and that the member has in any life.
func (o *Observer) mayVote(deadline protocol.Instant) bool {
	closed := max(o.closing, o.member.Count.Closed, o.member.Count.Stances[o.member.Place].Close)
	return closed == 0 || deadline > closed
}

// Closed drops the payments that the log has just aborted by closing their deadlines. Whoever waits for one asks again.
func (o *Observer) Closed() {
	var closed []*Payment
	for p := range o.payments.all() {
		if p.stage != Filed && o.member.Count.IsClosed(p.deadline) {
			closed = append(closed, p)
		}
	}
	var rows []store.Change
	for _, p := range inOrder(closed) {
		rows = o.file(rows, p)
		o.forget(p)
	}
	o.member.Disk.Write(rows...)
}

// decided reports whether the count has reached a payment's verdict. It may read the disk.
func (o *Observer) decided(p *Payment) bool {
	count, deadline := o.member.Count, p.deadline
	return count.IsClosed(deadline) || o.member.Archive.Holds(p.id, deadline, count.Pages)
}

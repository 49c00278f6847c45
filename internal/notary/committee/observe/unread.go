package observe

import (
	"time"

	"example.com/relay/protocol"
)

// lookAgain is how often a payment past its deadline looks whether it must still wait for an unread Submit.
const lookAgain = 10 * time.Millisecond

// Unread is the Submits that have reached a notary, and wait for their senders' turns. The links' windows bound them.
// One holds back the lapse of only the payments that it names, so a flood of them delays nobody else's refund.
type Unread struct {
	arrivals map[*protocol.Submit]protocol.Instant
	unlisted map[*protocol.Submit]bool // Those whose payments are not in timely. Most are read before any deadline asks.
	timely   map[mention]int
}

// A mention tells payments apart without the hashing that their IDs would take, which must wait for the sender's turn.
type mention struct {
	deadline protocol.Instant
	details  protocol.Hash
}

// NewUnread returns an empty set.
func NewUnread() Unread {
	return Unread{map[*protocol.Submit]protocol.Instant{}, map[*protocol.Submit]bool{}, map[mention]int{}}
}

// Add notes when a Submit arrived.
func (u Unread) Add(m *protocol.Submit, at protocol.Instant) {
	if len(m.Lines) <= protocol.MaxAnswers {
		u.arrivals[m], u.unlisted[m] = at, true
	}
}

// Remove forgets a Submit that has been taken, or lost.
func (u Unread) Remove(m *protocol.Submit) {
	if at, ok := u.arrivals[m]; ok && !u.unlisted[m] {
		u.count(m, at, -1)
	}
	delete(u.arrivals, m)
	delete(u.unlisted, m)
}

func (u Unread) count(m *protocol.Submit, at protocol.Instant, n int) {
	for i := range m.Lines {
		if line := &m.Lines[i]; at <= line.Deadline {
			key := mention{line.Deadline, line.Details}
			u.timely[key] += n
			if u.timely[key] == 0 {
				delete(u.timely, key)
			}
		}
	}
}

// Late counts the answers in the Submits that came before some time.
func (u Unread) Late(before protocol.Instant) (answers int) {
	for m, at := range u.arrivals {
		if at < before {
			answers += len(m.Lines)
		}
	}
	return answers
}

// arrival is when a Submit that is being taken now arrived.
func (u Unread) arrival(m *protocol.Submit, now protocol.Instant) protocol.Instant {
	if at, ok := u.arrivals[m]; ok {
		return at
	}
	return now
}

// names reports whether a Submit that came by a payment's deadline may hold its answer.
func (u Unread) names(p *Payment) bool {
	for m := range u.unlisted {
		u.count(m, u.arrivals[m], 1)
		delete(u.unlisted, m)
	}
	return u.timely[mention{p.deadline, p.terms().Details}] > 0
}

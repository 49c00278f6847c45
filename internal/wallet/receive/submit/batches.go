package submit

import (
	"slices"
	"time"

	"example.com/relay/internal/flow"
	"example.com/relay/protocol"
)

const (
	// LongestGap is how far a wallet may be ahead of the notaries' limits, and still go on answering.
	LongestGap = 30 * time.Millisecond
	// lateMargin allows for an answer's way to the farthest member, and for that member's clock.
	lateMargin = 500 * time.Millisecond
	// mostGathered is more than the busiest wallet has in a beat. A burst that waited would leave the notaries idle, and then come all at once.
	mostGathered = 8 * protocol.MaxAnswers
)

// batches gathers answers until the next beat, and they are then signed. Each batch costs every notary a signature to check, and the log and
// each ledger a seal to keep. All wallets' beats have the same phase, so that a notary gets their batches together.
//
// Members vote for a whole batch or not at all. So an answer that one of them may already have observed
// otherwise is kept out of the fast batches, or its sender could spoil them for everyone else.
type batches struct {
	queues  []*queue
	added   uint64 // Counts the answers, and so is the serial of the latest.
	waiters []waiter
	beat    protocol.Beat
	hurry   flow.Hurry
	idle    bool // The machine has CPU to spare for an extra batch.
}

// A queue is the answers for one committee, under one of our keys.
type queue struct {
	committee  protocol.CommitteeID
	key        protocol.PublicKey
	fast, slow []protocol.Response
	before     uint64           // How many had been added before the first of the fast ones,
	since      protocol.Instant // and when that was.
	hurried    protocol.Instant // When they leave for one that is overdue, or Never.
	pressed    bool             // One of those is too near its deadline to wait.
}

// A waiter waits for so many answers to have left.
type waiter struct {
	sent  Sent
	added uint64
}

func (b *batches) await(sent Sent) { b.waiters = append(b.waiters, waiter{sent, b.added}) }

// left is the serial up to which all answers have been flushed. It must follow a flush.
func (b *batches) left() uint64 {
	left := b.added
	for _, q := range b.queues {
		if len(q.fast) > 0 {
			left = min(left, q.before)
		}
	}
	return left
}

// passed returns the waiters whose answers have all been flushed, and forgets them.
func (b *batches) passed() []waiter {
	left, n := b.left(), 0
	for n < len(b.waiters) && b.waiters[n].added <= left {
		n++
	}
	passed := b.waiters[:n]
	b.waiters = b.waiters[n:]
	return passed
}

// add reports whether it is time for a flush, though the round has yet to end.
func (b *batches) add(now protocol.Instant, answer *protocol.Response, repeat bool) (full bool) {
	terms := &answer.Terms
	i := slices.IndexFunc(b.queues, func(q *queue) bool { return q.committee == terms.Committee && q.key == terms.Signer() })
	if i < 0 {
		i = len(b.queues)
		b.queues = append(b.queues, &queue{committee: terms.Committee, key: terms.Signer()})
	}
	q := b.queues[i]
	if repeat || terms.Deadline.Sub(now) < lateMargin {
		b.added++
		q.slow = append(q.slow, *answer)
		return len(q.slow) >= mostGathered
	}
	if len(q.fast) == 0 {
		q.before, q.since, q.pressed, q.hurried = b.added, now, false, protocol.Never
	}
	if due := b.hurry.Due(now, terms.Deadline); b.idle {
		q.hurried = min(q.hurried, due)
	}
	q.pressed = q.pressed || terms.Deadline.Sub(b.beat.Next(now)) < lateMargin
	b.added++
	q.fast = append(q.fast, *answer)
	return len(q.fast) >= mostGathered
}

// flush sends the batches that are due, and returns when the next will be, or zero. Late answers and repeats never wait.
// The answers are only lent to send.
func (b *batches) flush(now protocol.Instant, send func(answers []protocol.Response, fast bool)) (wake protocol.Instant) {
	for _, q := range b.queues {
		switch due := min(b.beat.Next(min(q.since, now)), q.hurried); {
		case len(q.fast) == 0:
		case due <= now || q.pressed || len(q.fast) >= mostGathered:
			for some := range slices.Chunk(q.fast, protocol.MaxAnswers) {
				send(some, true)
			}
			q.fast = emptied(q.fast)
		case wake == 0 || due < wake:
			wake = due
		}
		for some := range slices.Chunk(q.slow, protocol.MaxAnswers) {
			send(some, false)
		}
		q.slow = emptied(q.slow)
	}
	return wake
}

// emptied keeps a list's room for the next round. In a burst, to grow it afresh costs more than to sign it.
func emptied(answers []protocol.Response) []protocol.Response {
	clear(answers)
	return answers[:0]
}

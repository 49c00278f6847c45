package receive

import (
	"slices"
	"time"

	"example.com/relay/internal/flow"
	"example.com/relay/protocol"
)

const (
	// Each batch costs every notary a signature to check, and the log and each ledger a seal
	// to keep. So a wallet with busyRate answers a second leaves longestGap between batches.
	longestGap = 30 * time.Millisecond
	busyRate   = 200
	// lateMargin allows for an answer's way to the farthest member, and for that member's clock.
	lateMargin = 500 * time.Millisecond
	// answeredKept is several seconds of the most that notaries take from one wallet.
	answeredKept = 1 << 16
	// Members take turns of carrierTurn at being the carrier, since one member's share of the log would
	// not hold every seal. All wallets name the same one, so that the seals go in few entries.
	carrierTurn = 250 * time.Millisecond
)

// batches gathers atomic answers until they are signed.
//
// Members vote for a whole batch or not at all. So an answer that one of them may already have observed
// otherwise is kept out of the fast batches, or its sender could spoil them for everyone else.
type batches struct {
	queues   []*queue
	waiters  []waiter
	strain   time.Duration
	answered flow.Recent[protocol.PaymentID, bool] // A sender can have the same terms offered again.
}

// A queue is the answers for one committee, under one of our keys.
type queue struct {
	committee  protocol.CommitteeID
	key        protocol.PublicKey
	fast, slow []protocol.Response
	batcher    flow.Batcher
	left       int // How many times the fast ones have.
}

// A waiter waits for each of some queues to have left once more than it had.
type waiter struct {
	sent Sent
	left map[*queue]int
}

func (b *batches) await(sent Sent) {
	w := waiter{sent, map[*queue]int{}}
	for _, q := range b.queues {
		if len(q.fast) > 0 {
			w.left[q] = q.left
		}
	}
	b.waiters = append(b.waiters, w)
}

// passed returns the waiters whose answers have all been flushed, and forgets them.
func (b *batches) passed() (sent []Sent) {
	b.waiters = slices.DeleteFunc(b.waiters, func(w waiter) bool {
		for q, left := range w.left {
			if q.left == left {
				return false
			}
		}
		sent = append(sent, w.sent)
		return true
	})
	return sent
}

func newBatches() batches {
	return batches{answered: flow.Recent[protocol.PaymentID, bool]{Size: answeredKept}}
}

func (b *batches) add(now protocol.Instant, id protocol.PaymentID, answer *protocol.Response) {
	terms := &answer.Terms
	i := slices.IndexFunc(b.queues, func(q *queue) bool { return q.committee == terms.Committee && q.key == terms.Signer() })
	if i < 0 {
		i = len(b.queues)
		b.queues = append(b.queues, &queue{committee: terms.Committee, key: terms.Signer(), batcher: flow.Batcher{Longest: longestGap, Busy: busyRate, Strained: 2 * longestGap}})
	}
	if q := b.queues[i]; b.answered.Get(id) || terms.Deadline.Sub(now) < lateMargin {
		q.slow = append(q.slow, *answer)
	} else {
		q.fast = append(q.fast, *answer)
	}
	b.answered.Put(id, true)
}

// flush sends the batches that are due, and returns when the next will be, or zero. Late answers and repeats never wait.
func (b *batches) flush(now protocol.Instant, send func(answers []protocol.Response, fast bool)) (wake protocol.Instant) {
	for _, q := range b.queues {
		q.batcher.Strain(b.strain)
		switch next := q.batcher.Next(now); {
		case len(q.fast) == 0:
		case next <= now:
			q.batcher.Left(now, len(q.fast))
			for some := range slices.Chunk(q.fast, protocol.MaxAnswers) {
				send(some, true)
			}
			q.fast = nil
			q.left++
		case wake == 0 || next < wake:
			wake = next
		}
		for some := range slices.Chunk(q.slow, protocol.MaxAnswers) {
			send(some, false)
		}
		q.slow = nil
	}
	return wake
}

func carrier(now protocol.Instant, members int) int { return int(now.Sub(0)/carrierTurn) % members }

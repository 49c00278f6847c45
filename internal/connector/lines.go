package connector

import (
	"maps"
	"slices"
	"time"

	"example.com/relay/internal/node"
	"example.com/relay/protocol"
)

// A window that a fast line has proven is seconds of queue if the line then slows, and no claim can overtake it.
// So while universal money is at stake, all our links together hold only what the slowest line that the operator
// has stated could carry by the first outgoing expiry, and half a gap more. The ledgers share that equally, and so do the busy wallets.

const (
	// narrowEvery is how often the time is worked out afresh. It may shrink at any moment, and grows only as fast as time passes.
	narrowEvery = time.Second
	// widest is the time beyond which the lines are left alone, once nothing is at stake.
	widest = time.Minute
	// widestShare is the most that a window holds in any case.
	widestShare = 4 << 20
	// stakeShare is what each payment at stake adds to the least window. Once that is the greater, the slowest line
	// could not carry their claims however empty it were, and a narrower window would only slow them.
	stakeShare = 2 * claimSize
)

// lines works out how many bytes may be on their way to or from each peer, and tells them.
type lines struct {
	gap      time.Duration // The shortest of our pairs.
	stakes   int
	expiries map[protocol.Instant]int // How many stakes expire in each second.

	time     time.Duration // In which the lines must be able to drain. Zero for no bound.
	reviewed protocol.Instant
	share    int // Of each ledger, or zero.

	wallets map[string]*walletLine
	busy    int // How many of them have asked something since the review before last.
	ledgers int
}

type walletLine struct {
	told  int
	asked protocol.Instant
}

// stake counts a payment whose outgoing escrow expires at some time. It returns what to give unstake.
func (l *lines) stake(now, expiry protocol.Instant) (second protocol.Instant) {
	if l.expiries == nil {
		l.expiries = map[protocol.Instant]int{}
	}
	second = secondOf(expiry)
	l.expiries[second]++
	l.stakes++
	if l.time == 0 {
		l.reviewed = now
	}
	if left := l.timeFor(now, second); l.time == 0 || left < l.time {
		l.time = left
	}
	return second
}

func (l *lines) unstake(second protocol.Instant) {
	l.stakes--
	if l.expiries[second]--; l.expiries[second] == 0 {
		delete(l.expiries, second)
	}
}

// timeFor holds until the next review.
func (l *lines) timeFor(now, second protocol.Instant) time.Duration {
	seconds := min(max(second-secondOf(now.Add(narrowEvery))-1, 0), 1<<20)
	return max(l.gap/2, time.Millisecond) + time.Duration(seconds)*time.Second
}

// narrow ends a round. The slowest line is in bytes a second.
func (l *lines) narrow(now protocol.Instant, slowest int, ledgers []*venue, out *node.Outbox) {
	if l.time == 0 {
		return
	}
	if passed := now.Sub(l.reviewed).Abs(); passed >= narrowEvery {
		l.review(now, passed)
	}
	l.ledgers = max(len(ledgers), 1)
	share := max(int(min(float64(slowest)*l.time.Seconds()/float64(l.ledgers), widestShare)), l.stakes*stakeShare, 1)
	if l.time == 0 || share >= widestShare {
		share = 0
	}
	began := l.share == 0 && share != 0
	l.share = settle(l.share, share)
	for _, v := range ledgers {
		v.ledger.Narrow(l.share)
	}
	if began { // An idle wallet begins from the least window, so it need hear only that there is a bound.
		for _, name := range slices.Sorted(maps.Keys(l.wallets)) {
			if l.wallets[name].told == 0 {
				l.tell(name, out)
			}
		}
	}
	if l.stakes > 0 {
		out.WakeAt(l.reviewed.Add(narrowEvery))
	}
}

func (l *lines) review(now protocol.Instant, passed time.Duration) {
	l.reviewed, l.time, l.busy = now, l.time+passed, 0
	for second := range l.expiries {
		l.time = min(l.time, l.timeFor(now, second))
	}
	if l.stakes == 0 && l.time > widest {
		l.time = 0
	}
	for _, w := range l.wallets {
		if now.Sub(w.asked).Abs() < 2*narrowEvery {
			l.busy++
		}
	}
}

// settle returns the bound to tell a peer, which is at most the right one. It leaves slack, so that it seldom changes.
func settle(told, right int) int {
	if told != 0 && told <= right && right < 2*told {
		return told
	}
	return right - right/4
}

// meet takes note of a wallet that has linked, and lose of one whose link has ended.
func (l *lines) meet(wallet string, out *node.Outbox) {
	if l.wallets == nil {
		l.wallets = map[string]*walletLine{}
	}
	if l.wallets[wallet] == nil {
		l.wallets[wallet] = new(walletLine)
	}
	l.tell(wallet, out)
}

func (l *lines) lose(wallet string) { delete(l.wallets, wallet) }

// hear takes note of a wallet's Propose or Lock.
func (l *lines) hear(now protocol.Instant, wallet string, out *node.Outbox) {
	if w := l.wallets[wallet]; w != nil && (l.share != 0 || w.told != 0) {
		w.asked = now
		l.tell(wallet, out)
	}
}

func (l *lines) tell(wallet string, out *node.Outbox) {
	w, share := l.wallets[wallet], l.share
	if share != 0 && l.busy > l.ledgers {
		share = max(share*l.ledgers/l.busy, l.stakes*stakeShare, 1)
	}
	if told := settle(w.told, share); told != w.told {
		w.told = told
		out.Send(wallet, &protocol.Narrow{Bytes: uint64(told)})
	}
}

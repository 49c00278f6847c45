package notary

import (
	"time"

	"example.com/relay/protocol"
)

// A notary that is behind says so, and wallets then spare it their repeats.
const (
	// It is behind if its seats owe more than maxOwed verdicts, and more than they reach in owedTime. Answers that
	// have waited so long to be read count too: a notary that is short of CPU has most of its backlog there.
	maxOwed  = 1024
	owedTime = 400 * time.Millisecond
	// fewOwed stands for maxOwed once it is behind, or all that wallets have held back would come while it was still catching up.
	fewOwed = maxOwed / 4
	// behindFor keeps the word in force while wallets are the ones holding the backlog.
	behindFor = 2 * time.Second
)

// busyRate is the answers a second beyond which a committee saves work for its log, rather than time.
const busyRate = 1000

// A pace is how often something has happened over the last few chores.
type pace struct {
	perSecond float64
	since     int // The last chore.
}

// measure takes the time since the last chore, which is seconds for a notary that is far behind.
func (p *pace) measure(elapsed time.Duration) {
	const memory = 4 * choreEvery
	p.perSecond, p.since = p.perSecond+(float64(p.since)-float64(p.perSecond*elapsed.Seconds()))/max(elapsed, memory).Seconds(), 0
}

// busy does not wait for a chore to notice a surge.
func (s *seat) busy() bool { return s.answers.perSecond+float64(s.answers.since) > busyRate }

func (n *Notary) weighBacklog() {
	was := n.behindUntil != 0
	owed, rate, elapsed := n.unread.Late(n.now.Add(-owedTime)), 0.0, n.clock.Sub(n.load.weighed)
	n.load.weighed = n.clock
	for _, s := range n.seats {
		s.answers.measure(elapsed)
		s.executions.measure(elapsed)
		if len(s.absent()) <= s.committee.F() { // Otherwise it waits for members, and to hold payments back would not help.
			owed, rate = owed+s.observer.Owed(), rate+s.executions.perSecond
		}
	}
	if owed > int(rate*owedTime.Seconds()) && (owed > maxOwed || was && owed > fewOwed) {
		n.behindUntil = n.clock.Add(behindFor)
	} else if n.behindUntil <= n.clock {
		n.behindUntil = 0
	}
	if n.weighLoad() || was != (n.behindUntil != 0) {
		n.announceCharters()
	}
}

// A notary also says when it is loaded, and wallets then spread their payments over more committees (market/spread.go).
const (
	// loadedRate is the answers a second that take about a third of its core's thread. On a slow machine it is behind before that.
	loadedRate = 6000
	// That must last, since any sudden load puts it behind, and more committees would then only make more work.
	longBehind = 30 * time.Second
	// It goes on saying so until its rate has stayed under one part in relief of that for loadedFor, or the spreading would undo itself.
	relief    = 8
	loadedFor = time.Minute
)

type load struct {
	peak    float64 // The rate at which it became loaded. Zero if it is not.
	until   protocol.Instant
	weighed protocol.Instant
	current protocol.Instant // When it was last not behind.
}

// weighLoad reports whether the notary's word on that has changed.
func (n *Notary) weighLoad() bool {
	l, rate := &n.load, 0.0
	was := l.peak != 0
	for _, s := range n.seats {
		rate += s.answers.perSecond
	}
	if n.behindUntil == 0 {
		l.current = n.clock
	}
	if !was && (rate > loadedRate && n.behindUntil == 0 || rate > busyRate && n.clock.Sub(l.current) > longBehind) {
		l.peak = rate
	}
	if rate > l.peak/relief {
		l.until = n.clock.Add(loadedFor)
	} else if l.until <= n.clock {
		l.peak = 0
	}
	return was != (l.peak != 0)
}

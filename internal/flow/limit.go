package flow

import (
	"maps"
	"time"

	"golang.org/x/time/rate"

	"example.com/relay/protocol"
)

// A Limit is a token bucket for each name. Set its rate before using it.
type Limit struct {
	PerSecond int // The tokens that each name earns.
	Burst     int // The most that one can save up, and what a new one starts with.

	buckets map[string]*rate.Limiter
	sweepAt int // The number of buckets at which the full ones are next forgotten.
}

// Allow takes tokens from a name, if it has that many.
func (l *Limit) Allow(now protocol.Instant, name string, tokens int) bool {
	return l.bucket(now, name).AllowN(now.Time(), tokens)
}

// Charge takes tokens from a name, even into debt, and returns how long that will take to pay off.
func (l *Limit) Charge(now protocol.Instant, name string, tokens int) time.Duration {
	for b := l.bucket(now, name); tokens > 0; tokens -= l.Burst {
		b.ReserveN(now.Time(), min(tokens, l.Burst))
	}
	return l.Wait(now, name, 0)
}

// Wait is how long it will be until a name has some tokens. With none, it is zero unless the name is in debt.
func (l *Limit) Wait(now protocol.Instant, name string, tokens int) time.Duration {
	have := l.bucket(now, name).TokensAt(now.Time())
	return time.Duration(max(float64(tokens)-have, 0) / float64(l.PerSecond) * float64(time.Second))
}

func (l *Limit) bucket(now protocol.Instant, name string) *rate.Limiter {
	if b := l.buckets[name]; b != nil {
		b.SetBurstAt(now.Time(), l.Burst) // If the clock was set back, the bucket goes on filling from here.
		return b
	}
	if l.PerSecond <= 0 || l.Burst <= 0 {
		panic("flow: a Limit has no rate")
	}
	if l.buckets == nil {
		l.buckets = map[string]*rate.Limiter{}
	}
	if len(l.buckets) >= l.sweepAt {
		maps.DeleteFunc(l.buckets, func(_ string, b *rate.Limiter) bool { return b.TokensAt(now.Time()) >= float64(l.Burst) })
		l.sweepAt = 2*len(l.buckets) + 64
	}
	l.buckets[name] = rate.NewLimiter(rate.Limit(l.PerSecond), l.Burst)
	return l.buckets[name]
}

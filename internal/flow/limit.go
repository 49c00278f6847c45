package flow

import (
	"maps"
	"time"

	"example.com/relay/protocol"
)

// A Limit is a token bucket for each name. Set its rate before using it.
type Limit struct {
	PerSecond int // The tokens that each name earns.
	Burst     int // The most that one can save up, and what a new one starts with.

	buckets map[string]*bucket
	sweepAt int // The number of buckets at which the full ones are next forgotten.
}

type bucket struct {
	tokens float64
	at     protocol.Instant
}

// Allow takes tokens from a name, if it has that many.
func (l *Limit) Allow(now protocol.Instant, name string, tokens int) bool {
	b := l.bucket(now, name)
	if tokens > l.Burst || l.wait(b, tokens) > 0 {
		return false
	}
	b.tokens -= float64(tokens)
	return true
}

// Charge takes tokens from a name, even into debt, and returns how long that will take to pay off.
func (l *Limit) Charge(now protocol.Instant, name string, tokens int) time.Duration {
	b := l.bucket(now, name)
	b.tokens -= float64(max(tokens, 0))
	return l.wait(b, 0)
}

// Refund gives a name back some tokens.
func (l *Limit) Refund(now protocol.Instant, name string, tokens int) {
	b := l.bucket(now, name)
	b.tokens = min(b.tokens+float64(tokens), float64(l.Burst))
}

// Wait is how long it will be until a name has some tokens. With none, it is zero unless the name is in debt.
func (l *Limit) Wait(now protocol.Instant, name string, tokens int) time.Duration {
	return l.wait(l.bucket(now, name), tokens)
}

func (l *Limit) wait(b *bucket, tokens int) time.Duration {
	return time.Duration(max(float64(tokens)-b.tokens, 0) / float64(l.PerSecond) * float64(time.Second))
}

// bucket returns a name's, filled up to now. If the clock was set back, it goes on filling from here.
func (l *Limit) bucket(now protocol.Instant, name string) *bucket {
	if b := l.buckets[name]; b != nil {
		b.tokens, b.at = l.tokens(b, now), now
		return b
	}
	if l.PerSecond <= 0 || l.Burst <= 0 {
		panic("flow: a Limit has no rate")
	}
	if l.buckets == nil {
		l.buckets = map[string]*bucket{}
	}
	if len(l.buckets) >= l.sweepAt {
		maps.DeleteFunc(l.buckets, func(_ string, b *bucket) bool { return l.tokens(b, now) >= float64(l.Burst) })
		l.sweepAt = 2*len(l.buckets) + 64
	}
	b := &bucket{float64(l.Burst), now}
	l.buckets[name] = b
	return b
}

func (l *Limit) tokens(b *bucket, now protocol.Instant) float64 {
	// The conversion keeps the compiler from fusing two operations, which would round differently on some processors.
	return min(b.tokens+float64(max(now.Sub(b.at), 0).Seconds()*float64(l.PerSecond)), float64(l.Burst))
}

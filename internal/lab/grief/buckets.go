package main

import (
	"time"

	"example.com/relay/internal/connector/ration"
	"example.com/relay/internal/protocol"
)

// buckets is the defence of BOLT proposal 1280, fitted to what a connector
// sees. Capital is cut into fixed parts: a general one for anybody, of which a
// corridor gets a quota; a tenth for congestion, one small payment to a party;
// and the rest for parties whose reputation covers their payments' worst case.
type buckets struct {
	general    protocol.Amount // Percent of capital.
	locked     protocol.Amount
	used       map[bucket]protocol.Amount
	reputation map[party]float64 // In value × seconds, less the risk of what is in flight.
	busy       map[party]int
}

type bucket struct {
	name, origin, destination string
	long                      bool
}

type party struct {
	origin    string
	pseudonym uint64
	receiver  bool
}

func newBuckets(general protocol.Amount) *buckets {
	return &buckets{general: general, used: map[bucket]protocol.Amount{}, reputation: map[party]float64{}, busy: map[party]int{}}
}

type bucketClaim struct {
	*buckets
	in      []bucket
	parties [2]party
	amount  protocol.Amount
	risk    float64
	since   protocol.Instant
}

func (b *buckets) admit(now protocol.Instant, r ration.Request, free protocol.Amount) (claim, protocol.Amount) {
	capital := free + b.locked
	c := &bucketClaim{buckets: b, amount: r.Amount, risk: 4 * float64(r.Amount) * r.Wait.Seconds(), since: now,
		parties: [2]party{{r.Origin, r.Sender, false}, {r.Origin, r.Receiver, true}}}
	general, congestion := bucket{name: "general"}, bucket{name: "congestion"}
	quota := bucket{"quota", r.Origin, r.Destination, r.Wait > 20*time.Second}
	size := capital * b.general / 100
	share := max(min(size-b.used[general], size*2/3-b.used[quota]), 0)
	sender, receiver := b.reputation[c.parties[0]], b.reputation[c.parties[1]]
	switch {
	case max(sender, receiver) >= c.risk:
	case r.Amount <= share:
		c.in = []bucket{general, quota}
	case min(sender, receiver) >= 0 && b.busy[c.parties[0]]+b.busy[c.parties[1]] == 0 &&
		r.Amount <= capital/50 && b.used[congestion]+r.Amount <= capital/10:
		c.in = []bucket{congestion}
	default:
		return nil, share
	}
	c.count(1)
	return c, share
}

func (c *bucketClaim) count(sign int) {
	c.locked += protocol.Amount(sign) * c.amount
	for _, in := range c.in {
		c.used[in] += protocol.Amount(sign) * c.amount
	}
	for _, p := range c.parties {
		c.reputation[p] -= float64(sign) * c.risk
		c.busy[p] += sign
	}
}

func (c *bucketClaim) Lock(now protocol.Instant) { c.since = now }

func (c *bucketClaim) End(now protocol.Instant, executed bool) {
	c.count(-1)
	late := max(now.Sub(c.since)-time.Second, 0).Seconds()
	change := -4 * late
	if executed {
		change += 120 / (1 + late)
	}
	for _, p := range c.parties {
		before := c.reputation[p]
		if c.reputation[p] += change * float64(c.amount); executed {
			c.reputation[p] = max(c.reputation[p], min(before, 0)) // Slowness is no offence.
		}
		if c.reputation[p] > -1 && c.reputation[p] < 1 {
			c.reputation[p] = 0
		}
	}
}

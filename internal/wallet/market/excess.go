package market

import (
	"hash/crc32"
	"slices"
	"time"

	"example.com/relay/protocol"
)

// A ledger can understate its delays. A connector can answer echoes from a nearer machine, or just be slow. So we time
// our payments too, and charge a party twice the excess that they show. It then ranks below where the truth would have put it.

const (
	// A party is judged on at least so many payments over so long, which outlasts a failover or a change in the
	// figures. One that has been charged before gets no such time.
	fewestTimed = 8
	judgeTime   = 10 * time.Second
	mostTimed   = 64
	mostLoad    = 500 * time.Millisecond
	// A charge lasts from once to twice chargeTime. Parties that were charged for the same
	// payments so come back at different times, and the honest are then cleared.
	chargeTime = 2 * time.Minute
)

// A party is a connector, or a ledger between the two ends.
type party struct{ connector, ledger string }

func (p *Plan) parties(yield func(party) bool) {
	for i, e := range p.Edges {
		if !yield(party{connector: e.Connector.Name}) || i > 0 && !yield(party{ledger: e.Pair.From}) {
			return
		}
	}
}

// timings are how much longer than their estimates our payments have taken.
type timings struct {
	parties map[party]*timing
	latest  [mostTimed]timed // Whoever was on them, in a ring.
	count   int
	load    time.Duration    // A moving average of the excess, in which no one payment counts for much.
	lapse   protocol.Instant // When the next charge ends, or zero.
}

type timed struct {
	plan   *Plan
	excess time.Duration
}

type timing struct {
	since    protocol.Instant
	excesses []time.Duration // The latest since then.
	charge   time.Duration
	until    protocol.Instant // When the charge ends or ended. Zero if the party has been cleared.
}

// Timed takes the time from a payment's first command to its receipt, if it waited for no customer.
func (m *Market) Timed(p *Plan, how Locking, sender string, took time.Duration) {
	t, excess := &m.timings, took-p.Delay.Locked[how]-p.Delay.Receipt
	t.latest[t.count%mostTimed] = timed{p, excess}
	t.count++
	t.load += (min(max(excess, 0), mostLoad) - t.load) / mostTimed
	for who := range p.parties {
		r := t.parties[who]
		if r == nil {
			r = &timing{since: m.now}
			t.parties[who] = r
		}
		r.excesses = append(r.excesses[max(len(r.excesses)-mostTimed+1, 0):], excess)
		if len(r.excesses) >= fewestTimed && (m.now.Sub(r.since).Abs() >= judgeTime || r.until != 0 && r.charge == 0) {
			m.judge(who, r)
		}
	}
	for _, e := range p.Edges {
		e.Connector.served.add(m.now, sender)
	}
}

// judge charges a party if three in four of its payments were slower than the usual one that it had no part in.
// So load, which slows all, counts against nobody. Nor does a slow neighbour on some of its routes.
func (m *Market) judge(who party, r *timing) {
	slices.Sort(r.excesses)
	excess, was := r.excesses[len(r.excesses)/4], r.charge
	if excess >= Worthwhile {
		excess -= m.timings.usualWithout(who)
	}
	*r = timing{since: m.now, excesses: r.excesses[:0]}
	if excess >= Worthwhile {
		share := float64(crc32.ChecksumIEEE([]byte(who.connector+who.ledger+m.now.Time().String()))) / (1 << 32)
		r.charge, r.until = 2*plausible(excess), m.now.Add(chargeTime+time.Duration(share*float64(chargeTime)))
	}
	if r.charge != was {
		m.recharge()
	}
}

// usualWithout is the median excess of the latest payments that left a party out. It is zero if there are none, so that we try another way.
func (t *timings) usualWithout(who party) time.Duration {
	var excesses []time.Duration
	for _, l := range t.latest[:min(t.count, mostTimed)] {
		if !slices.Contains(slices.Collect(l.plan.parties), who) {
			excesses = append(excesses, l.excess)
		}
	}
	if len(excesses) == 0 {
		return 0
	}
	slices.Sort(excesses)
	return max(excesses[len(excesses)/2], 0)
}

// recharge ends the charges that have run out, and has routes found by the rest.
func (m *Market) recharge() {
	t := &m.timings
	m.edges, t.lapse = nil, 0
	for _, r := range t.parties {
		switch {
		case r.charge == 0:
		case r.until <= m.now:
			r.charge, r.excesses = 0, nil
		case t.lapse == 0 || r.until < t.lapse:
			t.lapse = r.until
		}
	}
}

func (t *timings) chargeOf(who party) time.Duration {
	if r := t.parties[who]; r != nil {
		return r.charge
	}
	return 0
}

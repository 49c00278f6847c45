package market

import (
	"cmp"
	"hash/crc32"
	"slices"
	"time"

	"example.com/relay/internal/config"
	"example.com/relay/internal/node/warm"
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

// timings are how much longer than their estimates our payments have taken.
type timings struct {
	parties   map[party]*timing
	latest    [mostTimed]recent // Whoever was on them, in a ring.
	count     int
	load      time.Duration     // A moving average of the excess, in which no one payment counts for much.
	lapse     protocol.Instant  // When the next charge ends, or zero.
	charged   map[party]*timing // Those that have one.
	recharges uint64            // Counts changes to that.
}

type timed struct {
	plan   *Plan
	excess time.Duration
}

// A recent payment has its parties at hand, since each judgement looks for one in all of them.
type recent struct {
	excess  time.Duration
	parties [2 * config.MaxRoute]*timing
}

func (t timed) destination() string { return t.plan.Edges[len(t.plan.Edges)-1].Pair.To }

type timing struct {
	since    protocol.Instant
	payments []timed // The latest since then, in a ring.
	oldest   int
	charge   time.Duration
	until    protocol.Instant // When the charge ends or ended. Zero if the party has been cleared.
	// only is the one destination to which the charge applies, if it was slow to no other. That receiver's wallet may be the cause.
	only string
}

// Timed takes the time from a payment's first command to its receipt, if it waited for no customer.
func (m *Market) Timed(p *Plan, how Locking, sender string, took time.Duration) {
	t, excess := &m.timings, took-p.Delay.Locked[how]-p.Delay.Receipt
	latest := &t.latest[t.count%mostTimed]
	*latest = recent{excess: excess}
	t.count++
	t.load += (min(max(excess, 0), mostLoad) - t.load) / mostTimed
	for i, e := range p.Edges {
		c := courseOf(e)
		if latest.parties[2*i] = m.timingOf(&c.connector, party{connector: e.Connector.Name}); i > 0 {
			latest.parties[2*i+1] = m.timingOf(&c.from, party{ledger: e.Pair.From})
		}
	}
	for i, e := range p.Edges {
		m.timeParty(latest.parties[2*i], party{connector: e.Connector.Name}, timed{p, excess})
		if i > 0 {
			m.timeParty(latest.parties[2*i+1], party{ledger: e.Pair.From}, timed{p, excess})
		}
		e.Connector.serves(m.now, sender)
	}
}

// timingOf returns a party's, and leaves it where the next payment will find it.
func (m *Market) timingOf(known **timing, who party) *timing {
	if *known == nil {
		*known = cmp.Or(m.timings.parties[who], &timing{since: m.now})
		m.timings.parties[who] = *known
	}
	warm.Value(*known)
	return *known
}

// timeParty adds a payment to a party's timing.
func (m *Market) timeParty(r *timing, who party, payment timed) {
	if len(r.payments) < mostTimed {
		r.payments = append(r.payments, payment)
	} else {
		r.payments[r.oldest], r.oldest = payment, (r.oldest+1)%mostTimed
	}
	if len(r.payments) >= fewestTimed && (m.now.Sub(r.since).Abs() >= judgeTime || r.until != 0 && r.charge == 0) {
		m.judge(who, r)
	}
}

// judge charges a party if three in four of its payments were slower than the usual one that it had no part in.
// So load, which slows all, counts against nobody. Nor does a slow neighbour on some of its routes.
func (m *Market) judge(who party, r *timing) {
	slices.SortFunc(r.payments, func(a, b timed) int { return cmp.Compare(a.excess, b.excess) })
	was, usual := *r, time.Duration(0)
	if lowerQuartile(was.payments) >= Worthwhile {
		usual = m.timings.usualWithout(r)
	}
	*r = timing{since: m.now}
	switch excess := lowerQuartile(was.payments) - usual; {
	case slower(lowerQuartile(was.payments), usual):
		share := float64(crc32.ChecksumIEEE([]byte(who.connector+who.ledger+m.now.Time().String()))) / (1 << 32)
		r.charge, r.until = 2*plausible(excess), m.now.Add(chargeTime+time.Duration(share*float64(chargeTime)))
		to, rest := setAsideCommonest(was.payments)
		slowElsewhere := was.until != 0 && was.only != to || len(rest) >= fewestTimed/2 && slower(lowerQuartile(rest), usual)
		if !slowElsewhere {
			r.only = to
		}
	case was.only != "" && was.charge != 0 && !m.timings.promptTo(was.only, r, was.payments):
		r.charge, r.until, r.only = was.charge, was.until, was.only
	}
	if r.charge != was.charge || r.only != was.only {
		m.recharge()
	}
}

// slower reports whether an excess is more than load explains. Load adds to every hop, and a route may have twice as many as the usual one.
func slower(excess, usual time.Duration) bool { return excess-usual >= max(Worthwhile, usual) }

// promptTo reports whether a party's payments, in order of excess, show that it is no longer slow to one destination.
// Those to others say nothing of that, and the slow ones that were under way when it was charged must not clear it.
func (t *timings) promptTo(destination string, who *timing, sorted []timed) bool {
	own := slices.DeleteFunc(slices.Clone(sorted), func(p timed) bool { return p.destination() != destination })
	return len(own) >= fewestTimed/2 && !slower(lowerQuartile(own), t.usualWithout(who))
}

func lowerQuartile(sorted []timed) time.Duration { return sorted[len(sorted)/4].excess }

// setAsideCommonest returns the destination that most payments had, and the other payments, in order.
func setAsideCommonest(payments []timed) (commonest string, rest []timed) {
	counts := map[string]int{}
	for _, t := range payments {
		to := t.destination()
		counts[to]++
		if counts[to] > counts[commonest] {
			commonest = to
		}
	}
	return commonest, slices.DeleteFunc(slices.Clone(payments), func(t timed) bool { return t.destination() == commonest })
}

// usualWithout is the median excess of the latest payments that left a party out. It is zero if there are none, so that we try another way.
func (t *timings) usualWithout(who *timing) time.Duration {
	excesses := make([]time.Duration, 0, mostTimed)
	for i := range min(t.count, mostTimed) {
		if l := &t.latest[i]; !slices.Contains(l.parties[:], who) {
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
	t.lapse, t.charged, t.recharges = 0, map[party]*timing{}, t.recharges+1
	for who, r := range t.parties {
		switch {
		case r.charge == 0:
		case r.until <= m.now:
			r.charge, r.payments, r.oldest = 0, nil, 0
		default:
			t.lapse, t.charged[who] = min(cmp.Or(t.lapse, r.until), r.until), r
		}
	}
}

// charging reports whether any party has a charge.
func (m *Market) charging() bool {
	if m.timings.lapse != 0 && m.timings.lapse <= m.now {
		m.recharge()
	}
	return m.timings.lapse != 0
}

// chargeTo is zero if there is no timing.
func (r *timing) chargeTo(destination string) time.Duration {
	if r != nil && (r.only == "" || r.only == destination) {
		return r.charge
	}
	return 0
}

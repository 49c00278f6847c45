package node

import (
	"runtime"
	"time"
)

// Strain is an input that says how long this process has lately had to wait for
// a CPU. It comes about ten times a second while the node has work, and only on
// a machine that the node shares. A core may batch more, or take on less.
type Strain time.Duration

// Period is the time that the shell leaves between rounds under this strain.
func (s Strain) Period() time.Duration { return min(periodPerWait*time.Duration(s), maxPeriod) }

// Lag is how long a peer that shares the machine may be silent under this strain, though it is only waiting for a CPU.
// It is zero until rounds are as far apart as they get.
func (s Strain) Lag() time.Duration {
	return min(lagPerWait*max(time.Duration(s)-maxPeriod/periodPerWait, 0), MaxLag)
}

// LongestLull is the most that a node sleeps through a Lull.
const LongestLull = 25 * time.Millisecond

// MaxLag is the most that Lag returns.
const MaxLag = 4 * time.Second

// discount returns what a sender is charged for an input that took so long. On an overloaded machine a long time
// is nearly all a wait for a CPU. Were that to end the sender's turn, it would get one input a round, and rounds take seconds.
func (s Strain) discount(took time.Duration) time.Duration {
	if s.Lag() == MaxLag {
		return min(took, starvedCharge)
	}
	return took
}

const (
	starvedCharge = 50 * time.Microsecond
	lagPerWait    = 500
	periodPerWait = 12
	// A six-hop payment waits for some forty rounds, and has a second.
	maxPeriod    = 12 * time.Millisecond
	burst        = 4 // Rounds that need not wait, so that a lone payment never does.
	strainEvery  = 100 * time.Millisecond
	sampleEvery  = 50 * time.Millisecond
	strainMemory = 200 * time.Millisecond

	calm            = Strain(500 * time.Microsecond)
	calmSampleEvery = 500 * time.Millisecond
	sampleWork      = 2 * time.Millisecond
)

// A pacer spaces a node's rounds when CPU is scarce. Waking a process costs far
// more than handling a message, so between rounds the whole process sleeps and
// messages gather in its sockets. How late it wakes, beyond its excuse, is the measure of scarcity.
type pacer struct {
	shared, paced     bool
	late              time.Duration // On average.
	excuse            excuse
	strain            Strain
	leisure           Leisure   // As last reported.
	paid              time.Time // The rounds so far are paid for, at one a period, by then.
	sampled, reported time.Time
	worked            time.Duration // Since the last sample.
}

// newPacer paces only a process that has been given a single thread: with more,
// the others would go on waking for each message. One with two only measures.
func newPacer() *pacer {
	return &pacer{shared: ration > 0, paced: ration == 1, excuse: excuse{read: coreReader()}}
}

// rest ends a round that has taken some time, and reports whether it slept. If the core has a lull, that is when it ends.
func (p *pacer) rest(now time.Time, took time.Duration, lull time.Time) bool {
	if p.excuse.review(now, took); !p.shared {
		return false
	}
	period := time.Duration(0)
	if p.paced {
		period = p.strain.Period()
	}
	if p.paid.Before(now) {
		p.paid = now
	}
	d := p.paid.Sub(now) - (burst-1)*period
	if p.paced && !lull.IsZero() {
		d, period = lull.Sub(now), LongestLull
	} else {
		p.paid = p.paid.Add(period)
	}
	if p.worked += took; d <= 0 && !p.wantsSample(now) {
		return false
	}
	runtime.Gosched() // The round's jobs go first.
	d = min(max(d, time.Microsecond), period+time.Microsecond)
	// A pause of the process, or of the machine, is not scarcity.
	late := min(doze(d), 4*p.late+5*time.Millisecond)
	weight := min(float64(now.Sub(p.sampled))/float64(strainMemory), 0.25)
	p.late += time.Duration(weight * float64(late-p.late))
	p.strain = Strain(max(p.late-p.excuse.excused, min(p.late, 1))) // Zero would say that nothing is measured.
	p.sampled, p.worked = now, 0
	return true
}

// wantsSample is sparing with a node that has little to do on a calm machine, since a sample costs as much as a round.
func (p *pacer) wantsSample(now time.Time) bool {
	age := now.Sub(p.sampled)
	return age >= calmSampleEvery || age >= sampleEvery && (p.worked >= sampleWork || p.strain >= calm)
}

// report gives the core its Strain and Leisure, if they are due.
func (p *pacer) report(step func(string, any)) {
	if p.shared && p.sampled.Sub(p.reported) >= strainEvery {
		p.reported = p.sampled
		step("", p.strain)
		step("", p.excuse.crowding)
	}
	if p.leisure != p.excuse.leisure {
		p.leisure = p.excuse.leisure
		step("", p.leisure)
	}
}

package observe

import (
	"time"

	"example.com/relay/protocol"
)

// A notary sees more of a network's traffic than any other node, so it is the notaries who say how long all should gather their work.
// They go by the rate of payments, and do not wait to be short of CPU: the machine that is starved may be another. See journal/the-beat.md.

const (
	// busyRate is the answers a second that call for ledgers' longest beat. Other rates call for a beat in proportion.
	busyRate = 1700
	// A large network is on many machines, where a short beat's packets cost more time than it saves. Its rate counts largeWeight times.
	largeWeight = 3
	// A network that is starved passes fewer payments, and must not take that for a reason to gather less. So
	// each strainStep by which the notary waits for a CPU counts its rate once more, up to mostStrained times.
	strainStep   = 250 * time.Microsecond
	mostStrained = 16
	// Once wallets have fullSubmit answers at a time, a longer wait saves little, and the bursts that it makes cost more. The beat then shortens again, as far as denseBeat.
	fullSubmit = 32
	denseBeat  = protocol.LongestLedgerBeat / 2
	// The rate is judged after sampleTime, or as soon as there are answers enough, so that a sudden load has its beat at once.
	sampleTime    = 500 * time.Millisecond
	sampleAnswers = 200
	leastSample   = 10 * time.Millisecond
	// A beat grows at once. It shrinks only when the rate has been well short of it for easeAfter, since a lull may be a fault, which a rush follows.
	// It then shrinks by half, since it may itself be what has ended the strain, unless the rate calls for far less.
	easeAfter = 3 * time.Second
	// Wallets submit on the beat. A notary has up to roundsPerBeat, so that one which is late or distant does not lose a whole beat.
	roundsPerBeat = 4
)

// Rounds says when a notary next checks the answers that have come. A round costs it a sync and a write to each
// ledger, and for each seat a signature that every other member and ledger checks. All its seats use one, and so share those.
type Rounds struct {
	// Starved says that many ledgers are short of CPU. The few payments that then arrive say nothing of the load.
	Starved bool
	// Large says that the network is.
	Large bool

	every time.Duration
	since protocol.Instant // When the first answer began to wait. Zero if none has.
	taken bool             // Some seat has had its round, and the others are yet to.

	sample
	strain time.Duration
	needed protocol.Instant // When a sample last called for the present beat.
}

type sample struct {
	began            protocol.Instant
	answers, submits int
}

// Strain says how long the process has lately had to wait for a CPU.
func (r *Rounds) Strain(wait time.Duration) { r.strain = wait }

// Beat is what the notary asks of ledgers, and through them of their wallets.
func (r *Rounds) Beat() protocol.Beat { return protocol.Beat{Every: r.every} }

// next is when the answers that are waiting may be checked. Members whose clocks agree then take the same ones together.
func (r *Rounds) next(now protocol.Instant) protocol.Instant {
	if r.since == 0 || r.since > now {
		r.since = now
	}
	gap := min(r.every, protocol.LongestLedgerBeat) / roundsPerBeat
	if r.Starved && r.every >= denseBeat { // Starved wallets are out of step, and each round would find a few of them.
		gap = protocol.LongestLedgerBeat / roundsPerBeat
	}
	return protocol.Beat{Every: gap, Phase: gap * 4 / 5}.Next(r.since)
}

// submitted counts a Submit's answers, and the times that wallets have sent what they had. One that has more than fits in a Submit ends with one that is not full.
func (r *Rounds) submitted(steady protocol.Instant, answers int) {
	if r.answers == 0 && r.every == 0 {
		r.began = steady // The quiet before a sudden load says nothing of it.
	}
	if r.answers += answers; answers < protocol.MaxAnswers {
		r.submits++
	}
}

// End follows every seat's Check, and reports whether the beat has changed. That is the one which is set, unless that is zero.
func (r *Rounds) End(steady protocol.Instant, set time.Duration) (changed bool) {
	if r.taken {
		r.since, r.taken = 0, false
	}
	was, lasted := r.every, steady.Sub(r.began)
	switch {
	case set != 0:
		r.every = protocol.BeatWithin(set)
	case r.Starved && was < denseBeat:
		r.every, r.needed, r.sample = protocol.LongestLedgerBeat, steady, sample{began: steady}
	case lasted >= sampleTime || r.answers >= sampleAnswers && lasted >= max(2*was, leastSample):
		switch wanted, enough := r.wanted(lasted), r.enough(); {
		case 4*enough < 3*was:
			r.every = was / 2
		case 4*wanted >= 3*was:
			r.every, r.needed = max(was, protocol.BeatWithin(min(wanted, enough))), steady
		case steady.Sub(r.needed) < easeAfter:
		case wanted < was/mostStrained:
			r.every, r.needed = protocol.BeatWithin(wanted), steady
		default:
			r.every, r.needed = protocol.BeatWithin(was/2), steady
		}
		r.sample = sample{began: steady}
	}
	return r.every != was
}

// wanted is the beat that the load calls for.
func (r *Rounds) wanted(lasted time.Duration) time.Duration {
	if r.Starved {
		return protocol.LongestBeat
	}
	perSecond := float64(r.answers) / lasted.Seconds()
	if r.Large {
		perSecond *= largeWeight
	}
	return time.Duration(float64(protocol.LongestLedgerBeat)*perSecond/busyRate) * min(max(r.strain/strainStep, 1), mostStrained)
}

// enough is the beat in which wallets would gather fullSubmit answers each. That shows only once they keep one.
func (r *Rounds) enough() time.Duration {
	if r.every < denseBeat || r.answers == 0 {
		return max(r.every, protocol.LongestLedgerBeat)
	}
	return max(r.every*time.Duration(fullSubmit*r.submits)/time.Duration(r.answers), denseBeat)
}

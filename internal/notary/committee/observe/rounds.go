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
	// A network that is starved passes fewer payments, and must not take that for a reason to gather less. So
	// each strainStep by which the notary waits for a CPU counts its rate once more, up to mostStrained times.
	strainStep   = 250 * time.Microsecond
	mostStrained = 16
	// fullSubmit is so many answers from one wallet that a longer wait for more would save next to nothing.
	fullSubmit = 512
	// Beyond ledgers' longest beat only answers wait longer. That saves a seventh of a sparse network's work, and little once a wallet has so many.
	sparseSubmit = 48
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
	return protocol.Beat{Every: gap, Phase: gap * 4 / 5}.Next(r.since)
}

// submitted counts the times that wallets have sent what they had. One that has more than fits in a Submit ends with one that is not full.
func (r *Rounds) submitted(answers int) {
	if answers < protocol.MaxAnswers {
		r.submits++
	}
}

// took counts the answers that a seat has found to check in a round.
func (r *Rounds) took(steady protocol.Instant, answers int) {
	if answers > 0 {
		if r.answers == 0 && r.every == 0 {
			r.began = steady // The quiet before a sudden load says nothing of it.
		}
		r.taken, r.answers = true, r.answers+answers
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
	case lasted >= sampleTime || r.answers >= sampleAnswers && lasted >= max(was, leastSample):
		switch wanted := r.wanted(lasted); {
		case 4*wanted >= 3*was:
			r.every, r.needed = max(was, protocol.BeatWithin(wanted)), steady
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

// wanted is the beat that a sample calls for.
func (r *Rounds) wanted(lasted time.Duration) time.Duration {
	perSecond := float64(r.answers) / lasted.Seconds()
	wanted := time.Duration(float64(protocol.LongestLedgerBeat)*perSecond/busyRate) * min(max(r.strain/strainStep, 1), mostStrained)
	if r.answers == 0 {
		return 0
	}
	each := r.every * time.Duration(r.submits) / time.Duration(r.answers) // How long a wallet takes to gather one.
	if r.answers > r.submits*fullSubmit/2 {
		return min(wanted, each*fullSubmit)
	}
	return min(wanted, max(each*sparseSubmit, protocol.LongestLedgerBeat))
}

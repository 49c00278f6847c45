package flow

import (
	"time"

	"example.com/relay/protocol"
)

// peakLife is how long it takes a Timeout to forget its longest sample.
const peakLife = 10 * time.Second

// idleWait is the longest that a process on an idle machine takes to wake.
const idleWait = 200 * time.Microsecond

// timeoutPerWait is about how many waits for a CPU an exchange among several processes has, and a margin.
const timeoutPerWait = 200

// A Timeout is how long to wait for something, by the longest that it has lately taken: Least, and twice
// that, but never over Most. So it suits a machine room and four continents alike, and whoever
// is slow on purpose can stretch it only to Most. Before any sample it is Most.
type Timeout struct {
	Least, Most time.Duration

	strain time.Duration
	peak   time.Duration
	at     protocol.Instant
}

// Value returns the timeout.
func (t *Timeout) Value() time.Duration {
	if t.at == 0 {
		return t.Most + t.strain
	}
	return min(t.Least+2*t.peak, t.Most) + t.strain
}

// Strain notes how long the process has lately had to wait for a CPU. That lengthens
// the timeout, by up to twice Most, since to give up on a busy machine only makes more work.
func (t *Timeout) Strain(wait time.Duration) {
	t.strain = min(timeoutPerWait*max(wait-idleWait, 0), 2*t.Most)
}

// Took notes how long one wait really was.
func (t *Timeout) Took(now protocol.Instant, took time.Duration) {
	age := min(now.Sub(t.at).Abs(), peakLife)
	faded := t.peak - time.Duration(float64(t.peak)*float64(age)/float64(peakLife))
	t.peak, t.at = max(faded, min(took, t.Most)), now
}

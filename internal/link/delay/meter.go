package delay

import (
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"example.com/relay/internal/node"
	"example.com/relay/protocol"
)

const (
	// An echo wakes two processes, and a large network has thousands of links to measure. So
	// each is measured seldom, and again soon only while its delay seems to be changing.
	echoIdle  = 60 * time.Second // While the node has no payments, or so many that they wait longer for beats.
	echoEvery = 10 * time.Second
	echoSoon  = 200 * time.Millisecond
)

// A Meter measures the round trips to some peers. Every node's shell answers its echoes, and the links time them.
// Only an echo that has gone by a detour is timed from end to end, with whatever it waited for.
type Meter struct {
	// Strain is the node's latest, if it has had any.
	Strain node.Strain
	// Beat is the network's. That shows load, under which even the kernel may stamp packets late. So no round trip rises to less than it.
	Beat time.Duration

	out     *node.Outbox
	random  *rand.ChaCha8
	named   map[string]*trip
	trips   []*trip
	swept   protocol.Instant // When every peer was last sent an echo.
	soon    protocol.Instant // When those in doubt will be. Zero if none is.
	busy    bool             // Since the last sweep.
	wasBusy bool             // Before it.
	changed bool
}

type trip struct {
	Least
	peer    string
	number  uint64 // Of the echo that is on its way, or zero.
	sent    protocol.Instant
	doubted bool
	retried bool // Its first answer was set aside.
}

// NewMeter returns a meter whose seed no peer can guess, or it could answer an echo before that came.
func NewMeter(seed [32]byte, out *node.Outbox) *Meter {
	return &Meter{out: out, random: rand.NewChaCha8(seed), named: map[string]*trip{}}
}

// Measure starts on a peer, unless it has already.
func (m *Meter) Measure(now protocol.Instant, peer string) {
	if m.named[peer] == nil {
		t := &trip{peer: peer}
		m.named[peer], m.trips = t, append(m.trips, t)
		m.doubt(now, t)
	}
}

// Forget stops measuring a peer.
func (m *Meter) Forget(peer string) {
	delete(m.named, peer)
	m.trips = slices.DeleteFunc(m.trips, func(t *trip) bool { return t.peer == peer })
}

// RoundTrip returns the least recent round trip to a peer, if one is known. In one machine room it is zero.
func (m *Meter) RoundTrip(peer string) (time.Duration, bool) {
	if t := m.named[peer]; t != nil {
		return t.Value()
	}
	return 0, false
}

// Farthest returns the longest of the round trips.
func (m *Meter) Farthest() (farthest time.Duration) {
	for _, t := range m.trips {
		farthest = max(farthest, t.value)
	}
	return farthest
}

// Everyone, as a listed peer, stands for all that the listing does not name.
const Everyone = ""

// Delays lists the round trips that are known, in order, as a listing does. If all are zero it names
// only Everyone, so that in one machine room the peers that come and go are no news to the whole network.
func (m *Meter) Delays() (delays []protocol.Delay) {
	if m.Farthest() == 0 && slices.ContainsFunc(m.trips, func(t *trip) bool { return t.known }) {
		return []protocol.Delay{{Peer: Everyone}}
	}
	for _, t := range m.trips {
		if t.known && len(delays) < protocol.MaxDelays {
			delays = append(delays, protocol.Delay{Peer: t.peer, RoundTrip: t.value})
		}
	}
	slices.SortFunc(delays, func(a, b protocol.Delay) int { return strings.Compare(a.Peer, b.Peer) })
	return delays
}

// Awaits reports whether some peer has yet to answer for the first time.
func (m *Meter) Awaits() bool {
	return slices.ContainsFunc(m.trips, func(t *trip) bool { return !t.known })
}

// Busy says that the node has payments. Its figures are then kept fresh, and are brought up to date at once after a lull.
func (m *Meter) Busy() { m.busy = true }

// Changed reports whether any round trip has changed since the last call.
func (m *Meter) Changed() bool {
	changed := m.changed
	m.changed = false
	return changed
}

// Hear takes the answer to an echo.
func (m *Meter) Hear(now protocol.Instant, from string, e *protocol.Echo) {
	t := m.named[from]
	if t == nil || t.number == 0 || e.Number != t.number || now < t.sent {
		return
	}
	t.number = 0
	before, known := t.Value()
	sample, strain := now.Sub(t.sent), m.Strain
	switch {
	case e.Links == 2: // No wait in either node is in it.
		sample, strain = min(sample, e.Way), 0
	case e.Links == 1 && !t.retried: // It was read with a handshake.
		t.retried = true
		m.doubt(now, t)
		return
	}
	if known && before < sample && sample < m.Beat {
		sample = before
	}
	changed := t.Add(sample, strain)
	m.changed = m.changed || changed
	// A first echo may have waited for a handshake, and a delay that has fallen may fall further.
	if t.rising() || changed && t.value > 0 && (!known || t.value < before) {
		m.doubt(now, t)
	}
}

func (m *Meter) doubt(now protocol.Instant, t *trip) {
	t.doubted = true
	if m.soon == 0 {
		m.soon = now.Add(echoSoon)
	}
}

// Ready sends the echoes that are due. They leave together, so that the node wakes once for all.
func (m *Meter) Ready(now protocol.Instant) {
	if len(m.trips) == 0 {
		return
	}
	all := now.Sub(m.swept).Abs() >= m.interval()
	if all {
		m.swept, m.wasBusy, m.busy = now, m.busy, false
	}
	if all || m.soon != 0 && now >= m.soon {
		m.soon = 0
		for _, t := range m.trips {
			if all || t.doubted {
				t.number, t.sent, t.doubted = m.random.Uint64()|1, now, false
				m.out.Send(t.peer, &protocol.Echo{Number: t.number})
			}
		}
	}
	m.out.WakeAt(m.soon)
	m.out.WakeAt(m.swept.Add(m.interval()))
}

func (m *Meter) interval() time.Duration {
	switch {
	case m.Beat >= protocol.LongestLedgerBeat:
		return echoIdle
	case m.wasBusy:
		return echoEvery
	case m.busy:
		return echoSoon
	}
	return echoIdle
}

// Same reports whether two listings give the same delays.
func Same(a, b *protocol.Listing) bool {
	return a.Commit == b.Commit && slices.Equal(a.Delays, b.Delays)
}

package ledger

import (
	"errors"
	"log/slog"
	"maps"
	"slices"
	"time"

	"example.com/relay/internal/config"
	"example.com/relay/protocol"
)

// A clock that has leapt looks just like a real pause, and only other clocks tell the two apart. Those of callers will
// not do for a short leap, since a caller may gain by lying. So a lone replica asks notaries, who hold no money.

var errUnconfirmedTime = errors.New("too few notaries have confirmed its clock since a stop or a leap: " +
	"put the clock right, or mend the links to them, or if it is right, restart the replica with --clock-is-right")

// timekeepers are the notaries that a lone replica asks for the time.
type timekeepers struct {
	names []string
	f     int // How many may be wrong.
	// any is false only if nothing is pinned and the directory lists no notary. Pins that it lacks are never done without.
	any bool
}

// timekeepersOf returns the notaries that a replica has pinned, or else all in its directory. Strangers may be among those,
// so it then takes the word of any two, and no number of others can hold it up.
func timekeepersOf(c *config.Node) (k timekeepers) {
	trust := c.Trust.Keys()
	for _, name := range c.Network.Names(config.Notary) {
		if len(trust.Notaries) == 0 || slices.Contains(trust.Notaries, c.Network.Member(name).Identity()) {
			k.names = append(k.names, name)
		}
	}
	k.f, k.any = trust.F, len(trust.Notaries)+len(k.names) > 0
	if len(trust.Notaries) == 0 {
		k.f = min(config.DefaultF, max(len(k.names)-1, 0)/3)
	}
	return k
}

// clockSlack is how far ahead of a notary's answer, or of the time that the machine has counted, a right clock can be.
func (r *Replica) clockSlack() time.Duration {
	b := r.ledger.Bounds()
	return b.Message + 2*b.Skew + TickEvery
}

// A drift adds up the steps of a clock that are each too small to be a leap.
type drift struct {
	counted   protocol.Instant // A reading that was believed, plus the uptime since. Zero until the next tick takes one.
	excessive bool
	slewed    bool // The uptime has run ahead too (slew.go).
}

// tickDrift compares the clock with the uptime, which is known only at a tick.
func (r *Replica) tickDrift(passed time.Duration) {
	switch g, d := &r.leap, &r.leap.drift; {
	case d.counted != 0:
		d.counted = d.counted.Add(passed)
		d.excessive = r.clock > d.counted.Add(r.clockSlack())
		if !r.timekeepers.any && r.clock < d.counted.Add(-r.clockSlack()) {
			// The clock has been put back. What was believed may have been wrong, and must not excuse a second leap.
			g.believed, g.ticked, d.counted = r.clock, r.clock, 0
		}
	case g.started && g.doubt == nil && r.clock <= g.believed.Add(r.clockSlack()):
		d.counted = r.noteBoot()
	}
}

func (r *Replica) askTimekeepers() {
	for _, name := range r.timekeepers.names {
		r.out.Send(name, &protocol.Echo{Number: uint64(r.leap.doubt.lasted/TickEvery) + 1})
	}
}

// tickTimekeepers asks again, for as long as the doubt lasts. No wait makes the clock any more likely to be right.
func (r *Replica) tickTimekeepers(d *leapDoubt) {
	if d.lasted += TickEvery; d.lasted%pollTime == 0 {
		r.askTimekeepers()
	}
	d.disputed = d.disputed || d.lasted >= r.answerTime()
	if due := r.answerTime() + notariesStart; d.lasted >= due && d.lasted-TickEvery < due {
		slog.Error(errUnconfirmedTime.Error(), "believed", r.leap.believed.Time(), "clock", r.clock.Time(),
			"answered", slices.Sorted(maps.Keys(d.notaries)), "needed", r.timekeepers.f+1)
	}
}

const (
	// maxTrip is more than any round trip on earth. A link that is slower is stuck, and may be so in one direction.
	maxTrip = 4 * time.Second
	// settleTime is how long a notary must have been answering, since its first answers may have waited for a link.
	settleTime = 3 * time.Second
	// notariesStart is how long notaries may take when a whole network starts at once. The replica is unready meanwhile, but logs no error.
	notariesStart = 10 * time.Second
)

// A trip is the quickest that a notary has answered in, and when it first did, by the time that the doubt has lasted.
type trip struct{ least, first time.Duration }

// age returns how old an answer is taken to be: half of the quickest round trip. It is given the number of the question.
func (d *leapDoubt) age(notary string, number uint64) time.Duration {
	if number == 0 || number > uint64(d.lasted/TickEvery)+1 {
		return 0
	}
	t, known := d.trips[notary]
	if !known {
		t = trip{maxTrip, d.lasted}
	}
	t.least = min(t.least, max(d.lasted-time.Duration(number)*TickEvery, 0))
	if d.trips[notary] = t; d.lasted < t.first+settleTime || t.least == maxTrip {
		return 0
	}
	return t.least / 2
}

// hearTimekeeper believes the latest time that f+1 notaries have reached, since one of those is right.
// An answer that is old or was delayed does no harm: its time has come all the more.
func (r *Replica) hearTimekeeper(d *leapDoubt, from string, m *protocol.Echo) {
	k := &r.timekeepers
	if !slices.Contains(k.names, from) {
		return
	}
	if d.notaries == nil {
		d.notaries, d.trips = map[string]protocol.Instant{}, map[string]trip{}
	}
	d.notaries[from] = m.Clock.Add(d.age(from, m.Number))
	var clocks []protocol.Instant
	for _, name := range k.names {
		clocks = append(clocks, d.notaries[name])
	}
	if len(clocks) <= k.f {
		return
	}
	slices.Sort(clocks)
	reached := clocks[len(clocks)-1-k.f]
	r.leap.believed = max(r.leap.believed, min(reached, r.clock))
	if r.clock <= reached.Add(r.clockSlack()) {
		if g := &r.leap; g.drift.slewed { // What it counted meanwhile must not excuse a later leap.
			g.believed, g.ticked = r.clock, r.clock
		}
		r.leap.drift = drift{}
	}
}

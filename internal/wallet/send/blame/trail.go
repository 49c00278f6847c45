package blame

import (
	"cmp"
	"time"

	"example.com/relay/protocol"
)

// A Trail is how far an attempt has come, timed by our own clock. A ledger between ours and the
// receiver's can keep blame in doubt for ever, by its silence or by its times. The connector at
// the end of the trail chose to trade on both its ledgers, so it answers for them.
type Trail struct {
	Hops     int  // Shown to be as agreed, from the first on.
	Answered bool // The next hop's ledger has answered since that hop became due.

	since    protocol.Instant
	complete bool             // Those are all the hops, and the last is held.
	due      protocol.Instant // When the next hop must have been shown. Zero until we have asked for it after its leeway.
}

// A Look is one round of questions to an attempt's ledgers, and the answers so far.
type Look struct {
	Asked     protocol.Instant
	Sightings []*protocol.Sighting // By hop.
}

// Lost reports whether the next hop has not been shown in time.
func (c *Case) Lost(now protocol.Instant) bool {
	return c.Trail.due != 0 && now > c.Trail.due && c.Trail.Hops < len(c.Hops)
}

// Unoffered reports whether every hop has long been there.
func (c *Case) Unoffered(j Judge, now protocol.Instant) bool {
	return c.Trail.complete && now.Sub(c.Trail.since) > j.Leeway(c.Hops[0], c.Hops[len(c.Hops)-1])
}

// ExtendTrail takes the answers to one look, and the hop that they show to be wrong, if any.
func (c *Case) ExtendTrail(j Judge, now protocol.Instant, l *Look, wrong int) {
	shown := 0
	for shown < cmp.Or(wrong, len(l.Sightings)) && l.Sightings[shown] != nil && l.Sightings[shown].Found {
		shown++
	}
	t, last := &c.Trail, l.Sightings[len(l.Sightings)-1]
	switch {
	case shown > t.Hops:
		*t = Trail{Hops: shown, since: now, complete: shown == len(c.Hops) && last.State == protocol.Prepared}
	case t.due != 0, t.Hops == 0, t.Hops >= len(c.Hops), l.Asked >= c.Terms.Deadline:
	case last == nil, last.State == protocol.Executed: // The receiver's ledger may be at fault, or nobody is.
	case t.Hops == len(c.Hops)-1 && last.Since >= last.Now: // It is shut after a restore, and no other route would do better.
	default:
		in, out, most := c.Hops[t.Hops-1], c.Hops[t.Hops], c.longestBound(j)
		if next := j.Network.Ledger(out.Ledger); next != nil && l.Asked.Sub(t.since) > min(j.Leeway(in, out), most) {
			t.due = l.Asked.Add(min(next.Bounds().Worst(), most))
		}
	}
	t.Answered = t.Answered || t.due != 0 && l.Sightings[t.Hops] != nil
}

// longestBound is how far we believe the bounds of a ledger on the way, which could be made to outlast
// any payment: as far as those of the two ends, or for an eighth of the time that was left.
func (c *Case) longestBound(j Judge) time.Duration {
	first, last := c.Hops[0], c.Hops[len(c.Hops)-1]
	most := max(c.Terms.Deadline.Sub(c.Trail.since)/8, j.Leeway(first, last))
	for _, end := range [...]string{first.Ledger, last.Ledger} {
		if l := j.Network.Ledger(end); l != nil {
			most = max(most, l.Bounds().Worst())
		}
	}
	return most
}

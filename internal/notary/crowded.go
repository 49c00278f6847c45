package notary

import (
	"time"

	"example.com/relay/internal/node"
	"example.com/relay/protocol"
)

// A member whose host takes its CPU misses most seals, and so costs its committee a block in each beat. It says so itself, and
// wallets move to a committee without it. They must all move together, or batches would be split, so it is the notary that judges.
// A machine that is only full of its own work does not count, since that would follow the committee.

const (
	// The readings are averaged over robbedMemory, since a move costs more than a bad second.
	robbedMemory = 4 * time.Second
	// robbedFor outlasts the lulls of a bad host.
	robbedFor = time.Minute
)

type crowding struct {
	latest  node.Crowding
	average float64
	until   protocol.Instant // For how long it says so.
	told    protocol.Instant
	word    protocol.Crowded
}

// tellCrowded is a chore.
func (n *Notary) tellCrowded() {
	c := &n.crowding
	if c.average += (float64(c.latest) - c.average) * float64(choreEvery) / float64(robbedMemory); c.average >= float64(node.Robbed) {
		c.until, c.word.Percent = n.clock.Add(robbedFor), uint64(c.average)
	}
	if n.clock >= c.until || c.told != 0 && n.clock.Sub(c.told) < protocol.CrowdedFor*2/3 {
		return
	}
	c.told = n.clock
	for _, name := range n.watchers {
		n.out.Send(name, new(c.word))
	}
}

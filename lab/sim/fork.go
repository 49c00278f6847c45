package sim

import (
	"io"
	"maps"
	"slices"
	"time"

	"example.com/relay/internal/config"
	"example.com/relay/internal/notary"
	"example.com/relay/protocol"
)

// RunFork plays a seed in which the committees' logs break their promise. Every notary
// loses power, and the logs come back without their last few blocks, and decide others.
// Payments may then stay undecided, if a notary says why. Every other promise must hold.
func RunFork(seed uint64, trace io.Writer) Result {
	return play(seed, trace, func(p *plot) {
		p.weather, p.span, p.listener = forked, p.between(time.Second, 4*time.Second), p.spring
		s := p.drawSpec()
		s.idleBlocks = 0 // Or the last few would all be empty.
		p.open(s)
		p.runUntil(p.now.Add(warmUp))
		p.audit.untimely = true
		p.drawCheats()
		p.drawOrders()
		notaries := p.all(config.Notary)
		p.drawForks()
		// A ledger that misses a verdict asks for it again.
		ledger := p.replicas(pick(p.world, s.ledgers).id)
		p.during(2*p.span, notaries, func() func() { return p.partition(notaries, ledger, false) })
	})
}

func (p *plot) drawForks() {
	notaries := p.all(config.Notary)
	for range 1 + p.rand.IntN(2) {
		p.during(3*time.Second, notaries, func() func() {
			undo := p.crash(synced, notaries...)
			for _, id := range slices.SortedFunc(maps.Keys(p.logs), func(a, b protocol.CommitteeID) int { return slices.Compare(a[:], b[:]) }) {
				p.logs[id].forget(1 + p.rand.IntN(4))
			}
			return undo
		})
	}
}

func (c *chain) forget(blocks int) {
	c.blocks = c.blocks[:max(len(c.blocks)-blocks, 0)]
	c.counts["forks"]++
	c.say("log %.8s forgets all after block %d", c.Committee, len(c.blocks))
}

// alarmed reports whether some notary's status says that a log has forked.
func (w *world) alarmed() bool {
	return slices.ContainsFunc(w.all(config.Notary), func(m *machine) bool {
		return m.process != nil && slices.ContainsFunc(m.process.notary.Status().Seats, func(s notary.SeatStatus) bool {
			return s.Halted || s.Forked != nil
		})
	})
}

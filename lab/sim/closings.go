package sim

import (
	"io"
	"time"

	"example.com/relay/internal/config"
)

// RunClosings plays a long storm in which the notaries have a horizon of two seconds, so that they close their past all through it.
// Ledgers are cut off from them for longer than that takes, with escrows held. In a quarter of the seeds the logs fork instead.
func RunClosings(seed uint64, trace io.Writer) Result {
	return play(seed, trace, func(p *plot) {
		p.weather, p.span, p.listener = pick(p.world, []weather{storm, storm, storm, forked}), p.between(5*time.Second, 20*time.Second), p.spring
		s := p.drawSpec()
		if s.notaryHorizon, s.idleBlocks = 2*time.Second, 0; p.weather == storm {
			s.idleBlocks = pick(p.world, []int{0, 200, 200})
		}
		p.open(s)
		p.runUntil(p.now.Add(warmUp))
		p.audit.untimely = true
		p.drawCheats()
		p.drawOrders()
		if p.weather == storm {
			p.drawFaults()
		} else {
			p.drawForks()
		}
		notaries := p.all(config.Notary)
		for _, l := range s.ledgers {
			p.during(30*time.Second, p.replicas(l.id), func() func() { return p.partition(notaries, p.replicas(l.id), false) })
		}
	})
}

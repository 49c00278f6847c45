package notary_test

import (
	"sync/atomic"
	"testing"
	"time"

	"example.com/relay/internal/node"
	"example.com/relay/internal/notary"
	"example.com/relay/lab/testkit/memdisk"
	"example.com/relay/lab/testkit/memstore"
	"example.com/relay/lab/testkit/slow"
	"example.com/relay/protocol"
)

// Unready is all that /readyz, relay_ready and `relay admin wait` go by. In the control the member keeps its disk.
func TestAWipedNotaryIsNotReadyBeforeItHasCaughtUp(t *testing.T) {
	for name, wiped := range map[string]bool{"intact": false, "wiped": true} {
		t.Run(name, func(t *testing.T) {
			m := newModel(t, 4)
			disk := m.members[1].disk
			if wiped {
				disk = memstore.New()
			}
			m.kill(1)
			m.start(1, disk)
			core := m.members[1].core
			for began := m.now; core.Unready() != nil; m.run(time.Millisecond) {
				if m.now.Sub(began) > time.Minute {
					t.Fatal(core.Unready())
				}
			}
			if seats := core.Status().Seats; len(seats) != 1 || !seats[0].CaughtUp {
				t.Errorf("it says that it is ready, and its seats are %+v", seats)
			}
		})
	}
}

// A readinessProbe notes after each round whether its notary would say that it is ready.
type readinessProbe struct {
	node.Core
	ready *atomic.Bool
}

func (p readinessProbe) Ready(now protocol.Instant) node.Effects {
	effects := p.Core.Ready(now)
	p.ready.Store(p.Core.(*notary.Notary).Unready() == nil)
	return effects
}

// Real notaries are given new disks one at a time, each once the last says that it is ready, as the guides prescribe.
func TestReplacingDisksOneReadyNotaryAtATimeKeepsEveryVerdict(t *testing.T) {
	slow.Test(t)
	c := newCluster(t, 4)
	var ready [4]atomic.Bool
	c.world = func(i int, w *node.World) {
		w.Wrap = func(core node.Core) node.Core { return readinessProbe{core, &ready[i]} }
	}
	c.start(0, 1, 2, 3)
	c.found()
	paid := c.terms(in(2 * time.Second))
	c.expect(paid, true, c.submit(paid, true), c.everyone()...)
	time.Sleep(time.Until(paid.Deadline.Time()) + 500*time.Millisecond)

	for i := range c.names {
		c.kill(i)
		c.disks[i] = memdisk.New()
		ready[i].Store(false)
		c.start(i)
		for began := time.Now(); !ready[i].Load(); time.Sleep(time.Millisecond) {
			if time.Since(began) > time.Minute {
				t.Fatalf("n%d is not ready", i)
			}
		}
	}

	// A wallet that finds no committee asks for one, which has the same ID. Then a ledger that was cut off asks for its verdict.
	c.listen(100*time.Millisecond, func() bool { return false })
	c.chartered = false
	c.found()
	c.expect(paid, true, ask(paid), c.everyone()...)
}

package sim

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"example.com/relay/internal/config"
	"example.com/relay/internal/node"
	"example.com/relay/lab/testkit/slow"
	"example.com/relay/protocol"
)

// A lone replica leads as soon as it has started, and cannot dial a standby, which may have just been refused and be pausing.
func TestAStandbyClaimsWhenLoneReplicasFailAtTheWorstMoments(t *testing.T) {
	seeds := uint64(12)
	if slow.Wanted() {
		seeds = 100
	}
	for seed := range seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			s := &story{world: newWorld(rand.New(rand.NewPCG(seed, 0)), nil), t: t}
			defer s.close()
			defer func() {
				if err := asError(recover()); err != nil {
					t.Error(err)
				}
			}()
			s.openAtBounds(seed%2 == 0)
			s.failAtTheWorstMoments()
			for _, l := range lines(t, "pay p mode=universal deadline=5s after=4700ms\nwait 20s") {
				s.step(l)
			}
			if in := s.byKey["p"].slots[0]; in.State != protocol.Executed || s.named["A/0"].lives != 2 {
				t.Errorf("want a claim after both restarts:\n%s", s.tell(s.byKey["p"]))
			}
		})
	}
}

// slowSync takes a lone replica's commits near their bound.
const slowSync = 230 * ms

func (s *story) openAtBounds(paired bool) {
	network := &spec{
		notaries: []string{"N0", "N1", "N2", "N3"}, latency: 4 * ms, sync: 2 * ms, block: 20 * ms,
		bounds: protocol.Bounds{Message: 100 * ms, Commit: 250 * ms, Failover: 1500 * ms, Skew: 50 * ms},
	}
	for _, l := range lines(s.t, "ledger A replicas=1\nledger B replicas=1\nconnector c0 on=(A,B) standby-claims") {
		declare(network, l)
	}
	if network.connectors[0].standby = !paired; paired {
		network.paired = []string{"c0"}
	}
	s.audit.untimely = true
	s.open(network)
	s.runUntil(s.now.Add(warmUp + time.Second))
	s.skewClock(49*ms, s.named["A/0"])
	s.skewClock(-49*ms, s.named["B/0"])
	s.runUntil(s.now.Add(s.between(3*time.Second, 4*time.Second)))
}

// failAtTheWorstMoments has the receiver claim at its last instant, with the sender's wallet and the active connector dead.
// Each ledger is then killed just before it has told of its claim, and leads again just within its failover.
func (s *story) failAtTheWorstMoments() {
	a, b := s.named["A/0"], s.named["B/0"]
	far := s.others(slices.Concat(s.all(config.Wallet), s.all(config.Notary), s.all(config.Replica))...)
	near := map[*machine]func(){a: s.delay(far, []*machine{a}, 95*ms), b: s.delay(far, []*machine{b}, 95*ms)}
	restart := func(m *machine) {
		m.kill(kept)
		m.slowDisk = 0
		near[m]() // Quick refusals make for the longest pauses.
		s.after(s.between(1400*ms, 1470*ms), func() { s.delay(far, []*machine{m}, 95*ms); m.start() })
		term := m.term
		s.after(s.spec.bounds.Failover, func() {
			if m.term == term {
				s.t.Errorf("%s has not led within its failover", m)
			}
		})
	}
	execute := sync.OnceFunc(func() {
		s.named["c0"].active().kill(kept)
		s.named["A/wallet"].kill(kept)
		left := s.byKey["p"].slots[0].onward[0].Expiry.Sub(b.clock()) - 10*ms
		s.after(ms, s.delay([]*machine{s.named["B/wallet"]}, []*machine{b}, left))
		s.after(left, func() {
			heal := s.partition([]*machine{b}, s.others(b), true)
			s.after(340*ms, func() {
				for _, c := range b.process.conns() {
					if c.other != nil {
						c.other.incoming = nil
					}
				}
				restart(b)
				heal()
			})
		})
	})
	claim := sync.OnceFunc(func() {
		a.slowDisk = slowSync
		s.after(90*ms+slowSync, func() { a.process.jobs = nil; restart(a) })
	})
	s.listener = func(from *machine, e node.Envelope) {
		if m, ok := e.Message.(*protocol.Request); ok {
			if _, ok := m.Body.(*protocol.Claim); ok && from.Role == config.Wallet {
				execute()
			} else if ok {
				claim()
			}
		}
	}
}

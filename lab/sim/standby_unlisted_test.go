package sim

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"example.com/relay/internal/config"
	"example.com/relay/lab/testkit/slow"
	"example.com/relay/protocol"
)

// The home ledger H dies with the active node, so nothing has the waiting one take over.
func TestAWaitingNodeClaimsOnAPairThatItsFileLacksWhileItsHomeIsDown(t *testing.T) {
	slow.Medium(t)
	for _, lacked := range []string{"A", "B"} {
		for _, how := range []fate{kept, synced} {
			for _, before := range []time.Duration{50 * ms, 4 * time.Second} {
				t.Run(fmt.Sprint(lacked, " ", how, " ", before), func(t *testing.T) {
					s := &story{world: newWorld(rand.New(rand.NewPCG(1, 0)), nil), t: t}
					defer s.close()
					defer func() {
						if err := asError(recover()); err != nil {
							t.Error(err)
						}
					}()
					network := &spec{
						notaries: []string{"N0", "N1", "N2", "N3"}, latency: 4 * ms, sync: 2 * ms, block: 20 * ms, paired: []string{"c0"},
						bounds: protocol.Bounds{Message: 100 * ms, Commit: 250 * ms, Failover: 1500 * ms, Skew: 50 * ms},
					}
					for _, l := range lines(t, "ledger A\nledger B\nledger H\nconnector c0 on=(H,A,B) standby-claims") {
						declare(network, l)
					}
					network.connectors[0].standby, s.audit.untimely = false, true
					s.open(network)
					s.runUntil(s.now.Add(warmUp + time.Second))
					active := s.named["c0"].active()
					waiting, settings := active.partner, *active.config.Connector
					settings.Pairs = slices.DeleteFunc(slices.Clone(settings.Pairs), func(p config.Pair) bool { return p.From == lacked || p.To == lacked })
					waiting.kill(empty)
					waiting.config.Connector = &settings
					waiting.start()
					s.playAll("wait 3s\npay p to=B:1 mode=universal deadline=5s after=4700ms")
					s.runUntil(s.now.Add(4700*ms - before))
					for _, m := range append(s.replicas("H"), active) {
						m.kill(how)
					}
					s.playAll("wait 20s")
					if in := s.byKey["p"].slots[0]; in.State != protocol.Executed {
						t.Error(s.tell(s.byKey["p"]))
					}
				})
			}
		}
	}
}

// Only the first node's file had the pair. Its replacement has the second's file and no data, and can learn of the ledgers only from that node.
func TestAReplacedNodeClaimsAPaymentThatItsPartnerTookOver(t *testing.T) {
	s := &story{world: newWorld(rand.New(rand.NewPCG(1, 0)), nil), t: t}
	defer s.close()
	network := &spec{
		notaries: []string{"N0", "N1", "N2", "N3"}, latency: 4 * ms, sync: 2 * ms, block: 20 * ms, paired: []string{"c0"}, downtime: time.Second,
		bounds: protocol.Bounds{Message: 100 * ms, Commit: 250 * ms, Failover: 1500 * ms, Skew: 50 * ms},
	}
	for _, l := range lines(t, "ledger A\nledger B\nledger H\nledger D\nconnector c0 on=(H,D,A,B)") {
		declare(network, l)
	}
	network.connectors[0].standby, network.signedLost, s.keepsFiles = false, true, true
	s.open(network)
	s.runUntil(s.now.Add(warmUp + time.Second))
	first := s.named["c0"].active()
	second, settings := first.partner, *first.config.Connector
	settings.Pairs = slices.DeleteFunc(slices.Clone(settings.Pairs), func(p config.Pair) bool { return p.From+p.To != "HD" })
	replace := func(m *machine) {
		m.config.Connector = &settings
		m.start()
		s.playAll("wait 3s")
	}
	second.kill(empty)
	replace(second)
	s.playAll("pay p to=B:1 mode=universal deadline=15s after=14s\nwait 1s")
	first.kill(empty)
	if s.playAll("wait 5s"); s.named["c0"].active() != second {
		t.Fatal("set-up: the second node has not taken over")
	}
	replace(first)
	for _, m := range append(s.replicas("H"), second) {
		m.kill(kept)
	}
	s.audit.deeds[deed{"c0", s.byKey["p"].slots[0].payment.id}] = "left to this test"
	s.playAll("wait 30s")
	if in := s.byKey["p"].slots[0]; in.State != protocol.Executed {
		t.Error(s.tell(s.byKey["p"]))
	}
}

package sim

import (
	"testing"
	"time"

	"example.com/relay/internal/config"
	"example.com/relay/lab/bugs"
	"example.com/relay/protocol"
)

// Two notaries' clocks are a year ahead for a second each, a day apart, so no more than one is ever wrong. A day
// later again the other two leave, as docs/guides/notary.md says: they drain, stay for over 2 h 5 min, and stop.
// The committee's charter must have run out by then, so that nobody can lock money under it.
func TestClocksThatWereMendedDoNotMakeACharterOutliveItsCommittee(t *testing.T) {
	bugs.Open(t, 81, bugs.Always)
	const year = 365 * 24 * time.Hour
	for name, steps := range map[string][2]time.Duration{"control: one step": {year, 0}, "two steps": {year, year}} {
		t.Run(name, func(t *testing.T) {
			s := newStory(t, lines(t, "ledger A replicas=1\nledger B replicas=1\nconnector c on=(A,B)"))
			defer s.close()
			play := func(script string) {
				for _, l := range lines(t, script) {
					s.step(l)
				}
			}
			// Every node is paused for most of a wait, which only saves the simulator's time.
			pass := func(d time.Duration) {
				s.now = s.now.Add(d)
				play("wait 10s")
			}
			play("pay first\nsettle")
			for i, notary := range []string{"N0", "N1"} {
				mend := s.skewClock(steps[i], s.named[notary])
				play("wait 1s")
				mend()
				pass(24 * time.Hour)
			}
			play("pay second\nsettle")
			for _, notary := range []string{"N2", "N3"} {
				s.named[notary].reload(func(next *config.Node) { next.Notary = &config.NotarySettings{MaxCommittees: 16, Draining: true} })
			}
			play("wait 1s")
			pass(3 * time.Hour)
			until := protocol.InstantOf(s.named["N0"].process.notary.Status().Seats[0].Charter)
			if left := until.Sub(s.now); left > 0 {
				t.Errorf("three hours after two of four began to drain, the charter has %v left", left.Round(time.Hour))
			}
			play("kill N2\nkill N3\nwait 5s")

			// A wallet sends the connector a Lock under that committee, and locks nothing itself.
			s.world.steal("never-pay", s.spec.connectors[0], s.audit.committee(), s.now.Add(8*time.Second))[0]()
			play("wait 1m")
			pass(30 * 24 * time.Hour)
			for _, e := range s.audit.shown {
				if e.State == protocol.Prepared {
					t.Errorf("a month after its deadline, %s still holds %d of %s's", e.ledger, e.Amount, e.Payer)
				}
			}
		})
	}
}

package notary_test

import (
	"fmt"
	"testing"
	"time"

	"example.com/relay/lab/bugs"
)

// A member comes back on a copy of its disk. Its committee has been running, and renewing its charter, all the while.
// Unready is all that /readyz, relay_ready and `relay admin wait` go by.
func TestANotaryOnYesterdaysDiskIsNotReadyBeforeItHasCaughtUp(t *testing.T) {
	bugs.Open(t, 28, bugs.Always)
	for _, age := range []time.Duration{time.Hour, 3 * time.Hour, 24 * time.Hour} {
		t.Run(fmt.Sprint(age), func(t *testing.T) {
			m := newModel(t, 4)
			if err := m.members[1].disk.Sync(); err != nil {
				t.Fatal(err)
			}
			copied := m.members[1].disk.Synced()
			for range age / (30 * time.Minute) {
				m.now = m.now.Add(30 * time.Minute)
				m.run(time.Second)
			}
			if until := m.members[0].core.Status().Seats[0].Charter; !until.After(m.now.Time()) {
				t.Fatalf("the committee's charter ended at %v", until)
			}
			m.kill(1)
			m.start(1, copied)

			// For a while no block reaches it, as when the others cannot yet reach its new machine.
			core, readyFor := m.members[1].core, time.Duration(0)
			m.deliver = func(int) []input { return nil }
			for range 100 {
				if m.run(100 * time.Millisecond); core.Unready() == nil && !core.Status().Seats[0].CaughtUp {
					readyFor += 100 * time.Millisecond
				}
			}
			if readyFor > 0 {
				t.Errorf("for %v of 10s it said that it was ready, with the seat %+v", readyFor, core.Status().Seats[0])
			}
			m.deliver = nil
			if m.run(5 * time.Second); core.Unready() != nil || !core.Status().Seats[0].CaughtUp {
				t.Errorf("it has not come back: %v", core.Unready())
			}
		})
	}
}

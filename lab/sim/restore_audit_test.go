package sim

import (
	"testing"
	"time"

	"example.com/relay/client"
	"example.com/relay/lab/testkit/slow"
	"example.com/relay/lab/workload"
	"example.com/relay/protocol"
)

func TestTheAuditOfARestoreWaitsForTheWalletsBreaks(t *testing.T) {
	rehearse(t, func(d *disaster) {
		d.send(time.Second, client.Atomic, workload.Accept, 20*time.Second)
		d.lose("A", 3*time.Second, 4*time.Second, time.Second)
		d.lose("B", 3*time.Second, 4*time.Second, time.Second)
		d.lose("C", 0, 4*time.Second, time.Second)
		d.keepAway(d.named["c1"], 4600*ms, 8*time.Second)
		d.runUntil(d.end)
		if found := d.awaitBooks().breaks["C"]; len(found) != 1 || found[0].Kind != protocol.Undelivered {
			t.Errorf("it goes on with the breaks %+v", found)
		}
	})
}

func TestTwoRestoresPutEveryHopBackThoughTheHorizonIsShort(t *testing.T) {
	slow.Heavy(t)
	Sweep(t.Context(), RunRestoreBeyondHorizon, 1, 450, 2, func(r Result) {
		if r.Err != nil {
			t.Errorf("seed %d: %v", r.Seed, r.Err)
		}
	})
}

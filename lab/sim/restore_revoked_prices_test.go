package sim

import (
	"testing"
	"time"

	"example.com/relay/client"
	"example.com/relay/internal/config"
	"example.com/relay/lab/workload"
)

func TestAConnectorPaysAgainAtAPriceThatItTracedWithARevokedKey(t *testing.T) {
	restoreAfterATheft(t, 0, paidOnce)
}

func TestAPayoutIsListedAndPaidOnceIfAThiefMayHaveTracedItsPrice(t *testing.T) {
	restoreAfterATheft(t, 5*time.Second, listedAndPaidOnce)
}

func restoreAfterATheft(t *testing.T, unnoticed time.Duration, want func(*testing.T, map[string]int, []client.Payment)) {
	var run *disaster
	counts := rehearse(t, func(d *disaster) {
		d.send(time.Second, client.Atomic, workload.Accept, 20*time.Second)
		d.at(5*time.Second, func() { d.rekeySince(d.named["c1"], true, d.now.Add(-unnoticed)) })
		d.at(8*time.Second, func() { startEmptyWith(d.named["c1"], config.Pair{From: "B", To: "C", Fee: 9}) })
		d.lose("C", 0, 10*time.Second, time.Second)
		run = d
	})
	want(t, counts, run.confirmed[run.orders[0]])
}

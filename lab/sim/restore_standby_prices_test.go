package sim

import (
	"testing"
	"time"

	"example.com/relay/client"
	"example.com/relay/internal/config"
	"example.com/relay/lab/workload"
)

// The standby is given a higher fee between two payments, which its partner makes at the old one.
func TestAPriceThatOnlyAStandbyHadEndsNoTrace(t *testing.T) {
	flight{ledgers: "AB", paired: []string{"c1"}}.play(t, func(d *disaster) {
		d.keepsFiles = true
		d.at(3*time.Second, func() {
			standby := d.named["c1"].active().partner
			standby.kill(kept)
			standby.config = withPair(standby.config, config.Pair{From: "A", To: "B", Fee: 9})
			standby.start()
		})
		d.send(7*time.Second, client.Universal, workload.Accept, flightDeadline).Receiver = "B:1"
		d.at(10*time.Second, func() { d.named["c1"].active().kill(kept) })
		d.lose("B", 0, 14*time.Second, time.Second)
		d.runUntil(d.now.Add(30 * time.Second))
		d.named["c1"].start()
		if b := d.awaitBooks().breaks["B"]; len(b) > 0 {
			t.Errorf("the breaks are %+v", b)
		}
	})
}

func TestAStandbysPriceEndsATraceOnceItHasTakenOver(t *testing.T) {
	flight{ledgers: "AB", paired: []string{"c1"}}.play(t, func(d *disaster) {
		d.keepsFiles = true
		d.at(3*time.Second, func() {
			standby := d.named["c1"].active().partner
			standby.kill(kept)
			standby.config = withPair(standby.config, config.Pair{From: "A", To: "B", Fee: 40})
			standby.start()
		})
		d.send(7*time.Second, client.Universal, workload.Accept, flightDeadline).Receiver = "B:1"
		d.at(10*time.Second, func() { d.named["c1"].active().kill(kept) })
		d.lose("B", 19*time.Second, 21*time.Second, 5*time.Second)
		d.runUntil(d.now.Add(22 * time.Second))
		wantNoSaleAtTheOldPrice(t, d, "c1")
		d.named["c1"].start()
	})
}

func TestAPriceThatATakeoverEndedStaysEndedAfterAnother(t *testing.T) {
	flight{ledgers: "AB", paired: []string{"c1"}}.play(t, func(d *disaster) {
		d.keepsFiles = true
		dearer := config.Pair{From: "A", To: "B", Fee: 40}
		d.at(3*time.Second, func() {
			standby := d.named["c1"].active().partner
			standby.kill(kept)
			standby.config = withPair(standby.config, dearer)
			standby.start()
		})
		d.send(7*time.Second, client.Universal, workload.Accept, flightDeadline).Receiver = "B:1"
		first := d.named["c1"]
		d.at(10*time.Second, func() {
			first = first.active()
			first.kill(kept)
		})
		d.at(15*time.Second, func() {
			first.config = withPair(first.config, dearer)
			first.start()
		})
		d.at(23*time.Second, func() { first.partner.kill(kept) })
		d.lose("B", 19*time.Second, 21*time.Second, 5*time.Second)
		d.runUntil(d.now.Add(22 * time.Second))
		wantNoSaleAtTheOldPrice(t, d, "c1")
		first.partner.start()
	})
}

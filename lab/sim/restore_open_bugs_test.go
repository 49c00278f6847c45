package sim

import (
	"testing"
	"time"

	"example.com/relay/client"
	"example.com/relay/lab/bugs"
	"example.com/relay/lab/workload"
	"example.com/relay/protocol"
)

func TestARestoredLedgerOpensThoughAnUnrelatedOneIsDown(t *testing.T) {
	bugs.Open(t, 2423, bugs.Always)
	rehearse(t, func(d *disaster) {
		d.named["C/0"].kill(kept)
		d.lose("A", 0, 4*time.Second, time.Second)
		d.runUntil(d.now.Add(time.Minute))
		if b := d.do("A", &protocol.GetBreaks{}).Body.(*protocol.Breaks); !b.Open {
			t.Errorf("A waits for %v", b.Awaited)
		}
		d.named["C/0"].start()
	})
}

func TestAnOrderThatWasRefundedIsStillRefundedAfterARestore(t *testing.T) {
	bugs.Open(t, 2409, bugs.Always)
	rehearse(t, func(d *disaster) {
		o := d.send(time.Second, client.Universal, workload.Decline, 10*time.Second)
		d.lose("A", 0, 4*time.Second, time.Second)
		d.runUntil(d.now.Add(3500 * ms))
		first := o.answer.State
		d.runUntil(d.now.Add(20 * time.Second))
		o.answer = nil
		d.order(o)
		if d.runUntil(d.now.Add(5 * time.Second)); o.answer == nil || o.answer.State != first {
			t.Errorf("it was told %s, and then %+v", first, o.answer)
		}
	})
}

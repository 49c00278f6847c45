package sim

import (
	"testing"
	"time"

	"example.com/relay/lab/bugs"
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

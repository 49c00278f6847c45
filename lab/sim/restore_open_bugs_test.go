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

func TestAWaiverOpensARestoredLedgerThoughAnotherIsDown(t *testing.T) {
	rehearse(t, func(d *disaster) {
		d.named["C/0"].kill(kept)
		d.lose("A", 0, 4*time.Second, time.Second)
		d.runUntil(d.now.Add(20 * time.Second))
		breaks := func() *protocol.Breaks { return d.do("A", &protocol.GetBreaks{}).Body.(*protocol.Breaks) }
		b := breaks()
		if b.Open || len(b.Awaited) == 0 {
			t.Errorf("before the waiver A says %+v", b)
		}
		for _, name := range b.Awaited {
			d.do("A", &protocol.Waive{Era: b.Era, Connector: name})
		}
		if d.runUntil(d.now.Add(5 * time.Second)); !breaks().Open {
			t.Errorf("A waits for %v", breaks().Awaited)
		}
		d.named["C/0"].start()
	})
}

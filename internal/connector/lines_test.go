package connector

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/relay/internal/node"
	"example.com/relay/protocol"
)

func TestLinesAreNarrowOnlyWhileUniversalMoneyIsAtStake(t *testing.T) {
	const gap, slowest = 8 * time.Second, 7000
	d := newDesk(t, vfs.NewMem())
	d.lines.gap = gap
	want := func(when string, drains time.Duration) {
		t.Helper()
		most := int(slowest * drains.Seconds() / 2)
		for _, peer := range []string{"A/0", "B/0"} {
			if got := d.narrowed[peer]; got > most || got < most/4 {
				t.Fatalf("%s, %s may send %d bytes, and its half of the line carries %d in time", when, peer, got, most)
			}
		}
	}
	wait := func(seconds int) {
		for range seconds {
			d.clock = d.clock.Add(time.Second)
			d.step("", nil)
		}
	}
	want("at first", 0)
	out := d.fund(d.propose(1, 102, 100, protocol.OK))
	want("with a payment that expires in 10 s", 10*time.Second+gap/2)
	wait(10)
	want("at its expiry", gap/2)

	clear(d.narrowed)
	for _, ledger := range []string{"A", "B"} {
		d.step(ledger+"/0", node.Down{})
		d.step(ledger+"/0", &protocol.Leading{Term: 2})
		d.show(ledger)
	}
	want("after a failover", gap/2)
	d.step(wallet, node.Down{})
	if d.step(wallet, &protocol.WatchListing{}); d.narrowed[wallet] == 0 || d.narrowed[wallet] > d.narrowed["A/0"] {
		t.Errorf("a wallet that links again may send %d bytes", d.narrowed[wallet])
	}

	d.execute(out)
	wait(61)
	want("a minute after it has settled", 0)
}

package connector

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/relay/internal/node"
	"example.com/relay/protocol"
)

func TestAConnectorTellsItsUsersOfACrowdedMachine(t *testing.T) {
	d := newDesk(t, vfs.NewMem())
	told := func(by node.Crowding, lasts time.Duration) (n int) {
		for end := d.clock.Add(lasts); d.clock < end; d.clock = d.clock.Add(100 * time.Millisecond) {
			d.Step(d.clock, "", by)
			for _, e := range d.Ready(d.clock).Send {
				if _, ok := e.Message.(*protocol.Crowded); ok && e.To == wallet {
					n++
				}
			}
		}
		return n
	}
	if n := told(node.Crowded, time.Second) + told(0, protocol.CrowdedFor); n != 0 {
		t.Errorf("a wallet that never paid was told %d times", n)
	}
	d.propose(1, 102, 100, protocol.OK)
	if n := told(node.Crowded-1, 5*time.Second); n != 0 {
		t.Errorf("a machine with room was told %d times", n)
	}
	if first, later := told(node.Crowded, time.Second), told(node.Crowded, protocol.CrowdedFor); first != 1 || later != 1 {
		t.Errorf("it was told %d times at first, and %d times before that word ended", first, later)
	}
	if little, much := told(node.Crowded+muchWorse-1, time.Second), told(node.Robbed, time.Second); little != 0 || much != 1 {
		t.Errorf("it was told %d times of a little worse, and %d times of much worse", little, much)
	}
}

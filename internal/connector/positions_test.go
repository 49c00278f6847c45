package connector

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/relay/lab/bugs"
	"example.com/relay/protocol"
)

func TestMoneyThatIsSetAsideCountsOnce(t *testing.T) {
	d := newDesk(t, vfs.NewMem())
	before := d.Positions(d.clock)[1].Money
	m := d.propose(1, 200, 100, protocol.OK)
	if got := d.Positions(d.clock)[1].Money; got != before {
		t.Errorf("an account with %d has %d once a payment is agreed", before, got)
	}
	d.fund(m)
	if got := d.Positions(d.clock)[1].Money; got != before {
		t.Errorf("an account with %d has %d while a payment is being locked", before, got)
	}
}

func TestAnAccountsHoursAreRightSoonAfterAStart(t *testing.T) {
	bugs.Open(t, 5311, bugs.Always)
	d := newDesk(t, vfs.NewMem())
	d.balance = 3600
	d.show("B")
	for range 20 {
		d.clock = d.clock.Add(time.Second)
		d.earnings.PaidOut("A", "B", 1, 1, 1).Close(true)
	}
	if b := d.Positions(d.clock)[1]; *b.Hours > 2 || !b.Low {
		t.Errorf("money for an hour is said to last %.0f, and low is %v", *b.Hours, b.Low)
	}
}

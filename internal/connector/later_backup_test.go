package connector

import (
	"maps"
	"testing"
	"time"

	"example.com/relay/lab/bugs"
	"example.com/relay/protocol"
)

func TestARestartedConnectorReportsTheLossOfWhatABackupHadBroughtBack(t *testing.T) {
	x := newTrade(t, 1)
	later := maps.Clone(x.onA)
	x.restoreA(0)
	x.notice()
	x.now = x.now.Add(time.Hour)
	x.onA, x.cursor = later, uint64(x.now)
	x.notice()
	x.restart(t)
	x.now = x.now.Add(time.Hour)
	x.restoreA(0)
	x.notice()
	if len(x.losses) != 1 {
		t.Errorf("the payment is lost again, and the new run reports %v", x.losses)
	}
}

func TestAPayoutThatComesBackWithoutItsIncomingEscrowIsALoss(t *testing.T) {
	bugs.Open(t, 921, bugs.Always)
	_, l, _, out := completed(t, protocol.Universal)
	l.restore("B", nil)
	l.restore("A", nil)
	l.now = l.now.Add(time.Hour)
	l.restore("B", &out)
	l.wantBooks(t, 1, 0, out.Amount)
	if len(l.losses) != 1 {
		t.Errorf("it reports %v", l.losses)
	}
}

func TestWhatABackupBringsBackIsOnOnePage(t *testing.T) {
	for _, payments := range []int{1, 2*maxReceived + 100} { // The oldest of so many are only on pages.
		x := newTrade(t, payments)
		later := maps.Clone(x.onA)
		for range 2 {
			x.restoreA(0)
			x.notice()
			x.now = x.now.Add(time.Hour)
			x.onA, x.cursor = maps.Clone(later), uint64(x.now)
			x.notice()
			x.now = x.now.Add(time.Hour)
		}
		want := min(payments, maxPayouts)
		x.restoreA(0)
		if x.restart(t); x.probes != want || len(x.losses) != want {
			t.Errorf("it asks %d questions and reports %d losses, want %d of each", x.probes, len(x.losses), want)
		}
	}
}

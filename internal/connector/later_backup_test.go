package connector

import (
	"maps"
	"testing"
	"time"

	"example.com/relay/lab/bugs"
	"example.com/relay/protocol"
)

func TestARestartedConnectorReportsTheLossOfWhatABackupHadBroughtBack(t *testing.T) {
	bugs.Open(t, 920, bugs.Always)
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
}

package failover_test

import (
	"testing"
	"time"

	"example.com/relay/lab/bugs"
	"example.com/relay/protocol"
)

func TestASecondHangInAMinuteIsMetInTwoSecondsOnABusyMachine(t *testing.T) {
	bugs.Open(t, 7995, bugs.Always)
	m := newMatch("C/2")
	m.play(0, false, "C/2")
	oust(m)
	m.Step(1, members["C/1"], &protocol.StandBy{})
	m.Crowding(75)
	for range 10 * time.Second / tick {
		m.Tick(1, protocol.Bounds{Message: 250 * time.Millisecond}, 0)
		m.deliver("C", "C/1")
	}
	if took := m.play(0, false, "C/1"); took == 0 || took > 2*time.Second {
		t.Errorf("it is replaced after %v", took)
	}
}

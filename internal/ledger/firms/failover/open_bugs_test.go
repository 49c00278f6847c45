package failover_test

import (
	"testing"
	"time"

	"example.com/relay/lab/bugs"
	"example.com/relay/protocol"
)

func TestAHungNodeIsReplacedInTwoSecondsAfterLossOrOnABusyMachine(t *testing.T) {
	bugs.Open(t, 7995, bugs.Always)
	for name, before := range map[string]func(*match){
		"its line has dropped packets":           func(m *match) { m.Lossy(members["C"]) },
		"the leader's machine is a quarter idle": func(m *match) { m.Crowding(75) },
	} {
		m := newMatch("C/2")
		m.play(0, false, "C/2")
		m.Step(1, members["C/1"], &protocol.StandBy{})
		for range 10 * time.Second / tick {
			before(m)
			m.Tick(1, protocol.Bounds{Message: 250 * time.Millisecond}, 0)
			m.deliver("C", "C/1")
		}
		if took := m.play(0, false, "C/1"); took == 0 || took > 2*time.Second {
			t.Errorf("if %s, it is replaced after %v", name, took)
		}
	}
}

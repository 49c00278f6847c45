package failover_test

import (
	"testing"
	"time"

	"example.com/relay/internal/node"
	"example.com/relay/protocol"
)

func TestANodeThatHasJustTakenOverOnFullMachinesIsGivenTime(t *testing.T) {
	for name, c := range map[string]struct {
		crowding node.Crowding
		settled  time.Duration
		fault    func(*match)
		waits    bool
	}{
		"it is silent":                   {crowding: 80, waits: true},
		"it is old, and nothing is idle": {crowding: 100, settled: time.Minute, waits: true},
		"the machine has idle cores":     {crowding: 50},
		"it has long been active":        {crowding: 80, settled: time.Minute},
		"its machine has gone":           {crowding: 100, fault: func(m *match) { m.Stalled("C") }},
		"it has been killed": {crowding: 100, fault: func(m *match) {
			m.Step(1, members["C"], node.Down{})
			m.Step(1, members["C"], node.Down{})
		}},
	} {
		m := newMatch("C/2")
		pass := func(answering ...string) {
			m.Crowding(c.crowding)
			m.Tick(1, protocol.Bounds{Message: 250 * time.Millisecond}, 0)
			m.deliver(answering...)
		}
		m.play(0, false, "C/2")
		m.Step(1, members["C/1"], &protocol.StandBy{})
		for range (10*time.Second + c.settled) / tick {
			pass("C", "C/1")
		}
		if pass("C/1"); c.fault != nil {
			c.fault(m)
		}
		took := time.Duration(0)
		for ; len(m.chosen) < 2 && took < time.Minute; took += tick {
			pass("C/1")
		}
		if (took > time.Second) != c.waits || took > 10*time.Second {
			t.Errorf("if %s, it is replaced after %v", name, took)
		}
	}
}

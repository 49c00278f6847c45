package failover_test

import (
	"testing"
	"time"

	"example.com/relay/internal/node"
	"example.com/relay/protocol"
)

// oust has the active node replaced for its silence alone.
func oust(m *match) {
	m.Step(1, members["C/2"], &protocol.StandBy{})
	m.play(0, false, "C/2")
	m.chosen = m.chosen[1:]
}

// fill leaves the leader's machine with nothing idle for a while.
func fill(m *match) {
	m.Crowding(100)
	for range 10 * time.Second / tick {
		m.Tick(1, protocol.Bounds{}, 0)
	}
}

// handOver has another node chosen, which says nothing.
func handOver(m *match) {
	m.Step(1, members["C"], &protocol.HandOver{})
	m.deliver()
	m.chosen = m.chosen[1:]
	m.Step(1, members["C/1"], &protocol.StandBy{})
}

func TestANodeThatHasJustTakenOverOnFullMachinesIsGivenTime(t *testing.T) {
	for name, c := range map[string]struct {
		crowding node.Crowding
		settled  time.Duration
		before   func(*match)
		fault    func(*match)
		waits    bool
	}{
		"it is silent":                   {crowding: 80, before: oust, waits: true},
		"it is the first, and is silent": {crowding: 80},
		"it has yet to speak":            {crowding: 80, fault: handOver, waits: true},
		"nothing was idle a while ago":   {crowding: 80, before: fill, waits: true},
		"it is old, and nothing is idle": {crowding: 100, settled: time.Minute, waits: true},
		"the machine has idle cores":     {crowding: 50, before: oust},
		"it has long been active":        {crowding: 80, before: oust, settled: time.Minute},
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
		if c.before != nil {
			c.before(m)
		}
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
		least, most := time.Duration(0), time.Second
		if c.waits {
			least, most = 8*time.Second, 10*time.Second
		} else if c.crowding == 80 && c.settled == 0 {
			least, most = time.Second+tick, 1500*time.Millisecond
		}
		if took < least || took > most {
			t.Errorf("if %s, it is replaced after %v", name, took)
		}
	}
}

func TestAHungNodeIsReplacedInTwoSecondsAfterLossOrOnABusyMachine(t *testing.T) {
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

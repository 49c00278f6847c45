package notary_test

import (
	"testing"
	"time"

	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

func TestAFarCollectorCostsTwoCrossingsNotFour(t *testing.T) {
	const crossing = 100 * time.Millisecond
	m := newModel(t, 4)
	m.stalled = true // So that only a unanimous seal can decide.
	later, landing := map[protocol.Instant][]func(){}, false
	m.tamper = func(from, to string, message wire.Value) wire.Value {
		if landing || from != "n0" && to != "n0" {
			return message
		}
		at := m.now.Add(crossing)
		later[at] = append(later[at], func() { m.send(from, to, message) })
		return nil
	}
	var took time.Duration
	for range 8 {
		start, submit := m.now, m.submit(m.terms(m.now.Add(time.Minute)), true)
		took = 0
		m.heard = func(string, wire.Value) {
			if took == 0 {
				took = m.now.Sub(start)
			}
		}
		for _, name := range m.names {
			m.send("ledger", name, submit)
		}
		for range 1000 {
			landing = true
			for _, land := range later[m.now] {
				land()
			}
			landing = false
			m.run(time.Millisecond)
		}
	}
	if took < 2*crossing || took > 3*crossing {
		t.Errorf("the last verdict took %v", took)
	}
}

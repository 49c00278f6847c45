package failover_test

import (
	"testing"
	"time"

	"example.com/relay/internal/node"
	"example.com/relay/protocol"
)

func TestANodeWhoseLineIsLossyIsGivenTimeAndYetReplaced(t *testing.T) {
	m := newMatch("C/2")
	m.Lossy(members["C"])
	m.Step(1, members["C"], node.Down{})
	m.Step(1, members["C"], node.Down{})
	if took := m.play(0, false, "C/2"); took < 3*time.Second || took > 5*time.Second {
		t.Errorf("it is replaced after %v", took)
	}
}

func TestAFollowerThatLongMissesItsLeaderStopsSoundingNodes(t *testing.T) {
	m := newMatch()
	m.Begin(false)
	m.Step(1, members["C/2"], &protocol.Hello{})
	echoes := 0
	for range time.Minute / tick {
		m.Follow(true)
		m.Tick(1, protocol.Bounds{}, 0)
		echoes += len(m.out.Take().Send)
	}
	if echoes == 0 || echoes > 60 {
		t.Errorf("it has sent %d echoes in a minute", echoes)
	}
}

package failover_test

import (
	"testing"
	"time"

	"example.com/relay/internal/config"
	"example.com/relay/internal/node"
	"example.com/relay/protocol"
)

func TestANodeWhoseLineIsLossyLikeItsPartnersIsGivenTimeAndYetReplaced(t *testing.T) {
	m := newMatch("C/2")
	m.Lossy(members["C"])
	m.Lossy(members["C/2"])
	m.Step(1, members["C"], node.Down{})
	m.Step(1, members["C"], node.Down{})
	if took := m.play(0, false, "C/2"); took < 3*time.Second || took > 5*time.Second {
		t.Errorf("it is replaced after %v", took)
	}
}

func TestLossDoesNotDelayATakeoverByAPartnerWhoseLineIsSound(t *testing.T) {
	m := newMatch("C/2")
	for range 30 {
		m.Lossy(members["C"])
		m.Tick(1, protocol.Bounds{}, 0)
		m.deliver("C", "C/2")
	}
	if took := m.play(0, false, "C/2"); len(m.chosen) != 1 || took == 0 || took > time.Second {
		t.Errorf("%v were chosen, after %v", m.chosen, took)
	}
}

func TestLossDoesNotDelayTheTakeoverOfANodeThatRefusesLinks(t *testing.T) {
	m := newMatch("C/2")
	m.Lossy(members["C"])
	m.Lossy(members["C/2"])
	m.Step(1, members["C"], node.Down{})
	m.HearLink(nil, "C", node.Refused{})
	m.Step(1, members["C"], node.Down{})
	if m.deliver(); len(m.chosen) != 1 {
		t.Errorf("%v were chosen", m.chosen)
	}
}

func TestAFullMachineExcusesNoStallOnALossyLine(t *testing.T) {
	for healed, waits := range map[bool]bool{false: false, true: true} {
		m := newMatch("C/2")
		m.Crowding(100)
		for range 10 * time.Second / tick {
			m.Tick(1, protocol.Bounds{}, 0)
			m.deliver("C", "C/2")
		}
		m.Tick(1, protocol.Bounds{}, 0)
		m.out.Take()
		if m.HearLink(new(config.Directory), "C", node.Stalled{Lossy: true}); healed {
			m.HearLink(new(config.Directory), "C", node.Stalled{Lossy: true, Between: true})
		}
		if took := m.play(0, false, "C/2"); took == 0 || (took > time.Second) != waits {
			t.Errorf("healed is %v, and it is replaced after %v", healed, took)
		}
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

package notary_test

import (
	"testing"
	"time"

	"example.com/relay/internal/node"
	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

func TestANotarySaysThatItsMachineIsCrowdedOnlyIfAHostKeepsRobbingIt(t *testing.T) {
	m := newModel(t, 1)
	m.charters(0)
	var stands protocol.Instant
	m.heard = func(_ string, message wire.Value) {
		if _, ok := message.(*protocol.Crowded); ok {
			stands = m.now.Add(protocol.CrowdedFor)
		}
	}
	for _, phase := range []struct {
		name    string
		machine node.Crowding
		length  time.Duration
		from    time.Duration // After this, each of its seconds must be as wanted.
		want    bool
	}{
		{"full of its own work", 100, 30 * time.Second, 0, false},
		{"busy", 70, 10 * time.Second, 0, false},
		{"one bad second", 150, time.Second, 0, false},
		{"busy again", 70, 10 * time.Second, 0, false},
		{"robbed", 130, 40 * time.Second, 5 * time.Second, true},
		{"a lull", 70, 50 * time.Second, 0, true},
		{"sound", 70, 40 * time.Second, 30 * time.Second, false},
	} {
		m.members[0].inbox = append(m.members[0].inbox, input{"", phase.machine})
		for passed := time.Second; passed <= phase.length; passed += time.Second {
			if m.run(time.Second); passed > phase.from && m.now < stands != phase.want {
				t.Fatalf("%s: after %v its word is not %v", phase.name, passed, phase.want)
			}
		}
	}
}

package standby_test

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"example.com/relay/internal/config"
	"example.com/relay/protocol"
)

func TestALoneConnectorEndsOnceAllItsLedgersHaveItsSuccessor(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := startAs(t, &config.Node{Network: network(t, "")})
		p.tell("B/0", new(protocol.Outranked))
		time.Sleep(time.Minute)
		p.tell("A/0", new(protocol.Outranked))
		p.tell("X/0", new(protocol.Outranked))
		p.expect(t, "C")
		p.tell("B/0", new(protocol.Outranked))
		if p.expect(t); !errors.Is(p.err, protocol.Deposed) {
			t.Errorf("it ends with %v", p.err)
		}
	})
}

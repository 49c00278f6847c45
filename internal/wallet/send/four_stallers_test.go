package send

import (
	"fmt"
	"testing"
	"time"

	"example.com/relay/protocol"
)

// The wallet has just restarted, so its window is narrow. Some accounts order payments that are locked and then
// stall: everybody agrees, the ledger holds the escrow, and nothing more is heard. Another customer then orders one.
func TestAFewAccountsThatStallDelayNobodyElse(t *testing.T) {
	for _, stallers := range []int{1, 4, 16} {
		t.Run(fmt.Sprint(stallers, " accounts"), func(t *testing.T) {
			c := newCounter(t)
			c.CaughtUp(1)
			c.Round("A/0", &protocol.Changes{Stream: 1, Live: true, Cursor: 1})

			var elapsed time.Duration
			victimLocked := false
			round := func() {
				now := clock.Add(elapsed)
				for _, e := range c.Ready(now).Send {
					switch m := e.Message.(type) {
					case *protocol.Propose:
						c.Step(now, e.To, &protocol.Answer{Tag: m.Tag, Room: 1 << 40, Share: 1 << 40})
					case *protocol.Invite:
						c.Step(now, e.To, &protocol.Answer{Tag: m.Tag})
					case *protocol.Request:
						if prepare, ok := m.Body.(*protocol.Prepare); ok {
							victimLocked = victimLocked || prepare.Payer == "9"
							c.Step(now, e.To, &protocol.Reply{Tag: m.Tag, Body: &protocol.Escrow{Prepare: *prepare, PreparedAt: now}})
						}
					}
				}
				elapsed += 10 * time.Millisecond
			}
			for i := range stallers {
				for k := range 32 {
					c.pay(fmt.Sprint("A:", i), fmt.Sprint(k), "B:0")
				}
			}
			for range 5 {
				round()
			}

			ordered := elapsed
			c.pay("A:9", "victim", "B:1")
			for !victimLocked && elapsed < 10*time.Second {
				round()
			}
			if waited := elapsed - ordered; waited > 500*time.Millisecond {
				t.Errorf("another customer's only payment waited %v before its money was locked", waited)
			}
		})
	}
}

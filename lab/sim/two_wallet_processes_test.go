package sim

import (
	"fmt"
	"testing"
	"time"

	"example.com/relay/client"
	"example.com/relay/internal/node"
	"example.com/relay/protocol"
)

// A wallet's process is given an order, sends its Locks and stops before its Prepare has left the machine. The customer sends the order
// again, to the process that takes over. Or the first was only paused, and is given the order when it wakes and takes the links back.
func TestAnOrderThatAnotherLivingProcessLockedIsNotRefused(t *testing.T) {
	const (
		control = "it goes to a new process"
		unseen  = "the first has been deposed, and so must not lock"
	)
	for _, name := range []string{control, unseen} {
		t.Run(name, func(t *testing.T) {
			s := newStory(t, lines(t, "ledger A\nledger B\nledger C\nconnector c0 on=(A,B)\nconnector c1 on=(B,C)"))
			defer s.close()
			defer func() {
				if err := asError(recover()); err != nil {
					t.Fatalf("%v\n%s", err, s.tell(s.orders[len(s.orders)-1]))
				}
			}()
			play := func(format string, args ...any) {
				for _, l := range lines(t, fmt.Sprintf(format, args...)) {
					s.step(l)
				}
			}
			// A machine has one process here, so the other is a core that is given no input. It wakes to find its links ended.
			m := s.named["A/wallet"]
			switchTo := func(core node.Core) {
				m.kill(kept)
				m.start()
				if core != nil {
					m.process.core = core
					for _, peer := range s.others(m) {
						core.Step(m.clock(), peer.Name, node.Down{})
					}
				}
			}
			play("slow A 100ms\nslow B 100ms\nslow C 100ms\npay first\nsettle\nwait 20s")
			first := m.process.core
			var second node.Core
			if name == unseen {
				switchTo(nil)
				play("wait 3s")
				second = m.process.core
				switchTo(first)
			}

			// Its Prepare is still in its socket when it dies. A connector goes down too, so that the order must fail.
			s.listener = func(from *machine, e node.Envelope) {
				s.listen(from, e.Message)
				if r, ok := e.Message.(*protocol.Request); ok && from == m && m.process.core == first {
					if _, prepare := r.Body.(*protocol.Prepare); prepare {
						r.Tag, r.Body = 0, &protocol.GetStatus{}
					}
				}
			}
			key := client.KeyAt(s.now.Time(), [10]byte{})
			want := client.Refunded
			if name == unseen {
				want = client.Refused // The audit checks that no Lock has left.
				play("pay %s\nwait 600ms\nkill c1", key)
			} else {
				play("pay %s\nuntil A/wallet sends=Lock\nwait 300ms\nkill c1", key)
			}
			switchTo(second)
			o := s.byKey[key]
			if !s.await(20*time.Second, func() bool { return o.answer != nil && o.answer.State.Final() }) || o.answer.State != want {
				t.Error(s.tell(o))
			}
		})
	}
}

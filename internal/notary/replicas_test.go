package notary_test

import (
	"fmt"
	"testing"
	"time"

	"example.com/relay/internal/config"
	"example.com/relay/lab/testkit/slow"
	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

// Each replica of a hostile ledger tells each member of different payments, a few at a time, and keeps so many open.
func TestLightCallersCannotShutOutABusyOne(t *testing.T) {
	slow.Test(t)
	for _, attack := range []struct{ replicas, each, seconds int }{{5, 0, 3}, {200, 45, 3}, {5, 3245, 25}} {
		t.Run(fmt.Sprintf("%+v", attack), func(t *testing.T) {
			if attack.seconds > 10 && !slow.Wanted() {
				t.Skip("set RELAY_SLOW=1")
			}
			t.Parallel()
			m := newModel(t, 4)
			m.addLedger("X", attack.replicas)
			type pair struct{ caller, member string }
			open, answered := map[pair]int{}, map[protocol.PaymentID]bool{}
			m.tamper = func(from, to string, message wire.Value) wire.Value {
				if v, ok := message.(*protocol.Verdicts); ok {
					open[pair{to, from}] -= len(v.Leaves)
					for i := 0; to == "ledger" && i < len(v.Leaves); i++ {
						answered[v.Leaves[i].Payment] = true
					}
				}
				return message
			}
			trickle := func(d time.Duration) {
				for range d / modelBlock {
					for _, caller := range m.network.Ledger("X").Replicas {
						for _, member := range m.names {
							more := m.lapses(min(8, 200/attack.replicas, attack.each-open[pair{caller, member}]))
							open[pair{caller, member}] += len(more)
							m.askAll(caller, member, more, false)
						}
					}
					m.run(modelBlock)
				}
			}
			trickle(time.Duration(attack.seconds) * time.Second)
			overdue := m.lapses(1000)
			for _, member := range m.names {
				m.askAll("ledger", member, overdue, true)
			}
			if trickle(500 * time.Millisecond); len(answered) != len(overdue) {
				t.Errorf("another ledger has answers to %d of its %d questions", len(answered), len(overdue))
			}
		})
	}
}

func (m *model) addLedger(id string, replicas int) {
	m.network.Ledgers = append(m.network.Ledgers, config.Ledger{ID: id})
	for i := range replicas {
		name := fmt.Sprint(id, i)
		m.network.Members = append(m.network.Members, config.Member{Name: name, Role: config.Replica, Ledger: id, Key: keyOf(name).Public()})
	}
	if err := m.network.Index(); err != nil {
		m.t.Fatal(err)
	}
}

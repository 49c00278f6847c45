package sim

import (
	"fmt"
	"testing"
	"time"

	"example.com/relay/client"
	"example.com/relay/lab/bugs"
	"example.com/relay/protocol"
)

// Z's wallet has the connector lock three cents early. After the connector's next restart it pays in three cents,
// with letters that name other amounts for the same slots. A's customers have nothing to do with any of it.
func TestThreeCentsCannotShutARestartedConnector(t *testing.T) {
	bugs.Open(t, 96, bugs.Always)
	for _, test := range []struct {
		name    string
		amount  protocol.Amount // What the escrows' letters say.
		restart bool
	}{
		{"control: the letters say a cent", 1, true},
		{"control: no restart", 1 << 50, false},
		{"the letters say a fortune", 1 << 50, true},
	} {
		t.Run(test.name, func(t *testing.T) {
			s := newStory(t, lines(t, "ledger Z\nledger A\nledger B\nconnector c on=(Z,A,B)"))
			defer s.close()
			defer func() {
				if err := asError(recover()); err != nil {
					t.Fatal(err)
				}
			}()
			play := func(script string) {
				for _, l := range lines(t, script) {
					s.step(l)
				}
			}
			play("auto-accept account=B:2\npay for-a-charter from=Z:0\nsettle")

			thief, c := &theft{machine: s.named[walletOf("Z")], name: "three cents"}, s.named["c"]
			key, in := c.Reader(s.now), protocol.Hop{Ledger: "Z", Payee: "c", Amount: 2}
			route := func(terms *protocol.Terms, slot protocol.Slot, amount protocol.Amount) protocol.Route {
				leg := &protocol.Leg{Out: protocol.Hop{Ledger: "B", Payee: "0", Amount: amount}, Destination: "B", Consent: &key}
				letter := protocol.NewPostbox(thief.key()).Seal(key, terms.ID(), slot.On("Z"), leg)
				return protocol.Route{Origin: thief.Name, Letters: [][]byte{letter, []byte("for nobody")}}
			}
			var locked []*protocol.Lock
			var slots []protocol.Slot
			for i := range 3 {
				slot := protocol.Slot{Payer: "0", Key: protocol.KeyOf(fmt.Sprint(thief.name, i))}
				required := []protocol.Hash{protocol.Require(key, protocol.Link(slot.On("Z"), in, protocol.Hop{Ledger: "B", Payee: "0", Amount: 1}))}
				terms := protocol.Terms{
					Mode: protocol.Atomic, Committee: s.audit.committee(), Deadline: s.now.Add(39 * time.Second),
					Receiver: thief.key().Public().Key(), Details: slot.Key, Consents: protocol.ConsentsOf(required),
				}
				m := &protocol.Lock{Terms: terms, Incoming: slot.On("Z"), In: in, Route: route(&terms, slot, 1), Requirements: required}
				thief.order(&terms)
				thief.tell(c, m)
				locked, slots = append(locked, m), append(slots, slot)
			}
			play("wait 500ms")
			if test.restart {
				play("kill c\nstart c")
			}
			play("wait 500ms")
			for i, m := range locked { // One for each class: brief, long and prompt.
				terms := m.Terms
				terms.Deadline, terms.Prompt = s.now.Add([]time.Duration{15 * time.Second, 50 * time.Second, 15 * time.Second}[i]), i == 2
				s.bySlot[slots[i].Key] = thief.order(&terms)
				thief.command("Z", &protocol.Prepare{Slot: slots[i], Payee: "c", Amount: 1, Terms: terms, Route: route(&terms, slots[i], test.amount)})
			}
			play(`wait 1s
				pay brief from=A:0 to=B:1 deadline=10s
				pay usual from=A:1 to=B:1 deadline=30s
				pay to-a-merchant from=A:2 to=B:2 deadline=30s receiver=unasked
				wait 33s`)
			for _, name := range []string{"brief", "usual", "to-a-merchant"} {
				if o := s.byKey[name]; o.answer == nil || o.answer.State != client.Paid {
					t.Errorf("with 3 of the connector's 100,000 locked, an honest payment of 100 ends so: %s", s.tell(o))
				}
			}
		})
	}
}

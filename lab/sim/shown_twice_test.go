package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"example.com/relay/internal/node"
	"example.com/relay/lab/bugs"
	"example.com/relay/protocol"
)

// The connector restarts, and its link to A ends twice while it is still reading the cents that A's wallet has parked for it.
// Nothing is late: the payment has minutes left throughout. A's wallet seals its letter with the key that it is about to have.
func TestAnEscrowThatIsShownTwiceIsNotBothHandedBackAndForwarded(t *testing.T) {
	bugs.Open(t, 3, bugs.Always)
	for _, test := range []struct {
		name   string
		resets int
	}{{"control: its link ends once", 1}, {"its link ends twice", 2}} {
		t.Run(test.name, func(t *testing.T) {
			s := newStory(t, lines(t, "ledger A replicas=1\nledger B replicas=1\nconnector c on=(A,B)"))
			defer s.close()
			defer func() {
				if err := asError(recover()); err != nil {
					t.Fatal(err)
				}
			}()
			for _, l := range lines(t, "pay for-a-charter\nsettle\nkill B/wallet\ndelay c A 90ms") { // B's wallet is in league, and hands nothing back.
				s.step(l)
			}
			wait := func(d time.Duration) { s.runUntil(s.now.Add(d)) }
			thief, c, made := &theft{machine: s.named[walletOf("A")], name: "twice"}, s.named["c"], 0
			pay := func(payer string, amount protocol.Amount, terms protocol.Terms, route func(*protocol.Terms, protocol.EscrowID) protocol.Route) protocol.EscrowID {
				made++
				terms.Details, terms.Receiver = protocol.KeyOf(fmt.Sprint("made ", made)), thief.Key.Key()
				p := &protocol.Prepare{Slot: protocol.Slot{Payer: payer, Key: terms.Details}, Payee: "c", Amount: amount, Terms: terms}
				if terms.Mode == protocol.Universal {
					p.Expiry = terms.Deadline.Add(time.Minute)
				}
				p.Route, s.bySlot[p.Key] = route(&terms, p.On("A")), thief.order(&terms)
				if thief.command("A", p); made%100 == 0 {
					wait(8 * ms)
				}
				return p.On("A")
			}
			junk := func(n int, payer string, terms protocol.Terms, letters int) {
				route := protocol.Route{Origin: thief.Name, Letters: slices.Repeat([][]byte{make([]byte, protocol.MaxLetter)}, letters)}
				for range n {
					pay(payer, 1, terms, func(*protocol.Terms, protocol.EscrowID) protocol.Route { return route })
				}
			}
			atomic := protocol.Terms{Mode: protocol.Atomic, Committee: s.audit.committee(), Deadline: s.now.Add(9 * time.Minute)}
			universal := protocol.Terms{Mode: protocol.Universal, Deadline: s.now.Add(5 * time.Minute)}
			endLink := func() {
				for _, conn := range c.process.peers["A/0"].conns {
					conn.reset()
					conn.other.reset()
				}
			}
			var told uint64 // The cursor from which A has said that c may resume.
			s.listener = func(from *machine, e node.Envelope) {
				if m, ok := e.Message.(*protocol.Changes); ok && from.Ledger == "A" && e.To == "c" {
					told = m.Cursor
				}
			}

			for range 40 { // No faster than c reads them.
				junk(100, "0", atomic, protocol.MaxHops)
				wait(200 * ms)
			}
			c.kill(kept)
			c.start()
			wait(1500 * ms)

			// A answers no hand-back until c has read all the older escrows. So these fill c's window, and the prize's hand-back waits in c.
			junk(450, "2", universal, 0)
			junk(300, "2", atomic, protocol.MaxHops)
			var terms protocol.Terms
			next := protocol.NewPostbox(keyOf(fmt.Sprint("key 1 of ", thief.Name)))
			in := pay("2", 30_001, universal, func(final *protocol.Terms, id protocol.EscrowID) protocol.Route {
				terms = *final
				leg := &protocol.Leg{Out: protocol.Hop{Ledger: "B", Payee: "0", Amount: 30_000, Expiry: terms.Deadline}, Destination: "B"}
				return protocol.Route{Origin: thief.Name, Letters: [][]byte{next.Seal(c.Reader(s.now), terms.ID(), id, leg), []byte("for nobody")}}
			})
			out := in.Onward("c").On("B")
			s.await(5*time.Second, func() bool { return s.audit.escrows[in.Onward("c").On("A")] != nil })
			wait(200 * ms)

			endLink()
			wait(10 * ms)
			junk(9000, "1", atomic, protocol.MaxHops)
			s.rekey(thief.machine, false)
			cursor := s.audit.escrows[in].Cursor
			s.await(30*time.Second, func() bool { return told > cursor+1000 })
			for range 7 { // With these, c prunes its record of the changes that came before their turn.
				junk(1000, "0", atomic, 0)
				wait(100 * ms)
			}
			if wait(500 * ms); test.resets == 2 {
				endLink()
			}
			wait(40 * time.Second)

			if paid := s.audit.escrows[out]; paid != nil && paid.State == protocol.Prepared {
				t.Logf("c holds 30,000 on B for the thief, and its own escrow on A is %s, %v before its expiry",
					s.audit.escrows[in].State, s.audit.escrows[in].Expiry.Sub(s.now).Round(time.Second))
				s.audit.facts(terms.ID()).accepted = s.now
				thief.command("B", &protocol.Claim{Escrow: out, Signature: thief.config.Held()[0].Sign(terms.ID().Acceptance())})
				wait(10 * time.Second) // The audit says whether the connector has lost anything.
			}
		})
	}
}

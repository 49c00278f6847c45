package connector

import (
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/relay/internal/config"
	"example.com/relay/lab/bugs"
	"example.com/relay/protocol"
)

// The connector has no pair with X and no account there. Two of X's friends keep cents parked for it on A and B, with letters
// that name X. When the connector next starts, it asks X whether it has forwarded them, and X says that it has.
func TestALedgerThatWeNeverUsedCannotCloseAllOurPairs(t *testing.T) {
	bugs.Open(t, 94, bugs.Always)
	for name, lies := range map[string]bool{"control: X says that the slots are empty": false, "X says that they are filled": true} {
		t.Run(name, func(t *testing.T) {
			d, origins := newDesk(t, vfs.NewMem()), []string{"X/wallet", "H"}
			key := func(name string) protocol.PrivateKey { return protocol.KeyFromSeed(protocol.KeyOf(name)) }
			d.config.Network.Ledgers = append(d.config.Network.Ledgers, config.Ledger{ID: "X", CommitMS: 1e5})
			d.join("X/0", config.Replica, key("X/0"))
			d.join("X/wallet", config.Wallet, key("X/wallet"))
			d.join("H", config.Connector, key("H"))
			var err error
			if d.Connector, err = New(d.config, d.clock); err != nil {
				t.Fatal(err)
			}

			terms := protocol.Terms{Mode: protocol.Atomic, Committee: protocol.CommitteeID{1}, Deadline: d.clock.Add(time.Minute)}
			padding := slices.Repeat([][]byte{make([]byte, protocol.MaxLetter)}, protocol.MaxHops-1)
			parked := map[string][]protocol.Escrow{}
			for _, ledger := range []string{"A", "B"} {
				for _, origin := range origins {
					letters := protocol.NewPostbox(key(origin))
					for i := range uint64(8000) {
						terms.Details = protocol.Digest("test", &origin, &i)
						e := protocol.Escrow{Prepare: protocol.Prepare{Slot: protocol.Slot{Payer: "H", Key: terms.Details}, Payee: "C", Amount: 1, Terms: terms}}
						e.ID = e.On(ledger)
						leg := &protocol.Leg{Out: protocol.Hop{Ledger: "X", Payee: "1", Amount: 1}, Sender: i}
						e.Route = protocol.Route{Origin: origin, Letters: append([][]byte{letters.Seal(d.config.Key.Public(), terms.ID(), e.ID, leg)}, padding...)}
						parked[ledger] = append(parked[ledger], e)
					}
				}
				d.step(ledger+"/0", &protocol.Leading{Term: 1})
				d.show(ledger, parked[ledger]...)
			}
			answerAll := func(from string, body func(*protocol.Request) *protocol.Reply) {
				for len(d.requests) > 0 {
					requests := d.requests
					d.requests = nil
					for _, r := range requests {
						d.Step(d.clock, from, body(r))
					}
					d.step("", nil)
				}
			}
			d.requests = nil
			d.step("X/0", &protocol.Leading{Term: 1})
			d.show("X")
			answerAll("X/0", func(r *protocol.Request) *protocol.Reply {
				if find, ok := r.Body.(*protocol.Find); ok && lies {
					slot := protocol.Slot{Payer: "C", Key: find.Key}
					return &protocol.Reply{Tag: r.Tag, Body: &protocol.Escrow{ID: slot.On("X"), Prepare: protocol.Prepare{Slot: slot, Amount: 1}}}
				}
				return &protocol.Reply{Tag: r.Tag, Refusal: protocol.NotFound}
			})

			d.clock = terms.Deadline.Add(time.Second)
			for ledger, escrows := range parked { // The attackers have all their cents back.
				for i := range escrows {
					escrows[i].State = protocol.Refunded
				}
				d.show(ledger, escrows...)
			}
			d.propose(1, 102, 100, protocol.OK) // From A to B, by A's wallet.
		})
	}
}

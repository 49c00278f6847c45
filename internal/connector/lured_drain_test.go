package connector

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/relay/internal/config"
	"example.com/relay/lab/bugs"
	"example.com/relay/protocol"
)

// One cent is held for the connector when it starts. Its letter names X, with which the connector has no pair, and X is down.
func TestACentThatNamesASilentLedgerDoesNotKeepUsFromDraining(t *testing.T) {
	bugs.Open(t, 97, bugs.Always)
	for name, onward := range map[string]string{"control: the letter names B": "B", "the letter names X": "X"} {
		t.Run(name, func(t *testing.T) {
			d := newDesk(t, vfs.NewMem())
			d.config.Network.Ledgers = append(d.config.Network.Ledgers, config.Ledger{ID: "X"})
			d.join("X/0", config.Replica, protocol.KeyFromSeed([32]byte{1}))
			d.config.Connector.Draining = true
			terms := protocol.Terms{Mode: protocol.Universal, Deadline: d.clock.Add(time.Second)}
			in := onA(terms.ID(), protocol.Prepare{Payee: "C", Amount: 1, Terms: terms, Expiry: d.clock.Add(10 * time.Second)})
			leg := &protocol.Leg{Out: protocol.Hop{Ledger: onward, Payee: "1", Amount: 1, Expiry: terms.Deadline}}
			in.Route = protocol.Route{Origin: wallet, Letters: [][]byte{d.postbox.Seal(d.config.Key.Public(), terms.ID(), in.ID, leg)}}

			var err error
			if d.Connector, err = New(d.config, d.clock); err != nil {
				t.Fatal(err)
			}

			// A and B answer everything truthfully, and X nothing.
			held := []protocol.Escrow{in}
			var step func(from string, input any)
			step = func(from string, input any) {
				d.Step(d.clock, from, input)
				for _, sent := range slices.Clone(d.Ready(d.clock).Send) {
					ledger, _, _ := strings.Cut(sent.To, "/")
					switch m := sent.Message.(type) {
					case *protocol.Hello:
						if ledger != "X" {
							step(sent.To, &protocol.Leading{Term: 1})
						}
					case *protocol.Watch:
						d.streams[sent.To] = m.Stream
						step(sent.To, &protocol.Changes{Stream: m.Stream, Live: true, Balance: money, Escrows: map[string][]protocol.Escrow{"A": held}[ledger]})
					case *protocol.Request:
						reply := &protocol.Reply{Tag: m.Tag}
						if void, ok := m.Body.(*protocol.Void); ok {
							reply.Body = &protocol.Escrow{ID: void.On(ledger), Prepare: protocol.Prepare{Slot: void.Slot}, State: protocol.Voided}
						}
						step(sent.To, reply)
					}
				}
			}
			step("", nil)
			d.clock, in.State = in.Expiry, protocol.Refunded
			step("A/0", &protocol.Changes{Stream: d.streams["A/0"], Live: true, Balance: money, Escrows: []protocol.Escrow{in}})
			d.clock = d.clock.Add(24 * time.Hour)
			step("", nil)
			if n := d.Status().UnderWay; n > 0 || d.Unready() != nil {
				t.Errorf("a day after the cent was refunded, it has no escrow on any ledger, and says that %d are under way (unready: %v)", n, d.Unready())
			}
		})
	}
}

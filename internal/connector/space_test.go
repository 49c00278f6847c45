package connector

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/relay/protocol"
)

// The slot stays open, so another process of the connector may yet fill it.
func TestAConnectorHandsNothingBackWhenItsSlotCannotBeVoided(t *testing.T) {
	d := newDesk(t, vfs.NewMem())
	m := d.propose(1, 1000, 900, protocol.OK)
	in := onA(m.Terms.ID(), protocol.Prepare{Payee: "C", Amount: m.In.Amount, Terms: m.Terms, Expiry: m.In.Expiry})
	in.PreparedAt = d.clock
	in.Route = protocol.Route{Origin: wallet, Letters: [][]byte{d.postbox.Seal(d.config.Key.Public(), m.Terms.ID(), in.ID, &m.Leg)}}
	d.show("A", in)
	d.step("B/0", &protocol.Reply{Tag: asked[*protocol.Prepare](d).Tag, Refusal: protocol.DiskFull})
	d.step("B/0", &protocol.Reply{Tag: asked[*protocol.Void](d).Tag, Refusal: protocol.DiskFull})
	if d.progress == nil || d.progress.Refusal != protocol.DiskFull || asked[*protocol.HandBack](d) != nil {
		t.Fatalf("it told the origin %+v, and handed back: %v", d.progress, asked[*protocol.HandBack](d) != nil)
	}
	d.execute(protocol.Escrow{ID: d.prepare.On("B"), Prepare: *d.prepare, Acceptance: accepted(m.Terms)})
	if asked[*protocol.Claim](d) == nil {
		t.Error("it does not claim when the slot executes after all")
	}
}

package replay

import (
	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/relay/internal/config"
	"example.com/relay/internal/flow"
	"example.com/relay/internal/ledger/client/ledgerclient"
	"example.com/relay/internal/storage/localcopy"
	"example.com/relay/protocol"
)

// A universal order can end as refunded though its receiver was paid, and as paid though a later hop was refunded.
// So no other ledger shows what its sender was told. We go by our own record of that, and a final answer outlasts a restore.

// maxRefunds is how many IDs are remembered at least, of which each order has two. Only an order that stalled, or that met a restore, is among them.
const maxRefunds = 1 << 17

// Refunds are the last attempts of universal orders that ended as refunded, and whose receivers may have been paid.
// Each is followed by the ID of its order's first slot.
type Refunds struct {
	localcopy.Jotter
	told flow.Recent[protocol.PaymentID, bool]
}

// Open comes before the first step, and reads those of earlier runs.
func (r *Refunds) Open(c *config.Node, disk vfs.FS) {
	const idSize = len(protocol.PaymentID{})
	r.Jotter.Open(disk, disk.PathJoin(c.Resolve(c.Data), "refunds-told"), 48*maxRefunds)
	for _, id := range r.ReadNow(func(record []byte) bool { return len(record) == idSize }) {
		r.told.Put(protocol.PaymentID(id), true)
	}
}

// NoteEnd takes any escrow of our ledger's.
func (d *Desk) NoteEnd(e *protocol.Escrow) {
	if id, refunded := d.origin.RefundedInDoubt(e); refunded && !d.Refunds.told.Get(id) {
		for _, id := range []protocol.PaymentID{id, d.orderOf(e.Slot)} {
			d.Refunds.told.Put(id, true)
			d.Refunds.Add(id[:])
		}
		d.Refunds.WhenSynced(func() {})
	}
}

func (d *Desk) orderOf(slot protocol.Slot) protocol.PaymentID {
	slot.Attempt = 0
	return protocol.PaymentID(slot.On(d.home))
}

// ToldRefunded reports whether the order under a slot's key is among the Refunds.
func (d *Desk) ToldRefunded(slot protocol.Slot) bool { return d.Refunds.told.Get(d.orderOf(slot)) }

// ifToldRefunded says whether an attempt's order has ended so. Our ledger has any such end that came after its restore.
func (d *Desk) ifToldRefunded(party ledgerclient.Party, first *protocol.Prepare, done func(bool)) {
	payment := first.Terms.ID()
	if first.Terms.Mode != protocol.Universal || d.Refunds.told.Get(payment) {
		done(first.Terms.Mode == protocol.Universal)
		return
	}
	d.do(party, first.Find(), func(r *protocol.Reply) {
		if latest, ok := r.Body.(*protocol.Escrow); ok {
			d.NoteEnd(latest)
		}
		done(d.Refunds.told.Get(payment))
	})
}

// takeRefund has the order of a refunded hop ended again, unless we saw its first hop execute.
// If our disk is slow to say, the connector's repeat goes on without it, so that the ledger can open.
func (d *Desk) takeRefund(connector string, m *protocol.Replay) {
	party, payment := ledgerclient.Party{Member: connector}, m.Terms.ID()
	answer := func() { d.out.Send(connector, &protocol.Replayed{Tag: m.Tag}) }
	if m.Terms.Mode != protocol.Universal || d.unsure[payment] || len(d.unsure) >= maxWitnessed {
		d.Refunded(party, &m.Terms, m.Stub, answer)
		return
	}
	d.unsure[payment] = true
	d.ownSignature(payment, func(signature *protocol.Signature) {
		var first *protocol.Reinstate
		if delete(d.unsure, payment); signature != nil {
			first, _ = d.origin.Rebuild(&m.Terms, m.Stub)
		}
		if first == nil {
			d.Refunded(party, &m.Terms, m.Stub, answer)
			return
		}
		first.Proof = &protocol.Execution{Acceptance: protocol.Proof{Signature: *signature}}
		d.do(party, first, func(r *protocol.Reply) {
			if r.Refusal != protocol.OverLimit { // Otherwise nothing holds the key.
				answer()
			}
		})
	})
}

// ownSignature gives nil unless our memory or our disk has a payment's.
func (d *Desk) ownSignature(payment protocol.PaymentID, done func(*protocol.Signature)) {
	if signature := d.witnessed.Get(payment); signature != (protocol.Signature{}) {
		done(&signature)
		return
	}
	d.searching++
	d.Signatures.Seek(payment, func(signature *protocol.Signature) {
		d.searching--
		done(signature)
	})
}

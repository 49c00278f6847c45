package replay

import (
	"example.com/relay/internal/ledgerclient"
	"example.com/relay/protocol"
)

// A universal payment may be held in a backup, and have executed only on ledgers that are then restored. No connector
// has a proof to bring back, and there is no notary. So the origin remembers the signatures of its latest ones.
const maxWitnessed = 1 << 15

// Changed takes each change on our ledger, with the ID of the escrow's terms.
func (d *Desk) Changed(e *protocol.Escrow, payment protocol.PaymentID) {
	switch {
	case e.Terms.Mode != protocol.Universal || len(e.Note) == 0: // We are shown only our customers' notes.
	case e.State == protocol.Executed && e.Acceptance != nil:
		d.witnessed.Put(payment, e.Acceptance.Signature)
	case e.State == protocol.Refunded: // Its sender may now pay some other way.
		d.witnessed.Delete(payment)
	case e.State == protocol.Prepared:
		if signature := d.witnessed.Get(payment); signature != (protocol.Signature{}) {
			d.payAgain(e.Slot, payment, signature)
		}
	}
}

// payAgain executes a first hop that a restore has frozen. Reconciling then pays the hops after it.
func (d *Desk) payAgain(first protocol.Slot, payment protocol.PaymentID, signature protocol.Signature) {
	home, party := d.ledgers.Of(d.home), ledgerclient.Party{Account: first.Payer}
	home.DoFor(d.now, party, &protocol.ReadHops{Account: first.Payer, Escrow: new(first.On(d.home))}, func(r *protocol.Reply) {
		page, _ := ledgerclient.Found[protocol.Hops](r) // A held escrow of our customer's can always be read.
		if page != nil && len(page.Hops) == 1 && page.Hops[0].State == protocol.Prepared && page.Hops[0].Terms.ID() == payment {
			proof := &protocol.Execution{Acceptance: protocol.Proof{Signature: signature}}
			home.DoFor(d.now, party, &protocol.Reinstate{Prepare: page.Hops[0].Prepare, Proof: proof}, nil)
		}
	})
}

package replay

import (
	"example.com/relay/internal/ledger/client/ledgerclient"
	"example.com/relay/protocol"
)

// A universal payment may be held in a backup, and have executed only on ledgers that are then restored. No connector
// has a proof to bring back, and there is no notary. So the origin remembers the signatures of its latest ones, and has more on its disk.
const maxWitnessed = 1 << 15

// A Bank is the wallet's, whose core is told of each payment that has executed, and outlasts the wallet's memory.
type Bank interface {
	// MayHavePosted reports whether a held escrow has a pooled end.
	MayHavePosted(*protocol.Escrow) bool
	// SignIfPosted gives the signature of a payment between two of our customers, or nil unless the core has posted it.
	SignIfPosted(_ *protocol.Prepare, done func(_ *protocol.Signature, answered bool))
}

// Changed takes each change on our ledger, with the ID of the escrow's terms.
func (d *Desk) Changed(e *protocol.Escrow, payment protocol.PaymentID) {
	if r, asked := d.recalls[payment]; asked && r.first == e.Slot {
		delete(d.recalls, payment)
	}
	if d.NoteEnd(e); !isFirstHop(e) {
		return
	}
	switch d.Signatures.Note(d.ledgers.Of(d.home), e, payment); {
	case e.State == protocol.Executed && e.Acceptance != nil:
		d.witnessed.Put(payment, e.Acceptance.Signature)
	case e.State == protocol.Refunded: // Its sender may now pay some other way.
		d.witnessed.Delete(payment)
	case e.State == protocol.Prepared:
		d.search(e, payment)
	}
}

// search has a first hop that has not ended paid again, if anybody has its signature from before a restore.
func (d *Desk) search(e *protocol.Escrow, payment protocol.PaymentID) {
	if d.Refunds.told.Get(payment) {
		return
	}
	if signature := d.witnessed.Get(payment); signature != (protocol.Signature{}) {
		d.payAgain(e.Slot, payment, signature)
	} else if first := e.Slot; predatesRestore(d.ledgers.Of(d.home), e) {
		d.seek(payment, func(signature *protocol.Signature) { d.payAgain(first, payment, *signature) })
		d.askOthers(e, payment)
	}
}

// seekProof is for a first hop that the ledger has lost, and that no later hop confirms. Our own signature shows that it executed, as does the receiver's with its ledger's word.
func (d *Desk) seekProof(party ledgerclient.Party, first *protocol.Reinstate, hops []protocol.Hop) {
	pay := func(signature *protocol.Signature) {
		if first.Terms.Accepted(&protocol.Proof{Signature: *signature}) {
			m := *first
			m.Proof = &protocol.Execution{Acceptance: protocol.Proof{Signature: *signature}}
			d.do(party, &m, nil)
		}
	}
	payment := first.Terms.ID()
	if signature := d.witnessed.Get(payment); signature != (protocol.Signature{}) {
		pay(&signature)
	} else if _, asked := d.recalls[payment]; !asked {
		d.seek(payment, pay)
		d.askReceiver(&first.Prepare, payment, hops, pay)
	}
}

func (d *Desk) askOthers(e *protocol.Escrow, payment protocol.PaymentID) {
	switch hops := d.origin.RouteOf(e); {
	case len(hops) > 1:
		first := e.Slot
		d.askReceiver(&e.Prepare, payment, hops, func(signature *protocol.Signature) {
			d.ifHeld(first, payment, func(e *protocol.Evidence) {
				if e.InDoubt && e.Terms.Accepted(&protocol.Proof{Signature: *signature}) { // One that has thawed runs its course.
					d.reinstate(e, *signature)
				}
			})
		})
	case len(hops) == 1 && d.Bank != nil && d.Bank.MayHavePosted(e):
		d.askBank(e.Slot, payment)
	}
}

// payAgain executes a first hop that a restore has frozen. Reconciling then pays the hops after it.
func (d *Desk) payAgain(first protocol.Slot, payment protocol.PaymentID, signature protocol.Signature) {
	d.ifHeld(first, payment, func(e *protocol.Evidence) { d.reinstate(e, signature) })
}

func (d *Desk) reinstate(e *protocol.Evidence, signature protocol.Signature) {
	proof := &protocol.Execution{Acceptance: protocol.Proof{Signature: signature}}
	d.do(ledgerclient.Party{Account: e.Payer}, &protocol.Reinstate{Prepare: e.Prepare, Proof: proof}, nil)
}

func (d *Desk) askBank(first protocol.Slot, payment protocol.PaymentID) {
	d.ifHeld(first, payment, func(e *protocol.Evidence) {
		d.searching++
		d.Bank.SignIfPosted(&e.Prepare, func(signature *protocol.Signature, answered bool) {
			if d.searching--; signature != nil {
				d.payAgain(first, payment, *signature)
			} else if !answered {
				d.askBank(first, payment)
			}
		})
	})
}

func (d *Desk) ifHeld(first protocol.Slot, payment protocol.PaymentID, use func(*protocol.Evidence)) {
	d.readIfHeld(first.Payer, first.On(d.home), payment, use)
}

// readIfHeld finds a lost first hop that is in doubt too.
func (d *Desk) readIfHeld(payer string, id protocol.EscrowID, payment protocol.PaymentID, use func(*protocol.Evidence)) {
	d.do(ledgerclient.Party{Account: payer}, &protocol.ReadHops{Account: payer, Escrow: &id, Since: d.now}, func(r *protocol.Reply) {
		page, _ := ledgerclient.Found[protocol.Hops](r) // A held escrow of our customer's can always be read.
		if page != nil && len(page.Hops) == 1 && page.Hops[0].State == protocol.Prepared && page.Hops[0].Terms.ID() == payment {
			use(&page.Hops[0])
		}
	})
}

package replay

import (
	"example.com/relay/internal/config"
	"example.com/relay/protocol"
)

// An origin that has restarted has forgotten what it saw paid. So it asks the receiver's wallet about each first hop that outlasts a restore.

type recall struct {
	receiver, ledger string
	first            protocol.Slot
	last             protocol.EscrowID
}

func (d *Desk) askReceiver(e *protocol.Escrow, payment protocol.PaymentID, hops []protocol.Hop) {
	last := len(hops) - 1
	ledger := d.ledgers.Dormant(hops[last].Ledger).Ledger
	d.recalls[payment] = recall{ledger.Wallet, ledger.ID, e.Slot, e.Terms.Escrows(e.Slot, hops)[last]}
	d.out.Send(ledger.Wallet, &protocol.WantSpare{Payment: payment})
}

// Recalled takes any signature that a receiver's wallet sends. It checks one at most for each that was asked for.
func (d *Desk) Recalled(network *config.Directory, receiver string, m *protocol.PaymentSignature) {
	r, asked := d.recalls[m.Payment]
	if !asked || r.receiver != receiver {
		return
	}
	delete(d.recalls, m.Payment)
	if signature := m.Signature; speaksFor(network, m.Replica, r.ledger) && m.PaidOut(r.last) {
		d.ifHeld(r.first, m.Payment, func(e *protocol.Evidence) {
			if e.InDoubt && e.Terms.Accepted(&protocol.Proof{Signature: signature}) { // One that has thawed runs its course.
				d.reinstate(e, signature)
			}
		})
	}
}

package replay

import (
	"example.com/relay/internal/config"
	"example.com/relay/internal/ledger/client/ledgerclient"
	"example.com/relay/protocol"
)

// An origin that has restarted has forgotten what it saw paid. So it asks the receiver's wallet and ledger about each first hop that outlasts a restore.

type recall struct {
	receiver, ledger string
	first            protocol.Slot
	last             protocol.EscrowID
	signed           func(*protocol.Signature)
	denied           bool // The receiver's wallet has said that it has none.
}

func (d *Desk) askReceiver(e *protocol.Prepare, payment protocol.PaymentID, hops []protocol.Hop, signed func(*protocol.Signature)) {
	last := len(hops) - 1
	ledger := d.ledgers.Dormant(hops[last].Ledger).Ledger
	r := recall{ledger.Wallet, ledger.ID, e.Slot, e.Terms.Escrows(e.Slot, hops)[last], signed, false}
	d.recalls[payment] = r
	d.out.Send(ledger.Wallet, &protocol.WantSpare{Payment: payment})
	question := &protocol.Probe{Escrow: r.last, Payment: payment, Deadline: e.Terms.Deadline}
	d.ledgers.Of(ledger.ID).DoFor(d.now, ledgerclient.Party{Account: e.Payer}, question, func(reply *protocol.Reply) {
		r, asked := d.recalls[payment]
		if seen, ok := reply.Body.(*protocol.Sighting); ok && asked && seen.Signature != nil {
			delete(d.recalls, payment)
			r.signed(seen.Signature)
		}
	})
}

// Recalled takes any signature that a receiver's wallet sends. It checks one at most for each that was asked for.
func (d *Desk) Recalled(network *config.Directory, receiver string, m *protocol.PaymentSignature) {
	r, asked := d.recalls[m.Payment]
	if !asked || r.receiver != receiver {
		return
	}
	if r.denied = m.Signature == (protocol.Signature{}); r.denied {
		d.recalls[m.Payment] = r
		return
	}
	delete(d.recalls, m.Payment)
	if speaksFor(network, m.Replica, r.ledger) && m.PaidOut(r.last) {
		r.signed(new(m.Signature))
	}
}

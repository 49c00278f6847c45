package wallet

import (
	"encoding/json"
	"time"

	"example.com/relay/client"
	"example.com/relay/protocol"
)

// This file turns what a ledger holds into what a customer sees.

func (w *Wallet) outgoing(e *protocol.Escrow, n *note) client.Payment {
	o := &n.Order
	p := client.Payment{
		ID: e.Terms.ID().String(), State: client.Pending, Key: o.Key, Attempt: e.Attempt,
		Sender: w.address(o.Sender).String(), Receiver: o.Receiver.String(), Amount: int64(o.Amount), Memo: o.Memo,
		Cost: int64(e.Amount), Hops: hopViews(n.Hops), Deadline: n.Deadline.Time(), Updated: updated(e),
	}
	if n.Mode != protocol.Plain {
		p.Mode = client.Mode(n.Mode.String())
	}
	switch {
	case e.State == protocol.Executed:
		receipt := protocol.Receipt{Terms: e.Terms, Details: w.details(n), Signature: *e.Signature}
		if e.Terms.Mode == protocol.Atomic {
			receipt.Committee, receipt.Certificate = w.records[e.Terms.Committee], e.Proof
		}
		p.State = client.Paid
		p.Receipt, _ = json.Marshal(&receipt) // Every field can be encoded.
	case e.State == protocol.Voided && e.Attempt == 0:
		p.State, p.Failure, p.ID, p.Hops = client.Refused, n.Failure.explain(), "", nil
	case e.State == protocol.Voided:
		p.State, p.Failure, p.ID, p.Attempt = client.Refunded, n.Failure.explain(), n.Last.String(), e.Attempt-1
	}
	return p
}

func (w *Wallet) incoming(e *protocol.Escrow, in *protocol.Invitation) client.Payment {
	d := &in.Details
	states := [...]client.State{
		protocol.Prepared: client.Offered, protocol.Executed: client.Paid, protocol.Refunded: client.Refunded,
	}
	return client.Payment{
		ID: e.Terms.ID().String(), Incoming: true, State: states[e.State],
		Sender: d.Sender.String(), Receiver: d.Receiver.String(), Amount: int64(d.Amount), Memo: d.Memo,
		Mode: client.Mode(e.Terms.Mode.String()), Deadline: e.Terms.Deadline.Time(), Updated: updated(e),
	}
}

// ends returns the payments that a settled escrow ended: one for each of its
// two accounts that is our customer's.
func (w *Wallet) ends(e *protocol.Escrow) (ends []client.Payment) {
	n, in := w.noteOf(e), w.invitationIn(e)
	if n != nil && e.State != protocol.Refunded {
		ends = append(ends, w.outgoing(e, n))
	}
	if in != nil {
		ends = append(ends, w.incoming(e, in))
	}
	if n == nil && in == nil && e.State == protocol.Executed { // A plain transfer, or an issue.
		ends = append(ends, client.Payment{
			ID: e.ID.String(), State: client.Paid, Amount: int64(e.Amount), Updated: updated(e),
			Sender: w.address(e.Payer).String(), Receiver: w.address(e.Payee).String(),
		})
	}
	return ends
}

func hopViews(hops []protocol.Hop) []client.Hop {
	views := make([]client.Hop, len(hops))
	for i, h := range hops {
		views[i] = client.Hop{Ledger: h.Ledger, Payee: h.Payee, Amount: int64(h.Amount), Expiry: timeOf(h.Expiry)}
	}
	return views
}

func updated(e *protocol.Escrow) time.Time { return max(e.PreparedAt, e.SettledAt).Time() }

// timeOf also drops a time that JSON cannot write, as another firm's ledger may report.
func timeOf(t protocol.Instant) time.Time {
	if t <= 0 || t.Time().Year() > 9999 {
		return time.Time{}
	}
	return t.Time()
}

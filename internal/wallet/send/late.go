package send

import (
	"example.com/relay/client"
	"example.com/relay/internal/wallet/customer"
)

// An order that runs out of time holds no credit, and yet its end costs nearly as much as a payment. Callers that have a backlog could
// keep a wallet at that for good, with each order late when it is read. So while many are ending that way, others that
// are short of time are not taken. That costs nothing, so the backlog drains, and their keys stay free.

// So many senders may have late orders at once. One alone may have a batch of them, and keeps only its own out.
const lateSenders, latePerSender = 256, client.MaxBatch

// noteLate counts a payment that has run out of time, until it has ended.
func (s *Sender) noteLate(p *payment) {
	if !p.late {
		p.late = true
		s.late[p.slot.Payer]++
	}
}

func (s *Sender) forgetLate(p *payment) {
	if !p.late {
		return
	}
	if s.late[p.slot.Payer]--; s.late[p.slot.Payer] == 0 {
		delete(s.late, p.slot.Payer)
	}
}

// noRoomIfLate returns why a new order cannot be taken with the time that it has left, or nil.
func (s *Sender) noRoomIfLate(o *entry) *client.Error {
	if o.Deadline == 0 || o.Deadline.Sub(s.now) >= reserve || len(s.late) < lateSenders && s.late[o.Sender] < latePerSender {
		return nil
	}
	return customer.Later("the wallet is behind with orders that have run out of time, and this one has little or none left")
}

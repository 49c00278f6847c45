package wallet

import (
	"example.com/relay/client"
	"example.com/relay/internal/config"
	"example.com/relay/protocol"
)

// PaymentsAt reads the payments that ended at one cursor of an account's history, or of all if address is empty.
func (w *Wallet) PaymentsAt(address string, cursor uint64, done Answer[Page]) {
	w.history(address, &protocol.History{From: cursor + 1, Backward: true, Limit: 1}, done)
}

// SentParties returns the party data of the outgoing payment whose attempt an escrow is.
func (w *Wallet) SentParties(e *protocol.Escrow) (*protocol.Parties, *client.Error) {
	return w.sender.Transmittal(e)
}

// UnderWayWithID returns the ends of a payment that has not ended: its attempt, and its offer if that awaits an answer.
func (w *Wallet) UnderWayWithID(id protocol.PaymentID) (ends []client.Payment) {
	if p, sending := w.sender.Attempt(id); sending {
		ends = append(ends, p)
	}
	if p, offered := w.receiver.Unanswered(id, ""); offered {
		ends = append(ends, p)
	}
	return ends
}

// Directory is the one in force. It does not change.
func (w *Wallet) Directory() *config.Directory { return w.config.Network }

package wallet

import (
	"example.com/relay/client"
	"example.com/relay/internal/config"
	"example.com/relay/internal/wallet/slots"
	"example.com/relay/protocol"
)

// Search reads a page of an account's history, or of all if address is empty, as a request has it.
func (w *Wallet) Search(address string, request protocol.History, done Answer[Page]) {
	w.history(address, &request, done)
}

// SentParties returns the party data of the outgoing payment whose attempt an escrow is.
func (w *Wallet) SentParties(e *protocol.Escrow) (*protocol.Parties, *client.Error) {
	return w.sender.Slots.PartiesOf(slots.Note(e))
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

package wallet

import (
	"cmp"
	"slices"

	"example.com/relay/client"
	"example.com/relay/internal/config"
	"example.com/relay/internal/wallet/slots"
	"example.com/relay/protocol"
)

// Search reads a page of an account's history, or of all if address is empty, as a request has it.
func (w *Wallet) Search(address string, request protocol.History, done Answer[Page]) {
	w.history(address, &request, func(page Page, refusal *client.Error) {
		if request.Only != nil && request.Only.ID != (protocol.Hash{}) {
			w.addAttempts(address, &page)
		}
		done(page, refusal)
	})
}

// addAttempts adds our refunded attempts to a page that goes back. Each is shown as pending, since a later slot ends its order.
func (w *Wallet) addAttempts(address string, page *Page) {
	for i := range page.Escrows {
		if e := &page.Escrows[i]; e.State == protocol.Refunded {
			if p, sent := w.sender.Slots.View(e); sent && Concerns(&p, address) {
				page.Events = slices.Insert(page.Events, 0, client.Event{Cursor: e.Cursor, Payment: p})
			}
		}
	}
	slices.SortStableFunc(page.Events, func(a, b client.Event) int { return cmp.Compare(b.Cursor, a.Cursor) })
}

// SentParties returns the party data of the outgoing payment whose attempt an escrow is.
func (w *Wallet) SentParties(e *protocol.Escrow) (*protocol.Parties, *client.Error) {
	return w.sender.Slots.PartiesOf(slots.Note(e))
}

// UnderWayWithID returns the ends of a payment that has not ended: the order of which it is the latest attempt, and its offer.
func (w *Wallet) UnderWayWithID(id protocol.PaymentID) (ends []client.Payment) {
	if p, sending := w.sender.Attempt(id); sending {
		ends = append(ends, p)
	}
	if p, offered := w.receiver.Held(id); offered {
		ends = append(ends, p)
	}
	return ends
}

// Directory is the one in force. It does not change.
func (w *Wallet) Directory() *config.Directory { return w.config.Network }

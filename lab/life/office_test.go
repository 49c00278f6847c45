package life

import (
	"context"

	"example.com/relay/client"
	"example.com/relay/examples/bank/books"
)

// This file has what a provider's staff do.

func (h *holder) change(action client.Action) *client.Error {
	_, refusal := h.changeAs(client.AccountChange{Action: action})
	return refusal
}

func (h *holder) changeAs(change client.AccountChange) (client.ChangeResult, *client.Error) {
	if change.Accounts, change.Reason = []string{h.address()}, h.name; change.Action.TakesNames() {
		change.Names = []string{h.name}
	} else if change.Action == client.Close {
		change.Key = h.closingKey
	}
	return ask(h.at.world, string(change.Action)+" of "+h.String(), func(ctx context.Context) (client.ChangeResult, error) {
		result, err := h.at.office.ChangeAccounts(ctx, change)
		if err == nil && result.Refused[0] != nil {
			err = result.Refused[0]
		}
		return result, err
	})
}

func (h *holder) arrive() {
	if h.pooled {
		h.at.core.With(func(r *books.Round) { r.Accounts[h.account] = &books.Account{Holder: h.name} })
	} else {
		h.open()
	}
	h.welcome()
}

func (h *holder) open() {
	action := client.Open
	if h.successor {
		action = client.Reopen
	}
	_, refusal := h.insist(client.AccountChange{Action: action})
	if refusal != nil && refusal.Code == "malformed" { // Release 4ac16274 reopens with open.
		refusal = h.change(client.Open)
	}
	h.at.granted("the opening of "+h.String(), refusal)
}

// welcome gives a holder its token, with which it makes its choice.
func (h *holder) welcome() {
	token := get(h.at.world, "the token of "+h.String(), func(ctx context.Context) (string, error) { return h.at.office.Token(ctx, h.address()) })
	wallet := &access{h.at.client(token), token}
	if h.wallet.Store(wallet); !h.asks {
		h.at.do("the choice of "+h.String(), func(ctx context.Context) error { return wallet.SetAutoAccept(ctx, h.address(), true) })
	}
}

func (h *holder) freeze(on bool) {
	switch {
	case h.pooled:
		h.at.core.With(func(r *books.Round) { r.Accounts[h.account].Frozen = on })
	case on:
		h.at.granted("freezing "+h.String(), h.change(client.Freeze))
	default:
		h.at.granted("unfreezing "+h.String(), h.change(client.Unfreeze))
	}
}

func (h *holder) read() client.Account {
	return get(h.at.world, "reading "+h.String(), func(ctx context.Context) (client.Account, error) { return h.at.office.Account(ctx, h.address()) })
}

// leave pays a holder all that it has, and closes its account. It stays if it has a payment under way.
func (h *holder) leave(last *move) (left bool) {
	if h.pooled {
		if last.order.Amount, left = h.at.core.remove(h.account); left {
			h.at.hear(last, paidInCash(last, ""))
			h.closeAtLast(false)
		}
		return left
	}
	if last.order.Amount = h.read().Available; last.order.Amount > 0 {
		h.at.moveCash(last)
	}
	return h.change(client.Close) == nil || h.read().Standing == "closed" // A refusal says nothing of an earlier try.
}

// insist repeats a change for as long as the account has money, or orders under way.
func (h *holder) insist(change client.AccountChange) (result client.ChangeResult, refusal *client.Error) {
	h.at.until(string(change.Action)+" of "+h.String(), func(context.Context) error {
		if result, refusal = h.changeAs(change); refusal != nil && refusal.Code == "not_empty" {
			return refusal
		}
		return nil
	})
	return result, refusal
}

func (h *holder) closeAtLast(lost bool) client.ChangeResult {
	result, refusal := h.insist(client.AccountChange{Action: client.Close, Lost: lost})
	if refusal != nil && (lost || refusal.Code != "unsupported") { // Release 4ac16274 leaves a pooled account to its core.
		h.at.granted("closing "+h.String(), refusal)
	}
	return result
}

// closeAgain repeats a closing that has a key, which must leave the account's present holder alone.
func (h *holder) closeAgain() {
	if result := h.closeAtLast(false); len(result.Unchanged) == 0 {
		h.at.breach("a repeat of the closing of %v is not said to have changed nothing", h)
	}
}

func paidInCash(m *move, id string) client.Payment {
	return client.Payment{State: client.Paid, ID: id, Amount: m.order.Amount, Cost: m.order.Amount}
}

func (w *world) moveCash(m *move) {
	h, change := m.customer(), m.order.Amount
	if m.to == nil {
		change = -change
	}
	if !h.pooled {
		w.hear(m, w.sendSlip(m, false))
	} else if h.at.core.till(h.account, change) {
		w.hear(m, paidInCash(m, ""))
	}
}

func (w *world) sendSlip(m *move, paidOut bool) client.Payment {
	h, slip := m.customer(), client.Cash{Key: m.order.Key, Amount: m.order.Amount, Reference: m.memo}
	call := h.at.office.Deposit
	if m.to == nil {
		call, slip.PaidOut = h.at.office.Withdraw, paidOut
	}
	p, refusal := ask(w, m.String(), func(ctx context.Context) (client.Payment, error) { return call(ctx, h.address(), slip) })
	p.Cost, p.Failure = p.Amount, refusal
	return p
}

package life

import (
	"context"

	"example.com/relay/client"
	"example.com/relay/examples/bank/books"
)

// This file has what a provider's staff do.

func (h *holder) change(action client.Action) *client.Error {
	change := client.AccountChange{Action: action, Accounts: []string{h.address()}, Reason: h.name}
	if action.TakesNames() {
		change.Names = []string{h.name}
	}
	_, refusal := ask(h.at.world, string(action)+" of "+h.String(), func(ctx context.Context) (any, error) {
		result, err := h.at.office.ChangeAccounts(ctx, change)
		if err == nil && result.Refused[0] != nil {
			err = result.Refused[0]
		}
		return nil, err
	})
	return refusal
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
	refusal := h.insist(action)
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
			h.closeAtLast()
		}
		return left
	}
	if last.order.Amount = h.read().Available; last.order.Amount > 0 {
		h.at.moveCash(last)
	}
	return h.change(client.Close) == nil || h.read().Standing == "closed" // A refusal says nothing of an earlier try.
}

// insist repeats a change for as long as the account has money, or orders under way.
func (h *holder) insist(action client.Action) (refusal *client.Error) {
	h.at.until(string(action)+" of "+h.String(), func(context.Context) error {
		if refusal = h.change(action); refusal != nil && refusal.Code == "not_empty" {
			return refusal
		}
		return nil
	})
	return refusal
}

func (h *holder) closeAtLast() {
	if refusal := h.insist(client.Close); refusal != nil && refusal.Code != "unsupported" { // Release 4ac16274 leaves a pooled account to its core.
		h.at.granted("closing "+h.String(), refusal)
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

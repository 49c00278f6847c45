package wallet

import (
	"slices"
	"strings"

	"example.com/relay/client"
	"example.com/relay/client/banking"
	"example.com/relay/internal/wallet/customer"
	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

// This file says what a restore of the ledger has lost, and reconciling has not put back.

// Arrears asks the ledger first, so that whatever leaves its list meanwhile is found among our own payments, or in the history.
func (w *Wallet) Arrears(done Answer[customer.Arrears]) {
	a := customer.Arrears{Accounts: map[string]bool{}, Compensated: map[string]bool{}, Keys: map[string][]string{}}
	w.readBreaks(a, protocol.Hash{}, done)
}

func (w *Wallet) readBreaks(a customer.Arrears, after protocol.Hash, done Answer[customer.Arrears]) {
	customer.Read(w.home, "", func(string) wire.Value { return &protocol.GetBreaks{After: after} }, done, func(page *protocol.Breaks) {
		if !page.Open || len(page.Unfinished) > 0 || !w.sender.Sweep.Swept() {
			done(customer.Arrears{Anywhere: true}, nil)
			return
		}
		a.Unchecked = a.Unchecked || len(page.Unchecked) > 0
		var closed []protocol.Break
		for _, b := range page.Breaks {
			if b.Closed && b.Kind == protocol.Blocked && b.By == w.home.Ledger.Wallet {
				closed = append(closed, b)
			}
			switch after = b.ID(); {
			case !b.Closed:
				a.Accounts[b.Payer], a.Accounts[b.Payee] = true, true
			case b.Advanced > 0 && b.Cause != protocol.InsufficientFunds: // That advance goes to the payer, whose hop then executes.
				a.Compensated[b.Payee] = true
			}
		}
		w.addDismissed(a, closed, done, func(a customer.Arrears) {
			if page.More {
				w.readBreaks(a, after, done)
			} else {
				w.addUnderWay(a, page.Began, done)
			}
		})
	})
}

// addDismissed reads the orders of those closed breaks that keep their keys.
func (w *Wallet) addDismissed(a customer.Arrears, closed []protocol.Break, failed Answer[customer.Arrears], next func(customer.Arrears)) {
	if len(closed) == 0 {
		next(a)
		return
	}
	b := &closed[0]
	read := func(string) wire.Value {
		return &protocol.ReadHops{Account: b.Payer, Escrow: &b.Escrow, Dismissed: true}
	}
	unlessUnopened := func(_ customer.Arrears, refusal *client.Error) {
		if customer.RefusalOf(refusal) == protocol.UnknownAccount { // The restore has lost its grants with it.
			w.addDismissed(a, closed[1:], failed, next)
		} else {
			failed(customer.Arrears{}, refusal)
		}
	}
	customer.Read(w.home, "", read, unlessUnopened, func(page *protocol.Hops) {
		for i := range page.Hops {
			if p, ours := w.sender.Slots.View(&page.Hops[i].Escrow); ours {
				a.Dismissed = append(a.Dismissed, p)
			}
		}
		w.addDismissed(a, closed[1:], failed, next)
	})
}

func (w *Wallet) addUnderWay(a customer.Arrears, restored protocol.Instant, done Answer[customer.Arrears]) {
	w.receiver.EachHeldSince(restored, func(account string) { a.Accounts[account] = true })
	w.sender.EachOrder(func(account, key string) {
		if key == "" {
			a.Accounts[account] = true
		} else if strings.HasPrefix(key, customer.BillPrefix) {
			a.Keys[account] = append(a.Keys[account], key)
		}
	})
	w.Reopened(func(cursor uint64, refusal *client.Error) {
		a.Cursor = cursor
		done(a, refusal)
	})
}

// Posted reports whether a bank's core has posted an order. It keeps what a restore of the ledger loses.
func (w *Wallet) Posted(sender, key string, done Answer[bool]) {
	if !w.home.InPool(banking.Pool) {
		done(false, nil)
		return
	}
	// The core answers for an ID whatever the account, so the pool can stand in for a receiver whom we do not know.
	w.askCore(customer.Inquest{Sender: sender, Receiver: w.home.Address(banking.Pool).String(), Key: key}, done)
}

// LostAlike reports whether a bank's core has debited an account for a payment that a restore has lost, and that had a key's likeness.
func (w *Wallet) LostAlike(account, key string, done Answer[bool]) {
	if !w.home.InPool(account) {
		done(false, nil)
		return
	}
	restores := slices.DeleteFunc(slices.Clone(w.home.Eras()), func(era protocol.Era) bool { return !era.Restored() })
	w.askCore(customer.Inquest{Sender: w.home.Address(account).String(), Key: key, Eras: restores, Alike: true}, done)
}

func (w *Wallet) askCore(q customer.Inquest, done Answer[bool]) {
	q.Done = func(found protocol.Refusal) {
		if found == protocol.Unavailable {
			done(false, customer.Explain(found, customer.CoreOf(w.home.Ledger.ID)))
		} else {
			done(customer.Posted(found), nil)
		}
	}
	w.out.Notify(q)
}

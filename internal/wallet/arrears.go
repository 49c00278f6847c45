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
		for _, b := range page.Breaks {
			switch after = b.ID(); {
			case !b.Closed:
				a.Accounts[b.Payer], a.Accounts[b.Payee] = true, true
			case b.Advanced > 0 && b.Cause != protocol.InsufficientFunds: // That advance goes to the payer, whose hop then executes.
				a.Compensated[b.Payee] = true
			}
		}
		if page.More {
			w.readBreaks(a, after, done)
		} else {
			w.addUnderWay(a, page.Began, done)
		}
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

// Package books is the reference core of a bank: double-entry tables in PostgreSQL, behind the contract of package banking.
// This file has the money rules, and postgres.go makes them durable.
package books

import (
	"slices"

	"example.com/relay/client/banking"
	"example.com/relay/examples/bank/watch"
)

// The accounts of the general ledger that the rules post to. schema.sql describes them.
const (
	Mirror   = "gl relay"
	Suspense = "gl suspense"
)

// An Account is a customer's, or one of the general ledger.
type Account struct {
	Balance, Reserved int64
	Frozen            bool
	Holder            string
}

// A Reservation is where one ID stands.
type Reservation struct {
	State   banking.State
	Account string
	Amount  int64 // What is set aside.
	Ticket  string
	Cursor  uint64 // The greatest that its commits have had.
}

// A Posting moves a call's amount between two accounts.
type Posting struct {
	banking.Call
	Debit, Credit string
}

// A Round has the accounts and reservations that some calls name, and what the calls have posted.
type Round struct {
	Accounts     map[string]*Account
	Reservations map[string]Reservation
	Postings     []Posting
	Watched      []string // Addresses and names with which the bank does no business.
}

// Do carries out one call.
func (r *Round) Do(c banking.Call) banking.Answer {
	a, was := r.Accounts[c.Account], r.Reservations[c.ID]
	switch {
	case c.Do == banking.LookUp && a == nil:
		return banking.Answer{Refusal: banking.UnknownAccount}
	case c.Do == banking.LookUp && c.Account == banking.Pool:
		return banking.Answer{Available: a.Balance - a.Reserved, Reserved: a.Reserved, Mirror: -r.Accounts[Mirror].Balance}
	case c.Do == banking.LookUp:
		return banking.Answer{Available: a.Balance - a.Reserved, Reserved: a.Reserved, Name: a.Holder}
	case c.Do == banking.Screen && r.suspects(c):
		return banking.Answer{Refusal: banking.Declined}
	case c.Do == banking.Screen:
		return banking.Answer{State: banking.Approved}
	case c.Do == banking.Reserve:
		return r.reserve(c, a, was)
	case was.State == banking.Committed:
		was.Cursor = max(was.Cursor, c.Cursor)
		r.Reservations[c.ID] = was
		return banking.Answer{State: banking.Committed}
	}
	// The account may have been deleted since its reserve, and even opened again.
	if held := r.Accounts[was.Account]; was.State == banking.Reserved && held != nil {
		held.Reserved -= min(was.Amount, held.Reserved)
	}
	end := banking.Released
	if c.Do == banking.Commit {
		end = banking.Committed
		r.post(c)
	}
	r.Reservations[c.ID] = Reservation{State: end, Account: c.Account, Cursor: c.Cursor}
	return banking.Answer{State: end}
}

func (r *Round) reserve(c banking.Call, a *Account, was Reservation) banking.Answer {
	switch {
	case was.State == banking.Reserved && was.Ticket != c.Ticket:
		return banking.Answer{Refusal: banking.KeyReused}
	case was.State != "":
		return banking.Answer{State: was.State}
	case a == nil:
		return banking.Answer{Refusal: banking.UnknownAccount}
	case a.Frozen:
		return banking.Answer{Refusal: banking.Frozen}
	case r.suspects(c):
		return banking.Answer{Refusal: banking.Declined}
	case c.Incoming:
		c.Amount = 0
	case a.Balance-a.Reserved < c.Amount:
		return banking.Answer{Refusal: banking.InsufficientFunds}
	}
	a.Reserved += c.Amount
	r.Reservations[c.ID] = Reservation{State: banking.Reserved, Account: c.Account, Amount: c.Amount, Ticket: c.Ticket}
	return banking.Answer{State: banking.Reserved}
}

// suspects looks for a watched address, or a watched name in the party data.
func (r *Round) suspects(c banking.Call) bool {
	return slices.Contains(r.Watched, c.Counterparty) || watch.Finds(c.Parties, r.Watched)
}

// post cannot fail, since the ledger has moved the money already.
func (r *Round) post(c banking.Call) {
	p := Posting{Call: c, Debit: c.Account, Credit: Mirror}
	if r.Accounts[c.Account] == nil {
		p.Debit = Suspense
	}
	if c.Incoming {
		p.Debit, p.Credit = p.Credit, p.Debit
	}
	r.Accounts[p.Debit].Balance -= c.Amount
	r.Accounts[p.Credit].Balance += c.Amount
	r.Postings = append(r.Postings, p)
}

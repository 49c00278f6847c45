package api

import (
	"cmp"
	"slices"

	"example.com/relay/client"
	"example.com/relay/internal/wallet"
	"example.com/relay/internal/wallet/accounts"
	"example.com/relay/internal/wallet/accounts/choices"
	"example.com/relay/internal/wallet/accounts/payee"
	"example.com/relay/internal/wallet/policy"
	"example.com/relay/internal/wallet/restore/halt"
	"example.com/relay/internal/wallet/state"
	"example.com/relay/protocol"
)

var errNoOpenPayments = wallet.Refuse(protocol.NotFound, "this wallet does not speak Open Payments: its configuration needs open_payments = true")

// A suspension is of all accounts at once, and is the provider's alone to confirm.
type suspension struct {
	id string
	// describe is empty unless it is in force.
	describe func(state.View) string
	confirm  func(*server, *request) error
}

func describedAs(inForce func(state.View) bool, words string) func(state.View) string {
	return func(v state.View) string {
		if inForce(v) {
			return words
		}
		return ""
	}
}

func awaitsWord(what string) func(state.View) bool {
	return func(v state.View) bool { return v.AwaitsWord(what) }
}

func vouch(what string) func(*server, *request) error {
	return func(s *server, r *request) error { return s.office.Vouch(r.Context(), what) }
}

var suspensions = []suspension{
	{accounts.SuspendedFreezes.ID, describedAs(halt.InForce, accounts.SuspendedFreezes.Description),
		func(s *server, r *request) error { return s.office.ConfirmFreezes(r.Context()) }},
	{state.Names, describedAs(func(v state.View) bool { return payee.Suspended(v) || policy.Suspended(v) },
		"the holders' names and verified data, which a thief may have changed; compare them with your own records, since no name matches for a sender, and no account with such data can pay, until you confirm them"),
		vouch(state.Names)},
	{feesID, describeFees, (*server).confirmFees},
	{"auto-accept", describedAs(choices.Suspended,
		"automatic acceptance as customers had chosen it, and after a restore by default too; a choice to be asked that a restore lost, or a thief changed, stays lost if you confirm it"),
		func(s *server, r *request) error {
			_, err := ask(r.Context(), s.core, (*wallet.Wallet).ConfirmChoices)
			return err
		}},
	{state.Holders, describedAs(awaitsWord(state.Holders),
		"which accounts have changed hands, as a thief may have written it; the wallet puts that right by itself once it has read the whole audit log, so confirm this only if part of the ledger's archive is gone for good"),
		func(s *server, r *request) error { return s.office.ConfirmHolders(r.Context()) }},
	{state.Deletions, describedAs(awaitsWord(state.Deletions),
		"whatever a thief deleted, which nothing can list or bring back: choices to be asked, names, verified data, lists of counterparties, fees, tokens, grants, keys, incoming payments of Open Payments, "+
			"orders that had yet to lock, and webhooks that were owed; compare those with your own records, read the audit log for deeds that are not yours, and then confirm this"),
		vouch(state.Deletions)},
}

// scope returns the account that a call is limited to, by its token or by choice. For all accounts it is empty.
func (s *server) scope(r *request, address string) (account string, _ error) {
	if address = cmp.Or(address, r.customer); address == "" {
		return "", nil
	}
	if refusal := r.mayUse(address); refusal != nil {
		return "", refusal
	}
	if err := r.spend(choiceCost); err != nil {
		return "", err
	}
	found, err := s.core.Account(r.Context(), address)
	if err != nil {
		return "", err
	}
	parsed, err := protocol.ParseAddress(found.Account)
	return parsed.Account, err
}

func (s *server) suspended(r *request) (any, error) {
	account, err := s.scope(r, r.query("account"))
	if err != nil {
		return nil, err
	}
	s.office.AwaitHolders(r.Context()) // A thief's change of holder would hide bills from the list.
	page := client.SuspendedPage{Items: []client.Suspended{}}
	if s.openPayments != nil {
		if page, err = s.openPayments.Suspended(r.Context(), account, r.query("after")); err != nil {
			return nil, err
		}
	}
	if account == "" && r.query("after") == "" {
		err = s.core.rows.Read(r.Context(), func(v state.View) error {
			var first []client.Suspended
			for _, one := range suspensions {
				if words := one.describe(v); words != "" {
					first = append(first, client.Suspended{ID: one.id, Description: words})
				}
			}
			page.Items = slices.Insert(page.Items, 0, first...)
			return nil
		})
	}
	if _, refused := err.(protocol.Refusal); refused {
		err = errCatchingUp
	}
	return page, err
}

func (s *server) confirm(r *request) (any, error) {
	var ids []string
	if err := r.decode(&ids); err != nil {
		return nil, err
	}
	account, err := s.scope(r, r.query("account"))
	if err != nil {
		return nil, err
	}
	found, others := 0, slices.DeleteFunc(slices.Clone(ids), func(id string) bool {
		return slices.ContainsFunc(suspensions, func(one suspension) bool { return one.id == id })
	})
	if r.query("account") != "" && len(others) < len(ids) {
		return nil, wallet.Refuse(protocol.Malformed, "fees, names, holders, deletions, freezes and auto-accept are confirmed for all accounts at once: name the ledger, and no account")
	}
	if s.openPayments != nil {
		if found, err = s.openPayments.Confirm(r.Context(), account, others); err != nil {
			return nil, err
		}
	}
	for _, one := range slices.Backward(suspensions) { // The halt ends last.
		if account == "" && err == nil && slices.Contains(ids, one.id) {
			err = one.confirm(s, r)
			found++
		}
	}
	return found, err
}

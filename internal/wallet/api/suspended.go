package api

import (
	"cmp"
	"slices"

	"example.com/relay/client"
	"example.com/relay/internal/wallet"
	"example.com/relay/internal/wallet/accounts"
	"example.com/relay/internal/wallet/choices"
	"example.com/relay/internal/wallet/halt"
	"example.com/relay/internal/wallet/payee"
	"example.com/relay/internal/wallet/state"
	"example.com/relay/protocol"
)

var errNoOpenPayments = wallet.Refuse(protocol.NotFound, "this wallet does not speak Open Payments: its configuration needs open_payments = true")

// suspendedChoices is the provider's alone to confirm. A customer chooses again.
var suspendedChoices = client.Suspended{
	ID:          "auto-accept",
	Description: "automatic acceptance, by default and as customers had chosen it; a choice to be asked that the restore lost stays lost",
}

var suspendedNames = client.Suspended{
	ID:          "names",
	Description: "the holders' names, which a thief may have changed; compare them with your own records, since none matches for a sender until you confirm them",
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
	page := client.SuspendedPage{Items: []client.Suspended{}}
	if s.openPayments != nil {
		if page, err = s.openPayments.Suspended(r.Context(), account, r.query("after")); err != nil {
			return nil, err
		}
	}
	if account == "" && r.query("after") == "" {
		err = s.core.rows.Read(r.Context(), func(v state.View) error {
			if choices.Suspended(v) {
				page.Items = append([]client.Suspended{suspendedChoices}, page.Items...)
			}
			if all := suspendedTariffs(v); len(all) > 0 {
				page.Items = append([]client.Suspended{describeFees(all)}, page.Items...)
			}
			if payee.Suspended(v) {
				page.Items = append([]client.Suspended{suspendedNames}, page.Items...)
			}
			if halt.InForce(v) {
				page.Items = append([]client.Suspended{accounts.SuspendedFreezes}, page.Items...)
			}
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
		return id == suspendedChoices.ID || id == accounts.SuspendedFreezes.ID || id == feesID || id == suspendedNames.ID
	})
	if r.query("account") != "" && len(others) < len(ids) {
		return nil, wallet.Refuse(protocol.Malformed, "fees, names, freezes and auto-accept are confirmed for all accounts at once: name the ledger, and no account")
	}
	if s.openPayments != nil {
		if found, err = s.openPayments.Confirm(r.Context(), account, others); err != nil {
			return nil, err
		}
	}
	if account == "" && slices.Contains(ids, suspendedChoices.ID) {
		_, err = ask(r.Context(), s.core, (*wallet.Wallet).ConfirmChoices)
		found++
	}
	if account == "" && err == nil && slices.Contains(ids, accounts.SuspendedFreezes.ID) {
		err = s.office.ConfirmFreezes(r.Context())
		found++
	}
	if account == "" && err == nil && slices.Contains(ids, feesID) {
		err = s.confirmFees(r)
		found++
	}
	if account == "" && err == nil && slices.Contains(ids, suspendedNames.ID) {
		err = s.confirmNames(r)
		found++
	}
	return found, err
}

func (s *server) confirmNames(r *request) error {
	err := s.core.rows.Do(r.Context(), func(t *state.Tx) error { payee.Confirm(t); return nil })
	if _, refused := err.(protocol.Refusal); refused {
		return errCatchingUp
	}
	return err
}

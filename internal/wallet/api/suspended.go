package api

import (
	"cmp"

	"example.com/relay/internal/wallet"
	"example.com/relay/protocol"
)

var errNoOpenPayments = wallet.Refuse(protocol.NotFound, "this wallet does not speak Open Payments: its configuration needs open_payments = true")

// scope returns the account that a call is limited to, by its token or by choice. For all accounts it is empty.
func (s *server) scope(r *request, address string) (account string, _ error) {
	if s.openPayments == nil {
		return "", errNoOpenPayments
	}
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
	return s.openPayments.Suspended(r.Context(), account, r.query("after"))
}

func (s *server) confirm(r *request) (any, error) {
	var ids []string
	if err := r.decode(&ids); err != nil {
		return nil, err
	}
	account, err := s.scope(r, "")
	if err != nil {
		return nil, err
	}
	return s.openPayments.Confirm(r.Context(), account, ids)
}

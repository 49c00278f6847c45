package api

import (
	"errors"
	"net/http"

	"example.com/relay/client"
	"example.com/relay/internal/protocol"
	"example.com/relay/internal/wallet"
)

// This file is an account holder's side of Open Payments: its keys, and the grants that it has allowed.

// holder runs a call for an account that exists, if Open Payments is on.
func (s *server) holder(h func(r *request, account string) (any, error)) handler {
	return func(r *request) (any, *client.Error) {
		if s.openPayments == nil {
			return nil, wallet.Refuse(protocol.NotFound,
				"this wallet does not speak Open Payments: its configuration needs open_payments = true")
		}
		account, refusal := s.balance(r)
		if refusal != nil {
			return nil, refusal
		}
		address, _ := protocol.ParseAddress(account.Account)
		result, err := h(r, address.Account)
		if refusal, ok := errors.AsType[*client.Error](err); ok || err == nil {
			return result, refusal
		}
		panic(http.ErrAbortHandler) // It may have taken effect, so it must not be given a refusal.
	}
}

func (s *server) publishKey(r *request, account string) (any, error) {
	var key client.Key
	if refusal := r.decode(&key); refusal != nil {
		return nil, refusal
	}
	return s.openPayments.WalletAddress(account), s.openPayments.SetKey(account, r.PathValue("id"), &key)
}

func (s *server) withdrawKey(r *request, account string) (any, error) {
	return struct{}{}, s.openPayments.SetKey(account, r.PathValue("id"), nil)
}

func (s *server) grants(r *request, account string) (any, error) {
	return s.openPayments.Grants(r.Context(), account)
}

func (s *server) revokeGrant(r *request, account string) (any, error) {
	return struct{}{}, s.openPayments.Revoke(r.Context(), account, r.PathValue("id"))
}

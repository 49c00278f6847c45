package api

import (
	"cmp"
	"net/http"
	"slices"

	"example.com/relay/client"
	"example.com/relay/internal/wallet"
	"example.com/relay/protocol"
)

func (s *server) account(r *request) (any, error) {
	return s.core.Account(r.Context(), r.PathValue("account"))
}

// ownAccount returns the address in a request's path, if we act for such an account.
func (s *server) ownAccount(r *request) (protocol.Address, error) {
	account, err := s.core.Account(r.Context(), r.PathValue("account"))
	if err != nil {
		return protocol.Address{}, err
	}
	return protocol.ParseAddress(account.Account)
}

// anyAccount is ownAccount for a revocation. It does not ask a bank's core, which may have removed the account and left its tokens and grants behind.
func (s *server) anyAccount(r *request) (protocol.Address, error) {
	address := r.PathValue("account")
	_, err := ask(r.Context(), s.core, func(w *wallet.Wallet, done wallet.Answer[client.Account]) { w.Account(address, done) })
	if err != nil {
		return protocol.Address{}, err
	}
	return protocol.ParseAddress(address)
}

// page reads a page of history, once the caller has paid for it.
func (s *server) page(r *request, address string, from uint64, backward bool) (wallet.Page, error) {
	if err := r.spend(pageCost); err != nil {
		return wallet.Page{}, err
	}
	since, err := r.since()
	if err != nil {
		return wallet.Page{}, err
	}
	if !backward {
		return s.core.History(r.Context(), address, max(from, since), false)
	}
	page, err := s.core.History(r.Context(), address, from, true)
	page.Events = slices.DeleteFunc(page.Events, func(e client.Event) bool { return e.Cursor <= since })
	page.More = page.More && (since == 0 || page.Next > since)
	return page, err
}

func (s *server) history(r *request) (any, error) {
	before, err := parseCursor("before", r.query("before"))
	if err != nil {
		return nil, err
	}
	if filter, err := r.filter(); err != nil {
		return nil, err
	} else if filter != (client.Filter{}) {
		return s.filtered(r, filter, cmp.Or(before, protocol.Present))
	}
	page, err := s.page(r, r.PathValue("account"), cmp.Or(before, protocol.Present), true)
	history := client.History{Events: append([]client.Event{}, page.Events...)}
	if page.More {
		history.Before = page.Next
	}
	return history, err
}

func (s *server) issueToken(r *request) (any, error) {
	address, err := s.ownAccount(r)
	if err != nil {
		return nil, err
	}
	if r.customer != "" { // A token that is revoked meanwhile must not learn its successor.
		return bearer(r.Header.Get("Authorization")), nil
	}
	generation, err := s.office.Generation(address.String())
	return s.tokens.of(address.String(), generation), err
}

func (s *server) revokeDerivedToken(r *request) (any, error) {
	address, err := s.anyAccount(r)
	if err != nil {
		return nil, err
	}
	return struct{}{}, s.office.RevokeDerived(r.Context(), address.String())
}

func (s *server) setAutoAccept(r *request) (any, error) {
	var on bool
	if err := r.decode(&on); err != nil {
		return nil, err
	}
	address, err := s.ownAccount(r)
	if err == nil {
		err = r.spend(choiceCost)
	}
	if err != nil {
		return nil, err
	}
	return ask(r.Context(), s.core, func(w *wallet.Wallet, done wallet.Answer[struct{}]) { w.Choose(address.Account, on, done) })
}

// forHolder runs a call on an account holder's side of Open Payments: its keys, and the grants that it has allowed.
func (s *server) forHolder(h func(r *request, account string) (any, error)) handler {
	return func(r *request) (any, error) {
		if s.openPayments == nil {
			return nil, errNoOpenPayments
		}
		find := s.anyAccount
		if r.Method == http.MethodPut {
			find = s.ownAccount
		}
		address, err := find(r)
		if err == nil {
			err = r.spend(choiceCost)
		}
		if err != nil {
			return nil, err
		}
		return h(r, address.Account)
	}
}

func (s *server) publishKey(r *request, account string) (any, error) {
	var key client.Key
	if err := r.decode(&key); err != nil {
		return nil, err
	}
	return s.openPayments.WalletAddress(account), s.openPayments.SetKey(r.Context(), account, r.PathValue("id"), &key)
}

func (s *server) withdrawKey(r *request, account string) (any, error) {
	return struct{}{}, s.openPayments.SetKey(r.Context(), account, r.PathValue("id"), nil)
}

func (s *server) grants(r *request, account string) (any, error) {
	return s.openPayments.Grants(r.Context(), account)
}

func (s *server) revokeGrant(r *request, account string) (any, error) {
	return struct{}{}, s.openPayments.Revoke(r.Context(), account, r.PathValue("id"))
}

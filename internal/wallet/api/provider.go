package api

import (
	"cmp"
	"context"
	"errors"
	"io"
	"slices"

	"example.com/relay/client"
	"example.com/relay/internal/config"
	"example.com/relay/internal/wallet"
	"example.com/relay/internal/wallet/accounts"
	"example.com/relay/internal/wallet/customer"
	"example.com/relay/internal/wallet/openpayments/auth"
	"example.com/relay/internal/wallet/openpayments/records"
	"example.com/relay/internal/wallet/policy"
	"example.com/relay/internal/wallet/restore/halt"
	"example.com/relay/internal/wallet/state"
	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

// This file puts package accounts on HTTP.

func (s *server) openOffice(c *config.Node) {
	l := c.Network.Ledger(c.Self().Ledger)
	s.office = accounts.New(s.core, s.core.rows, client.Ledger{ID: l.ID, Asset: l.Asset, Scale: l.Scale}, poolOf(c).Has)
	s.office.Forget = func(t *state.Tx, account string) {
		auth.ForgetHolder(t, account, s.core.now().Time())
		policy.SetOriginator(t, account, "")
	}
	if c.Bank != nil && c.Bank.Screen {
		s.office.Screen = s.core.bank.ScreenCash
	}
	s.office.Owes = records.AnyPending
	s.office.Numbered = func(account string) bool { return customer.Numbered(account, c.Wallet.Customers) }
	s.office.Witness = s.core.bank
	s.named = s.office.Tokens(s.tokens.provider, s.core.now)
}

// AskAll sends some requests to the ledger until each is answered.
func (c core) AskAll(ctx context.Context, requests ...wire.Value) ([]*protocol.Reply, error) {
	if len(requests) == 0 {
		return nil, nil
	}
	replies, err := ask(ctx, c, func(w *wallet.Wallet, done wallet.Answer[[]*protocol.Reply]) {
		replies, left := make([]*protocol.Reply, len(requests)), len(requests)
		for i, request := range requests {
			w.Ask(request, func(r *protocol.Reply) {
				replies[i] = r
				if left--; left == 0 {
					done(replies, nil)
				}
			})
		}
	})
	if slices.Contains(replies, nil) {
		return nil, errOvertaken
	}
	return replies, err
}

var errOvertaken = errors.New("the ledger was restored before it had answered")

// inOneEra cuts a call short at a restore of the ledger. What it had read, and its caller's word, were of the era before.
func (s *server) inOneEra(h handler) handler {
	return func(r *request) (any, error) {
		era, err := s.core.rows.During(r.Context())
		if err != nil {
			return nil, errCatchingUp
		}
		r.Request = r.WithContext(era)
		return h(r)
	}
}

// forProvider refuses a token that acts for only one account.
func forProvider(h handler) handler {
	return func(r *request) (any, error) {
		if r.customer != "" {
			return nil, wallet.Refuse(protocol.NotAuthorized, "only the provider may do this, and this token acts for %s", r.customer)
		}
		return h(r)
	}
}

func (s *server) listAccounts(r *request) (any, error) {
	return s.office.List(r.Context(), r.query("after"))
}

func (s *server) changeAccounts(r *request) (any, error) {
	var change client.AccountChange
	if err := r.decode(&change); err != nil {
		return nil, err
	}
	scope := client.MayOpen
	if change.Action == client.Freeze || change.Action == client.Unfreeze {
		scope = client.MayFreeze
	}
	if err := r.needs(scope); err != nil {
		return nil, err
	}
	if change.Action == client.Close && halt.InForce(s.core.rows.Peek()) { // Its answer then has payments.
		if err := r.needs(client.MayRead); err != nil {
			return nil, err
		}
	}
	return s.office.Change(r.Context(), r.by(), change)
}

func (s *server) deposit(r *request) (any, error)  { return moveCash(r, s.office.Deposit) }
func (s *server) withdraw(r *request) (any, error) { return moveCash(r, s.office.Withdraw) }

func moveCash(r *request, move func(ctx context.Context, by, address string, cash client.Cash) (client.Payment, error)) (any, error) {
	var cash client.Cash
	if err := r.decode(&cash); err != nil {
		return nil, err
	}
	return move(r.Context(), r.by(), r.PathValue("account"), cash)
}

func (s *server) audit(r *request) (any, error) {
	before, err := parseCursor("before", r.query("before"))
	if err != nil {
		return nil, err
	}
	return s.office.Audit(r.Context(), before)
}

func (s *server) listTokens(r *request) (any, error) {
	return s.named.List(r.Context(), r.query("after"))
}

func (s *server) issueNamedToken(r *request) (any, error) {
	var asked client.TokenRequest
	err := r.decode(&asked)
	if err == nil && asked.Account != "" {
		_, err = s.core.Account(r.Context(), asked.Account)
	}
	if err != nil {
		return nil, err
	}
	return s.named.Issue(r.Context(), asked)
}

func (s *server) revokeToken(r *request) (any, error) {
	return struct{}{}, s.named.Revoke(r.Context(), r.PathValue("name"))
}

func (s *server) export(r *request) (any, error) {
	from, until, badPeriod := r.period()
	after, badAfter := parseCursor("after", cmp.Or(r.query("after"), "0"))
	through, badThrough := parseCursor("through", cmp.Or(r.query("through"), "0"))
	_, unserved := s.core.Present(r.Context())
	if err := cmp.Or(badPeriod, badAfter, badThrough, unserved); err != nil {
		return nil, err
	}
	era, err := s.core.rows.Life(r.Context()) // Its reads must all be of one history.
	if err != nil {
		return nil, err
	}
	day, err := s.office.Close(era, client.Period{From: from, Until: until, After: after, Through: through})
	if err != nil {
		return nil, err
	}
	return nil, r.sendCSV(func(to io.Writer) error { return day.Write(era, to) })
}

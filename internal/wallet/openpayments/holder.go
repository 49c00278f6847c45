package openpayments

import (
	"context"
	"slices"
	"strings"
	"sync/atomic"

	"example.com/relay/client"
	"example.com/relay/internal/wallet"
	"example.com/relay/internal/wallet/openpayments/call"
	"example.com/relay/internal/wallet/openpayments/records"
	"example.com/relay/internal/wallet/state"
	"example.com/relay/protocol"
)

// This file is what account holders and the provider ask of Open Payments, through the wallet's own API.

// maxLooks is how many rows a page of what is suspended looks at.
const maxLooks = 1000

// WalletAddress is the URL by which Open Payments knows an account.
func (s *Server) WalletAddress(account string) string { return s.site.WalletAddress(account) }

func (s *Server) whenServing(ctx context.Context, f func() error) error {
	if err := s.await(ctx); err != nil {
		return err
	}
	return call.Explain(f())
}

// SetKey publishes a key at an account's wallet address, or withdraws it if key is nil.
func (s *Server) SetKey(ctx context.Context, account, id string, key *client.Key) error {
	return s.whenServing(ctx, func() error { return s.auth.SetKey(ctx, account, id, key) })
}

// Grants lists what an account's holder has allowed and not revoked.
func (s *Server) Grants(ctx context.Context, account string) (list []client.Grant, err error) {
	err = s.whenServing(ctx, func() (err error) { list, err = s.auth.Grants(ctx, account); return err })
	return list, err
}

// Revoke ends a grant on its account holder's word.
func (s *Server) Revoke(ctx context.Context, account, id string) error {
	return s.whenServing(ctx, func() error { return s.auth.Revoke(ctx, account, id) })
}

func (s *Server) doubts() []records.Doubts { return append(s.auth.Doubts(), s.resources.Doubts()) }

// sortOf finds the sort that an ID starts with, and returns the rest.
func (s *Server) sortOf(id string) (index int, rest string) {
	name, rest, _ := strings.Cut(id, "/")
	return slices.IndexFunc(s.doubts(), func(d records.Doubts) bool { return d.Name == name }), rest
}

// Suspended lists what waits to be confirmed at an account, or at all if that is empty. It goes on from an earlier page's Next.
func (s *Server) Suspended(ctx context.Context, account, after string) (client.SuspendedPage, error) {
	page := client.SuspendedPage{Items: []client.Suspended{}}
	first, beyond := s.sortOf(after)
	if first < 0 && after != "" {
		return page, wallet.Refuse(protocol.Malformed, "after must be the next of an earlier page")
	}
	if account != "" {
		account += "."
	}
	read := func(v state.View) error {
		looks := 0
		for _, sort := range s.doubts()[max(first, 0):] {
			if beyond != "" {
				beyond = sort.Prefix + beyond
			}
			for row := range v.Scan(sort.Prefix+account, beyond, false) {
				rest := strings.TrimPrefix(row.Key, sort.Prefix)
				for _, d := range sort.Describe(v, rest) {
					page.Items = append(page.Items, client.Suspended{
						ID: sort.Name + "/" + d.ID, Account: s.site.Address(records.AccountIn(d.ID)), Description: d.Words,
					})
				}
				if looks++; looks == maxLooks {
					page.Next = sort.Name + "/" + rest
					return nil
				}
			}
			beyond = ""
		}
		return nil
	}
	err := s.whenServing(ctx, func() error {
		if err := s.rows.Read(ctx, read); err != nil || account != "" || page.Next != "" {
			return err
		}
		shelved, err := s.resources.ShelfInDoubt(ctx)
		page.Items = append(page.Items, shelved...)
		return err
	})
	return page, err
}

// Confirm lifts the suspension of some things at an account, or at any if that is empty. It returns how many of them it found.
func (s *Server) Confirm(ctx context.Context, account string, ids []string) (int, error) {
	if len(ids) > client.MaxBatch {
		return 0, wallet.Refuse(protocol.Malformed, "confirm at most %d at once", client.MaxBatch)
	}
	for _, id := range ids {
		if sort, rest := s.sortOf(id); sort < 0 {
			return 0, wallet.Refuse(protocol.Malformed, "%.100q is not the ID of anything suspended", id)
		} else if account != "" && !strings.HasPrefix(rest, account+".") {
			return 0, wallet.Refuse(protocol.NotAuthorized, "%.100q is not of the account %s", id, s.site.Address(account))
		}
	}
	var found atomic.Int64
	err := s.whenServing(ctx, func() error {
		if len(ids) == 0 {
			return nil
		} else if err := s.resources.CountReinstated(ctx); err != nil {
			return err
		}
		bills := s.resources.Doubts().Name + "/"
		if slices.ContainsFunc(ids, func(id string) bool { return strings.HasPrefix(id, bills) }) {
			s.resources.AwaitBills(ctx)
		}
		for _, id := range ids {
			if bill, is := strings.CutPrefix(id, bills); is {
				var err error
				if ctx, err = s.resources.RecallBill(ctx, bill); err != nil {
					return err
				}
			}
		}
		return records.Each(ctx, s.rows, ids, func(t *state.Tx, id string) {
			if sort, rest := s.sortOf(id); s.doubts()[sort].Confirm(t, rest) {
				found.Add(1)
			}
		})
	})
	return int(found.Load()), err
}

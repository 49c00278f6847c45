package auth

import (
	"context"
	"strings"
	"time"

	"example.com/relay/client"
	"example.com/relay/internal/wallet/openpayments/call"
	"example.com/relay/internal/wallet/openpayments/records"
	"example.com/relay/internal/wallet/state"
)

// This file is what an account's holder can do about the grants that it has allowed.

// inForce reports whether a grant can be used, or could be if it were confirmed.
func (s *Server) inForce(g *Grant) bool {
	return g.allowed() && (g.State == Issued || s.site.Now().Before(g.Perishes))
}

// Grants lists what an account's holder has allowed and not revoked.
func (s *Server) Grants(ctx context.Context, account string) ([]client.Grant, error) {
	list := []client.Grant{}
	err := s.rows.Read(ctx, func(v state.View) error {
		for row := range v.Scan(allowedPrefix+account+".", "", false) {
			if g, err := LoadGrant(v, strings.TrimPrefix(row.Key, allowedPrefix)); err == nil && s.inForce(g) {
				list = append(list, client.Grant{ID: g.ID, Client: g.Client, Created: g.Created, Allows: g.inWords(), Suspended: g.Doubted})
			}
		}
		return nil
	})
	return list, err
}

// Revoke ends a grant on its account holder's word.
func (s *Server) Revoke(ctx context.Context, account, id string) error {
	return s.revoke(func(end func(*state.Tx, *Grant)) error {
		return s.rows.Do(ctx, func(t *state.Tx) error {
			g, err := LoadGrant(t.View, id)
			if err != nil || g.Account() != account {
				return call.NotFound(records.Grants)
			}
			end(t, g)
			return nil
		})
	})
}

// ForgetHolder ends every grant that an account's holder has allowed, and withdraws its keys.
func ForgetHolder(t *state.Tx, account string, now time.Time) {
	for row := range t.Scan(allowedPrefix+account+".", "", false) {
		if g, err := LoadGrant(t.View, strings.TrimPrefix(row.Key, allowedPrefix)); err == nil {
			g.end(t, now)
		}
	}
	SaveKeys(t, account, nil)
}

// Doubts says how to find and confirm the grants and keys that are suspended.
func (s *Server) Doubts() []records.Doubts {
	return []records.Doubts{
		{Name: "grant", Prefix: allowedPrefix, Describe: s.suspendedGrant, Confirm: s.confirmGrant},
		{Name: "key", Prefix: keysPrefix, Describe: suspendedKeys, Confirm: confirmKey},
	}
}

func (s *Server) suspendedGrant(v state.View, id string) []records.Doubt {
	g, err := LoadGrant(v, id)
	if err != nil || !g.Doubted || !s.inForce(g) {
		return nil
	}
	words := "The application at " + g.Client + " may: " + strings.Join(g.inWords(), " ")
	if debit, _ := g.Paid(s.site.Now(), s.site.Asset()); debit != nil && s.KnowsSpending(v, g) {
		words += " It is known to have spent " + debit.String() + "."
	}
	if restore, _ := records.LastRestore(v); v.Restored() && s.site.HasPool() && g.Limited(restore.Seen, s.site.Now()) {
		words += " What it has spent cannot be known, so its limit counts as used up."
	}
	return []records.Doubt{{ID: id, Words: words}}
}

func (s *Server) confirmGrant(t *state.Tx, id string) bool {
	g, err := LoadGrant(t.View, id)
	if err != nil || !s.inForce(g) {
		return false
	}
	// A bank's core keeps the payments within the ledger that a restore loses, and cannot be asked for a list of them.
	// Any account may have made one, by paying a pooled account.
	if restore, _ := records.LastRestore(t.View); g.Doubted && t.Restored() && s.site.HasPool() {
		g.exhaust(restore.Seen)
	}
	g.Doubted = false
	g.Save(t)
	return true
}

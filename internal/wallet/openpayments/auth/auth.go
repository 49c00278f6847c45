// Package auth is the authorization server: GNAP (RFC 9635), as Open Payments narrows it. It has the clients' keys,
// their grants and tokens, the holders' consents, and what each grant has spent.
//
// A request is checked twice. Its signature is verified against a glance at the rows, since a key may have to be
// fetched. Its token and key are then checked again in the very turn or snapshot that gives its answer.
package auth

import (
	"context"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"log/slog"
	"strings"

	"example.com/relay/internal/storage/localcopy"
	"example.com/relay/internal/wallet/openpayments/call"
	"example.com/relay/internal/wallet/openpayments/records"
	"example.com/relay/internal/wallet/openpayments/site"
	"example.com/relay/internal/wallet/state"
)

// Tokens are the wallet's own, by which it knows account holders.
type Tokens struct {
	// ActFor reports whether a token can consent for an address.
	ActFor func(token, address string) bool
	// Secret is known only to the wallet, outlives its disk, and changes when its customers' tokens do.
	Secret []byte
}

// SecretOf makes a Secret from the provider's token.
func SecretOf(provider []byte) []byte {
	mac := hmac.New(sha256.New, provider)
	mac.Write([]byte("relay/2 open payments secret"))
	return mac.Sum(nil)
}

// A Server may be used from any goroutine.
type Server struct {
	site   *site.Site
	rows   *state.Store
	room   *records.Room
	tokens Tokens

	rotations *localcopy.Notebook
}

// New returns a server. It must Begin before it serves.
func New(site *site.Site, rows *state.Store, room *records.Room, tokens Tokens, rotations *localcopy.Notebook) *Server {
	return &Server{site, rows, room, tokens, rotations}
}

// Routes lists what it serves, but for ConsentRoutes.
func (s *Server) Routes() map[string]call.Handler {
	return map[string]call.Handler{
		"GET /op/accounts/{account}/jwks.json": s.publishKeys,

		"POST /op/auth":                  s.requestGrant,
		"POST /op/auth/{$}":              s.requestGrant,
		"POST /op/auth/continue/{id}":    s.continueGrant,
		"DELETE /op/auth/continue/{id}":  s.cancelGrant,
		"POST /op/auth/token/{id}":       s.rotateToken,
		"DELETE /op/auth/token/{id}":     s.revokeToken,
		"GET /op/outgoing-payment-grant": s.getSpent,
	}
}

// ConsentRoutes lists the pages that are for account holders, and that no other site may read.
func (s *Server) ConsentRoutes() map[string]call.Handler {
	return map[string]call.Handler{"GET /op/auth/consent/{id}": s.showConsent, "POST /op/auth/consent/{id}": s.takeConsent}
}

// derive makes a secret that we can give again if an answer is lost, though the rows have only its digest.
func (s *Server) derive(purpose string) string {
	mac := hmac.New(sha256.New, s.tokens.Secret)
	mac.Write([]byte(purpose))
	return hex.EncodeToString(mac.Sum(nil)[:16])
}

// TokensKey names the row that has the Fingerprint of the tokens in force.
const TokensKey = "op/tokens"

// Fingerprint tells a provider's tokens from any others.
func Fingerprint(secret []byte) string { return records.Digest("fingerprint " + string(secret)) }

// Begin ends all that was done on the word of tokens that have since been changed. That is the remedy
// for a leak, and we cannot tell the thief's consents and keys from the holders'.
func (s *Server) Begin(ctx context.Context) error {
	view, ours := s.rows.Peek(), Fingerprint(s.tokens.Secret)
	var theirs string
	row, found := records.Get(view, TokensKey, &theirs)
	if row.Doubted {
		slog.Warn("the ledger was restored or the wallet's key was stolen, so Open Payments' grants, keys and open incoming payments are suspended: see relay suspended. " +
			"If the wallet has lost its disk too, a rotated token may be back: have its application make a call before you confirm a grant, or revoke it")
	} else if theirs == ours {
		return nil
	}
	if theirs != ours {
		ended, err := s.endOldPowers(ctx, view)
		if err != nil {
			return err
		} else if found && ended > 0 {
			slog.Warn("the provider's token has changed, so Open Payments' grants with consent and published keys have ended")
		}
	}
	return s.rows.Do(ctx, func(t *state.Tx) error {
		t.Vital()
		t.Set(state.Row{Key: TokensKey, Value: call.Encode(ours)})
		return nil
	})
}

// endOldPowers goes by the rows themselves, and believes neither their indexes nor their stages.
// A change of token also follows the theft of the wallet's key, with which any row could be written.
func (s *Server) endOldPowers(ctx context.Context, view state.View) (ended int, _ error) {
	var changes []func(*state.Tx)
	for row := range view.Scan(keysPrefix, "", false) {
		changes = append(changes, func(t *state.Tx) { t.Delete(row.Key) })
	}
	for row := range view.Scan(records.Grants.Key(""), "", false) {
		g := new(Grant)
		switch err := json.Unmarshal(row.Stated(), g); {
		case err != nil, g.Kind != records.Grants, g.Kind.Key(g.ID) != row.Key, g.Token != "" && g.State != Issued,
			g.Account() == "" && g.access(records.Payments).Actions != nil:
			changes = append(changes, func(t *state.Tx) { t.Delete(row.Key) }) // We never write such a grant.
		case g.allowed():
			g.Doubted = row.Withheld
			changes = append(changes, func(t *state.Tx) { g.end(t, s.site.Now()) })
		}
	}
	ended = len(changes)
	for row := range view.Scan(records.PendingPrefix, "", false) {
		if payment, found := view.Get(records.Payments.Key(strings.TrimPrefix(row.Key, records.PendingPrefix))); found {
			payment.Doubted = true // So it goes on only if its order has been placed.
			changes = append(changes, func(t *state.Tx) { t.Set(payment) })
		}
	}
	return ended, records.Each(ctx, s.rows, changes, func(t *state.Tx, change func(*state.Tx)) {
		t.Vital()
		change(t)
	})
}

package accounts

import (
	"cmp"
	"context"
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"example.com/relay/client"
	"example.com/relay/internal/node/shortage"
	"example.com/relay/internal/wallet"
	"example.com/relay/internal/wallet/customer"
	"example.com/relay/internal/wallet/state"
	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

const (
	// Provider is the name of the provider's own token.
	Provider = "provider"

	tokenRows = "accounts/token/"
	// tokenMark begins each named token, so that a scanner can find one that has leaked.
	tokenMark   = "relay_"
	usualLife   = 90 * 24 * time.Hour
	longestLife = 5 * 366 * 24 * time.Hour
	// An expired token is listed for so long, to show why its holder is refused.
	listedFor = 30 * 24 * time.Hour
	// The operator is warned tokenNotice before one expires. Once it has ended, it is missed for so long after each try with it.
	tokenNotice, missedFor = 7 * 24 * time.Hour, time.Hour
)

var (
	customersScopes = []client.Scope{client.MayRead, client.MayPay, client.MayReceive}
	allScopes       = append(slices.Clone(customersScopes), client.MayOpen, client.MayFreeze, client.MayCash, client.MayAudit, client.MayComply)
)

// A token is the row of a named one. It has only a digest of the secret.
type token struct {
	Secret, Issuer protocol.Hash
	Scopes         string // With spaces between.
	Account        string
	Expires        protocol.Instant
}

func init() { wire.Stored[token]("wallet's named token", 1) }

func (t *token) Code(c *wire.Coder) {
	c.Fields(&t.Secret, &t.Issuer, &t.Scopes, &t.Account, &t.Expires)
}

// Tokens are a wallet's named ones. Each ends with the provider's token that it was issued under, since that may have been a thief's.
type Tokens struct {
	office   *Office
	provider []byte
	now      func() protocol.Instant

	shown sync.Map // By name, the instant at which each that acts for all accounts was last shown to us.
}

// Tokens returns those under a provider's token.
func (o *Office) Tokens(provider []byte, now func() protocol.Instant) *Tokens {
	return &Tokens{office: o, provider: provider, now: now}
}

func (ts *Tokens) digest(secret string) protocol.Hash {
	mac := hmac.New(sha256.New, ts.provider)
	mac.Write([]byte("relay named token " + secret))
	return protocol.Hash(mac.Sum(nil))
}

func (ts *Tokens) read(row state.Row) (t token, shown client.NamedToken) {
	shown.Name, shown.State = strings.TrimPrefix(row.Key, tokenRows), "active"
	switch {
	case wire.Decode(row.Stated(), &t) != nil, row.Withheld, t.Issuer != ts.digest(""):
		shown.State = "suspended"
	case t.Expires <= ts.now():
		shown.State = "expired"
	}
	for scope := range strings.FieldsSeq(t.Scopes) {
		shown.Scopes = append(shown.Scopes, client.Scope(scope))
	}
	shown.Account, shown.Expires = t.Account, t.Expires.Time()
	return t, shown
}

// Named reports whether a secret has the form of a named token's. A customer's has an address before its dot.
func Named(secret string) bool {
	return strings.HasPrefix(secret, tokenMark) && !strings.Contains(secret, ":")
}

// Peek returns the token with a secret, if it is in force as far as we know.
func (ts *Tokens) Peek(secret string) *client.NamedToken {
	name, _, _ := strings.Cut(strings.TrimPrefix(secret, tokenMark), ".")
	rows := ts.office.rows.Peek()
	row, found := rows.Get(tokenRows + name)
	t, shown := ts.read(row)
	if digest := ts.digest(secret); !found || rows.Now() == 0 || !hmac.Equal(digest[:], t.Secret[:]) {
		return nil
	}
	if t.Account == "" {
		ts.shown.Store(name, ts.now())
	}
	if shown.State != "active" {
		return nil
	}
	return &shown
}

// Shortages are the tokens for all accounts that are in use, and have ended or soon will.
func (ts *Tokens) Shortages() (all shortage.List) {
	const cure = "issue another, give it to its holder, and revoke this one"
	rows, now := ts.office.rows.Peek(), ts.now()
	for name, last := range ts.shown.Range {
		row, found := rows.Get(tokenRows + name.(string))
		switch _, t := ts.read(row); {
		case rows.Now() == 0:
		case !found:
			ts.shown.Delete(name)
		case t.State == "active":
			all.Ending(shortage.Token, t.Name, now.Time(), t.Expires, tokenNotice, cure)
		default:
			all.Add(shortage.Token, t.Name, false, now.Sub(last.(protocol.Instant)) < missedFor, cure)
		}
	}
	return all
}

// Holder is Peek, once the ledger has shown that no other process can have revoked it. A stranger costs the ledger nothing.
func (ts *Tokens) Holder(ctx context.Context, secret string) (*client.NamedToken, error) {
	rows := ts.office.rows
	loaded := rows.Serving()
	switch t := ts.Peek(secret); {
	case t == nil && loaded && rows.Serving():
		return nil, nil
	case t == nil || rows.Check(ctx) != nil:
		return nil, cmp.Or[error](ctx.Err(), errCatchingUp)
	default:
		return t, nil
	}
}

func (ts *Tokens) check(r *client.TokenRequest) *client.Error {
	allowed, now := allScopes, ts.now().Time()
	if r.Account != "" {
		if _, refusal := customer.AccountOn(ts.office.ledger.ID, r.Account); refusal != nil {
			return refusal
		}
		allowed = customersScopes
	}
	if r.Expires.IsZero() {
		r.Expires = now.Add(usualLife)
	}
	switch {
	case !protocol.ValidName(r.Name) || strings.EqualFold(r.Name, Provider):
		return wallet.Refuse(protocol.Malformed, "name must be up to %d letters, digits, - and _, and not %q", protocol.MaxName, Provider)
	case len(r.Scopes) == 0 || slices.ContainsFunc(r.Scopes, func(s client.Scope) bool { return !slices.Contains(allowed, s) }):
		return wallet.Refuse(protocol.Malformed, "such a token's scopes must be some of: %s", words(allowed))
	case !r.Expires.After(now) || r.Expires.After(now.Add(longestLife)):
		return wallet.Refuse(protocol.Malformed, "expires must be within the next five years")
	}
	return nil
}

// words lists scopes once each, in the usual order.
func words(scopes []client.Scope) string {
	var text []string
	for _, scope := range allScopes {
		if slices.Contains(scopes, scope) {
			text = append(text, string(scope))
		}
	}
	return strings.Join(text, " ")
}

// Issue makes a token, under a name that no active one has.
func (ts *Tokens) Issue(ctx context.Context, r client.TokenRequest) (none client.NamedToken, _ error) {
	if refusal := ts.check(&r); refusal != nil {
		return none, refusal
	}
	secret := tokenMark + r.Name + "." + rand.Text()
	t := token{ts.digest(secret), ts.digest(""), words(r.Scopes), r.Account, protocol.InstantOf(r.Expires)}
	row := state.Row{Key: tokenRows + r.Name, Value: wire.Encode(&t), Expires: t.Expires.Add(listedFor)}
	free := func(rows state.View) error {
		old, _ := rows.Get(row.Key)
		if _, shown := ts.read(old); shown.State == "active" {
			return wallet.Refuse(protocol.NameTaken, "a token has the name %s: revoke it first, or choose another", r.Name)
		}
		return nil
	}
	if err := free(ts.office.rows.Peek()); err != nil {
		return none, err
	}
	allows := fmt.Sprintf("%s, for %s, until %s", t.Scopes, cmp.Or(t.Account, "all accounts"), t.Expires.Time().Format(time.RFC3339))
	if err := ts.office.log(ctx, customer.Deed{By: Provider, Action: "issue-token", Subject: r.Name, Text: allows}); err != nil {
		return none, err
	}
	err := ts.office.rows.Do(ctx, func(tx *state.Tx) error {
		err := free(tx.View)
		if err == nil {
			tx.Set(row)
		}
		return err
	})
	if err != nil {
		return none, refusalOfRows(err)
	}
	_, shown := ts.read(row)
	shown.Secret = secret
	return shown, nil
}

// Revoke deletes a token. It does so even if the ledger has no space to record that.
func (ts *Tokens) Revoke(ctx context.Context, name string) error {
	err := ts.office.view(ctx, func(rows state.View) error {
		if _, found := rows.Get(tokenRows + name); !found {
			return wallet.Refuse(protocol.NotFound, "there is no such token, or it has been revoked")
		}
		return nil
	})
	if err == nil {
		err = ts.office.log(ctx, customer.Deed{By: Provider, Action: "revoke-token", Subject: name})
	}
	if err != nil && wallet.RefusalOf(err) != protocol.DiskFull {
		return err
	}
	return refusalOfRows(ts.office.rows.Do(ctx, func(tx *state.Tx) error { tx.Delete(tokenRows + name); return nil }))
}

// List reads a page of the tokens whose names come after one.
func (ts *Tokens) List(ctx context.Context, after string) ([]client.NamedToken, error) {
	list := []client.NamedToken{}
	err := ts.office.view(ctx, func(rows state.View) error {
		for row := range rows.Scan(tokenRows, tokenRows+after, false) {
			_, shown := ts.read(row)
			if list = append(list, shown); len(list) == client.MaxBatch {
				break
			}
		}
		return nil
	})
	return list, err
}

func (o *Office) view(ctx context.Context, f func(state.View) error) error {
	err := o.rows.Read(ctx, f)
	if _, unserved := err.(protocol.Refusal); unserved {
		return errCatchingUp
	}
	return err
}

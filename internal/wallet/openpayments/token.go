package openpayments

import (
	"cmp"
	"context"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"slices"
	"strings"

	"example.com/relay/client"
)

// This file is a grant's life once it is issued: using, rotating and revoking its token.

// tokenAfter is the token that is given in exchange for another. It is not random, so that we can
// give it again if the answer is lost, though neither our disk nor the ledger has more than its digest.
func (s *Server) tokenAfter(g *grant, old string) string {
	mac := hmac.New(sha256.New, s.tokens.Secret)
	mac.Write([]byte("token after " + old))
	return g.ID + "~" + hex.EncodeToString(mac.Sum(nil)[:16])
}

func (g *grant) awaitsUse(token string) bool { return g.Unused && g.Token == digest(token) }

var errUsed = errors.New("the token was used before")

// noteUse ends the time in which the token before this one can be exchanged for it.
func (s *Server) noteUse(r *request, g *grant) (*grant, error) {
	if !g.awaitsUse(r.token()) {
		return g, nil
	}
	g, err := s.enact(r.ctx, g, func(g *grant) (act, error) {
		if !g.awaitsUse(r.token()) {
			return act{}, errUsed
		}
		return act{At: g.TokenExpires.Add(-tokenTime), Token: g.Token, Used: true}, nil
	})
	if err == errUsed {
		return g, nil
	}
	return g, err
}

// rotateToken takes a token that has expired too.
func (s *Server) rotateToken(r *request) (any, error) {
	unknown := badRotation("there is no such token")
	g, err := s.signedGrant(r, r.PathValue("id"), unknown)
	if err != nil {
		return nil, err
	}
	token := s.tokenAfter(g, r.token())
	return object{"access_token": s.accessToken(g, token)}, s.changeToken(r.ctx, g, digest(token), func(g *grant) error {
		if g.Token != digest(r.token()) && !g.awaitsUse(token) {
			return unknown
		}
		return nil
	})
}

func (s *Server) revokeToken(r *request) (any, error) {
	unknown := badClient("there is no such token")
	g, err := s.grantToEnd(r, r.PathValue("id"), unknown)
	if err != nil {
		return nil, err
	}
	if g.State != revoked && g.Token != digest(r.token()) {
		return nil, unknown
	}
	return r.noContent(s.revoke(r.ctx, g))
}

func (s *Server) revoke(ctx context.Context, g *grant) (err error) {
	// Until the holder has consented, a stranger must not get to write in its account.
	g, err = edit(s.store, grants, g.ID, func(_ *tx, g *grant) error {
		if g.State == asked {
			g.State = rejected
		}
		return nil
	})
	switch {
	case err == nil && g.State == revoked && g.account() == "": // The first call may have failed after it had saved that.
		return s.confirmEnding(ctx)
	case err != nil || g.State == rejected || g.State == revoked:
		return err
	}
	return s.changeToken(ctx, g, "", func(*grant) error { return nil })
}

// Grants lists what an account's holder has allowed and not revoked.
func (s *Server) Grants(ctx context.Context, account string) ([]client.Grant, error) {
	if err := s.recallAccount(ctx, account); err != nil {
		return nil, err
	}
	list := []client.Grant{}
	err := each(s.store, grants.key(account+"."), func(_ string, g *grant) (err error) {
		if g.State != approved && g.State != issued {
			return nil
		}
		if g, err = s.catchUp(ctx, g); err == nil && g.State != revoked {
			list = append(list, client.Grant{ID: g.ID, Client: g.Client, Created: g.Created, Allows: g.inWords()})
		}
		return err
	})
	return list, err
}

// Revoke ends a grant on its account holder's word.
func (s *Server) Revoke(ctx context.Context, account, id string) error {
	g, err := s.findGrant(ctx, id)
	if err != nil || g.account() != account {
		return cmp.Or(err, notFound(grants))
	}
	if g, err = s.catchUp(ctx, g); err != nil {
		return err
	}
	return s.revoke(ctx, g)
}

// authorize checks the signature and the access token of a request for a resource.
func (s *Server) authorize(r *request) (*grant, error) {
	id, _, _ := strings.Cut(r.token(), "~")
	g, err := s.signedGrant(r, id, badToken("send the header Authorization: GNAP TOKEN, with an access token of this wallet"))
	if err == nil {
		g, err = s.noteUse(r, g)
	}
	if err != nil {
		return nil, err
	}
	return g, s.current(r, g)
}

func (s *Server) current(r *request, g *grant) error {
	switch {
	case g.Token != digest(r.token()):
		return badToken("the access token was rotated or revoked")
	case !s.now().Before(g.TokenExpires):
		return badToken("the access token has expired: rotate it")
	}
	return nil
}

// stillCurrent checks a request's token and signature again, against its grant and its client's keys as they are now. A grant that is gone has no token.
func (s *Server) stillCurrent(r *request, id string) error {
	g := new(grant)
	err := s.store.do(func(t *tx) error {
		t.get(grants.key(id), g)
		return nil
	})
	if err = cmp.Or(err, s.current(r, g)); err != nil {
		return err
	}
	return s.verify(r, &g.Party)
}

func (g *grant) access(k kind) access {
	if i := slices.IndexFunc(g.Access, func(a access) bool { return a.Type == k }); i >= 0 {
		return g.Access[i]
	}
	return access{}
}

// permit checks an action on an account. A plain action reaches only what the
// client itself has made, and its -all form reaches what anybody has.
func (s *Server) permit(g *grant, k kind, action, account, maker string) error {
	a := g.access(k)
	allowed := slices.Contains(a.Actions, action+"-all") || slices.Contains(a.Actions, action) && maker == g.Client
	if !allowed || a.Identifier != "" && a.Identifier != s.WalletAddress(account) {
		return forbidden("the grant does not allow %s on this %s", action, k)
	}
	return nil
}

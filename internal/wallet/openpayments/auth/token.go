package auth

import (
	"cmp"
	"crypto/hmac"
	"slices"
	"strconv"
	"strings"

	"example.com/relay/internal/wallet/openpayments/call"
	"example.com/relay/internal/wallet/openpayments/records"
	"example.com/relay/internal/wallet/state"
)

// This file is a grant's life once it is issued: using, rotating and revoking its token.

// TokenOf returns the token that a request has, if any.
func TokenOf(r *call.Request) string {
	header := r.Header.Get("Authorization")
	if scheme, token, _ := strings.Cut(header, " "); strings.EqualFold(scheme, "GNAP") {
		return token
	}
	return header
}

// tokenAfter is the token that is given in exchange for another. With a stamp, it shows by itself that we issued it, and when.
func (s *Server) tokenAfter(g *Grant, old string, stamp int64) string {
	token := g.ID + "~" + s.derive("token after "+old)
	if stamp != 0 {
		token += "~" + strconv.FormatInt(stamp, 36)
		token += "~" + s.derive("proof of "+token)
	}
	return token
}

// stampOf returns zero unless we issued a token under a grant.
func (s *Server) stampOf(g *Grant, token string) int64 {
	parts := strings.Split(token, "~")
	if len(parts) != 4 || parts[0] != g.ID || !hmac.Equal([]byte(parts[3]), []byte(s.derive("proof of "+strings.Join(parts[:3], "~")))) {
		return 0
	}
	stamp, _ := strconv.ParseInt(parts[2], 36, 64)
	return stamp
}

// holds reports whether a token is the grant's, or a later one that a restore has lost the record of.
// The latter can only be rotated or revoked.
func (s *Server) holds(g *Grant, token string) bool {
	return g.Token == records.Digest(token) || (g.State == Issued || g.State == Approved) && s.stampOf(g, token) > g.Stamp
}

// exchanged reports whether the grant's token was given in exchange for another, and may not have reached its client.
func (s *Server) exchanged(g *Grant, old string) bool {
	return g.Unused && g.Token == records.Digest(s.tokenAfter(g, old, g.Stamp))
}

// exchange gives a grant its next token, or the same again if the call is a repeat.
func (s *Server) exchange(t *state.Tx, g *Grant, old string) string {
	now := s.site.Now()
	if !s.exchanged(g, old) {
		g.Stamp = max(now.UnixMicro(), g.Stamp+1, s.stampOf(g, old)+1)
	}
	token := s.tokenAfter(g, old, g.Stamp)
	g.SetToken(records.Digest(token), now)
	g.Unused = true
	g.Save(t)
	return token
}

// doubt tells a client what to do about a grant from before the ledger was restored.
func (g *Grant) doubt() string {
	if g.allowed() {
		return "the grant is suspended until the account's holder or its provider confirms it"
	}
	return "the grant has ended: ask for another"
}

// signed returns a pass for a grant, if its client signed the request.
func (s *Server) signed(r *call.Request, id string, unknown error) (*Pass, error) {
	g, err := LoadGrant(s.rows.Peek(), id)
	if err != nil {
		return nil, unknown
	}
	signature, err := s.verify(r, &g.Party)
	if err == nil && s.outdates(g, TokenOf(r)) {
		err = s.rows.Do(r.Context(), func(t *state.Tx) error {
			if g, err := LoadGrant(t.View, id); err == nil && s.outdates(g, TokenOf(r)) {
				g.Token, g.Stamp, g.Unused = "", s.stampOf(g, TokenOf(r))-1, false
				t.Vital()
				g.Save(t)
			}
			return nil
		})
	}
	return &Pass{Grant: g, Signature: signature, server: s, token: TokenOf(r)}, err
}

// outdates reports whether a token proves that earlier ones were rotated in what a restore has lost. They end as soon as we see it, even while the grant is suspended.
func (s *Server) outdates(g *Grant, token string) bool {
	stamp := s.stampOf(g, token)
	return g.State == Issued && (stamp > g.Stamp+1 || stamp > g.Stamp && g.Token != "")
}

// manage runs f in a turn, on the grant that a request's path names, if its client signed the request.
func (s *Server) manage(r *call.Request, unknown error, f func(*state.Tx, *Grant) error) error {
	p, err := s.signed(r, r.PathValue("id"), unknown)
	if err != nil {
		return err
	}
	return s.rows.Do(r.Context(), func(t *state.Tx) error {
		g, err := LoadGrant(t.View, p.Grant.ID)
		if err != nil {
			return unknown
		} else if err := p.Signature.stands(t.View); err != nil {
			return err
		}
		return f(t, g)
	})
}

// rotateToken takes a token that has expired too.
func (s *Server) rotateToken(r *call.Request) (any, error) {
	answer, unknown := call.Object{}, call.BadRotation("there is no such token")
	var rotated *Grant
	err := s.manage(r, unknown, func(t *state.Tx, g *Grant) error {
		switch {
		case !s.holds(g, TokenOf(r)) && !s.exchanged(g, TokenOf(r)):
			return unknown
		case g.Doubted:
			return call.BadRotation("%s", g.doubt())
		}
		t.Vital() // It ends a token.
		answer["access_token"] = s.accessToken(g, s.exchange(t, g, TokenOf(r)))
		rotated = g
		return nil
	})
	if err == nil {
		s.noteRotation(rotated)
	}
	return answer, err
}

func (s *Server) revokeToken(r *call.Request) (any, error) {
	unknown := call.BadClient("there is no such token")
	return r.NoContent(s.revoke(func(end func(*state.Tx, *Grant)) error {
		return s.manage(r, unknown, func(t *state.Tx, g *Grant) error {
			if g.State != Revoked && !s.holds(g, TokenOf(r)) {
				return unknown
			}
			end(t, g)
			return nil
		})
	}))
}

// A Pass is a request for a resource whose signature and token were good when it came.
type Pass struct {
	Grant     *Grant // As it was at the last check.
	Signature Signature

	server *Server
	token  string
}

var errNoToken = call.BadToken("send the header Authorization: GNAP TOKEN, with an access token of this wallet")

// Authorize checks the signature and the access token of a request for a resource.
// Whatever answers the request must come through the pass's Read or Do.
func (s *Server) Authorize(r *call.Request) (*Pass, error) {
	id, _, _ := strings.Cut(TokenOf(r), "~")
	p, err := s.signed(r, id, errNoToken)
	if err == nil {
		err = p.current()
	}
	if err != nil || !p.Grant.Unused {
		return p, err
	}
	// This ends the time in which the token before can be exchanged for this one.
	err = p.Do(r, func(t *state.Tx) error {
		if p.Grant.Unused {
			p.Grant.Unused = false
			p.Grant.Save(t)
		}
		return nil
	})
	if err == nil {
		s.noteRotation(p.Grant)
	}
	return p, err
}

// Read runs f on a snapshot in which the pass is still good. It also fails if the pass has ended by the time that
// the ledger answers: a revocation may have been waiting for the ledger too, and its caller may have given up.
func (p *Pass) Read(r *call.Request, f func(state.View) error) error {
	err := p.server.rows.Read(r.Context(), func(v state.View) error {
		if err := p.check(v); err != nil {
			return err
		}
		return f(v)
	})
	if err != nil {
		return err
	}
	return p.check(p.server.rows.Peek())
}

// Do runs f in a turn in which the pass is still good.
func (p *Pass) Do(r *call.Request, f func(*state.Tx) error) error {
	return p.server.rows.Do(r.Context(), func(t *state.Tx) error {
		if err := p.check(t.View); err != nil {
			return err
		}
		return f(t)
	})
}

func (p *Pass) check(v state.View) error {
	g, err := LoadGrant(v, p.Grant.ID)
	if err != nil {
		return errNoToken
	}
	p.Grant = g
	return cmp.Or(p.Signature.stands(v), p.current())
}

func (p *Pass) current() error {
	switch g := p.Grant; {
	case !p.server.holds(g, p.token):
		return call.BadToken("the access token was rotated or revoked")
	case g.Doubted:
		return call.BadToken("%s", g.doubt())
	case !p.server.site.Now().Before(g.TokenExpires) || g.Token != records.Digest(p.token):
		return call.BadToken("the access token has expired: rotate it")
	}
	return nil
}

func (g *Grant) access(k records.Kind) Access {
	if i := slices.IndexFunc(g.Access, func(a Access) bool { return a.Type == k }); i >= 0 {
		return g.Access[i]
	}
	return Access{}
}

// Permit checks an action on an account. A plain action reaches only what the
// client itself has made, and its -all form reaches what anybody has.
func (p *Pass) Permit(k records.Kind, action, account, maker string) error {
	a := p.Grant.access(k)
	allowed := slices.Contains(a.Actions, action+"-all") || slices.Contains(a.Actions, action) && maker == p.Grant.Client
	if !allowed || k == records.Payments && p.Grant.Account() != account || a.Identifier != "" && a.Identifier != p.server.site.WalletAddress(account) {
		return call.Forbidden("the grant does not allow %s on this %s", action, k)
	}
	return nil
}

// A Backing is what spoke for an account's holder in a request. A thief may have had either, so it can end.
type Backing struct {
	Grant string `json:",omitempty"` // A grant that has the holder's consent.
	Key   string `json:",omitempty"` // A key that is published at the holder's own wallet address.
}

// BackingFor returns what a request has of an account's holder.
func (p *Pass) BackingFor(account string) (b Backing) {
	if p.Grant.Account() == account {
		b.Grant = p.Grant.ID
	}
	if p.Signature.account == account {
		b.Key = p.Signature.key
	}
	return b
}

// Stands reports whether an account's holder is still behind it.
func (b Backing) Stands(v state.View, account string) bool {
	g, err := LoadGrant(v, b.Grant)
	return err == nil && g.State == Issued && !g.Doubted || hasKey(v, account, b.Key)
}

package openpayments

import (
	"crypto/rand"
	"net/url"
	"slices"
	"strings"
	"time"

	"example.com/relay/protocol"
)

// This file is the authorization server: GNAP (RFC 9635), as Open Payments narrows it.

const (
	consentTime = 10 * time.Minute
	tokenTime   = 10 * time.Minute
	pollSeconds = 1
)

// A grant is what a client may do. It has one access token at a time.
type grant struct {
	head    // With an account only if it needs that holder's consent.
	Party   party
	Access  []access
	Subject *subject `json:",omitempty"`
	State   grantState

	Continuation string // Tokens are kept as digests.
	Token        string
	TokenExpires time.Time
	Unused       bool `json:",omitempty"` // The answer with the token may have been lost, so the call that asked for it can be repeated.
	Turn         int  `json:",omitempty"` // How many tokens it has had, or zero if an earlier release gave one of them.

	// For the redirect that ends the consent.
	Finish                     *finish `json:",omitempty"`
	Endpoint, Nonce, Reference string

	Acts  int    // How many of its acts on the ledger it reflects,
	Last  string `json:",omitempty"` // and the digest of the last. Earlier releases kept none.
	Spent spending
	Paid  lastPaid `json:",omitzero"`
}

// lastPaid is the last of a grant's payments to have been paid on the ledger.
type lastPaid struct {
	ID string
	At time.Time
}

type grantState string

const (
	asked    grantState = "asked"
	approved grantState = "approved"
	rejected grantState = "rejected"
	issued   grantState = "issued"
	revoked  grantState = "revoked"
)

type access struct {
	Type       kind     `json:"type"`
	Actions    []string `json:"actions"`
	Identifier string   `json:"identifier,omitempty"` // A wallet address.
	Limits     *limits  `json:"limits,omitempty"`
}

var actions = map[kind][]string{
	incomingPayments: {"create", "complete", "read", "read-all", "list", "list-all"},
	outgoingPayments: {"create", "read", "read-all", "list", "list-all"},
	quotes:           {"create", "read", "read-all"},
}

// A subject asks whether the user holds a wallet address.
type subject struct {
	IDs []struct {
		ID     string `json:"id"`
		Format string `json:"format"`
	} `json:"sub_ids"`
}

type finish struct{ Method, URI, Nonce string }

type grantRequest struct {
	Client      party
	AccessToken struct{ Access []access } `json:"access_token"`
	Subject     *subject
	Interact    struct {
		Start  []string
		Finish *finish
	}
}

func (s *Server) requestGrant(r *request) (any, error) {
	var in grantRequest
	if err := r.decode(&in); err != nil {
		return nil, err
	}
	account, err := s.checkRequest(&in)
	if err == nil {
		err = s.verify(r, &in.Client)
	}
	if err == nil && account != "" {
		err = s.exists(r.ctx, account)
	}
	if err != nil {
		return nil, err
	}
	g := &grant{head: s.newHead(grants, account, in.Client.name()), Party: in.Client, Access: in.AccessToken.Access, Subject: in.Subject}
	continuation, token := g.newToken(), g.newToken()
	g.Continuation = digest(continuation)
	answer := object{"continue": s.continuation(g, continuation)}
	if account == "" {
		g.setToken(digest(token), g.Created)
		answer["access_token"] = s.accessToken(g, token)
	} else {
		g.State, g.Perishes = asked, g.Created.Add(consentTime)
		g.Finish, g.Endpoint, g.Nonce = in.Interact.Finish, s.api()+r.RequestURI, rand.Text()
		answer["interact"] = object{"redirect": s.url("auth/consent", g.ID), "finish": g.Nonce}
	}
	return answer, s.add(g, sourceOf(r.ctx))
}

// checkRequest returns the account whose holder must consent, if any must. Anybody
// may ask for money on an account's behalf or get its prices, but not spend its
// money or list what others have made.
func (s *Server) checkRequest(in *grantRequest) (account string, err error) {
	var holders []string
	for i, a := range in.AccessToken.Access {
		unknown := func(action string) bool { return !slices.Contains(actions[a.Type], action) }
		again := slices.ContainsFunc(in.AccessToken.Access[:i], func(b access) bool { return b.Type == a.Type })
		if len(a.Actions) == 0 || slices.ContainsFunc(a.Actions, unknown) || again {
			return "", invalid("access takes incoming-payment, quote and outgoing-payment once each, with actions of that type")
		}
		if err := a.Limits.check(a.Type, assetOf(s.ledger)); err != nil {
			return "", err
		}
		if a.Type == outgoingPayments || slices.Contains(a.Actions, "list-all") {
			holders = append(holders, a.Identifier)
		}
	}
	if in.Subject != nil {
		if len(in.Subject.IDs) != 1 || in.Subject.IDs[0].Format != "uri" {
			return "", invalid("a subject is one wallet address, in the format uri")
		}
		holders = append(holders, in.Subject.IDs[0].ID)
	}
	switch f := in.Interact.Finish; {
	case (in.Client.Key == nil) == (in.Client.WalletAddress == "") || len(in.Client.name()) > maxURL:
		return "", invalid("client must be a wallet address or a jwk")
	case len(holders) == 0 && len(in.AccessToken.Access) == 0:
		return "", invalid("ask for an access_token or a subject")
	case len(holders) == 0:
		return "", nil
	case len(slices.Compact(holders)) > 1 || holders[0] == "":
		return "", invalid("this grant needs an account holder's consent: name the same wallet address as each identifier")
	case !slices.Contains(in.Interact.Start, "redirect") || in.Client.Key != nil:
		return "", invalid("this grant needs an account holder's consent: ask as a wallet address, with interact.start [\"redirect\"]")
	case f != nil && (f.Method != "redirect" || f.Nonce == "" || !webURL(f.URI)):
		return "", invalid("interact.finish takes the method redirect, an http or https uri, and a nonce")
	}
	return s.accountAt(holders[0])
}

func webURL(text string) bool {
	u, err := url.Parse(text)
	return err == nil && (u.Scheme == "https" || u.Scheme == "http") && u.Host != "" && len(text) <= maxURL
}

func (g *grant) newToken() string { return g.ID + "~" + rand.Text() }

// setToken ends the grant if the token is empty.
func (g *grant) setToken(digest string, now time.Time) {
	g.State, g.Token, g.TokenExpires, g.Perishes = issued, digest, now.Add(tokenTime), time.Time{}
	if digest == "" {
		g.State = revoked
	}
	if g.account() == "" {
		g.Perishes = now.Add(grace)
	}
}

func (s *Server) continuation(g *grant, token string) object {
	return object{"uri": s.url("auth/continue", g.ID), "access_token": object{"value": token}, "wait": pollSeconds}
}

func (s *Server) accessToken(g *grant, token string) object {
	return object{"value": token, "manage": s.url("auth/token", g.ID), "expires_in": tokenTime.Seconds(), "access": g.Access}
}

func (r *request) token() string { return strings.TrimPrefix(r.Header.Get("Authorization"), "GNAP ") }

// signedGrant returns a grant, up to date, if its client signed the request.
func (s *Server) signedGrant(r *request, id string, unknown error) (*grant, error) {
	g, err := s.grantToEnd(r, id, unknown)
	if err != nil || g.account() != "" {
		return g, err
	}
	if err := s.checkEndings(r.ctx); err != nil {
		return nil, err
	}
	if g, err = load[grant](s.store, grants, id); refused(err, protocol.NotFound) {
		return nil, unknown
	}
	return g, err
}

// grantToEnd is signedGrant, but takes the disk's word for a grant without consent, which can so be ended while the ledger is down.
// It does no harm to end one that another process has ended.
func (s *Server) grantToEnd(r *request, id string, unknown error) (*grant, error) {
	g, err := s.findGrant(r.ctx, id)
	if refused(err, protocol.NotFound) {
		return nil, unknown
	} else if err != nil {
		return nil, err
	}
	if err := s.verify(r, &g.Party); err != nil {
		return nil, err
	}
	if g.account() != "" {
		return s.catchUp(r.ctx, g)
	}
	return g, nil
}

func (s *Server) continuing(r *request, find func(*request, string, error) (*grant, error)) (*grant, error) {
	unknown := badContinuation("there is no such grant, or this is not its continuation token")
	g, err := find(r, r.PathValue("id"), unknown)
	if err == nil && g.Continuation != digest(r.token()) {
		return nil, unknown
	}
	return g, err
}

func (s *Server) continueGrant(r *request) (any, error) {
	var in struct {
		Reference string `json:"interact_ref"`
	}
	g, err := s.continuing(r, s.signedGrant)
	if err == nil && len(r.body) > 0 {
		err = r.decode(&in)
	}
	if err != nil {
		return nil, err
	}
	answer := object{"continue": s.continuation(g, r.token())}
	if g.State == asked && g.Finish == nil && s.now().Before(g.Perishes) {
		return answer, nil // The client is polling.
	}
	token := s.tokenAfter(g, r.token())
	err = s.changeToken(r.ctx, g, digest(token), func(g *grant) error {
		switch {
		case g.State == asked || g.State == rejected:
			return denied("the account holder has not allowed this")
		case !g.awaitsUse(token) && (g.State != approved || !s.now().Before(g.Perishes)):
			return badContinuation("this grant has lapsed, or its token is already in use")
		case g.Finish != nil && digest(in.Reference) != g.Reference:
			return badContinuation("interact_ref is not the one that ended the consent")
		}
		return nil
	})
	if len(g.Access) > 0 {
		answer["access_token"] = s.accessToken(g, token)
	}
	if g.Subject != nil {
		answer["subject"] = g.Subject
	}
	return answer, err
}

func (s *Server) cancelGrant(r *request) (any, error) {
	g, err := s.continuing(r, s.grantToEnd)
	if err != nil {
		return nil, err
	}
	return r.noContent(s.revoke(r.ctx, g))
}

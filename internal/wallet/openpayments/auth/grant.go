package auth

import (
	"crypto/rand"
	"encoding/json"
	"net/url"
	"slices"
	"time"

	"example.com/relay/internal/wallet/openpayments/call"
	"example.com/relay/internal/wallet/openpayments/records"
	"example.com/relay/internal/wallet/state"
)

// This file is a grant's life until it is issued.

const (
	consentTime = 10 * time.Minute
	TokenTime   = 10 * time.Minute // After this an access token must be rotated.
	pollSeconds = 1
	maxURL      = 512

	allowedPrefix = "op/allowed/"
)

// A Grant is what a client may do. It has one access token at a time.
type Grant struct {
	records.Head // With an account only if it needs that holder's consent.
	Party        Party
	Access       []Access
	Subject      *Subject `json:",omitempty"`
	State        Stage

	Continuation string // Tokens are kept as digests.
	Token        string
	TokenExpires time.Time
	Stamp        int64 `json:",omitempty"` // Each token that is given in an exchange has a higher one.
	Unused       bool  `json:",omitempty"` // The answer with the token may have been lost, so the call that asked for it can be repeated.

	// For the redirect that ends the consent.
	Finish                     *Finish `json:",omitempty"`
	Endpoint, Nonce, Reference string  `json:",omitempty"`

	Spent Spending `json:",omitzero"`
}

// A Stage is how far a grant has come. One that needs no consent starts as Issued.
type Stage string

// Asked leads to Approved or Rejected, Approved to Issued or Revoked, and Issued to Revoked.
const (
	Asked    Stage = "asked"
	Approved Stage = "approved"
	Rejected Stage = "rejected"
	Issued   Stage = "issued"
	Revoked  Stage = "revoked"
)

// LoadGrant reads a grant, or refuses.
func LoadGrant(v state.View, id string) (*Grant, error) {
	return records.Load[Grant](v, records.Grants, id)
}

// Save writes a grant.
func (g *Grant) Save(t *state.Tx) {
	records.Save(t, g)
	g.Index(t, allowedPrefix+g.ID, g.allowed(), nil)
}

// allowed reports whether a holder has consented to a grant, and nobody has ended it.
func (g *Grant) allowed() bool {
	return g.Account() != "" && (g.State == Approved || g.State == Issued)
}

// SetToken gives a grant a token, by its digest.
func (g *Grant) SetToken(digest string, now time.Time) {
	if g.State == Revoked || g.State == Rejected {
		panic("auth: a token for a grant that is " + g.State)
	}
	g.State, g.Token, g.TokenExpires, g.Perishes = Issued, digest, now.Add(TokenTime), time.Time{}
	if g.Account() == "" {
		g.Perishes = now.Add(records.Grace)
	}
}

// end saves a grant's end. It is kept for a while only so that a repeat gets the same answer.
func (g *Grant) end(t *state.Tx, now time.Time) {
	switch g.State {
	case Rejected, Revoked:
		return
	case Asked:
		g.State = Rejected
	default:
		g.State, g.Token, g.Unused, g.Perishes = Revoked, "", false, now.Add(records.Grace)
	}
	t.Vital()
	g.Save(t)
}

// Access is what a grant allows on one kind of resource.
type Access struct {
	Type       records.Kind `json:"type"`
	Actions    []string     `json:"actions"`
	Identifier string       `json:"identifier,omitempty"` // A wallet address.
	Limits     *Limits      `json:"limits,omitempty"`
}

var actions = map[records.Kind][]string{
	records.Bills:    {"create", "complete", "read", "read-all", "list", "list-all"},
	records.Payments: {"create", "read", "read-all", "list", "list-all"},
	records.Quotes:   {"create", "read", "read-all"},
}

// A Subject asks whether the user holds a wallet address.
type Subject struct {
	IDs []struct {
		ID     string `json:"id"`
		Format string `json:"format"`
	} `json:"sub_ids"`
}

// A Finish says where the holder's browser goes after the consent.
type Finish struct{ Method, URI, Nonce string }

// A grantRequest may have other fields, as GNAP allows. Its access may not, or a misspelt limit would ask for none.
type grantRequest struct {
	Client      Party
	AccessToken json.RawMessage `json:"access_token"`
	Limits      json.RawMessage // In the wrong place.
	Subject     *Subject
	Interact    struct {
		Start  []string
		Finish *Finish
	}

	access []Access
}

func readRequest(r *call.Request) (*grantRequest, error) {
	in := new(grantRequest)
	if len(r.Data) > call.MaxBody {
		var shown struct {
			Client struct{ Display json.RawMessage }
		}
		_ = json.Unmarshal(r.Data, &shown) // It then has no display.
		if len(r.Data)-len(shown.Client.Display) > call.MaxBody {
			return in, call.Invalid("the body must be at most %d bytes, apart from the client's display", call.MaxBody)
		}
	}
	if err := call.DecodeOpen(r.Data, in); err != nil || in.AccessToken == nil {
		return in, err
	}
	var token struct {
		Access []Access `json:"access"`
		Label  string   `json:"label"`
	}
	err := call.Decode(in.AccessToken, &token)
	in.access = token.Access
	return in, err
}

func (s *Server) requestGrant(r *call.Request) (any, error) {
	in, err := readRequest(r)
	if err != nil {
		return nil, err
	}
	account, err := s.checkRequest(in)
	if err != nil {
		return nil, err
	}
	signature, err := s.verify(r, &in.Client)
	if err == nil && account != "" {
		err = s.site.Exists(r.Context(), account)
	}
	if err != nil {
		return nil, err
	}
	g := &Grant{Head: records.NewHead(records.Grants, account, in.Client.name(), s.site.Now()), Party: in.Client, Access: in.access, Subject: in.Subject}
	continuation, token := g.ID+"~"+rand.Text(), g.ID+"~"+rand.Text()
	g.Continuation = records.Digest(continuation)
	answer := call.Object{"continue": s.continuation(g, continuation)}
	if account == "" {
		g.SetToken(records.Digest(token), g.Created)
		answer["access_token"] = s.accessToken(g, token)
	} else {
		g.State, g.Perishes = Asked, g.Created.Add(consentTime)
		g.Finish, g.Endpoint, g.Nonce = in.Interact.Finish, s.site.API()+r.RequestURI, rand.Text()
		answer["interact"] = call.Object{"redirect": s.site.URL("auth/consent", g.ID), "finish": g.Nonce}
	}
	return answer, s.rows.Do(r.Context(), func(t *state.Tx) error {
		if err := signature.stands(t.View); err != nil {
			return err
		}
		return s.room.Add(t, g, s.site.Holder(g.Client, r.Source))
	})
}

// checkRequest returns the account whose holder must consent, if any must. Anybody
// may ask for money on an account's behalf or get its prices, but not spend its
// money or list what others have made.
func (s *Server) checkRequest(in *grantRequest) (account string, err error) {
	var holders []string
	for i, a := range in.access {
		unknown := func(action string) bool { return !slices.Contains(actions[a.Type], action) }
		again := slices.ContainsFunc(in.access[:i], func(b Access) bool { return b.Type == a.Type })
		if len(a.Actions) == 0 || slices.ContainsFunc(a.Actions, unknown) || again {
			return "", call.Invalid("access takes incoming-payment, quote and outgoing-payment once each, with actions of that type")
		}
		if err := a.Limits.check(a.Type, s.site.Asset()); err != nil {
			return "", err
		}
		if a.Type == records.Payments || slices.Contains(a.Actions, "list-all") {
			holders = append(holders, a.Identifier)
		}
	}
	if in.Subject != nil {
		if len(in.Subject.IDs) != 1 || in.Subject.IDs[0].Format != "uri" {
			return "", call.Invalid("a subject is one wallet address, in the format uri")
		}
		holders = append(holders, in.Subject.IDs[0].ID)
	}
	switch f := in.Interact.Finish; {
	case in.Limits != nil:
		return "", call.Invalid("limits belong in the access that they limit")
	case (in.Client.Key == nil) == (in.Client.WalletAddress == "") || len(in.Client.name()) > maxURL:
		return "", call.Invalid("client must be a wallet address or a jwk")
	case len(holders) == 0 && len(in.access) == 0:
		return "", call.Invalid("ask for an access_token or a subject")
	case len(holders) == 0:
		return "", nil
	case len(slices.Compact(holders)) > 1 || holders[0] == "":
		return "", call.Invalid("this grant needs an account holder's consent: name the same wallet address as each identifier")
	case !slices.Contains(in.Interact.Start, "redirect") || in.Client.Key != nil:
		return "", call.Invalid("this grant needs an account holder's consent: ask as a wallet address, with interact.start [\"redirect\"]")
	case f != nil && (f.Method != "redirect" || f.Nonce == "" || !webURL(f.URI)):
		return "", call.Invalid("interact.finish takes the method redirect, an http or https uri, and a nonce")
	}
	return s.site.AccountAt(holders[0])
}

func webURL(text string) bool {
	u, err := url.Parse(text)
	return err == nil && (u.Scheme == "https" || u.Scheme == "http") && u.Host != "" && len(text) <= maxURL
}

func (s *Server) continuation(g *Grant, token string) call.Object {
	return call.Object{"uri": s.site.URL("auth/continue", g.ID), "access_token": call.Object{"value": token}, "wait": pollSeconds}
}

func (s *Server) accessToken(g *Grant, token string) call.Object {
	return call.Object{"value": token, "manage": s.site.URL("auth/token", g.ID), "expires_in": TokenTime.Seconds(), "access": g.Access}
}

// continuing runs f in a turn, on the grant whose continuation token a request has.
func (s *Server) continuing(r *call.Request, f func(*state.Tx, *Grant) error) error {
	unknown := call.BadContinuation("there is no such grant, or this is not its continuation token")
	return s.manage(r, unknown, func(t *state.Tx, g *Grant) error {
		if g.Continuation != records.Digest(TokenOf(r)) {
			return unknown
		}
		return f(t, g)
	})
}

func (s *Server) continueGrant(r *call.Request) (any, error) {
	var in struct {
		Reference string `json:"interact_ref"`
	}
	if len(r.Data) > 0 {
		if err := call.DecodeOpen(r.Data, &in); err != nil {
			return nil, err
		}
	}
	answer := call.Object{}
	return answer, s.continuing(r, func(t *state.Tx, g *Grant) error {
		answer["continue"] = s.continuation(g, TokenOf(r))
		switch {
		case g.Doubted:
			return call.BadContinuation("%s", g.doubt())
		case s.awaitsConsent(g) && g.Finish == nil:
			return nil // The client is polling.
		case g.State == Asked || g.State == Rejected:
			return call.Denied("the account holder has not allowed this")
		case !s.exchanged(g, TokenOf(r)) && (g.State != Approved || !s.site.Now().Before(g.Perishes)):
			return call.BadContinuation("this grant has lapsed, or its token is already in use")
		case g.Finish != nil && records.Digest(in.Reference) != g.Reference:
			return call.BadContinuation("interact_ref is not the one that ended the consent")
		}
		if token := s.exchange(t, g, TokenOf(r)); len(g.Access) > 0 {
			answer["access_token"] = s.accessToken(g, token)
		}
		if g.Subject != nil {
			answer["subject"] = g.Subject
		}
		return nil
	})
}

func (s *Server) cancelGrant(r *call.Request) (any, error) {
	return r.NoContent(s.revoke(func(end func(*state.Tx, *Grant)) error {
		return s.continuing(r, func(t *state.Tx, g *Grant) error { end(t, g); return nil })
	}))
}

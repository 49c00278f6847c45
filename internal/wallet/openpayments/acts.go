package openpayments

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"time"

	"example.com/relay/client"
	"example.com/relay/protocol"
)

// This file keeps a grant's limit, and its revocation, safe from an old disk.
//
// Whatever is done under a grant that has an account holder's consent is an
// act: a payment, or a change of token. Acts are numbered, and each is inscribed
// on the ledger before it takes effect. The ledger takes one text for each
// number, so a wallet that has forgotten an act, or is racing itself, is handed
// that act in place of its own and has to think again.

type act struct {
	At      time.Time
	Payment *outgoing `json:",omitempty"`
	Token   string    `json:",omitempty"` // Without a payment or a token, the grant is revoked.
	Used    bool      `json:",omitempty"` // The token is the one that the grant had, and the client has shown it.
}

// enact makes the act that decide comes up with, given the grant as it stands, and returns the grant after it.
// The acts of a grant without consent are kept only on our disk.
func (s *Server) enact(ctx context.Context, g *grant, decide func(*grant) (act, error)) (*grant, error) {
	if g.account() == "" {
		return edit(s.store, grants, g.ID, func(t *tx, g *grant) error {
			a, err := decide(g)
			if err == nil {
				a.apply(t, g)
			}
			return err
		})
	}
	for {
		a, err := decide(g)
		if err == nil && g.Acts == 0 {
			err = s.enrol(ctx, g)
		} else if err == nil {
			err = s.mendActs(ctx, g)
		}
		if err != nil {
			return g, err
		}
		ours, _ := json.Marshal(a) // Every field can be encoded.
		var found []byte
		if g, found, err = s.advance(ctx, g, ours); err != nil || bytes.Equal(found, ours) {
			return g, err
		}
	}
}

// catchUp applies the acts that are on the ledger and not on our disk.
func (s *Server) catchUp(ctx context.Context, g *grant) (*grant, error) {
	for g.account() != "" && g.State != revoked {
		next, _, err := s.advance(ctx, g, nil)
		if refused(err, protocol.NotFound) {
			break
		} else if err != nil {
			return nil, err
		}
		g = next
	}
	return g, nil
}

// advance offers the ledger a text as the grant's next act, and applies whichever it has.
func (s *Server) advance(ctx context.Context, g *grant, text []byte) (_ *grant, found []byte, err error) {
	number := g.Acts
	if found, err = s.wallet.Inscribe(ctx, s.address(g.account()), actName(g, number), text); err != nil {
		return nil, nil, err
	}
	var a act
	if err := json.Unmarshal(found, &a); err != nil {
		return nil, nil, fmt.Errorf("reading act %d of grant %s: %w", number, g.ID, err)
	}
	// A payment that we had forgotten may have ended long ago, and must not be seen as pending again.
	var outcome client.Payment
	if a.Payment != nil && !bytes.Equal(found, text) {
		if outcome, err = s.sofar(ctx, a.Payment); err != nil {
			return nil, nil, err
		}
	}
	key := grants.key(g.ID)
	g = new(grant)
	err = s.store.do(func(t *tx) error {
		if !t.get(key, g) {
			return notFound(grants)
		}
		if g.Acts != number {
			return nil
		}
		g.Acts++
		a.apply(t, g)
		t.put(g)
		if a.Payment != nil {
			t.end(a.Payment.ID, &outcome)
			t.get(key, g)
		}
		return nil
	})
	if a.Payment != nil {
		s.unsent.Ring()
	}
	return g, found, err
}

func (a *act) apply(t *tx, g *grant) {
	p := a.Payment
	if p == nil {
		g.setToken(a.Token, a.At)
		g.Unused = a.Token != "" && !a.Used
		return
	}
	g.Spent = g.Spent.in(p.Period).plus(p)
	// If two grants took up one quote, it is paid once. We cannot tell on whose
	// word, so it counts against both.
	if !t.get(outgoingPayments.key(p.ID), new(head)) {
		t.put(p)
		t.set("pending/"+p.ID, nil)
	}
	if q := new(quote); t.get(quotes.key(p.ID), q) {
		q.Perishes = time.Time{}
		t.put(q)
	}
}

// changeToken replaces a grant's token, or ends the grant, if check passes.
func (s *Server) changeToken(ctx context.Context, g *grant, token string, check func(*grant) error) error {
	_, err := s.enact(ctx, g, func(g *grant) (act, error) { return act{At: s.now(), Token: token}, check(g) })
	return err
}

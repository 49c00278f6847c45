package openpayments

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"sync"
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
	Turn    int       `json:",omitempty"` // The token's: see grant.Turn.
	// Lost is a payment whose own act a restore has taken, with its outcome if that was known. The act has the token too.
	Lost *outgoing `json:",omitempty"`
	// Metadata is the payment's, sealed. It is left out if it does not fit.
	Metadata []byte `json:",omitempty"`
	// After is the digest of the act before, so that an act's text stands for all the earlier ones.
	After string `json:",omitempty"`
}

func actName(g *grant, number int) string { return fmt.Sprintf("grant %s act %d", g.ID, number) }
func actDigest(text []byte) string        { return digest(string(text))[:32] }

func (a act) text() []byte {
	text, _ := json.Marshal(a) // Every field can be encoded.
	return text
}

func (s *Server) parseAct(g *grant, text []byte) (a act, err error) {
	if err = json.Unmarshal(text, &a); err == nil && a.Payment != nil && a.Metadata != nil {
		a.Payment.Metadata = s.openMetadata(a.Payment.ID, g.ID, a.Metadata)
	}
	return a, err
}

func (a act) payment() *outgoing { return cmp.Or(a.Payment, a.Lost) }

// tokenAct gives a grant the token that it has, or revokes it again.
func (g *grant) tokenAct() act {
	return act{At: g.TokenExpires.Add(-tokenTime), Token: g.Token, Used: !g.Unused, Turn: g.Turn}
}

func (a act) sameToken(b act) bool { return a.Token == b.Token && a.Used == b.Used && a.At.Equal(b.At) }

// setToken leaves a revoked grant so. Acts can follow a revocation, since lost payments are written after it.
func (a act) setToken(g *grant) {
	if g.State != revoked {
		g.setToken(a.Token, a.At)
		g.Unused, g.Turn = a.Token != "" && !a.Used, a.Turn
	}
}

// turnOf is the Turn of a token that a grant has, or is about to have.
func (g *grant) turnOf(token string) int {
	if token == g.Token || g.Turn == 0 && g.Token != "" {
		return g.Turn
	}
	return g.Turn + 1
}

// enact makes the act that decide comes up with, given the grant as it stands, and returns the grant after it.
// The acts of a grant without consent are kept only on our disk.
func (s *Server) enact(ctx context.Context, g *grant, decide func(*grant) (act, error)) (*grant, error) {
	if g.account() == "" {
		return edit(s.store, grants, g.ID, func(_ *tx, g *grant) error {
			a, err := decide(g)
			if err == nil {
				a.setToken(g) // Only a grant with consent can pay.
			}
			return err
		})
	}
	for {
		a, err := decide(g)
		if err == nil && g.Acts == 0 {
			err = s.enrol(ctx, g)
		}
		if err != nil {
			return g, err
		}
		a.After = g.Last
		if a.Token != "" {
			a.Turn = g.turnOf(a.Token)
		}
		if len(a.text()) > maxText {
			a.Metadata = nil
		}
		ours := a.text()
		var found []byte
		if g, found, err = s.advance(ctx, g, ours); err != nil || bytes.Equal(found, ours) {
			return g, err
		}
	}
}

// catchUp applies the acts that are on the ledger and not on our disk.
func (s *Server) catchUp(ctx context.Context, g *grant) (*grant, error) {
	g, err := s.mendActs(ctx, g)
	if err != nil {
		return nil, err
	}
	from := g.Acts
	for g.account() != "" && (g.State != revoked || !s.recalled(g.account())) {
		next, _, err := s.advance(ctx, g, nil)
		if refused(err, protocol.NotFound) {
			break
		} else if err != nil {
			return nil, err
		}
		g = next
		if behind := g.Acts - from; behind >= minAhead {
			if g, err = s.readAhead(ctx, g, min(2*behind, maxAhead)); err != nil {
				return nil, err
			}
		}
	}
	return g, nil
}

// One at a time, an act takes three round trips. A disk that turns out to lack minAhead reads up to maxAhead at once.
const (
	minAhead = 3
	maxAhead = 64
)

// readAhead follows advance, and applies as many of the next acts as it can read at once. Each must name the one before,
// which the ledger has just shown, so none lies beyond a gap. It leaves to advance whatever fails.
// Only one request at a time reads ahead at an account, lest they fill its room for reads. The others go on with advance.
func (s *Server) readAhead(ctx context.Context, g *grant, count int) (_ *grant, err error) {
	if _, taken := s.readingAhead.LoadOrStore(g.account(), true); taken {
		return g, nil
	}
	defer s.readingAhead.Delete(g.account())
	acts := make([]*foundAct, count)
	var reads sync.WaitGroup
	for i := range acts {
		reads.Go(func() { acts[i] = s.peek(ctx, g, g.Acts+i) })
	}
	reads.Wait()
	for _, a := range acts {
		if a == nil || a.After != g.Last {
			break
		}
		if g, err = s.apply(g, a); err != nil {
			return nil, err
		}
	}
	return g, nil
}

// A foundAct is one that the ledger has, with what has become of its payment.
type foundAct struct {
	act
	number  int
	text    []byte
	outcome client.Payment
}

// peek returns nil for an act that it cannot read.
func (s *Server) peek(ctx context.Context, g *grant, number int) *foundAct {
	found := &foundAct{number: number}
	var err error
	if found.text, err = s.wallet.Inscribe(ctx, s.address(g.account()), actName(g, number), nil); err == nil {
		found.act, err = s.parseAct(g, found.text)
	}
	if p := found.payment(); err == nil && p != nil {
		found.outcome, err = s.sofar(ctx, p)
	}
	if err != nil {
		return nil
	}
	return found
}

// advance offers the ledger a text as the grant's next act, and applies whichever it has.
func (s *Server) advance(ctx context.Context, g *grant, text []byte) (_ *grant, found []byte, err error) {
	number := g.Acts
	if found, err = s.wallet.Inscribe(ctx, s.address(g.account()), actName(g, number), text); err != nil {
		return nil, nil, err
	}
	a, err := s.parseAct(g, found)
	if err != nil {
		return nil, nil, fmt.Errorf("reading act %d of grant %s: %w", number, g.ID, err)
	}
	if err := s.closeGap(ctx, g); err != nil {
		return nil, nil, err
	}
	// A payment that we had forgotten may have ended long ago, and must not be seen as pending again.
	var outcome client.Payment
	if p := a.payment(); p != nil && !bytes.Equal(found, text) {
		if outcome, err = s.sofar(ctx, p); err != nil {
			return nil, nil, err
		}
	}
	g, err = s.apply(g, &foundAct{a, number, found, outcome})
	return g, found, err
}

// apply takes an act unless another request has, and returns the grant as it then stands.
func (s *Server) apply(g *grant, a *foundAct) (*grant, error) {
	key, p := grants.key(g.ID), a.payment()
	g = new(grant)
	err := s.store.do(func(t *tx) error {
		if !t.get(key, g) {
			return notFound(grants)
		}
		if g.Acts != a.number {
			return nil
		}
		g.Acts, g.Last = a.number+1, actDigest(a.text)
		if a.Payment == nil {
			a.setToken(g)
		}
		t.put(g)
		if p != nil {
			t.count(g, p, &a.outcome)
		}
		return nil
	})
	if p != nil {
		s.unsent.Ring()
	}
	return g, err
}

func sharedKey(g *grant, p *outgoing) string { return "shared/" + g.ID + "/" + p.ID }

// counts reports whether an act's payment counts against a grant already.
// One that was paid before a restore does not, if we have since taken it for failed.
func (t *tx) counts(g *grant, p *outgoing) bool {
	var known outgoing
	if t.get(outgoingPayments.key(p.ID), &known) && known.Grant == g.ID {
		return known.Failure == nil || p.State != client.Paid
	}
	return t.get(sharedKey(g, p), new(struct{}))
}

// count has an act's payment count against a grant once, with what has become of it, and saves the grant.
func (t *tx) count(g *grant, p *outgoing, outcome *client.Payment) {
	if !t.counts(g, p) {
		if spent := g.Spent.in(p.Period); spent.Period == p.Period { // Or else it is of a period that is over.
			g.Spent = spent.plus(p)
		}
		t.put(g)
		// A disk that had forgotten one grant can let another take up the same quote. It is paid
		// once. We cannot tell on whose word, so it counts against both.
		if known := new(outgoing); t.get(outgoingPayments.key(p.ID), known) && known.Grant != g.ID {
			t.set(sharedKey(g, p), nil)
		} else {
			pending := *p
			pending.State, pending.Client = client.Pending, g.Client
			t.put(&pending)
			t.set("pending/"+p.ID, nil)
		}
	}
	if q := new(quote); t.get(quotes.key(p.ID), q) {
		q.Perishes = time.Time{}
		t.put(q)
	}
	t.end(p.ID, outcome)
	t.get(grants.key(g.ID), g)
}

// changeToken replaces a grant's token, or ends the grant, if check passes.
func (s *Server) changeToken(ctx context.Context, g *grant, token string, check func(*grant) error) error {
	_, err := s.enact(ctx, g, func(g *grant) (act, error) { return act{At: s.now(), Token: token}, check(g) })
	if err == nil && g.account() == "" {
		return s.confirmEnding(ctx)
	}
	return err
}

package openpayments

import (
	"context"

	"example.com/relay/protocol"
)

// This file lets a grant with consent outlive the wallet's disk. Its terms are sealed on the ledger before it goes on
// its account's roll. Whoever reads the roll takes back a grant that the disk lacks, and its acts then tell the rest.

// endedPrefix notes the grants that a change of the provider's token has ended. They must not come back if that token does:
// the disk still has their payments, and would not count those against their limits again.
const endedPrefix = "ended/"

func grantTermsName(id string) string { return "terms of grant " + id }

// inscribeGrant writes a grant as it was before its first act, though without its time to lapse.
func (s *Server) inscribeGrant(ctx context.Context, g *grant) error {
	text, err := s.firstPart(ctx, g.account(), grantTermsName(g.ID), &grant{
		head:  head{Kind: grants, ID: g.ID, Client: g.Client, Created: g.Created},
		Party: g.Party, Access: g.Access, Subject: g.Subject, State: approved, Continuation: g.Continuation,
		Finish: g.Finish, Endpoint: g.Endpoint, Nonce: g.Nonce, Reference: g.Reference,
	})
	if err == nil {
		_, err = s.inscribe(ctx, g.account(), grantTermsName(g.ID), text)
	}
	return err
}

// loadEnrolled loads a grant that is on the roll, from the ledger if the disk lacks it. One with no act never had a token, and is left there.
func (s *Server) loadEnrolled(ctx context.Context, id string) (*grant, error) {
	g, missing := load[grant](s.store, grants, id)
	if !refused(missing, protocol.NotFound) {
		return g, missing
	}
	found, err := s.readSealed(ctx, accountIn(id), grantTermsName(id), g)
	if found {
		found, err = s.hasMark(ctx, g.account(), actName(g, 0))
	}
	if err != nil {
		return nil, err
	} else if !found {
		return nil, missing
	}
	return g, s.store.do(func(t *tx) error {
		if t.get(endedPrefix+id, new(struct{})) {
			return missing
		}
		if !t.get(grants.key(id), g) {
			t.put(g)
		}
		return nil
	})
}

// findGrant loads a grant, which a lost disk has only after the pass over its account's. It may still have acts to catch up.
func (s *Server) findGrant(ctx context.Context, id string) (*grant, error) {
	g, err := load[grant](s.store, grants, id)
	if !refused(err, protocol.NotFound) {
		return g, err
	}
	if err := s.recallAccount(ctx, accountIn(id)); err != nil {
		return nil, err
	}
	return load[grant](s.store, grants, id)
}

package openpayments

import (
	"context"

	"example.com/relay/protocol"
)

// This file keeps a roll, on the ledger, of each account's grants that have acts. An old disk cannot tell
// which of the grants that it has as only asked for were later allowed. A stranger can ask for very many,
// so we read the roll rather than look for the acts of each.

// enrol comes before a grant's first act.
func (s *Server) enrol(ctx context.Context, g *grant) error {
	if err := s.mendRoll(ctx, g.account()); err != nil {
		return err
	}
	for {
		if id, err := s.nextOnRoll(ctx, g.account(), []byte(g.ID)); err != nil || id == g.ID {
			return err
		}
	}
}

// recallRoll catches up the grants that have been enrolled since the disk last knew.
func (s *Server) recallRoll(ctx context.Context, account string) error {
	if err := s.mendRoll(ctx, account); err != nil {
		return err
	}
	for {
		if _, err := s.nextOnRoll(ctx, account, nil); refused(err, protocol.NotFound) {
			return nil
		} else if err != nil {
			return err
		}
	}
}

// nextOnRoll offers the ledger an ID for the roll's next place, and returns whichever it has there.
// The disk moves past a place only once it has caught up that grant.
func (s *Server) nextOnRoll(ctx context.Context, account string, offered []byte) (string, error) {
	key, place := "roll/"+account, 0
	if err := s.store.do(func(t *tx) error { t.get(key, &place); return nil }); err != nil {
		return "", err
	}
	found, err := s.wallet.Inscribe(ctx, s.address(account), placeName(place), offered)
	if err != nil {
		return "", err
	}
	id := string(found)
	if id != string(offered) {
		g, err := load[grant](s.store, grants, id)
		if err == nil {
			_, err = s.catchUp(ctx, g)
		}
		if err != nil && !refused(err, protocol.NotFound) {
			return "", err
		}
	}
	return id, s.store.do(func(t *tx) error {
		known := 0
		t.get(key, &known)
		t.set(key, max(known, place+1))
		return nil
	})
}

package openpayments

import (
	"context"
	"encoding/json"
	"fmt"

	"example.com/relay/protocol"
)

// Acts, and the places of a roll, are read in order up to the first that is missing. A ledger that is restored from
// a backup lacks the last of those that our disk knows of. If we wrote on beyond such a gap, an older disk of ours
// would stop there, and never learn of a revocation. So after a start, gaps are closed before anything is written.

func actName(g *grant, number int) string { return fmt.Sprintf("grant %s act %d", g.ID, number) }
func placeName(place int) string          { return fmt.Sprintf("roll of grants %d", place) }

// kept returns how many of a series of inscriptions the ledger still has, of those that we know were made.
func (s *Server) kept(ctx context.Context, account string, made int, name func(int) string) (int, error) {
	for ; made > 0 && !s.grantsRecalled.Load(); made-- {
		if _, err := s.wallet.Inscribe(ctx, s.address(account), name(made-1), nil); !refused(err, protocol.NotFound) {
			return made, err
		}
	}
	return made, nil
}

// mendActs fills the place of each lost act with the grant's present token, or its revocation.
// A lost payment is not written again: the restore has undone it on this ledger.
func (s *Server) mendActs(ctx context.Context, g *grant) error {
	kept, err := s.kept(ctx, g.account(), g.Acts, func(number int) string { return actName(g, number) })
	if err == nil && kept == 0 && g.Acts > 0 {
		err = s.enrol(ctx, g)
	}
	text, _ := json.Marshal(act{At: g.TokenExpires.Add(-tokenTime), Token: g.Token, Used: !g.Unused}) // Every field can be encoded.
	for number := kept; err == nil && number < g.Acts; number++ {
		_, err = s.wallet.Inscribe(ctx, s.address(g.account()), actName(g, number), text)
	}
	return err
}

// mendRoll goes back to the end of the roll that the ledger has. The grants that it lost are enrolled again by mendActs.
func (s *Server) mendRoll(ctx context.Context, account string) error {
	key, known := "roll/"+account, 0
	if err := s.store.do(func(t *tx) error { t.get(key, &known); return nil }); err != nil {
		return err
	}
	kept, err := s.kept(ctx, account, known, placeName)
	if err != nil || kept == known {
		return err
	}
	return s.store.do(func(t *tx) error { t.set(key, kept); return nil })
}

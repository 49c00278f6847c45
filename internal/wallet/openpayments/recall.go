package openpayments

import (
	"context"
	"strings"

	"example.com/relay/internal/node"
	"example.com/relay/internal/wallet"
	"example.com/relay/protocol"
)

// This file brings the store up to the ledger after a start. We cannot tell an
// old disk from a new one, so every start is treated as if it were old.
//
// Payments come first, and no request is answered before them. Grants follow in
// the background, because a stranger can ask for very many. Until that is done,
// an answer that depends on all of an account's grants reads those for itself.

// recallPayments counts what our bills have been paid, and ends the outgoing payments that have ended.
func (s *Server) recallPayments(ctx context.Context) error {
	if err := s.resumeHorizon(); err != nil {
		return err
	}
	if err := s.rejoin(ctx); err != nil {
		return err
	}
	if err := s.countEnded(ctx); err != nil {
		return err
	}
	return each(s.store, "pending/", func(key string, _ *struct{}) error {
		id := strings.TrimPrefix(key, "pending/")
		p, err := load[outgoing](s.store, outgoingPayments, id)
		if err != nil {
			return err
		}
		end, err := s.sofar(ctx, p)
		if refused(err, protocol.UnknownAccount) { // A restore has taken it.
			return nil
		} else if err != nil {
			return err
		}
		return s.store.do(func(t *tx) error { t.end(id, &end); return nil })
	})
}

// recallGrants catches up the grants whose IDs have a prefix, whatever state the disk has them in.
func (s *Server) recallGrants(ctx context.Context, prefix string) error {
	if s.grantsRecalled.Load() {
		return nil
	}
	return s.catchUpAll(ctx, prefix)
}

// catchUpAll passes over an account that a restore has taken from the ledger, and notes it for recallReopened.
func (s *Server) catchUpAll(ctx context.Context, prefix string) error {
	account, missing := "", false // The last whose roll was read. An account's grants lie together.
	return each(s.store, grants.key(prefix), func(_ string, g *grant) error {
		if g.account() != "" && g.account() != account {
			account = g.account()
			err := s.recallRoll(ctx, account)
			if missing = refused(err, protocol.UnknownAccount); missing {
				s.unopened.Store(account, true)
			} else if err != nil {
				return err
			}
		}
		if missing || g.State == asked || g.State == rejected {
			return nil // If it was allowed after all, the roll had it.
		}
		_, err := s.catchUp(ctx, g)
		return err
	})
}

// recallReopened catches up the grants of each such account that has been opened again.
func (s *Server) recallReopened(ctx context.Context) error {
	for key := range s.unopened.Range {
		account := key.(string)
		if err := s.exists(ctx, account); refused(err, protocol.UnknownAccount) {
			continue
		} else if err != nil {
			return err
		}
		if err := s.catchUpAll(ctx, account+"."); err != nil {
			return err
		}
		s.unopened.Delete(account)
	}
	return nil
}

// recallGrantBehind catches up the grant that made an offer's bill, which an old disk may not know to be revoked.
func (s *Server) recallGrantBehind(ctx context.Context, o *offer) error {
	if o.willing || s.grantsRecalled.Load() {
		return nil
	}
	var in *incoming
	err := s.store.do(func(t *tx) error { in = s.paidBy(t, &o.Payment); return nil })
	if err != nil || in == nil || in.Grant == "" {
		return err
	}
	return s.recallGrants(ctx, in.Grant)
}

// awaitRecall holds a request back until the store's payments can be believed.
func (s *Server) awaitRecall(ctx context.Context) error {
	select {
	case <-s.paymentsRecalled:
		return nil
	case <-s.store.fuse.blown:
		return errNoStore
	case <-ctx.Done():
		return wallet.Refuse(protocol.Unavailable, "the wallet is catching up with its ledger")
	}
}

// insist runs f until it succeeds, and reports whether it did before ctx ended.
func insist(ctx context.Context, f func() error) bool {
	for failed(ctx, f()) {
		if !node.Sleep(ctx, retryTime) {
			return false
		}
	}
	return ctx.Err() == nil
}

package openpayments

import (
	"context"
	"strings"
	"sync/atomic"

	"example.com/relay/internal/node"
	"example.com/relay/internal/wallet"
	"example.com/relay/protocol"
)

// This file brings the store up to the ledger after a start. We cannot tell an
// old disk from a new one, so every start is treated as if it were old.
//
// Payments come first, and no request is answered before them. Grants follow in
// the background, because a stranger can ask for very many. Until that is done,
// an answer that depends on all of an account's grants waits for a pass over those.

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

// recallAllGrants is the work in the background.
func (s *Server) recallAllGrants(ctx context.Context) error {
	seen := map[string]bool{}
	return each(s.store, grants.key(""), func(_ string, g *grant) error {
		if seen[g.account()] {
			return nil
		}
		seen[g.account()] = true
		return s.recallAccount(ctx, g.account())
	})
}

// A pass is the one reading of an account's grants after a start. All who need it take turns,
// and each goes on from where the last one stopped, so no work is lost when a request's time runs out.
type pass struct {
	turn chan struct{} // Full while somebody has the turn, which guards the rest.
	last string        // The key of the last grant that was caught up.
	done atomic.Bool
}

// recalled reports whether an account's pass has ended. Till then the disk may lack a grant, or have only its first acts.
func (s *Server) recalled(account string) bool {
	p, begun := s.passes.Load(account)
	return begun && p.(*pass).done.Load()
}

// recallAccount returns once an account's grants are caught up, whatever state the disk has them in.
func (s *Server) recallAccount(ctx context.Context, account string) error {
	if s.recalled(account) {
		return nil
	}
	p, err := s.passOver(ctx, account)
	if p == nil {
		return err
	}
	select {
	case p.turn <- struct{}{}:
		defer func() { <-p.turn }()
	case <-ctx.Done():
		return errCatchingUp()
	}
	if p.done.Load() {
		return nil
	}
	return s.catchUpAll(ctx, account+".", p)
}

// passOver returns no pass for an account with no grants on the disk or on its roll, since a stranger can name any account.
func (s *Server) passOver(ctx context.Context, account string) (*pass, error) {
	if !protocol.ValidName(account) {
		return nil, nil
	}
	var some bool
	err := s.store.do(func(t *tx) error {
		for range t.scan(grants.key(account+"."), "", false) {
			some = true
			break
		}
		return nil
	})
	if err == nil && !some {
		some, err = s.hasMark(ctx, account, placeName(0))
	}
	if err != nil || !some {
		return nil, err
	}
	p, _ := s.passes.LoadOrStore(account, &pass{turn: make(chan struct{}, 1)})
	return p.(*pass), nil
}

// catchUpAll goes on with a pass over those of one account's grants whose IDs have a prefix.
// If a restore has taken the account from the ledger, it notes that for recallReopened, and the pass is still to be made.
func (s *Server) catchUpAll(ctx context.Context, prefix string, p *pass) error {
	if account := accountIn(prefix); account != "" {
		if err := s.recallRoll(ctx, account); refused(err, protocol.UnknownAccount) {
			s.unopened.Store(account, true)
			p.last = ""
			return nil
		} else if err != nil {
			return err
		}
	}
	err := eachAfter(s.store, grants.key(prefix), p.last, func(key string, g *grant) error {
		if g.State != asked && g.State != rejected { // If it was allowed after all, the roll had it.
			if _, err := s.catchUp(ctx, g); err != nil {
				return err
			}
		}
		p.last = key
		return nil
	})
	p.done.Store(err == nil)
	return err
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
		if err := s.catchUpAll(ctx, account+".", new(pass)); err != nil {
			return err
		}
		s.unopened.Delete(account)
	}
	return nil
}

// recallBacking catches up the key and the grant that made an offer's bill, which an old disk may not know to have ended.
func (s *Server) recallBacking(ctx context.Context, o *offer) error {
	if o.willing {
		return nil
	}
	var in *incoming
	err := s.store.do(func(t *tx) error { in = s.paidBy(t, &o.Payment); return nil })
	if err == nil && in != nil && in.Key != "" {
		err = s.recallKeys(ctx, in.account())
	}
	if err != nil || in == nil || in.Grant == "" || s.recalled(in.account()) {
		return err
	}
	if s.grantsRecalled.Load() { // The disk had no grants of this account, so nobody else need ever make its pass.
		return s.recallAccount(ctx, in.account())
	}
	return s.catchUpAll(ctx, in.Grant, new(pass))
}

// recallFor catches up the bills that some offers ask for room in, with what backs them and their rivals.
func (s *Server) recallFor(ctx context.Context, offers []*offer) error {
	if err := s.findBillsOf(ctx, offers); err != nil {
		return err
	}
	for _, o := range offers {
		if err := s.recallBacking(ctx, o); err != nil {
			return err
		}
	}
	var bills []*incoming
	unlisted := map[string]bool{}
	err := s.store.do(func(t *tx) error {
		for _, o := range offers {
			in := s.paidBy(t, &o.Payment)
			if in == nil || in.Accepted[o.ID] != 0 {
				continue
			}
			bills = append(bills, in)
			if r := s.rivals[in.account()]; s.mayHaveRivals(in) && (r == nil || r.stale) {
				unlisted[in.account()] = true
			}
		}
		return nil
	})
	if err != nil {
		return err
	}
	for account := range unlisted {
		if err := s.recallRivals(ctx, account); err != nil {
			return err
		}
	}
	return s.recallBills(ctx, bills...)
}

// awaitRecall holds a request back until the store's payments can be believed.
func (s *Server) awaitRecall(ctx context.Context) error {
	select {
	case <-s.paymentsRecalled:
		return nil
	case <-s.store.fuse.blown:
		return errNoStore
	case <-ctx.Done():
		return errCatchingUp()
	}
}

func errCatchingUp() error {
	return wallet.Refuse(protocol.Unavailable, "the wallet is catching up with its ledger")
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

package openpayments

import (
	"context"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"
)

// This file keeps an old disk from opening a bill again. Completing one by hand is marked on the ledger
// before it is confirmed, and a bill of an earlier process is not believed to be open until we have looked there.

const (
	completedPrefix = "completed/"
	maxLookups      = 16 // At once, for one request or for one receiver's offers.
)

func completionName(id string) string { return "completion of bill " + id }

// completeIncoming closes the bill at once, even if the ledger has no space.
func (s *Server) completeIncoming(r *request) (any, error) {
	in, _, err := reach[incoming](s, r, incomingPayments, "complete")
	if err == nil {
		err = s.countAll(r.ctx, in)
	}
	if err == nil {
		in, err = s.complete(in.ID)
	}
	if err != nil {
		return nil, err
	}
	return in.view(s), s.markCompleted(r.ctx, in.ID)
}

func (s *Server) complete(id string) (*incoming, error) {
	return edit(s.store, incomingPayments, id, func(t *tx, in *incoming) error {
		in.Completed = true
		t.set(completedPrefix+id, in.Expires)
		return nil
	})
}

// markCompleted reads first, so that a repeat costs the ledger no commit.
func (s *Server) markCompleted(ctx context.Context, id string) error {
	if marked, err := s.hasMark(ctx, accountIn(id), completionName(id)); marked || err != nil {
		return err
	}
	return s.mark(ctx, accountIn(id), completionName(id))
}

// inherited reports whether an earlier process made a bill, and so may have done more with it than our disk knows.
func (s *Server) inherited(in *incoming) bool { return in.Life != s.life }

// recallBills completes those of some bills that the ledger has as completed. It asks once for each after a start.
func (s *Server) recallBills(ctx context.Context, bills ...*incoming) error {
	var lookups errgroup.Group
	lookups.SetLimit(maxLookups)
	for _, in := range bills {
		if _, done := s.billsRecalled.Load(in.ID); done || in.Completed || !s.inherited(in) {
			continue
		}
		lookups.Go(func() error {
			completed, err := s.hasMark(ctx, in.account(), completionName(in.ID))
			if completed {
				_, err = s.complete(in.ID)
			} else if err == nil {
				s.billsRecalled.Store(in.ID, true)
			}
			in.Completed = completed
			return err
		})
	}
	return lookups.Wait()
}

// recallRecords makes those of some records that are bills fit to be shown.
func recallRecords[P record](ctx context.Context, s *Server, records ...P) error {
	var bills []*incoming
	for _, r := range records {
		if in, ok := any(r).(*incoming); ok {
			if err := s.countAll(ctx, in); err != nil {
				return err
			}
			bills = append(bills, in)
		}
	}
	return s.recallBills(ctx, bills...)
}

// mendBills marks again the completions that a restore has taken from the ledger, or that it had no space for. It takes the bills whose IDs have a prefix.
func (s *Server) mendBills(ctx context.Context, prefix string) error {
	return each(s.store, completedPrefix+prefix, func(key string, expires *time.Time) error {
		if expires.Before(s.counted.get()) && expires.Before(s.now()) {
			return nil
		}
		id := strings.TrimPrefix(key, completedPrefix)
		if marked, err := s.hasMark(ctx, accountIn(id), completionName(id)); marked || err != nil {
			return err
		}
		if open, err := s.mendable(ctx, accountIn(id)); !open {
			return err
		}
		return s.mark(ctx, accountIn(id), completionName(id))
	})
}

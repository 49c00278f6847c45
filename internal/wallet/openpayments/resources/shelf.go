package resources

import (
	"context"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/relay/client"
	"example.com/relay/internal/node"
	"example.com/relay/internal/wallet/openpayments/call"
	"example.com/relay/internal/wallet/openpayments/records"
	"example.com/relay/internal/wallet/state"
)

// A bill or a payment is shelved once it has ended and is a day old, so that the wallet's rows do not grow with its age.
// Whatever takes the lack of an old record for an answer must first recall it.
//
// Nothing changes a shelved bill, since it takes no offer and has none under way. So nothing counts a payment to it twice,
// and the marks of what it has counted can go. A payment that reconciling puts back is recalled, and saved among the rows again.

const (
	shelveAfter = records.Grace
	shelveEvery = time.Hour
)

// mayBeShelved goes by an ID's time. It allows for another process whose clock was ahead.
func (s *Server) mayBeShelved(id string) bool {
	return strings.Contains(id, ".") && records.TimeIn(id).Before(s.site.Now().Add(-shelveAfter/2))
}

// recallOld returns a context in which the records can be read whose IDs begin with something.
func (s *Server) recallOld(ctx context.Context, k records.Kind, id string) (context.Context, error) {
	if !s.mayBeShelved(id) {
		return ctx, nil
	}
	if err := s.lookups.Acquire(ctx, 1); err != nil {
		return ctx, err
	}
	defer s.lookups.Release(1)
	return s.rows.Recall(ctx, k.Key(id))
}

func (s *Server) recallFor(r *call.Request, k records.Kind, id string) error {
	ctx, err := s.recallOld(r.Context(), k, id)
	r.Request = r.WithContext(ctx)
	return err
}

// shelvedBills stands for them all where a bill's ID would. It has no dot, so it is no bill's.
const shelvedBills = "shelved"

// ShelfInDoubt has one item if a thief may have written the bills on the shelf. Those cannot be listed in any useful time.
func (s *Server) ShelfInDoubt(ctx context.Context) ([]client.Suspended, error) {
	if !s.rows.Peek().AwaitsWord(state.OldBills) {
		return nil, nil
	} else if some, err := s.rows.HasShelved(ctx); !some {
		return nil, err
	}
	return []client.Suspended{{
		ID:          s.Doubts().Name + "/" + shelvedBills,
		Description: "All bills that had ended and were over a day old. A thief may have changed what they show, so compare any that you rely on with the account's history.",
	}}, nil
}

// RecallBill returns a context in which a bill can be confirmed, though it is on the shelf.
func (s *Server) RecallBill(ctx context.Context, id string) (context.Context, error) {
	return s.recallOld(ctx, records.Bills, id)
}

// recalling is a handler that can read the record in its path.
func (s *Server) recalling(k records.Kind, h call.Handler) call.Handler {
	return func(r *call.Request) (any, error) {
		if err := s.recallFor(r, k, r.PathValue("id")); err != nil {
			return nil, err
		}
		return h(r)
	}
}

// scanAll shows visit the ID in each key under an index, shelved or not, and a View that has its record, for as long as it returns true.
func (s *Server) scanAll(r *call.Request, v state.View, k records.Kind, index, prefix, beyond string, older bool, size int, visit func(state.View, string) bool) error {
	for more := true; more; {
		rows, goesOn, err := s.fetchPage(r.Context(), k, index, prefix, beyond, older, size)
		if more = goesOn; err != nil {
			return err
		}
		// Strangers choose how long their records are. Pages take turns, so that a flood of them has one core at most.
		s.paging.lock(r.Source)
		with := v.With(rows...)
		for row := range with.Scan(prefix, beyond, older) {
			if beyond = row.Key; r.Context().Err() != nil || !visit(with, strings.TrimPrefix(row.Key, index)) {
				more = false
				break
			} else if more && row.Key == rows[0].Key {
				break
			}
		}
		s.paging.unlock()
	}
	return r.Context().Err()
}

// fetchPage returns some shelved rows of an index, the last of them first, and the records that they name.
func (s *Server) fetchPage(ctx context.Context, k records.Kind, index, prefix, beyond string, older bool, size int) (rows []state.Row, more bool, err error) {
	if err := s.lookups.Acquire(ctx, 1); err != nil {
		return nil, false, err
	}
	defer s.lookups.Release(1)
	if rows, more, err = s.rows.Fetch(ctx, prefix, beyond, older, size); len(rows) == 0 {
		return nil, false, err
	}
	if rows[0], rows[len(rows)-1] = rows[len(rows)-1], rows[0]; index == k.Key("") {
		return rows, more, nil
	}
	found := make([][]state.Row, len(rows))
	var fetches errgroup.Group
	fetches.SetLimit(maxLookups)
	for i, row := range rows {
		fetches.Go(func() (err error) {
			found[i], _, err = s.rows.Fetch(ctx, k.Key(strings.TrimPrefix(row.Key, index)), "", false, 1)
			return err
		})
	}
	err = fetches.Wait()
	for _, record := range found {
		rows = append(rows, record...)
	}
	return rows, more, err
}

func (s *Server) keepShelving(ctx context.Context) {
	for more := true; more; more = node.Sleep(ctx, shelveEvery) {
		_ = s.shelve(ctx) // It will try again. The ledger may be short of space.
	}
}

// shelve does that to every record for which it is time, and then deletes the marks that no bill needs.
func (s *Server) shelve(ctx context.Context) error {
	for _, k := range []records.Kind{records.Bills, records.Payments} {
		err := s.forEachRow(ctx, k.Key(""), func(v state.View, row state.Row) func(*state.Tx) {
			if h := s.finished(v, k, row); h != nil {
				return h.Shelve
			}
			return nil
		})
		if err != nil {
			return err
		}
	}
	return s.forEachRow(ctx, PaidPrefix, func(v state.View, row state.Row) func(*state.Tx) {
		var bill string
		if records.Get(v, row.Key, &bill); bill == "" { // It is an outgoing payment's, or an earlier release's.
			return nil
		} else if _, open := v.Get(records.Bills.Key(bill)); open {
			return nil
		}
		return func(t *state.Tx) { t.Delete(row.Key) }
	})
}

// forEachRow makes the change, if any, that a function has for each row under a prefix. It asks again in the turn itself.
func (s *Server) forEachRow(ctx context.Context, prefix string, change func(state.View, state.Row) func(*state.Tx)) error {
	const batch = 64 // So that payments' own turns do not wait behind many.
	var due []string
	flush := func() error {
		err := records.Each(ctx, s.rows, due, func(t *state.Tx, key string) {
			if row, found := t.Get(key); found {
				if f := change(t.View, row); f != nil {
					f(t)
				}
			}
		})
		due = nil
		return err
	}
	view := s.rows.Peek()
	for row := range view.Scan(prefix, "", false) {
		if change(view, row) != nil {
			due = append(due, row.Key)
		}
		if len(due) == batch {
			if err := flush(); err != nil {
				return err
			}
		}
	}
	return flush()
}

// finished returns the head of a record that is to be shelved, or nil. A bill that a thief may have written stays where it is listed.
func (s *Server) finished(v state.View, k records.Kind, row state.Row) *records.Head {
	id, long := strings.TrimPrefix(row.Key, k.Key("")), s.site.Now().Add(-shelveAfter)
	if row.Expires != 0 || !s.mayBeShelved(id) || !records.TimeIn(id).Before(long) {
		return nil
	}
	if k == records.Payments {
		var p Payment
		_, read := records.GetStated(v, row.Key, &p)
		if !read || p.Kind != k || p.ID != id || !p.State.Final() || isUnread(v, id) {
			return nil
		}
		return &p.Head
	}
	var b Bill
	_, read := records.GetStated(v, row.Key, &b)
	_, recounting := v.Get(recountPrefix + id)
	ended := b.Completed || b.Expires.Before(long)
	if !read || b.Kind != k || b.ID != id || !ended || len(b.Accepted) > 0 || recounting || row.Withheld && v.Robbed() {
		return nil
	}
	return &b.Head
}

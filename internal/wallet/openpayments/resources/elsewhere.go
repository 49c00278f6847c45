package resources

import (
	"context"
	"slices"
	"strings"
	"time"

	"example.com/relay/client"
	"example.com/relay/internal/wallet/customer"
	"example.com/relay/internal/wallet/openpayments/call"
	"example.com/relay/internal/wallet/openpayments/records"
	"example.com/relay/internal/wallet/state"
	"example.com/relay/protocol"
)

// Elsewhere has bills that can be brought into the rows only once somebody names them.
type Elsewhere interface {
	// Bill returns nil if there is no such bill. It has no payments counted, and they all ended after the cursor.
	Bill(ctx context.Context, secret []byte, id string) (b *Bill, paidAfter uint64, err error)
	// Ended returns a page of an account's payments that ended after a cursor.
	Ended(ctx context.Context, address string, after uint64) (events []client.Event, next uint64, more bool, err error)
}

const (
	// recountPrefix and an ID name the row which says how far such a bill's earlier payments are counted, until they all are.
	recountPrefix = "op/recount/"
	// retrieveTime is how long offers wait for the bills of others. Anybody can name one.
	retrieveTime = time.Second
	// maxLookups are under way at once, since they share the line to the ledger with payments.
	maxLookups = 8
)

// retrieving is a handler that first retrieves the bill in its path.
func (s *Server) retrieving(h call.Handler) call.Handler {
	return func(r *call.Request) (any, error) {
		if err := s.retrieve(r.Context(), r.PathValue("id")); err != nil {
			return nil, err
		}
		return h(r)
	}
}

// retrieveFor returns the offers that can be ruled on, and refuses the rest for now.
func (s *Server) retrieveFor(ctx context.Context, batch []*offer) (known []*offer) {
	ctx, cancel := context.WithTimeout(ctx, retrieveTime)
	defer cancel()
	for _, o := range batch {
		if err := s.retrieve(ctx, strings.TrimPrefix(o.Memo, MemoPrefix)); err != nil {
			o.refusal = customer.Refuse(protocol.Unavailable, "the wallet is still looking for this offer's incoming payment")
		} else {
			known = append(known, o)
		}
	}
	return known
}

// retrieve brings a bill into the rows, if it is elsewhere. After an error, a repeat goes on from where this stopped.
func (s *Server) retrieve(ctx context.Context, id string) error {
	if s.Elsewhere == nil {
		return nil
	}
	if _, has := s.rows.PeekFor(ctx).Get(records.Bills.Key(id)); has {
		return s.recount(ctx, id)
	}
	if err := s.lookups.Acquire(ctx, 1); err != nil {
		return err
	}
	b, paidAfter, err := s.Elsewhere.Bill(ctx, s.sealer.secret, id)
	s.lookups.Release(1)
	if b == nil || err != nil || b.Expires.Add(records.Grace).Before(s.site.Now()) {
		return err
	}
	if recalled, err := s.recallOld(ctx, records.Bills, id); err != nil {
		return err
	} else if _, shelved := s.rows.PeekFor(recalled).Get(records.Bills.Key(id)); shelved { // It must not open again.
		return nil
	}
	// The bill comes first, so that a payment which ends from now on is counted as any other is.
	err = s.rows.Do(ctx, func(t *state.Tx) error {
		if _, has := t.Get(records.Bills.Key(id)); !has {
			b.Doubted = t.Restored()
			b.Save(t)
			t.Put(recountPrefix+id, call.Encode(paidAfter))
		}
		return nil
	})
	if err != nil {
		return err
	}
	return s.recount(ctx, id)
}

func (s *Server) recount(ctx context.Context, id string) error {
	var after uint64
	for _, more := records.Get(s.rows.Peek(), recountPrefix+id, &after); more; {
		var events []client.Event
		var err error
		if events, after, more, err = s.Elsewhere.Ended(ctx, s.site.Address(records.AccountIn(id)), after); err != nil {
			return err
		}
		events = slices.DeleteFunc(events, func(e client.Event) bool { return !e.Payment.Incoming || e.Payment.Memo != MemoPrefix+id })
		if err := records.Each(ctx, s.rows, events, func(t *state.Tx, e client.Event) { s.count(t, &e.Payment) }); err != nil {
			return err
		}
		err = s.rows.Do(ctx, func(t *state.Tx) error {
			if more {
				t.Put(recountPrefix+id, call.Encode(after))
			} else {
				t.Delete(recountPrefix + id)
			}
			return nil
		})
		if err != nil {
			return err
		}
	}
	return nil
}

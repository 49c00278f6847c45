package openpayments

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/relay/protocol"
)

// This file lets a bill outlive the wallet's disk. Its terms are inscribed before it is confirmed. When somebody names
// a bill that the disk lacks, we take it from the ledger, and count its payments again from its account's history.

// terms are what the ledger keeps of a bill. They lack its ID, which is a secret.
type terms struct {
	Client           string
	Created, Expires time.Time
	Amount           *amount `json:",omitempty"`
	Grant            string  `json:",omitempty"`
	Key              string  `json:",omitempty"`
	Cursor           uint64  // All its payments end after this.
	Metadata         []byte  `json:",omitempty"` // Sealed, and only if it fits: anybody can make a bill, and must not fill more than one slot with it.
}

// termsName starts as no other inscription's name does, since the ID can be any text that a stranger likes.
func termsName(id string) string { return "terms of bill " + id }

func (s *Server) inscribeBill(ctx context.Context, in *incoming) error {
	var cursor uint64
	if err := s.store.do(func(t *tx) error { cursor = t.counted().Cursor; return nil }); err != nil {
		return err
	}
	return s.inscribeTerms(ctx, in, s.termsText(in, cursor))
}

func (s *Server) termsText(in *incoming, cursor uint64) []byte {
	kept := terms{Client: in.Client, Created: in.Created, Expires: in.Expires, Amount: in.Amount, Grant: in.Grant, Key: in.Key, Cursor: cursor}
	text, _ := json.Marshal(kept) // Every field can be encoded.
	kept.Metadata = s.sealMetadata(in.ID, in.Client, in.Metadata)
	if whole, _ := json.Marshal(kept); len(whole) <= maxText {
		return whole
	}
	return text
}

func (s *Server) inscribeTerms(ctx context.Context, in *incoming, text []byte) error {
	if _, err := s.wallet.Inscribe(ctx, s.address(in.account()), termsName(in.ID), text); !takesNoMarks(err) {
		return err
	}
	return nil
}

// maxMending bills are looked at together. Anybody can make very many, and they share the line to the ledger with payments.
const maxMending = 4

// mendAllTerms writes again what a restore has taken of the bills whose IDs have a prefix. Each is retried by itself, so no work is repeated.
func (s *Server) mendAllTerms(ctx context.Context, prefix string) error {
	var bills errgroup.Group
	bills.SetLimit(maxMending)
	err := each(s.store, incomingPayments.key(prefix), func(_ string, in *incoming) error {
		if s.inherited(in) && in.Expires.Add(grace).After(s.now()) {
			bills.Go(func() error {
				insist(ctx, func() error { return s.mendTerms(ctx, in.ID) })
				return nil
			})
		}
		return ctx.Err()
	})
	return cmp.Or(err, bills.Wait(), ctx.Err())
}

func (s *Server) mendTerms(ctx context.Context, id string) error {
	if kept, err := s.hasMark(ctx, accountIn(id), termsName(id)); kept || err != nil {
		return err
	}
	if open, err := s.mendable(ctx, accountIn(id)); !open {
		return err
	}
	var in incoming
	var found bool
	var cursor uint64 // We do not know where its payments are, if it has had any.
	err := s.store.do(func(t *tx) error {
		found = t.get(incomingPayments.key(id), &in)
		if in.Received == 0 && in.Uncounted == nil {
			cursor = t.counted().Cursor
		}
		return nil
	})
	if err == nil && in.Completed { // The restore may have taken the payments that completed it, and it must not open again.
		err = s.markCompleted(ctx, id)
	}
	if err != nil || !found {
		return err
	}
	text := s.termsText(&in, cursor)
	if len(text) > maxText { // The ledger would refuse it at every try, and other bills are waiting.
		return nil
	}
	return s.inscribeTerms(ctx, &in, text)
}

// findBill loads a bill, from the ledger if the disk lacks it. It may then have payments that are still to be counted.
func (s *Server) findBill(ctx context.Context, id string) (*incoming, error) {
	in, missing := load[incoming](s.store, incomingPayments, id)
	if !refused(missing, protocol.NotFound) || !protocol.ValidName(accountIn(id)) {
		return in, missing
	}
	text, err := s.wallet.Inscribe(ctx, s.address(accountIn(id)), termsName(id), nil)
	if refused(err, protocol.NotFound) || takesNoMarks(err) {
		return in, missing
	} else if err != nil {
		return in, err
	}
	var kept terms
	if err := json.Unmarshal(text, &kept); err != nil {
		return in, fmt.Errorf("reading a bill's terms: %w", err)
	}
	perishes := kept.Expires.Add(grace)
	if perishes.Before(s.now()) { // We may have swept it, and a stranger must not have us read its history again and again.
		return in, missing
	}
	return in, s.store.do(func(t *tx) error {
		if !t.get(incomingPayments.key(id), in) {
			*in = incoming{
				head:   head{Kind: incomingPayments, ID: id, Client: kept.Client, Created: kept.Created, Perishes: perishes},
				Amount: kept.Amount, Expires: kept.Expires, Grant: kept.Grant, Key: kept.Key,
				Accepted: map[string]int64{}, Uncounted: &kept.Cursor,
			}
			in.Metadata = s.openMetadata(id, kept.Client, kept.Metadata)
			t.put(in)
		}
		return nil
	})
}

// countPage counts a page more of the payments to a bill that came from the ledger, and updates it.
// Those that end from now on are counted as any bill's are.
func (s *Server) countPage(ctx context.Context, in *incoming) error {
	from := *in.Uncounted
	page, err := s.wallet.History(ctx, s.address(in.account()), from, false)
	if err != nil {
		return err
	}
	return s.store.do(func(t *tx) error {
		for _, e := range page.Events {
			if e.Payment.Memo == memoPrefix+in.ID {
				s.count(t, &e.Payment)
			}
		}
		now := new(incoming)
		if !t.get(incomingPayments.key(in.ID), now) {
			return notFound(incomingPayments)
		}
		if !page.More {
			now.Uncounted = nil
		} else if now.Uncounted != nil {
			*now.Uncounted = max(*now.Uncounted, page.Next)
		}
		t.put(now)
		*in = *now
		return nil
	})
}

// countAll counts the rest. If the request's time runs out, its repeat goes on from there.
func (s *Server) countAll(ctx context.Context, in *incoming) error {
	for in.Uncounted != nil {
		if err := s.countPage(ctx, in); err != nil {
			return err
		}
	}
	return nil
}

// findBillsOf brings back the lost bills that some offers name. It counts only one page of each, since other offers are waiting.
func (s *Server) findBillsOf(ctx context.Context, offers []*offer) error {
	lost := map[string]bool{}
	err := s.store.do(func(t *tx) error {
		for _, o := range offers {
			id := strings.TrimPrefix(o.Memo, memoPrefix)
			if in := s.paidBy(t, &o.Payment); o.Receiver == s.address(accountIn(id)) && (in == nil || in.Uncounted != nil) {
				lost[id] = true
			}
		}
		return nil
	})
	if err != nil {
		return err
	}
	for id := range lost {
		in, err := s.findBill(ctx, id)
		if err == nil && in.Uncounted != nil {
			err = s.countPage(ctx, in)
		}
		if err != nil && !refused(err, protocol.NotFound) {
			return err
		}
	}
	return nil
}

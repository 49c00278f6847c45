package resources

import (
	"context"
	"errors"
	"strings"
	"sync"
	"time"

	"example.com/relay/client"
	"example.com/relay/internal/node"
	"example.com/relay/internal/wallet/openpayments/auth"
	"example.com/relay/internal/wallet/openpayments/call"
	"example.com/relay/internal/wallet/openpayments/records"
	"example.com/relay/internal/wallet/outcomes"
	"example.com/relay/internal/wallet/state"
	"example.com/relay/protocol"
)

// This file counts what bills are paid. No offer waits for it: until a payment is
// counted it keeps its room in the bill, and a count that has been shown is never taken back.

const (
	// PlaceKey names the row that has the Place.
	PlaceKey = "op/place"
	// PaidPrefix and a payment's ID name the row which says that it has been counted.
	PaidPrefix = "op/paid/"

	placePause = 5 * time.Second // A restart reads this much of the history again.

	// With every connector up, a restored ledger opens well within reopenTime.
	reopenTime, reopenPause = 5 * time.Second, 100 * time.Millisecond
)

// A Place is how far payments are counted.
type Place struct {
	Cursor uint64
	// Behind says that the rows came from a source which may have been out of date. Payments beyond
	// the cursor may then have no room in their bills, and pending ones may have been shown as ended.
	Behind bool `json:",omitempty"`
}

// Begin notes where counting starts, if it never has: nothing before can have paid a bill. Rows that are behind catch up.
func (s *Server) Begin(ctx context.Context) error {
	s.offers.forgetEnds() // A new era may have undone them.
	if err := s.noteRestore(ctx); err != nil {
		return err
	}
	var place Place
	row, begun := records.GetStated(s.rows.Peek(), PlaceKey, &place)
	suspect := row.Withheld // A thief may have moved it beyond the payments of bills that are yet to be made.
	if begun && !place.Behind && !suspect {
		return nil
	}
	present, err := s.wallet.Present(ctx)
	if err == nil && !begun && s.rows.Peek().Restored() {
		err = s.noteBacklog(ctx, present)
	} else if err == nil && suspect && !place.Behind {
		present = min(place.Cursor, present)
	} else if err == nil && place.Behind {
		if err = s.catchUp(ctx, place.Cursor, present); err == nil {
			err = s.settleEnded(ctx)
		}
	}
	if err != nil {
		return err
	}
	return s.savePlace(ctx, present)
}

func (s *Server) catchUp(ctx context.Context, from, present uint64) error {
	return s.countBetween(ctx, from, present, func(uint64) error { return nil })
}

func (s *Server) countBetween(ctx context.Context, after, end uint64, counted func(through uint64) error) error {
	caughtUp := errors.New("caught up")
	err := s.countPicked(ctx, after, s.counts, func(through uint64) error {
		if err := counted(through); err != nil || through < end {
			return err
		}
		return caughtUp
	}, nil)
	if err != caughtUp {
		return err
	}
	return nil
}

// CountReinstated returns once the payments that reconciling has put back count in their bills and against their grants.
// Until then a bill or a grant seems to have room that it has used.
func (s *Server) CountReinstated(ctx context.Context) error {
	if !s.rows.Peek().Restored() {
		return nil
	}
	reopened, err := s.wallet.Reopened(ctx)
	for waited := time.Duration(0); call.Refused(err, protocol.Unavailable) && waited < reopenTime && node.Sleep(ctx, reopenPause); waited += reopenPause {
		reopened, err = s.wallet.Reopened(ctx)
	}
	var place Place
	if records.Get(s.rows.Peek(), PlaceKey, &place); err != nil {
		return err
	}
	return s.catchUp(ctx, place.Cursor, reopened)
}

func (s *Server) savePlace(ctx context.Context, cursor uint64) error {
	return s.rows.Do(ctx, func(t *state.Tx) error {
		t.Vital()
		t.Set(state.Row{Key: PlaceKey, Value: call.Encode(Place{Cursor: cursor})})
		return nil
	})
}

func (s *Server) follow(ctx context.Context) error {
	var place Place
	records.Get(s.rows.Peek(), PlaceKey, &place)
	saved := time.Now()
	counted := func(through uint64) error {
		s.counted.Store(through)
		if through == place.Cursor || through > place.Cursor && time.Since(saved) < placePause {
			return nil
		}
		place.Cursor, saved = through, time.Now()
		return s.savePlace(ctx, through)
	}
	away := errors.New("some volumes are away")
	for after := place.Cursor; ; {
		var end uint64
		err := s.countPicked(ctx, after, s.counts, counted, func(from, through uint64) error {
			after, end = from, through
			return away
		})
		if err == away {
			err = s.awaitGap(ctx, after, end, counted)
		}
		if after = end; err != nil {
			return err
		}
	}
}

// awaitGap counts what is in some volumes once they are back. Meanwhile it counts what bills are paid beyond them.
// That moves no Place, so it is all read again in order, and its marks keep it from counting twice.
func (s *Server) awaitGap(ctx context.Context, after, end uint64, counted func(through uint64) error) error {
	var ahead sync.WaitGroup
	defer ahead.Wait()
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	ahead.Go(func() {
		Insist(ctx, func() error {
			return s.countPicked(ctx, end, paysABill, func(uint64) error { return nil }, func(_, _ uint64) error { return nil })
		})
	})
	return s.countBetween(ctx, after, end, counted)
}

func (s *Server) counts(p *client.Payment) bool {
	return lostItsMemo(p) || paysABill(p) || paidByUs(p) && s.rows.Peek().Restored()
}

func paysABill(p *client.Payment) bool { return p.Incoming && Ours(p.Memo) }

func paidByUs(p *client.Payment) bool {
	return !p.Incoming && p.State == client.Paid && Ours(p.Memo) && Ours(p.Key)
}

// countPicked goes on until counted fails. It calls that whenever all up to a cursor is committed.
func (s *Server) countPicked(ctx context.Context, after uint64, keep func(*client.Payment) bool, counted func(through uint64) error, around outcomes.Around) error {
	count := func(t *state.Tx, e client.Event) {
		if e.Payment.Incoming {
			s.count(t, &e.Payment)
		} else {
			s.countUnknown(t, &e.Payment)
		}
	}
	return s.wallet.FollowAround(ctx, after, keep, func(ended []client.Event, through uint64) error {
		recalled := ctx
		for _, e := range ended {
			var err error
			if id := strings.TrimPrefix(e.Payment.Key, MemoPrefix); !e.Payment.Incoming {
				if recalled, err = s.recallOld(recalled, records.Payments, id); err != nil {
					return err
				}
			}
		}
		if err := records.Each(recalled, s.rows, ended, count); err != nil {
			return err
		}
		if err := s.giveUpBillsFor(ctx, ended); err != nil {
			return err
		}
		return counted(through)
	}, around)
}

// billFor returns nil unless a payment is to the bill that its memo names.
func (s *Server) billFor(v state.View, p *client.Payment) *Bill {
	id := strings.TrimPrefix(p.Memo, MemoPrefix)
	if p.Receiver != s.site.Address(records.AccountIn(id)) {
		return nil
	}
	b, _ := LoadBill(v, id)
	return b
}

func (s *Server) count(t *state.Tx, p *client.Payment) {
	b := s.billFor(t.View, p)
	if lostItsMemo(p) {
		b = billThatAccepted(t.View, p)
	}
	if b == nil {
		return
	}
	s.offers.noteEnd(p.ID)
	_, accepted := b.Accepted[p.ID]
	_, counted := t.Get(PaidPrefix + p.ID)
	paid := p.State == client.Paid && !counted
	if !accepted && !paid {
		return
	}
	delete(b.Accepted, p.ID)
	if paid {
		t.Put(PaidPrefix+p.ID, call.Encode(b.ID))
		b.Received += p.Amount
		b.Completed = b.Completed || b.Amount != nil && b.Received >= b.Amount.Value
	}
	t.Vital() // The money has moved.
	b.Save(t)
}

// countUnknown is for an outgoing payment that was lost in a restore with its row, and that reconciling has put back.
func (s *Server) countUnknown(t *state.Tx, p *client.Payment) {
	id := strings.TrimPrefix(p.Key, MemoPrefix)
	if paidUnrecorded(t.View, id) || p.Sender != s.site.Address(records.AccountIn(id)) {
		return
	}
	if _, known := t.Get(records.Payments.Key(id)); known { // It may have been called failed before it was put back.
		s.settleIn(t, id, *p)
		return
	}
	spend := auth.Spend{Receiver: "/" + strings.TrimPrefix(p.Memo, MemoPrefix), Debit: s.site.Asset().Of(p.Cost), Receive: records.Amount{Value: p.Amount}}
	ledger, _, _ := strings.Cut(p.Receiver, ":")
	if l := s.site.Network().Ledger(ledger); l != nil {
		spend.Receive.Asset = records.AssetOf(l)
	}
	s.notePaid(t, id)
	auth.ChargeUnknown(t, records.AccountIn(id), spend, p.Deadline.Add(-paymentTime))
}

package resources

import (
	"context"
	"slices"
	"strings"
	"time"

	"example.com/relay/client"
	"example.com/relay/internal/node"
	"example.com/relay/internal/wallet/customer"
	"example.com/relay/internal/wallet/openpayments/call"
	"example.com/relay/internal/wallet/openpayments/records"
	"example.com/relay/internal/wallet/state"
	"example.com/relay/protocol"
)

// A restore loses payments with their rows, and reconciling puts them back at any time, even long after the ledger has opened.
// Until all of an account's are counted, it is in arrears: its old grants and bills seem to have room that they have used,
// and a payment with no row may have been made. See journal/limits-after-a-restore.md.

const (
	firstSurveyPause, lastSurveyPause = 20 * time.Millisecond, time.Second
	// arrearsTime is how long a request waits for them to end.
	arrearsTime = call.Time - time.Second
)

var errArrears = customer.Refuse(protocol.Unavailable,
	"the ledger was restored, and may yet get back payments of this account's, which must be counted first: try again later")

// noteRestore dates a restore that we have not seen before.
func (s *Server) noteRestore(ctx context.Context) error {
	s.arrears.Store(nil)
	s.counted.Store(0)
	if _, noted := records.LastRestore(s.rows.Peek()); noted {
		return nil
	}
	return s.rows.Do(ctx, records.Restore{Seen: s.site.Now(), Open: true}.Save)
}

// A side is an account's in a payment.
type side bool

const payer, payee side = false, true

// inArrears reports whether an account is, as far as that concerns the record with some ID.
func (s *Server) inArrears(v state.View, as side, account, id string) bool {
	if b, unread := loadBacklog(v); unread && as == payer && records.TimeIn(id).Before(b.Began) {
		return true
	}
	if restore, _ := records.LastRestore(v); !restore.Open || !restore.Follows(id) {
		return false
	}
	a := s.arrears.Load()
	return a == nil || a.Anywhere || a.Accounts[account] || as == payee && a.Unchecked
}

// awaitArrears refuses, unless they end soon.
func (s *Server) awaitArrears(ctx context.Context, as side, account string, ids ...string) error {
	waits := func(id string) bool { return s.inArrears(s.rows.Peek(), as, account, id) }
	for began := time.Now(); slices.ContainsFunc(ids, waits); {
		if time.Since(began) > arrearsTime || !node.Sleep(ctx, firstSurveyPause) {
			return errArrears
		}
	}
	return nil
}

// AwaitBills gives reconciling a moment to end, so that as a rule a bill takes payments as soon as it is confirmed.
func (s *Server) AwaitBills(ctx context.Context) {
	for began := time.Now(); time.Since(began) < reopenTime && s.inArrears(s.rows.Peek(), payee, "", records.Undated); {
		if !node.Sleep(ctx, firstSurveyPause) {
			return
		}
	}
}

// watchArrears returns once no account has any, or ctx has ended.
func (s *Server) watchArrears(ctx context.Context) {
	for pause := firstSurveyPause; ; pause = min(pause+firstSurveyPause, lastSurveyPause) {
		restore, _ := records.LastRestore(s.rows.Peek())
		if !restore.Open || !Insist(ctx, func() error { return s.survey(ctx, restore) }) || !node.Sleep(ctx, pause) {
			return
		}
	}
}

func (s *Server) survey(ctx context.Context, restore records.Restore) error {
	a, err := s.wallet.Arrears(ctx)
	if err != nil {
		return err
	}
	for s.counted.Load() < a.Cursor {
		if !node.Sleep(ctx, firstSurveyPause) {
			return ctx.Err()
		}
	}
	view := s.rows.Peek()
	unrecorded := func(key string) bool {
		_, found := view.Get(records.Payments.Key(strings.TrimPrefix(key, MemoPrefix)))
		return !found
	}
	for account, keys := range a.Keys {
		if slices.ContainsFunc(keys, unrecorded) {
			a.Accounts[account] = true
		}
	}
	for account := range a.Compensated {
		if err := s.giveUpBills(ctx, account, restore); err != nil {
			return err
		}
	}
	if err := s.countDismissed(ctx, a.Dismissed); err != nil {
		return err
	}
	if s.arrears.Store(&a); a.Anywhere || a.Unchecked || len(a.Accounts) > 0 {
		return nil
	}
	restore.Open = false
	return s.rows.Do(ctx, restore.Save)
}

// countDismissed takes each for paid, since its receiver has had it. One that still has its row stays as that says.
func (s *Server) countDismissed(ctx context.Context, all []client.Payment) error {
	for _, p := range all {
		id := strings.TrimPrefix(p.Key, MemoPrefix)
		if p.State = client.Paid; !paidByUs(&p) || paidUnrecorded(s.rows.Peek(), id) {
			continue
		}
		recalled, err := s.recallOld(ctx, records.Payments, id)
		if err != nil {
			return err
		}
		if err := s.rows.Do(recalled, func(t *state.Tx) error {
			if _, known := t.Get(records.Payments.Key(id)); !known {
				s.countUnknown(t, &p)
			}
			return nil
		}); err != nil {
			return err
		}
	}
	return nil
}

// giveUpBills leaves an account's old bills in doubt for good, since it has had money that may have been for any of them.
func (s *Server) giveUpBills(ctx context.Context, account string, restore records.Restore) error {
	var ids []string
	view := s.rows.Peek()
	for row := range view.Scan(records.Bills.Key(account+"."), "", false) {
		b, err := LoadBill(view, strings.TrimPrefix(row.Key, records.Bills.Key("")))
		if err == nil && restore.Follows(b.ID) && b.Amount != nil && b.unfinished(s.site.Now()) && !b.Uncounted {
			ids = append(ids, b.ID)
		}
	}
	return records.Each(ctx, s.rows, ids, func(t *state.Tx, id string) {
		if b, err := LoadBill(t.View, id); err == nil {
			b.Doubted, b.Uncounted = true, true
			t.Vital()
			b.Save(t)
		}
	})
}

// recall returns once paidUnrecorded is right about an outgoing payment.
func (s *Server) recall(ctx context.Context, id string) error {
	account, view := records.AccountIn(id), s.rows.PeekFor(ctx)
	if _, known := view.Get(records.Payments.Key(id)); known || paidUnrecorded(view, id) || !view.Restored() {
		return nil
	}
	if err := s.awaitArrears(ctx, payer, account, records.Undated); err != nil { // Its client's clock may have dated it.
		return err
	}
	// A payment within the ledger is never put back, but a bank's core keeps it.
	posted, err := s.wallet.Posted(ctx, s.site.Address(account), MemoPrefix+id)
	if !posted {
		return err
	}
	return s.rows.Do(ctx, func(t *state.Tx) error {
		if _, known := t.Get(records.Payments.Key(id)); !known && !paidUnrecorded(t.View, id) {
			s.notePaid(t, id)
		}
		return nil
	})
}

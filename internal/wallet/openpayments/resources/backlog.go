package resources

import (
	"context"
	"errors"
	"time"

	"example.com/relay/internal/wallet/openpayments/call"
	"example.com/relay/internal/wallet/openpayments/records"
	"example.com/relay/internal/wallet/state"
)

// A restored ledger with no Place may have lost it in any of its restores, with payments that were then put back.
// That history may be long, or in volumes that are away. So it is read beside the count of what is paid from now on,
// and until it has been, every payer is in arrears as to whatever is older than that count.

const backlogKey = PlaceKey + "/backlog"

// A backlog is the part of that history which has yet to be read.
type backlog struct {
	After, Through uint64
	Began          time.Time // When the count did, by the clock that dates our records.
}

func loadBacklog(v state.View) (b backlog, found bool) {
	_, found = records.GetStated(v, backlogKey, &b) // It outlasts later restores.
	return b, found
}

func (b backlog) save(t *state.Tx) error {
	if t.Vital(); b.After < b.Through {
		t.Set(state.Row{Key: backlogKey, Value: call.Encode(b)})
	} else {
		t.Delete(backlogKey)
	}
	return nil
}

// noteBacklog must succeed before the first Place is saved.
func (s *Server) noteBacklog(ctx context.Context, present uint64) error {
	eras, err := s.wallet.Eras(ctx)
	if err != nil {
		return err
	}
	b := backlog{After: present, Through: present, Began: s.site.Now()}
	for _, era := range eras {
		if era.Restored() {
			b.After = min(b.After, era.Kept.Cursor)
		}
	}
	return s.rows.Do(ctx, b.save)
}

// countBacklog looks only for outgoing payments, since the rows had no bill before they had a Place.
func (s *Server) countBacklog(ctx context.Context) error {
	b, unread := loadBacklog(s.rows.Peek())
	if !unread {
		return nil
	}
	present, err := s.wallet.Present(ctx)
	if err != nil {
		return err
	}
	b.Through = min(b.Through, present) // A thief of the wallet's key may have written it.
	ended, saved := errors.New("ended"), time.Now()
	err = s.countPicked(ctx, b.After, paidByUs, func(through uint64) error {
		if b.After = through; through >= b.Through {
			return ended
		} else if time.Since(saved) < placePause {
			return nil
		}
		saved = time.Now()
		return s.rows.Do(ctx, b.save)
	}, nil)
	if err != ended {
		return err
	}
	return s.rows.Do(ctx, b.save)
}

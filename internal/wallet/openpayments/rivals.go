package openpayments

import (
	"context"
	"maps"
	"slices"
	"strings"
	"time"

	"example.com/relay/internal/wallet"
	"example.com/relay/protocol"
)

// This file keeps an old disk from overpaying a bill. Such a disk may lack the room that an acceptance took,
// so any offer that was open when we started may have been signed for, and may yet be paid.
// We call it a rival, and give no other offer its room until the ledger has shown its end.

const (
	holdPause = 100 * time.Millisecond // Between two tries of an offer that waits for its rivals.
	holdTries = 10                     // For a caller, whose other answers wait too.
)

var errHeld = wallet.Refuse(protocol.Unavailable,
	"the wallet has yet to learn whether an offer from before its start has taken this one's room in the incoming payment")

// rivals are those of one account's bills. They are used in the store's turns.
type rivals struct {
	byBill map[string]map[string]*rival // And then by their own IDs.
	stale  bool                         // An offer waits for some, so we list them again.
}

type rival struct {
	amount   int64
	declined bool
}

func (r *rivals) of(bill string) map[string]*rival {
	if r == nil {
		return nil
	}
	return r.byBill[bill]
}

func (s *Server) mayHaveRivals(in *incoming) bool { return in.Amount != nil && s.inherited(in) }

// recallRivals lists an account's rivals, unless the wallet is still reading them from the ledger.
func (s *Server) recallRivals(ctx context.Context, account string) error {
	offers, whole, err := s.wallet.Inherited(ctx, s.address(account))
	if err != nil || !whole {
		return err
	}
	if err := s.countEnded(ctx); err != nil { // One that is no longer listed may have been paid.
		return err
	}
	return s.store.do(func(*tx) error {
		listed := &rivals{byBill: map[string]map[string]*rival{}}
		for _, p := range offers {
			bill, ours := strings.CutPrefix(p.Memo, memoPrefix) // The disk may lack it as yet.
			if !ours || s.ended.has(p.ID) {
				continue
			}
			if listed.byBill[bill] == nil {
				listed.byBill[bill] = map[string]*rival{}
			}
			before := s.rivals[account].of(bill)[p.ID]
			listed.byBill[bill][p.ID] = &rival{p.Amount, before != nil && before.declined}
		}
		s.rivals[account] = listed
		return nil
	})
}

// contest reports whether an offer that fits its bill must wait, since it would not if its rivals were paid.
// It then names those to decline. Two could otherwise wait for each other until their deadlines.
func (s *Server) contest(in *incoming, o *offer) (wait bool, losers []string) {
	if !s.mayHaveRivals(in) {
		return false, nil
	}
	account := s.rivals[in.account()]
	if account == nil {
		return true, nil
	}
	all, kept, others := o.Amount, o.Amount, account.of(in.ID)
	for _, id := range slices.Sorted(maps.Keys(others)) {
		if _, hasRoom := in.Accepted[id]; hasRoom || id == o.ID {
			continue
		}
		r := others[id]
		all += r.amount
		if !r.declined && in.fits(kept+r.amount, s.now()) {
			kept += r.amount
		} else {
			r.declined, losers = true, append(losers, id)
		}
	}
	if in.fits(all, s.now()) {
		return false, nil
	}
	account.stale = true
	return true, losers
}

// lost reports whether an offer has been declined to make room for another.
func (s *Server) lost(in *incoming, o *offer) bool {
	r := s.rivals[in.account()].of(in.ID)[o.ID]
	return r != nil && r.declined
}

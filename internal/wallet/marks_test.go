package wallet

import (
	"slices"
	"testing"
	"time"

	"example.com/relay/internal/wallet/state"
	"example.com/relay/internal/wallet/state/statetest"
	"example.com/relay/internal/wallet/wallettest"
	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

// An unmarked ledger has a history with no note and no record of its wallet's.
type unmarked struct {
	*testing.T
	rows   *statetest.Rows
	wallet *Wallet
	now    protocol.Instant
	cursor uint64
	oldest uint64 // That this process has read back to.
	pages  int
}

const cursorsPerPage = marksEvery / 4

func newUnmarked(t *testing.T) *unmarked {
	return &unmarked{T: t, rows: statetest.NewRows(), now: wallettest.Clock, cursor: 10 * marksEvery}
}

func (u *unmarked) round(from string, input any) {
	u.wallet.Step(u.now, from, input)
	for _, e := range slices.Clone(u.wallet.Ready(u.now).Send) {
		r, ok := e.Message.(*protocol.Request)
		if !ok {
			continue
		}
		reply := u.rows.Answer(u.now, r.Body)
		if h, ok := r.Body.(*protocol.History); ok {
			next := max(min(h.From-1, u.cursor), cursorsPerPage) - cursorsPerPage + 1
			u.oldest, u.pages = min(u.oldest, next), u.pages+1
			reply = &protocol.Reply{Body: &protocol.Page{Escrows: []protocol.Escrow{{Cursor: next}}, Next: next, More: next > 1}}
		}
		if reply != nil {
			reply.Tag = r.Tag
			u.round("A/0", reply)
		}
	}
}

// start runs a new process for a time.
func (u *unmarked) start(runs time.Duration) {
	var err error
	if u.wallet, err = New(wallettest.New(u.T).Config, u.now); err != nil {
		u.Fatal(err)
	}
	u.oldest, u.pages = u.cursor, 0
	u.round("A/0", &protocol.Leading{Term: 1})
	u.advance(0)
	for end := u.now.Add(runs); u.now < end; u.now = u.now.Add(100 * time.Millisecond) {
		u.round("", nil)
	}
}

func (u *unmarked) advance(cursors uint64) {
	u.cursor += cursors
	u.round("A/0", &protocol.Changes{Stream: 1, Live: true, Cursor: u.cursor})
}

func TestAWalletWithNoMarkInItsHistoryReadsItOnlyOnce(t *testing.T) {
	u := newUnmarked(t)
	if u.start(time.Minute); u.oldest != 1 {
		t.Fatalf("the first process read back only to %d", u.oldest)
	}
	for _, each := range []uint64{0, 10 * marksEvery, marksEvery / 3} {
		for range 8 {
			u.advance(each)
			if u.start(time.Minute); u.cursor-u.oldest > 2*marksEvery {
				t.Fatalf("after %d more, a process read from %d back to %d", each, u.cursor, u.oldest)
			}
		}
	}
}

func TestASweepThatWasCutShortLeavesNoMark(t *testing.T) {
	u := newUnmarked(t)
	u.start(time.Second) // The sender's has no rests at first, and ends.
	if u.start(time.Minute); u.oldest != 1 {
		t.Errorf("the next process read back only to %d", u.oldest)
	}
}

func TestMarksThatAreInDoubtEndNoSweep(t *testing.T) {
	for name, spoil := range map[string]func(*state.Row){
		"restored":   func(r *state.Row) { r.Doubted = true },
		"not yet so": func(r *state.Row) { r.Value = wire.Encode(&marks{Received: 1 << 60}) },
	} {
		u := newUnmarked(t)
		u.start(time.Minute)
		whole := u.pages
		u.round("", Call(func(w *Wallet) {
			w.rows.Update(func(tx *state.Tx) error {
				row, _ := tx.Get(marksKey)
				spoil(&row)
				tx.Set(row)
				return nil
			}, nil)
		}))
		if u.start(time.Minute); u.pages != whole {
			t.Errorf("%s: it read %d pages of %d", name, u.pages, whole)
		}
	}
}

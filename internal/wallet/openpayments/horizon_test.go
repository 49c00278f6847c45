package openpayments

import (
	"context"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/relay/client"
	"example.com/relay/internal/wallet"
)

// A stamper is a ledger on which a payment has just ended, unless its time is zero.
type stamper struct {
	Wallet
	at time.Time
}

func (l stamper) Ended(context.Context, uint64) (page wallet.Page, _ error) {
	if !l.at.IsZero() {
		page.Events = []client.Event{{Payment: client.Payment{Updated: l.at}}}
	}
	return page, nil
}

func (stamper) Rejoin(_ context.Context, saved wallet.Landmark) (wallet.Landmark, error) {
	return saved, nil
}

func TestSweepingNeedsBothTheWalletsClockAndTheLedgers(t *testing.T) {
	store, err := openStore(vfs.NewMem(), "store")
	if err != nil {
		t.Fatal(err)
	}
	defer store.close()
	if err := store.add(&quote{head: head{Kind: quotes, ID: "q", Perishes: day("2027-02-01")}}); err != nil {
		t.Fatal(err)
	}
	for _, start := range []struct {
		clock, ledger string
		swept         bool
	}{
		{"2027-01-01", "", false}, {"2028-01-01", "", false}, {"2028-01-01", "2027-01-02", false},
		{"2027-01-03", "2028-01-01", false}, {"2027-02-02", "2027-02-02", true},
	} {
		s := &Server{store: store, wallet: stamper{at: day(start.ledger)}, now: func() time.Time { return day(start.clock) }}
		if err := s.recallPayments(t.Context()); err != nil {
			t.Fatal(err)
		}
		if err := s.sweep(); err != nil {
			t.Fatal(err)
		}
		if _, err := load[quote](store, quotes, "q"); (err != nil) != start.swept {
			t.Errorf("%+v: %v", start, err)
		}
	}
}

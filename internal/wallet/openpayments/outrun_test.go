package openpayments

import (
	"context"
	"testing"
	"time"

	"example.com/relay/client"
	"example.com/relay/internal/node"
	"example.com/relay/internal/wallet"
	"example.com/relay/lab/bugs"
)

// An outrun wallet's ledger grows by two pages while a page is read.
type outrun struct {
	*distant
	founded time.Time
	events  []client.Event
}

const pageSize = 200

func (w *outrun) present() uint64 { return 1 + 2*pageSize*uint64(time.Since(w.founded)/readTime) }

func (w *outrun) Ended(ctx context.Context, after uint64) (wallet.Page, error) {
	node.Sleep(ctx, readTime)
	page := wallet.Page{Next: after + pageSize, More: true}
	for _, e := range w.events {
		if after < e.Cursor && e.Cursor <= page.Next {
			page.Events = append(page.Events, e)
		}
	}
	return page, ctx.Err()
}

func (w *outrun) Rejoin(_ context.Context, saved wallet.Landmark) (wallet.Landmark, error) {
	return wallet.Landmark{Cursor: min(saved.Cursor, w.present())}, nil
}

// outrunFor is afterRestart on a ledger that has grown for some time since its history was counted.
func outrunFor(t *testing.T, d time.Duration, test func(*testing.T, *Server, *outrun)) {
	afterRestart(t, func(t *testing.T, s *Server, near *distant) {
		w := &outrun{distant: near, founded: time.Now().Add(-d)}
		s.wallet = w
		if err := s.store.do(func(t *tx) error { t.setCounted(wallet.Landmark{Cursor: 1}); return nil }); err != nil {
			t.Fatal(err)
		}
		test(t, s, w)
	})
}

func endOf(p client.Payment, id string, state client.State, cursor uint64) client.Event {
	p.ID, p.State = id, state
	return client.Event{Cursor: cursor, Payment: p}
}

func wantReceived(t *testing.T, s *Server, bill *incoming, want int64) {
	t.Helper()
	if bill, err := load[incoming](s.store, incomingPayments, bill.ID); err != nil || bill.Received != want {
		t.Errorf("the bill has received %d, want %d: %v", bill.Received, want, err)
	}
}

func TestABillIsPaidOnALedgerThatOutrunsItsReader(t *testing.T) {
	outrunFor(t, time.Hour, func(t *testing.T, s *Server, w *outrun) {
		s.life = "" // The bill is this process's own.
		bill, half := billOf200(t, s, "")
		offer := func(id string, wantAccepted int) {
			t.Helper()
			offered := endOf(*half, id, client.Offered, 0)
			s.Notify([]any{offered, wallet.OfferChange{Event: offered, Waiting: true, Automatic: true}})
			if got := w.acceptedWithin(t, s, time.Second); got != wantAccepted {
				t.Fatalf("after the %s offer %d are accepted, want %d", id, got, wantAccepted)
			}
		}
		offer("first", 1)
		offer("second", 2)
		offer("third", 2)
		s.Notify([]any{endOf(*half, "first", client.Paid, 0), endOf(*half, "second", client.Refunded, 0)})
		offer("fourth", 3)
		offer("fifth", 3)
		wantReceived(t, s, bill, 100)
	})
}

func TestAStartEndsOnALedgerThatOutrunsItsReader(t *testing.T) {
	outrunFor(t, time.Second, func(t *testing.T, s *Server, w *outrun) {
		bill, half := billOf200(t, s, "")
		w.events = append(w.events, endOf(*half, "last", client.Paid, w.present()))
		ctx, stop := context.WithTimeout(t.Context(), 5*time.Second)
		defer stop()
		if err := s.recallPayments(ctx); err != nil {
			t.Fatal(err)
		}
		wantReceived(t, s, bill, 100)
	})
}

// An offer that the disk has forgotten was paid just now, so it is no longer listed as a rival.
func TestAnOlderBillIsFilledAndNotOverpaidOnALedgerThatOutrunsItsReader(t *testing.T) {
	outrunFor(t, time.Second, func(t *testing.T, s *Server, w *outrun) {
		_, half := billOf200(t, s, "")
		w.events = append(w.events, endOf(*half, "forgotten", client.Paid, w.present()))
		for _, id := range []string{"one", "another"} { // In turn, since simulated time stops while anybody waits for a mutex.
			half.ID = id
			s.offers.add(&offer{Payment: *half, willing: true})
			if got := w.acceptedWithin(t, s, 30*time.Second); got != 1 {
				t.Fatalf("%d more halves were accepted", got)
			}
		}
	})
}

func TestAnOlderBillIsPaidThoughTheHistoryIsFarBehind(t *testing.T) {
	bugs.Open(t, 876, bugs.Always)
	outrunFor(t, time.Minute, func(t *testing.T, s *Server, w *outrun) {
		_, half := billOf200(t, s, "half")
		s.offers.add(&offer{Payment: *half, willing: true})
		if w.acceptedWithin(t, s, 30*time.Second) != 1 {
			t.Error("the offer had no answer by its deadline")
		}
	})
}

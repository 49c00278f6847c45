package openpayments

import (
	"context"
	"testing"
	"time"

	"example.com/relay/client"
	"example.com/relay/internal/node"
	"example.com/relay/internal/wallet"
)

// A woken wallet's history has the payments that a copy of it accepted, and its core has yet to tell of them.
type woken struct {
	*distant
	events []client.Event
}

func (w woken) Ended(ctx context.Context, after uint64) (wallet.Page, error) {
	node.Sleep(ctx, readTime)
	rest := w.events[after-1:]
	page := rest[:min(1, len(rest))] // So that reading a part of the history is not enough.
	return wallet.Page{Events: page, Next: after + uint64(len(page)), More: len(rest) > 1}, ctx.Err()
}

func TestAWokenWalletDoesNotOverpayABillThatItsTwinFilled(t *testing.T) {
	for filled, want := range []int{1, 1, 0} {
		afterRestart(t, func(t *testing.T, s *Server, near *distant) {
			s.life = "" // The bill is this process's own.
			if err := s.store.do(func(t *tx) error { t.setCounted(wallet.Landmark{Cursor: 1}); return nil }); err != nil {
				t.Fatal(err)
			}
			_, half := billOf200(t, s, "")
			w := woken{distant: near}
			for i, id := range []string{"first", "second"}[:filled] {
				paid := client.Event{Cursor: uint64(2 + i), Payment: *half}
				paid.Payment.ID, paid.Payment.State = id, client.Paid
				w.events = append(w.events, paid)
			}
			s.wallet = w
			s.offers.add(&offer{Payment: *half, willing: true})
			if got := w.acceptedWithin(t, s, 30*time.Second); got != want {
				t.Errorf("after %d halves were paid, %d more were accepted", filled, got)
			}
		})
	}
}

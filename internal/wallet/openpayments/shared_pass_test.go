package openpayments

import (
	"context"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"example.com/relay/internal/wallet"
	"example.com/relay/protocol"
)

// A plodding wallet's ledger has no notes, and takes a second to say so of each act.
type plodding struct {
	Wallet
	reads atomic.Int64
}

func (w *plodding) Inscribe(ctx context.Context, _, name string, _ []byte) ([]byte, error) {
	if !strings.HasPrefix(name, "roll") {
		select {
		case <-time.After(time.Second):
			w.reads.Add(1)
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
	return nil, wallet.Refuse(protocol.NotFound, "there is no such note")
}

// The pass takes longer than any one request may.
func TestRequestsAfterAStartShareOnePassOverAnAccountsGrants(t *testing.T) {
	const count, clients, tries = 10, 8, 5
	w := new(plodding)
	s := bareServer(t, w)
	s.rolls.read = map[string]int{}
	err := s.store.do(func(t *tx) error {
		for range count {
			t.put(&grant{head: s.newHead(grants, "1", "app"), State: revoked})
		}
		return nil
	})
	if err != nil {
		t.Fatal(err)
	}
	synctest.Test(t, func(t *testing.T) {
		var all sync.WaitGroup
		for range clients {
			all.Go(func() {
				for range tries {
					ctx, cancel := context.WithTimeout(t.Context(), requestTime-time.Millisecond)
					_, err := s.Grants(ctx, "1")
					cancel()
					if err == nil {
						if reads := w.reads.Load(); reads != count {
							t.Errorf("a request was answered after %d reads of %d grants", reads, count)
						}
						return
					}
				}
				t.Errorf("a client had no answer in %d tries", tries)
			})
		}
		all.Wait()
	})
}

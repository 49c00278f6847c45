package console

import (
	"context"
	"net/http"
	"slices"
	"sync"

	"example.com/relay/client"
)

// underWay is the newest of the pending payments of all our wallets.
type underWay struct {
	client.UnderWay
	Unread []string `json:"unread,omitempty"` // The ledgers whose wallets did not say.
}

func (c *Console) allUnderWay(r *http.Request) (any, error) {
	ctx, cancel := context.WithTimeout(r.Context(), silence)
	defer cancel()
	all := underWay{UnderWay: client.UnderWay{Payments: []client.Payment{}}}
	var mu sync.Mutex
	var asking sync.WaitGroup
	for ledger, w := range c.wallets {
		asking.Go(func() {
			some, err := w.UnderWay(ctx, "")
			mu.Lock()
			defer mu.Unlock()
			if err != nil {
				all.Unread = append(all.Unread, ledger)
			}
			all.Count += some.Count
			for _, p := range some.Payments[:min(len(some.Payments), maxListed)] {
				all.Payments = insert(all.Payments, p)
			}
		})
	}
	asking.Wait()
	slices.Sort(all.Unread)
	return all, nil
}

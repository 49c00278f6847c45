package console

import (
	"context"
	"errors"
	"math/rand/v2"
	"net/http"
	"sync"
	"time"

	"example.com/relay/client"
	"example.com/relay/internal/admin"
	"example.com/relay/internal/node"
)

const (
	round   = time.Second // Between questions to each node.
	silence = 3 * round   // A node that takes longer to answer counts as down.
)

// A watch is what has been learned since somebody began to look.
type watch struct {
	Credentials

	sync.Mutex
	reports map[string]report // By member, once it has been asked.
	twins   map[string]report // By the name of each of a member's two nodes.
	tally   tally
	seated  []committeeView  // As they were last shown.
	recent  []client.Payment // Newest first.
	failed  []client.Payment // The same, kept apart so that a busy network does not bury them.
}

// A report is what came of the latest question to a node.
type report struct {
	*admin.Status                // Nil if it gave none.
	answered      bool           // If only to say that it cannot yet.
	from          string         // The URL that was asked.
	prices        []client.Price // What an active connector offers.
}

func startWatch(ctx context.Context, c Credentials) *watch {
	w := &watch{Credentials: c, reports: map[string]report{}, twins: map[string]report{}, tally: newTally(time.Now())}
	// The default transport keeps too few connections for a large network.
	asker := &http.Client{Transport: &http.Transport{}, Timeout: silence}
	var polling sync.WaitGroup
	for name, endpoints := range c.admins {
		for _, endpoint := range endpoints {
			polling.Go(func() { w.poll(ctx, asker, name, endpoint) })
		}
	}
	for ledger := range c.wallets {
		go w.follow(ctx, ledger)
	}
	go func() {
		polling.Wait()
		asker.CloseIdleConnections()
	}()
	return w
}

// poll asks at once, and then at the same point of every second. So the nodes
// are not all woken together, and each answer accounts for one second of a chart.
func (w *watch) poll(ctx context.Context, asker *http.Client, name string, endpoint admin.Client) {
	offset := rand.N(round / 2)
	endpoint.HTTP = asker
	var last *admin.Status
	for ctx.Err() == nil {
		asked := time.Now()
		r := ask(ctx, endpoint)
		w.Lock()
		if machine := w.machines[endpoint.URL]; machine != "" {
			w.twins[machine] = r
		}
		// Of a member's two nodes, the one that was last seen active speaks for it.
		if shown, any := w.reports[name]; !any || shown.from == endpoint.URL || r.Status != nil && !r.StandingBy {
			r.from = endpoint.URL
			w.reports[name] = r
		}
		if r.Status != nil && r.StandingBy {
			last = nil // Its counts will begin again.
		} else if r.Status != nil {
			w.tally.add(asked, last, r.Status)
			last = r.Status
		}
		w.Unlock()
		node.Sleep(ctx, time.Until(time.Now().Truncate(round).Add(round+offset)))
	}
}

func ask(ctx context.Context, endpoint admin.Client) report {
	status, err := endpoint.Status(ctx)
	if err != nil {
		refusal, ok := errors.AsType[*admin.Error](err)
		return report{answered: ok && refusal.Code == http.StatusServiceUnavailable}
	}
	r := report{Status: status, answered: true}
	if status.Connector != nil {
		ctx, cancel := context.WithTimeout(ctx, silence)
		defer cancel()
		r.prices, _ = deskAt(endpoint).Prices(ctx) // Without an answer, no price is shown.
	}
	return r
}

func (w *watch) activeURL(name string) string {
	w.Lock()
	defer w.Unlock()
	return w.reports[name].from
}

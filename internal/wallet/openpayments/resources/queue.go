package resources

import (
	"context"
	"strings"
	"sync"
	"time"

	"example.com/relay/internal/flow"
	"example.com/relay/internal/node"
)

// maxEnded is far more than can be counted while one answer is on its way from the core to its turn.
const maxEnded = 1 << 16

// offers are those to bills that wait for an answer. Anyone can send dust, so senders take turns.
type offers struct {
	came node.Bell

	mu      sync.Mutex
	waiting map[string]*offer // By ID, until the wallet says that they have an answer or have ended.
	turns   flow.Queue[*offer]
	claimed map[string]chan struct{}  // Those that are being answered. One caller at a time must know whether it was signed for.
	ended   flow.Recent[string, bool] // Only counting an end frees an offer's room, so an answer that comes later must take none.
}

func newOffers() *offers {
	return &offers{came: node.NewBell(), waiting: map[string]*offer{}, claimed: map[string]chan struct{}{}, ended: flow.Recent[string, bool]{Size: maxEnded}}
}

func (all *offers) add(o *offer) {
	all.mu.Lock()
	defer all.mu.Unlock()
	all.waiting[o.ID] = o
	all.queue(o)
}

func (all *offers) queue(o *offer) {
	ledger, account, _ := strings.Cut(o.Sender, ":")
	all.turns.Push(o, 1, ledger, account)
	all.came.Ring()
}

func (all *offers) retry(o *offer) {
	time.AfterFunc(retryTime, func() {
		all.mu.Lock()
		defer all.mu.Unlock()
		all.queue(o)
	})
}

func (all *offers) remove(id string) {
	all.mu.Lock()
	defer all.mu.Unlock()
	delete(all.waiting, id)
}

// next claims the offers whose turn it is.
func (all *offers) next() (batch []*offer) {
	all.mu.Lock()
	defer all.mu.Unlock()
	for len(batch) < maxAnswers && all.turns.Len() > 0 {
		switch o, _ := all.turns.Pop(); {
		case all.waiting[o.ID] != o:
		case all.claimed[o.ID] != nil:
			all.retry(o)
		default:
			all.claimed[o.ID], batch = make(chan struct{}), append(batch, o)
		}
	}
	return batch
}

// claim waits until nobody else is answering any of some offers.
func (all *offers) claim(ctx context.Context, batch []*offer) error {
	for other := all.tryClaim(batch); other != nil; other = all.tryClaim(batch) {
		select {
		case <-other:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}

func (all *offers) tryClaim(batch []*offer) (other chan struct{}) {
	all.mu.Lock()
	defer all.mu.Unlock()
	for _, o := range batch {
		if other := all.claimed[o.ID]; other != nil {
			return other
		}
	}
	for _, o := range batch {
		all.claimed[o.ID] = make(chan struct{})
	}
	return nil
}

func (all *offers) release(batch []*offer) {
	all.mu.Lock()
	defer all.mu.Unlock()
	for _, o := range batch {
		close(all.claimed[o.ID])
		delete(all.claimed, o.ID)
	}
}

func (all *offers) noteEnd(id string) {
	all.mu.Lock()
	defer all.mu.Unlock()
	all.ended.Put(id, true)
}

func (all *offers) hasEnded(id string) bool {
	all.mu.Lock()
	defer all.mu.Unlock()
	return all.ended.Get(id)
}

func (all *offers) forgetEnds() {
	all.mu.Lock()
	defer all.mu.Unlock()
	all.ended = flow.Recent[string, bool]{Size: maxEnded}
}

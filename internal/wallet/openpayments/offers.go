package openpayments

import (
	"strings"
	"sync"

	"example.com/relay/client"
	"example.com/relay/internal/flow"
)

// Offers are those to our incoming payments that have no answer yet. Each answer costs
// a sync, and anyone can send dust, so senders take turns.
type offers struct {
	mu      sync.Mutex
	waiting map[string]bool // By ID.
	turns   flow.Queue[*offer]
}

type offer struct {
	client.Payment
	willing bool // Its receiver has accepted it, or had chosen to accept all.
	awaited bool // It has accepted it in a call that is still open.
	onTrial bool // This answer counts in its trial.
}

func (o *offers) add(p *offer) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.waiting == nil {
		o.waiting = map[string]bool{}
	}
	o.waiting[p.ID] = true
	ledger, account, _ := strings.Cut(p.Sender, ":")
	o.turns.Push(p, 1, ledger, account)
}

func (o *offers) remove(id string) {
	o.mu.Lock()
	defer o.mu.Unlock()
	delete(o.waiting, id)
}

// next removes the offer whose turn it is. It returns nil if there is none.
func (o *offers) next() *offer {
	o.mu.Lock()
	defer o.mu.Unlock()
	for p, ok := o.turns.Pop(); ok; p, ok = o.turns.Pop() {
		if o.waiting[p.ID] {
			delete(o.waiting, p.ID)
			return p
		}
	}
	return nil
}

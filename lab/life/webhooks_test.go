package life

import (
	"encoding/json"
	"net/http"
	"slices"
	"strings"
	"sync"

	"example.com/relay/client"
)

// An announcement is what one webhook-id stands for.
type announcement struct{ kind, memo string }

// An endpoint acts once on each webhook-id, as the guide says.
type endpoint struct {
	at    *provider
	mu    sync.Mutex
	heard map[string][]announcement
	paid  map[[2]string]string // The webhook-id, by the type and the payment's ID.
}

func (e *endpoint) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	var hook client.Webhook
	if err := json.NewDecoder(r.Body).Decode(&hook); err != nil { // Its sender was killed.
		http.Error(w, err.Error(), http.StatusBadRequest)
		return
	}
	id, said := r.Header.Get("webhook-id"), announcement{hook.Type, hook.Data.Memo}
	e.at.note("webhook of %s: %s %v, of %d, as %s", e.at.ledger, id, said, hook.Data.Amount, hook.Data.ID)
	if said.kind == "outgoing.paid" && strings.HasPrefix(said.memo, string(cash)) { // As release 4ac16274 calls it.
		said.kind = "transfer.paid"
	}
	e.mu.Lock()
	defer e.mu.Unlock()
	if outcome := [2]string{hook.Type, hook.Data.ID}; hook.Data.State == client.Paid && hook.Data.Mode != "" {
		if first, again := e.paid[outcome]; again && first != id {
			e.at.breach("%v was announced under the ids %s and %s", outcome, first, id)
		}
		e.paid[outcome] = id
	}
	before := e.heard[id]
	if slices.Contains(before, said) {
		return
	}
	// A fee is its key's. So one that is lost for good and charged again keeps its id, though its payment is another.
	if e.heard[id] = append(before, said); len(before) > 0 && !strings.HasPrefix(said.memo, feeFor) {
		e.at.breach("the webhook-id %s stood for %v, and now for %v", id, before, said)
	}
}

func (e *endpoint) ids() map[announcement][]string {
	e.mu.Lock()
	defer e.mu.Unlock()
	all := map[announcement][]string{}
	for id, some := range e.heard {
		for _, said := range some {
			all[said] = append(all[said], id)
		}
	}
	return all
}

func (a *audit) webhooks() {
	ids := a.endpoint.ids()
	for _, e := range a.ends {
		kind, least, again := "outgoing.paid", 0, 0
		if e.kind == cash {
			kind = "transfer.paid"
		} else if e.incoming {
			kind = "incoming.paid"
		}
		if e.onLedger() {
			least = 1
		}
		if !e.crosses() { // Each time that it was lost for good, it had been another payment.
			again = e.forgotten
		}
		expect := func(said announcement) {
			if got := ids[said]; len(got) > least+again {
				a.wrong("%v was announced as %v under the ids %v", e.move, said, got)
			} else if len(got) < least {
				a.lacks("%v was not announced as %v", e.move, said)
			}
		}
		if expect(announcement{kind, e.memo}); e.incoming || e.kind == cash {
			continue
		}
		if e.charged() {
			expect(announcement{"incoming.paid", e.feesMemo()})
		}
		for _, state := range []client.State{client.Refunded, client.Refused} {
			if least, again = 0, e.forgotten; e.state == state {
				least = 1
			} else if e.state == unmade { // An error does not say whether an earlier try was saved.
				again++
			}
			if e.kind != wage { // A row's tries share its memo.
				expect(announcement{"outgoing." + string(state), e.memo})
			}
		}
	}
}

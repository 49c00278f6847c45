package api_test

import (
	"cmp"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"strconv"
	"sync"
	"testing"
	"time"

	standard "github.com/standard-webhooks/standard-webhooks/libraries/go"

	"example.com/relay/client"
	"example.com/relay/internal/config"
	"example.com/relay/internal/local"
	"example.com/relay/lab/testkit/pocket"
	"example.com/relay/lab/testkit/slow"
	"example.com/relay/protocol"
)

// An endpoint takes webhooks. It fails the first try of each, and all while it is down.
// Until it is cured it also fails those whose memo is "poison", and never answers "hang".
type endpoint struct {
	*pocket.Network
	hook *config.Webhook

	sync.Mutex
	down                 bool
	cured                bool
	hanging, mostHanging int
	tried                map[string]bool     // By ID.
	delivered            map[string][]string // The IDs, by type and memo or ledger.
}

func newEndpoint(n *pocket.Network) *endpoint {
	const secret = "whsec_MDEyMzQ1Njc4OTAxMjM0NTY3ODkwMTIzNDU2Nzg5"
	verifier, _ := standard.NewWebhook(secret)
	e := &endpoint{Network: n, tried: map[string]bool{}, delivered: map[string][]string{}}
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		var m struct {
			Type string
			Data struct{ ID, Memo, Ledger string }
		}
		body, _ := io.ReadAll(r.Body)
		if err := errors.Join(verifier.Verify(body, r.Header), json.Unmarshal(body, &m)); err != nil {
			n.Errorf("%s: %v", body, err)
		}
		e.Lock()
		defer e.Unlock()
		id, what := r.Header.Get("webhook-id"), m.Type+" "+cmp.Or(m.Data.Memo, m.Data.Ledger)
		if m.Data.Memo == "hang" && !e.cured {
			e.hanging++
			e.mostHanging = max(e.mostHanging, e.hanging)
			e.Unlock()
			<-r.Context().Done()
			e.Lock()
			e.hanging--
			return
		}
		if e.down || !e.tried[id] || m.Data.Memo == "poison" && !e.cured {
			e.tried[id] = true
			w.WriteHeader(http.StatusServiceUnavailable)
			return
		}
		e.delivered[what] = append(e.delivered[what], id)
		if m.Type == "incoming.offered" {
			_ = n.Wallet("B").Accept(r.Context(), m.Data.ID)
		}
	}))
	n.Cleanup(server.Close)
	e.hook = &config.Webhook{URL: server.URL, SecretFile: write(n, []byte(secret+"\n"))}
	return e
}

// await returns the IDs under which a message has been delivered, once there are some.
func (e *endpoint) await(what string, times int) (ids []string) {
	e.Helper()
	e.Eventually(what, func() bool {
		e.Lock()
		defer e.Unlock()
		ids = slices.Clone(e.delivered[what])
		return len(ids) >= times
	})
	return ids
}

func (e *endpoint) setDown(down bool) {
	e.Lock()
	defer e.Unlock()
	e.down = down
}

func TestWebhooksOutlastFailuresAndRestarts(t *testing.T) {
	slow.Test(t)
	n := pocket.New(t, local.Options{})
	e := newEndpoint(n)
	for _, wallet := range []string{"A/wallet", "B/wallet"} {
		n.Restart(wallet, func(node *pocket.Node) { node.Config.Webhook = e.hook })
	}
	_, err := n.Wallet("A").Pay(t.Context(), client.Order{
		Key: "poison", Sender: "A:1", Receiver: "B:2", Amount: 1, MaxCost: 3, Memo: "poison", Deadline: time.Now().Add(5 * time.Minute),
	})
	n.Check(err)
	n.Eventually("the first try", func() bool { e.Lock(); defer e.Unlock(); return len(e.tried) > 0 })
	pay(n, "first", "A:1", "B:2", 10) // Nothing but the webhook accepts it.
	e.await("incoming.paid first", 1)
	e.await("outgoing.paid first", 1)
	pay(n, "second", "A:1", "A:nobody", 10)
	e.await("outgoing.refused second", 1) // So the cursor past the first was saved.

	e.setDown(true)
	pay(n, "third", "A:1", "A:nobody", 10)
	n.Restart("A/wallet", nil)
	e.setDown(false)
	e.await("outgoing.refused third", 1)
	pay(n, "fourth", "A:1", "A:nobody", 10)
	e.await("outgoing.refused fourth", 1)
	if ids := e.await("outgoing.paid first", 1); len(ids) != 1 {
		t.Errorf("a restart went back to the beginning: %q", ids)
	}

	e.setDown(true)
	pay(n, "fifth", "A:1", "A:nobody", 10)
	var owed client.Webhooks
	n.Eventually("the list of what is owed", func() bool {
		owed, _ = n.Wallet("A").Webhooks(t.Context(), 0)
		return slices.ContainsFunc(owed.Owed, func(w client.Webhook) bool { return w.Data.Memo == "fifth" })
	})
	n.Restart("A/wallet", func(*pocket.Node) { n.Wipe("A/wallet") })
	e.setDown(false)
	if id := e.await("outgoing.refused fifth", 1)[0]; id != owed.Owed[len(owed.Owed)-1].ID {
		t.Errorf("%s was owed, and came as %s", owed.Owed[len(owed.Owed)-1].ID, id)
	}
	if ids := e.await("outgoing.paid first", 1); len(ids) != 1 {
		t.Errorf("a lost disk had an old webhook sent again: %q", ids)
	}
}

func TestOutcomesOvertakeThoseThatTheEndpointChokesOn(t *testing.T) {
	slow.Medium(t)
	n := pocket.New(t, local.Options{})
	e := newEndpoint(n)
	n.Restart("A/wallet", func(node *pocket.Node) { node.Config.Webhook = e.hook })
	for _, memo := range []string{"poison", "hang", "first"} {
		pay(n, memo, "A:1", "A:nobody", 10)
		n.Eventually("a try", func() bool { e.Lock(); defer e.Unlock(); return len(e.tried) > 0 })
	}
	e.await("outgoing.refused first", 1)
	pay(n, "second", "A:1", "A:nobody", 10)
	e.await("outgoing.refused second", 1) // So the cursor past the first was saved.

	n.Restart("A/wallet", func(*pocket.Node) { e.Lock(); defer e.Unlock(); e.cured = true })
	e.await("outgoing.refused poison", 1)
	e.await("outgoing.refused hang", 1)
	if ids := e.await("outgoing.refused first", 1); len(ids) != 1 {
		t.Errorf("a restart went back to the first that was owed, and repeated all since: %q", ids)
	}
}

func TestOffersThatTheEndpointHangsOnDelayOnlyTheirSenders(t *testing.T) {
	slow.Test(t)
	n := pocket.New(t, local.Options{})
	e := newEndpoint(n)
	n.Restart("B/wallet", func(node *pocket.Node) { node.Config.Webhook = e.hook })
	t.Cleanup(func() { n.Stop("B/wallet") }) // Before the endpoint, which waits for what hangs.
	// The dust comes in parts, since a starved wallet may refuse some of a full batch.
	for sent := 0; sent < client.MaxBatch; {
		var dust client.Batch
		for range 50 {
			dust.Orders = append(dust.Orders, client.Order{
				Key: strconv.Itoa(sent), Sender: "A:5", Receiver: "B:2", Amount: 1, MaxCost: 3, Memo: "hang", Deadline: time.Now().Add(5 * time.Minute),
			})
			sent++
		}
		_, err := n.Wallet("A").Batch(t.Context(), dust)
		n.Check(err)
		n.Eventually("the dust", func() bool { offers, _ := n.Wallet("B").Offers(t.Context()); return len(offers) == sent })
	}
	pay(n, "prompt", "A:1", "B:2", 10) // Nothing but the webhook accepts it.
	e.await("incoming.paid prompt", 1)
	e.Lock()
	defer e.Unlock()
	if e.mostHanging > 2*8 { // We may not yet have noticed that the last 8 gave up.
		t.Errorf("one sender had %d places at once", e.mostHanging)
	}
}

func TestAConnectorWarnsOfLowLiquidity(t *testing.T) {
	slow.Medium(t)
	n := pocket.New(t, local.Options{AutoAccept: true})
	e := newEndpoint(n)
	n.Restart("AB", func(node *pocket.Node) {
		node.Config.Webhook, node.Config.Connector.LowLiquidity = e.hook, map[string]protocol.Amount{"A": 100, "B": 999_900}
	})
	e.await("liquidity.low A", 1)
	pay(n, "one", "A:1", "B:2", 150)
	e.await("liquidity.low B", 1)
	e.await("liquidity.restored A", 1)
}

package treasury_test

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"maps"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"example.com/relay/client"
	"example.com/relay/internal/config"
	"example.com/relay/internal/connector/treasury"
	"example.com/relay/internal/local"
	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

const (
	spec = `{"format": 1, "bounds": {"message_ms": 3000, "commit_ms": 2000, "skew_ms": 200, "down_ms": 0}, "trust": {"none": {"notaries": [], "f": 0}},
 "ledgers": [{"id": "A", "asset": "USD", "scale": 0, "replicas": 1, "customers": 1, "trust": "none"},
  {"id": "B", "asset": "JPY", "scale": 0, "replicas": 1, "customers": 1, "trust": "none"},
  {"id": "C", "asset": "KES", "scale": 0, "replicas": 1, "customers": 1, "trust": "none"}],
 "connectors": [{"id": "K", "trust": "none", "accounts": {"A": 0, "B": 0}, "pairs": [{"from": "A", "to": "B", "rate": [1, 1]}]}]}`

	capital = 1_000_000
)

// firms are the connector K's keeper, its account on the ledger A, and one server that stands for every provider.
// A payment costs what it delivers, unless the price is changed.
type firms struct {
	*testing.T
	*treasury.Keeper
	settings *config.Node

	mu             sync.Mutex
	money, waiting int64 // In the connector's own account, and in its treasury account.
	history        []protocol.Escrow
	marks          []protocol.Escrow
	floor          protocol.Instant // The ledger refuses keys from before then.
	restores       int
	percent        int64
	payments       map[string]client.Payment
	lost           map[string]int64 // The costs of payments that wait to be put back.
	// answers replaces the provider's, by the end of their paths. One is a *client.Error or a body.
	answers map[string]any
	moved   func() // Called after each transfer to the treasury account.
}

func newFirms(t *testing.T) *firms {
	f := &firms{T: t, money: capital, percent: 100, payments: map[string]client.Payment{}, lost: map[string]int64{}, answers: map[string]any{}, moved: func() {}}
	parsed, err := local.ParseSpec([]byte(spec))
	f.check(err)
	n, err := local.Create(t.TempDir(), parsed, local.Options{FirstPort: 20000}) // No node is started.
	f.check(err)
	t.Cleanup(n.Close)
	f.settings, err = n.Config("K")
	f.check(err)
	token := f.write("token", "the treasury account's own token")
	f.settings.Connector.Treasury = map[string]config.Treasury{"A": {TokenFile: token}, "B": {TokenFile: token}}
	f.Keeper = &treasury.Keeper{Config: func() *config.Node { return f.settings }}
	f.list(httptest.NewServer(f))
	return f
}

func (f *firms) check(err error) {
	f.Helper()
	if err != nil {
		f.Fatal(err)
	}
}

func (f *firms) write(name, text string) string {
	path := filepath.Join(f.TempDir(), name)
	f.check(os.WriteFile(path, []byte(text), 0o600))
	return path
}

// list puts a server in the directory, as every wallet.
func (f *firms) list(server *httptest.Server) {
	f.Cleanup(server.Close)
	for _, l := range f.settings.Network.Ledgers {
		f.settings.Network.Member(l.Wallet).API = server.URL
	}
}

func (f *firms) answer(path string, with any) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.answers[path] = with
}

func no(code string) *client.Error { return &client.Error{Code: code, Message: code} }

func (f *firms) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	f.mu.Lock()
	defer f.mu.Unlock()
	var o client.Order
	_ = json.NewDecoder(r.Body).Decode(&o) // A read has none.
	path := r.URL.Path[strings.LastIndex(r.URL.Path, "/")+1:]
	answer := f.answers[path]
	if answer == nil {
		answer = f.honestly(path, o)
	}
	if refusal, refused := answer.(*client.Error); refused {
		w.WriteHeader(refusal.Status())
	}
	_ = json.NewEncoder(w).Encode(answer)
}

func (f *firms) honestly(path string, o client.Order) any {
	cost := o.Amount * f.percent / 100
	switch p, made := f.payments[o.Key]; {
	case path == "sweeps":
		f.record(protocol.SlotOf("K-treasury", client.NewKey()), "K", f.waiting, "")
		f.money, f.waiting = f.money+f.waiting, 0
		return client.Swept{}
	case path == "quotes":
		return client.Quote{Amount: o.Amount, Cost: cost}
	case path != "repeats" && path != "payments":
		return client.Account{Available: f.waiting, AutoAccept: true, Standing: "active"}
	case made:
		return p
	case f.lost[o.Key] != 0:
		return no("unavailable")
	case path == "repeats":
		return no("not_found")
	case cost > min(o.MaxCost, f.waiting):
		f.payments[o.Key] = client.Payment{State: client.Refused}
	default:
		f.spend(o.Key, cost)
	}
	return f.payments[o.Key]
}

func (f *firms) spend(key string, cost int64) {
	f.waiting, f.payments[key] = f.waiting-cost, client.Payment{State: client.Paid, Cost: cost}
}

func (f *firms) record(slot protocol.Slot, payee string, amount int64, reference string) {
	e := protocol.Escrow{ID: slot.On("A"), State: protocol.Executed, Cursor: uint64(len(f.history) + 1), SettledAt: 1e15}
	e.Slot, e.Payee, e.Amount, e.Note = slot, payee, protocol.Amount(amount), protocol.ReferenceNote(reference)
	f.history = append(f.history, e)
}

// restore takes the ledger back to its start. What was paid waits for its money.
func (f *firms) restore() {
	for key, p := range f.payments {
		f.lost[key] = p.Cost
	}
	clear(f.payments)
	f.money, f.waiting, f.history, f.marks, f.restores = capital, 0, nil, nil, f.restores+1
}

func (f *firms) Era(context.Context, string) (protocol.Era, error) {
	return protocol.Era{ID: protocol.EraID{byte(f.restores + 1)}, Began: protocol.Instant(f.restores)}, nil
}

func (f *firms) Spare(context.Context, string) (protocol.Amount, error) {
	return protocol.Amount(f.money), nil
}

func (f *firms) Pairs(context.Context) ([]protocol.Pair, error) {
	return []protocol.Pair{{From: "A", To: "B", Num: 1, Den: 1}}, nil
}

func (f *firms) Ask(_ context.Context, _ string, request wire.Value) (*protocol.Reply, error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if h, ok := request.(*protocol.History); ok { // One to a page.
		end := min(h.From+1, uint64(len(f.history)))
		return &protocol.Reply{Body: &protocol.Page{Escrows: f.history[h.From:end], Next: end, More: end < uint64(len(f.history))}}, nil
	}
	if v, ok := request.(*protocol.Void); ok {
		var mark protocol.Escrow
		mark.Slot, mark.State = v.Slot, protocol.Voided
		f.marks = append(f.marks, mark)
		return &protocol.Reply{Body: &mark}, nil
	}
	if at := request.(*protocol.Find).Time; at != 0 && at < f.floor {
		return &protocol.Reply{Refusal: protocol.TooOld}, nil
	}
	for _, e := range slices.Concat(f.history, f.marks) {
		if e.Key == request.(*protocol.Find).Key {
			return &protocol.Reply{Body: &e}, nil
		}
	}
	return &protocol.Reply{Refusal: protocol.NotFound}, nil
}

func (f *firms) Move(_ context.Context, t client.Transfer) error {
	f.mu.Lock()
	defer f.mu.Unlock()
	if t.Amount > f.money {
		return no("insufficient_funds")
	}
	f.record(protocol.SlotOf("K", t.Key), "K-treasury", t.Amount, t.Reference)
	f.money, f.waiting = f.money-t.Amount, f.waiting+t.Amount
	for _, key := range slices.Sorted(maps.Keys(f.lost)) {
		if f.lost[key] <= f.waiting {
			f.spend(key, f.lost[key])
			delete(f.lost, key)
		}
	}
	f.moved()
	return nil
}

// pay expects a state, or the code of a refusal.
func (f *firms) pay(p client.Payout, want string) {
	f.Helper()
	p.From, p.To = "A", cmp.Or(p.To, "B:1")
	payment, err := f.Pay(f.Context(), p, f)
	got := string(payment.State)
	if refusal, refused := errors.AsType[*client.Error](err); refused {
		got = refusal.Code
	}
	if got != want {
		f.Errorf("%+v is answered %q (%v), and not %q", p, got, err, want)
	}
}

func (f *firms) sweepNow() { f.check(f.Sweep(f.Context(), "A")) }

// gone expects an amount to have left the connector's own account.
func (f *firms) gone(want int64) {
	f.Helper()
	if got := capital - f.money; got != want {
		f.Errorf("%d has left the connector's account, and not %d", got, want)
	}
}

package site

import (
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"testing"
	"testing/synctest"
	"time"

	"example.com/relay/client"
	"example.com/relay/internal/config"
	"example.com/relay/internal/flow"
	"example.com/relay/internal/wallet/openpayments/call"
	"example.com/relay/internal/wallet/openpayments/records"
	"example.com/relay/protocol"
)

func TestPublicAddresses(t *testing.T) {
	for want, addresses := range map[bool][]string{
		true:  {"203.0.114.1", "2a00::1"},
		false: {"127.0.0.1", "10.1.2.3", "169.254.169.254", "100.64.0.1", "0.0.0.0", "::1", "::ffff:10.0.0.1", "fd00::1", "64:ff9b::a00:1", "2002:a00:1::"},
	} {
		for _, address := range addresses {
			if config.Public(netip.MustParseAddr(address)) != want {
				t.Errorf("%s: want %v", address, want)
			}
		}
	}
}

// A proxy in front of the wallet may resolve the dots, and serve something else of the provider's.
func TestOnlyOurOwnBillsAreExemptFromTheGuardOnFetches(t *testing.T) {
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { _, _ = io.WriteString(w, "{}") }))
	defer proxy.Close()
	s := &Site{fetches: pacer{limit: flow.Limit{PerSecond: fetchRate, Burst: fetchBurst}}}
	s.fetchers.Store(&fetchers{fetcher(nil, nil), fetcher(nil, onlyPublic)})
	s.publicURL.Store(&proxy.URL)
	for path, exempt := range map[string]bool{
		"/op/incoming-payments/2.0123-ABC":                     true,
		"/op/../x/op/accounts/1/jwks.json":                     false,
		"/op/incoming-payments/../../x/op/incoming-payments/1": false,
		"/op/incoming-payments/..%2f..%2fx":                    false,
		"/op/incoming-payments/..":                             false,
	} {
		if err := s.Fetch(t.Context(), path, proxy.URL+path, true, new(call.Object)); (err == nil) != exempt {
			t.Errorf("%s: exempt should be %v, and the fetch gave %v", path, exempt, err)
		}
	}
}

func TestOnlyAnAccountOfThisNetworkHasRoomOfItsOwn(t *testing.T) {
	network := &config.Directory{
		Ledgers: []config.Ledger{{ID: "B"}},
		Members: []config.Member{
			{Name: "B/0", Role: config.Replica, Ledger: "B", Key: protocol.PublicKey{1}},
			{Name: "B/wallet", Role: config.Wallet, Ledger: "B", Key: protocol.PublicKey{2}, API: "https://b.example"},
		},
	}
	if err := network.Index(); err != nil {
		t.Fatal(err)
	}
	s := new(Site)
	s.SetNetwork(network)
	for client, want := range map[string]records.Holder{
		"key one": {Name: "here"}, "https://elsewhere.example/op/accounts/1": {Name: "here"},
		"https://b.example/op/accounts/../1": {Name: "here"}, "https://b.example/op/accounts/1": {Ledger: "B", Name: "1"},
	} {
		if got := s.Holder(client, "here"); got != want {
			t.Errorf("%s takes the room of %v", client, got)
		}
	}
}

// A farLedger takes a second over each read, whether or not anybody still waits for it.
type farLedger struct{ reads int }

func (l *farLedger) Account(ctx context.Context, _ string) (_ client.Account, _ error) {
	l.reads++
	select {
	case <-time.After(time.Second):
	case <-ctx.Done():
	}
	return client.Account{}, ctx.Err()
}

type idleHost struct{}

func (idleHost) Await(context.Context) error { return nil }
func (idleHost) Check(context.Context) error { return nil }
func (idleHost) AuthServer() string          { return "" }

func TestCallersWhoHangUpKeepTheirSourcesShare(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const share = 128
		ledger, gate := new(farLedger), call.NewGate(idleHost{})
		s := &Site{Ledger: &config.Ledger{ID: "B"}, accounts: ledger}
		exists := func(r *call.Request) (any, error) { return true, s.Exists(r.Context(), "0") }
		for range 4 * share {
			ctx, hangUp := context.WithCancel(t.Context())
			go gate.Serve(httptest.NewRecorder(), httptest.NewRequestWithContext(ctx, http.MethodGet, "/", nil), "stranger", exists)
			synctest.Wait()
			hangUp()
			synctest.Wait()
		}
		time.Sleep(call.Time)
		answer := httptest.NewRecorder()
		gate.Serve(answer, httptest.NewRequest(http.MethodGet, "/", nil), "stranger", exists)
		if ledger.reads > share || answer.Code != http.StatusOK {
			t.Errorf("one source had %d reads under way, and then got %d", ledger.reads, answer.Code)
		}
	})
}

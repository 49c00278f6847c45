package treasury_test

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"

	"example.com/relay/client"
)

func TestARebalanceNeedNotWaitForTheFirstSweep(t *testing.T) {
	f := newFirms(t)
	var accepts, unaccepted atomic.Bool
	f.list(httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if strings.Contains(r.URL.Path, "B:K-treasury") {
			accepts.CompareAndSwap(false, r.Method != http.MethodGet)
			_ = json.NewEncoder(w).Encode(client.Account{AutoAccept: accepts.Load(), Standing: "active"})
			return
		}
		if strings.HasSuffix(r.URL.Path, "/payments") && !accepts.Load() {
			unaccepted.Store(true)
		}
		f.ServeHTTP(w, r)
	})))
	p, err := f.Pay(t.Context(), client.Payout{Key: client.NewKey(), From: "A", To: "B:K", Amount: 100, MaxCost: 100}, f)
	if err != nil || p.State != client.Paid {
		t.Fatalf("the rebalance ended as %q: %v", p.State, err)
	}
	if unaccepted.Load() {
		t.Error("it was ordered before the receiving account would accept it")
	}
}

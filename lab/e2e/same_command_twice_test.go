package e2e

import (
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"example.com/relay/lab/testkit/slow"
)

const sameCommandTwiceNetwork = `{"format": 1, "bounds": {"message_ms": 100, "commit_ms": 4000, "skew_ms": 50, "down_ms": 0},
 "ledgers": [{"id": "kenya", "asset": "KES", "scale": 2, "replicas": 1, "customers": 9, "balance": 100000, "trust": "none"}],
 "trust": {"none": {"notaries": [], "f": 0}}}`

// The first command's order is slow to arrive, and the same command is run again meanwhile. The proxy only fixes that timing.
func TestTheSameCommandIsNotCalledAnotherOrder(test *testing.T) {
	slow.Medium(test)
	t := newTerminal(test)
	t.write("one.json", sameCommandTwiceNetwork)
	t.run("relay init one.json")
	n := t.network()
	t.check(n.Up(t.Context()))
	api, token, err := n.API("kenya")
	t.check(err)
	target, _ := url.Parse(api)
	var orders atomic.Int32
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/v1/payments" {
			orders.Add(1)
			for began := time.Now(); orders.Load() < 2 && time.Since(began) < 10*time.Second; {
				time.Sleep(time.Millisecond)
			}
		}
		httputil.NewSingleHostReverseProxy(target).ServeHTTP(w, r)
	}))
	defer proxy.Close()

	var both sync.WaitGroup
	for i := range 2 {
		// The second starts when the first's order is on its way, and in a later millisecond.
		for began := time.Now(); int(orders.Load()) < i && time.Since(began) < 10*time.Second; {
			time.Sleep(20 * time.Millisecond)
		}
		both.Go(func() {
			output, status := t.try("RELAY_TOKEN=" + token + " relay pay kenya:1 kenya:2 25 --key rent --wallet " + proxy.URL)
			if status != 0 || !strings.Contains(output, "Paid.") {
				t.Errorf("exit status %d:\n%s", status, output)
			}
		})
	}
	both.Wait()
	t.run("relay balance kenya:2", "1,025.00 KES") // It was paid, and once.
}

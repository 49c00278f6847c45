package e2e

import (
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"sync"
	"testing"

	"example.com/relay/client"
	"example.com/relay/lab/testkit/slow"
)

const busyAfterPayingNetwork = `{"format": 1, "bounds": {"message_ms": 100, "commit_ms": 4000, "skew_ms": 50, "down_ms": 0},
 "ledgers": [{"id": "kenya", "asset": "KES", "scale": 2, "replicas": 1, "customers": 9, "balance": 100000, "trust": "none"}],
 "trust": {"none": {"notaries": [], "f": 0}}}`

// A customer runs many commands at once with one token, as a payroll would. The others take
// the token's last place between this one's order and its wait. The proxy only fixes that timing.
func TestPayDoesNotReportAPaymentThatWasMadeAsRefused(test *testing.T) {
	slow.Medium(test)
	t := newTerminal(test)
	t.write("one.json", busyAfterPayingNetwork)
	t.run("relay init one.json")
	n := t.network()
	t.check(n.Up(t.Context()))
	api, _, err := n.API("kenya")
	t.check(err)
	provider, err := n.Client("kenya")
	t.check(err)
	token, err := provider.Token(t.Context(), "kenya:1")
	t.check(err)

	target, _ := url.Parse(api)
	var once sync.Once
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Query().Has("wait") {
			var others []*client.Stream
			once.Do(func() {
				for range 64 {
					if stream, err := client.New(api, token).Events(t.Context(), client.Now); err == nil {
						others = append(others, stream)
					}
				}
			})
			defer func() {
				for _, stream := range others {
					stream.Close()
				}
			}()
		}
		httputil.NewSingleHostReverseProxy(target).ServeHTTP(w, r)
	}))
	defer proxy.Close()

	output, status := t.try("RELAY_TOKEN=" + token + " relay pay kenya:1 kenya:2 25 --json --wallet " + proxy.URL)
	t.await("relay balance kenya:2", "1,025.00 KES") // It was paid.
	history, err := provider.History(t.Context(), "kenya:1", 0)
	t.check(err)
	if key := history.Events[0].Payment.Key; status != 0 && !strings.Contains(output, key) {
		t.Errorf("25.00 KES were paid, under the key %s. The command exits with %d, and says neither that it may have paid nor with what key:\n%s", key, status, output)
	}
}

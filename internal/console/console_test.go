package console

import (
	"encoding/json"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"net/http/httptest"
	"os"
	"regexp"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"example.com/relay/client"
	"example.com/relay/internal/admin"
	"example.com/relay/internal/ledger"
	"example.com/relay/internal/local"
	"example.com/relay/internal/wallet"
	"example.com/relay/lab/testkit/firms"
	"example.com/relay/lab/testkit/slow"
	"example.com/relay/protocol"
)

const network = `{"format": 1, "bounds": {"message_ms": 100, "commit_ms": 400, "skew_ms": 50, "down_ms": 0},
 "ledgers": [
  {"id": "kenya", "asset": "KES", "scale": 2, "replicas": 3, "customers": 9, "balance": 100, "trust": "all"},
  {"id": "japan", "asset": "JPY", "scale": 0, "replicas": 3, "customers": 9, "balance": 100, "trust": "all"}],
 "notaries": [{"id": "N0"}], "trust": {"all": {"notaries": ["N0"], "f": 0}},
 "connectors": [{"id": "C0", "trust": "all", "accounts": {"kenya": 5, "japan": 5},
   "pairs": [{"from": "kenya", "to": "japan", "rate": [100, 1], "fee": 100}]}]}`

func check(t *testing.T, err error) {
	if t.Helper(); err != nil {
		t.Fatal(err)
	}
}

// firm returns a console with the credentials of some nodes of a network that is not running.
func firm(t *testing.T, demo Demo, nodes ...string) *Console {
	spec, err := local.ParseSpec([]byte(network))
	check(t, err)
	n, err := local.Create(t.TempDir(), spec, local.Options{})
	check(t, err)
	t.Cleanup(n.Close)
	var paths []string
	for _, name := range nodes {
		paths = append(paths, n.Path(name, local.ConfigFile))
		check(t, os.Remove(n.Path(name, "key"))) // A console has no use for it.
	}
	credentials, err := ReadCredentials(paths)
	check(t, err)
	return New(t.Context(), credentials, demo, "console.example")
}

func (c *Console) call(route, body string, changes ...func(*http.Request)) *httptest.ResponseRecorder {
	method, path, _ := strings.Cut(route, " ")
	r, w := httptest.NewRequest(method, "http://127.0.0.1:7000"+path, strings.NewReader(body)), httptest.NewRecorder()
	r.Header.Set("Authorization", "Bearer "+c.token)
	for _, change := range changes {
		change(r)
	}
	c.ServeHTTP(w, r)
	return w
}

func header(name, value string) func(*http.Request) {
	return func(r *http.Request) { r.Header.Set(name, value) }
}

// standIn puts a handler in the place of a node's admin endpoint and, if it has one, its API.
func (c *Console) standIn(t *testing.T, name string, handler http.HandlerFunc) {
	server := httptest.NewServer(handler)
	t.Cleanup(server.Close)
	c.admins[name] = []admin.Client{{URL: server.URL, Token: "admin secret"}}
	if ledger, ok := strings.CutSuffix(name, "/wallet"); ok {
		c.wallets[ledger] = client.New(server.URL, "wallet secret")
	}
}

func saying(v any) http.HandlerFunc {
	return func(w http.ResponseWriter, _ *http.Request) { _ = json.NewEncoder(w).Encode(v) }
}

func eventually(t *testing.T, what string, happened func() bool) {
	t.Helper()
	for end := time.Now().Add(time.Minute); !happened(); time.Sleep(10 * time.Millisecond) {
		if time.Now().After(end) {
			t.Fatal("still waiting for " + what)
		}
	}
}

type victims []string

func (v *victims) Kill(name string)                { *v = append(*v, name) }
func (v *victims) Start(string) error              { return nil }
func (v *victims) Ambush() (client.Payment, error) { v.Kill("ambushed"); return client.Payment{}, nil }

func TestStrangersReachNothing(t *testing.T) {
	var killed victims
	c := firm(t, &killed, "kenya/wallet")
	c.standIn(t, "kenya/wallet", func(_ http.ResponseWriter, r *http.Request) { t.Error("the wallet was asked for", r.URL) })
	for route := range c.handlers() {
		attack := func(name string, want int, changes ...func(*http.Request)) {
			if got := c.call(route+"?node=C0&sender=kenya:1&token="+c.token, `{"sender": "kenya:1"}`, changes...); got.Code != want {
				t.Errorf("%s with %s: got %d, want %d", route, name, got.Code, want)
			}
		}
		attack("no token", 401, header("Authorization", ""))
		attack("most of the token", 401, header("Authorization", "Bearer "+c.token[1:]))
		attack("the token in a cookie", 401, header("Authorization", ""), header("Cookie", "token="+c.token))
		for _, host := range []string{"evil.example:7000", "127.0.0.1.evil.example", "localhost.evil.example", ""} {
			attack("the rebound name "+host, 421, func(r *http.Request) { r.Host = host })
		}
		if strings.HasPrefix(route, "POST") {
			attack("another site", 403, header("Sec-Fetch-Site", "cross-site"))
			attack("another port", 403, header("Origin", "http://127.0.0.1:7001"))
		}
	}
	if len(killed) > 0 || c.watch != nil {
		t.Errorf("strangers killed %v, or set the console to work", killed)
	}
	for _, host := range []string{"localhost:9", "[::1]:9", "console.example"} {
		if got := c.call("GET /", "", func(r *http.Request) { r.Host = host }); got.Code != 200 || got.Header().Get("Content-Security-Policy") != policy {
			t.Errorf("the page under %s: %d %v", host, got.Code, got.Header())
		}
	}
}

func TestOnlyTheDemoKills(t *testing.T) {
	var killed victims
	demo, real := firm(t, &killed, "C0"), firm(t, nil, "C0")
	for route := range demo.handlers() {
		if strings.Contains(route, "demo") && real.call(route+"?node=C0", "").Code != http.StatusMethodNotAllowed {
			t.Errorf("a firm's console has %s", route)
		}
	}
	for _, node := range []string{"nobody", "kenya/operator", "C0"} {
		demo.call("POST /api/demo/kill?node="+node, "")
	}
	if len(killed) != 1 || killed[0] != "C0" {
		t.Errorf("killed %v", killed)
	}
}

func TestAFirmActsOnlyThroughItsOwnWallet(t *testing.T) {
	c := firm(t, nil, "kenya/wallet")
	c.standIn(t, "kenya/wallet", func(w http.ResponseWriter, r *http.Request) {
		w.WriteHeader(http.StatusUnprocessableEntity)
		saying(client.Error{Code: "echo", Message: r.Header.Get("Authorization") + " " + r.URL.RequestURI()})(w, r)
	})
	for _, route := range []string{"POST /api/quote", "POST /api/pay", "GET /api/payment", "GET /api/receipt"} {
		for sender, want := range map[string]string{"kenya:1": "Bearer wallet secret", "japan:1": "not_authorized"} {
			if got := c.call(route+"?key=k&sender="+sender, `{"sender": "`+sender+`"}`).Body.String(); !strings.Contains(got, want) {
				t.Errorf("%s for %s: %s", route, sender, got)
			}
		}
	}
	// A key must not steer the request to another route, such as the one that issues tokens.
	if got := c.call("GET /api/receipt?sender=kenya:1&key=../token%3F", "").Body.String(); !strings.Contains(got, "/payments/-/receipt?key=..%2Ftoken%3F") {
		t.Error(got)
	}
}

func TestAFirmSeesOnlyItsOwnBooks(t *testing.T) {
	c := firm(t, nil, "kenya/0", "kenya/1", "kenya/2", "kenya/wallet")
	c.standIn(t, "kenya/0", saying(admin.Status{Ready: true, Ledger: &ledger.Status{Leading: true, Cursor: 9, Issued: 10, Available: 7, Held: 3}}))
	c.standIn(t, "kenya/1", saying(admin.Status{Ready: true, Ledger: &ledger.Status{Cursor: 8, Issued: 10, Available: 11}}))
	c.standIn(t, "kenya/2", saying("nonsense"))
	c.standIn(t, "kenya/wallet", saying(admin.Status{Wallet: &wallet.Status{Unheard: []string{"N0"}}, Admission: client.Admission{Waiting: client.ToBeAdmitted}}))
	want := map[string]string{
		"kenya/0": "leader", "kenya/1": "up", "kenya/2": "down", "kenya/wallet": "unready", "japan/0": "unknown", "C0": "up", "N0": "down",
	}
	var v view
	var text string
	eventually(t, "each node's state", func() bool {
		text = c.call("GET /api/state?detail=C0", "").Body.String()
		check(t, json.Unmarshal([]byte(text), &v))
		for name, state := range want {
			if v.Nodes[name] != state {
				return false
			}
		}
		return true
	})
	if len(v.Joining) != 1 || v.Joining["kenya/wallet"].Waiting != client.ToBeAdmitted {
		t.Errorf("those that wait to join are %+v", v.Joining)
	}
	if got := *v.Ledgers[1].Books; got != (books{Issued: 10, Available: 7, Held: 3}) {
		t.Errorf("a follower has made money, and the books say %+v", got)
	}
	if japan, c0 := v.Ledgers[0], v.Connectors[0]; japan.Books != nil || japan.MayPay || c0.Pairs != nil || c0.Detail != nil || strings.Contains(text, "secret") {
		t.Errorf("it shows too much: %s", text)
	}
}

func TestItWorksOnlyWhileSomebodyLooks(t *testing.T) {
	slow.Test(t)
	c := firm(t, nil, "kenya/wallet")
	var asked, streams atomic.Int32
	c.standIn(t, "kenya/wallet", func(w http.ResponseWriter, r *http.Request) {
		if asked.Add(1); r.URL.Path == "/v1/events" {
			streams.Add(1)
			defer streams.Add(-1)
			_, _ = io.WriteString(w, `data: {"payment": {"key": "rent", "state": "paid", "mode": "atomic"}}`+"\n\n")
			w.(http.Flusher).Flush()
			<-r.Context().Done()
		}
	})
	c.linger = round
	for range 2 {
		eventually(t, "the payment", func() bool { return strings.Contains(c.call("GET /api/state", "").Body.String(), "rent") })
		eventually(t, "the stream to close", func() bool { return streams.Load() == 0 })
	}
	eventually(t, "two rounds without a question", func() bool {
		before := asked.Load()
		time.Sleep(2 * round)
		return asked.Load() == before
	})
}

func TestABusyWalletIsOnlySampled(t *testing.T) {
	c := firm(t, nil, "kenya/wallet")
	c.standIn(t, "kenya/wallet", func(w http.ResponseWriter, _ *http.Request) {
		for i, err := 0, error(nil); err == nil; i++ {
			_, err = fmt.Fprintf(w, `data: {"payment": {"key": "%d", "state": "refused"}}`+"\n\n", i)
		}
	})
	w := &watch{Credentials: c.Credentials}
	if busy := w.read(t.Context(), "kenya", client.Now); !busy || len(w.recent) != maxListed || len(w.failed) != maxListed {
		t.Errorf("busy is %v, with %d and %d listed", busy, len(w.recent), len(w.failed))
	}
}

func TestSignersAreNamedOnlyIfTheySigned(t *testing.T) {
	c, notary := firm(t, nil, "kenya/wallet"), protocol.KeyFromSeed(protocol.Hash{1})
	r := protocol.Receipt{Committee: &protocol.Committee{Members: firms.Members(notary.Public())}}
	r.Terms = protocol.Terms{Mode: protocol.Atomic, Committee: r.Committee.ID()}
	r.Details = protocol.Details{Sender: protocol.Address{Ledger: "kenya", Account: "1"}, Receiver: protocol.Address{Ledger: "japan", Account: "2"}}
	verdict := protocol.Verdict{Payment: r.Terms.ID(), Execute: true}
	r.Certificate = &protocol.Certificate{Seal: protocol.Seal{Committee: r.Committee.ID()}}
	for signature, want := range map[protocol.Signature]bool{notary.Sign(r.Certificate.Seal.Statement(verdict.Leaf())): true, {}: false} {
		r.Certificate.Seal.Votes = []protocol.Vote{{Signature: signature}}
		receipt, _ := json.Marshal(&r)
		c.standIn(t, "kenya/wallet", saying(client.Payment{ID: r.Terms.ID().String(), Receipt: receipt}))
		if got := c.call("GET /api/payment?sender=kenya:1&key=k", "").Body.String(); strings.Contains(got, "signers") != want {
			t.Errorf("genuine is %v: %s", want, got)
		}
	}
}

func TestCountsBecomeRates(t *testing.T) {
	status := func(started int64, fast, slow uint64) *admin.Status {
		return &admin.Status{Started: time.Unix(started, 0), Wallet: &wallet.Status{
			Sent:    map[client.State]uint64{client.Paid: fast + slow},
			Latency: wallet.Histogram{Bounds: []float64{0.5, 4}, Counts: []uint64{fast, slow, 0}, Sum: float64(fast)/4 + float64(slow)*2},
		}}
	}
	tally := newTally(time.Unix(0, 0))
	tally.add(time.Unix(2, 0), status(0, 500, 9), status(0, 599, 10))
	tally.add(time.Unix(3, 0), status(0, 599, 10), status(0, 697, 12))
	tally.add(time.Unix(4, 0), status(0, 697, 12), status(4, 900, 0)) // It restarted.
	seconds, _ := tally.series(time.Unix(5, 0))
	for i, want := range [][3]float64{{100, 267.5, 500}, {100, 285, 4000}, {}} {
		if s := seconds[i]; [3]float64{float64(s.Paid), s.Mean, s.P99} != want {
			t.Errorf("second %d is %+v, want %v", i, s, want)
		}
	}
	if seconds, _ = tally.series(time.Unix(1000, 0)); len(seconds) != span || len(tally.seconds) > 0 {
		t.Errorf("it shows %d seconds and keeps %d", len(seconds), len(tally.seconds))
	}
}

func TestPagesMakeNoMarkupAndLoadNothingFromOutside(t *testing.T) {
	forbidden := regexp.MustCompile(`(inner|outer|Adjacent)HTML|document\.write|https?://[^w]`)
	paths, _ := fs.Glob(web, "web/*")
	for _, path := range paths {
		if text, _ := web.ReadFile(path); forbidden.Match(text) {
			t.Errorf("%s has %s", path, forbidden.Find(text))
		}
	}
}

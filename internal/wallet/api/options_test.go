package api_test

import (
	"cmp"
	"context"
	"crypto/x509"
	"encoding/csv"
	"encoding/json"
	"encoding/pem"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	standard "github.com/standard-webhooks/standard-webhooks/libraries/go"

	"example.com/relay/client"
	"example.com/relay/internal/config"
	"example.com/relay/internal/lab/pocket"
	"example.com/relay/internal/local"
	"example.com/relay/internal/node"
	"example.com/relay/internal/protocol"
)

func pay(n *pocket.Network, key, sender, receiver string, amount int64) {
	o := client.Order{Key: key, Sender: sender, Receiver: receiver, Amount: amount, MaxCost: 1 << 40, Memo: key}
	_, err := n.Wallet(sender[:1]).Pay(n.Context(), o)
	n.Check(err)
	_, err = n.Wallet(sender[:1]).Wait(n.Context(), sender, key)
	n.Check(err)
}

func write(n *pocket.Network, data []byte) string {
	path := filepath.Join(n.TempDir(), "file")
	n.Check(os.WriteFile(path, data, 0o600))
	return path
}

// An endpoint takes webhooks. It fails the first try of each, one poisonous offer always, and all while it is down.
type endpoint struct {
	*pocket.Network
	hook *config.Webhook

	sync.Mutex
	down      bool
	tried     map[string]bool     // By ID.
	delivered map[string][]string // The IDs, by type and memo or ledger.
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
		if e.down || !e.tried[id] || what == "incoming.offered poison" {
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
	pay(n, "second", "A:1", "B:nobody", 10)
	e.await("outgoing.refused second", 1) // So the cursor past the first was saved.

	e.setDown(true)
	pay(n, "third", "A:1", "B:nobody", 10)
	n.Restart("A/wallet", nil)
	e.setDown(false)
	e.await("outgoing.refused third", 1)
	pay(n, "fourth", "A:1", "B:nobody", 10)
	e.await("outgoing.refused fourth", 1)
	if ids := e.await("outgoing.paid first", 1); len(ids) != 1 {
		t.Errorf("a restart went back to the beginning: %q", ids)
	}

	n.Restart("A/wallet", func(*pocket.Node) { n.Wipe("A/wallet") })
	if ids := e.await("outgoing.paid first", 2); ids[0] != ids[1] {
		t.Errorf("a repeat has a new ID: %q", ids)
	}
}

func TestAConnectorWarnsOfLowLiquidity(t *testing.T) {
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

func TestAStatement(t *testing.T) {
	n := pocket.New(t, local.Options{AutoAccept: true})
	pay(n, `=tea, "hot"`, "A:1", "B:2", 1250)
	pay(n, "lost", "A:1", "B:nobody", 1)
	pay(n, "not ours", "A:2", "A:3", 1)
	pay(n, "gift", "A:2", "A:1", 5)
	statement := func(from, until time.Time) (lines []string, times []time.Time) {
		var text strings.Builder
		n.Check(n.Wallet("A").Statement(t.Context(), "A:1", from, until, &text))
		rows, err := csv.NewReader(strings.NewReader(text.String())).ReadAll()
		n.Check(err)
		for _, row := range rows {
			at, _ := time.Parse(time.RFC3339, row[0])
			lines, times = append(lines, strings.Join(row[2:], "|")), append(times, at)
		}
		return lines, times
	}
	want := []string{
		"state|counterparty|debit|credit|asset|key|memo|failure",
		`paid|B:2|12.52||USD|'=tea, "hot"|'=tea, "hot"|`,
		"refused|B:nobody|||USD|lost|lost|unknown_account",
		"paid|A:2||0.05|USD||gift|",
	}
	all, times := statement(time.Time{}, time.Time{})
	if !slices.Equal(all, want) {
		t.Fatalf("got\n%s", strings.Join(all, "\n"))
	}
	if some, _ := statement(times[2], times[3]); !slices.Equal(some[1:], want[2:3]) {
		t.Errorf("from the second until the third: %q", some)
	}
}

func TestHTTPS(t *testing.T) {
	n := pocket.New(t, local.Options{})
	donor := httptest.NewTLSServer(nil) // For its certificate, and a client that trusts it.
	defer donor.Close()
	key, err := x509.MarshalPKCS8PrivateKey(donor.TLS.Certificates[0].PrivateKey)
	n.Check(err)
	n.Stop("A/wallet")
	settings := n.Nodes["A/wallet"].Config.Wallet
	settings.CertFile = write(n, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: donor.Certificate().Raw}))
	settings.CertKeyFile = write(n, pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key}))
	n.Start("A/wallet")

	_, token, _ := n.Local.API("A")
	secure := client.New("https://"+settings.Listen, token)
	secure.HTTP = donor.Client()
	n.Eventually("an answer over HTTPS", func() bool { _, err := secure.Account(t.Context(), "A:1"); return err == nil })
	if _, err := n.Wallet("A").Account(t.Context(), "A:1"); err == nil {
		t.Error("it answers plain HTTP too")
	}
}

func TestOpenPaymentsOpensNothingUnlessConfigured(t *testing.T) {
	n := pocket.New(t, local.Options{AutoAccept: true})
	pay(n, "open-payments/2.x", "A:1", "B:2", 1)
	account, err := n.Wallet("B").Account(t.Context(), "B:2")
	n.Check(err)
	wallet := n.Nodes["B/wallet"]
	files, err := wallet.Disk.List(wallet.Config.Resolve(wallet.Config.Data))
	if n.Check(err); len(files) > 0 || account.Available != 100001 {
		t.Errorf("files %q, account %+v", files, account)
	}
	if _, err := n.Wallet("B").Grants(t.Context(), "B:2"); err == nil || !strings.Contains(err.Error(), "open_payments = true") {
		t.Errorf("grants: %v", err)
	}
}

func TestAStreamResumesBetweenTheTwoEndsOfAPayment(t *testing.T) {
	n := pocket.New(t, local.Options{AutoAccept: true})
	pay(n, "next door", "A:1", "A:2", 10)
	firstPaid := func(after uint64) client.Event {
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		stream, err := n.Wallet("A").Events(ctx, after)
		n.Check(err)
		defer stream.Close()
		for {
			e, err := stream.Next()
			if n.Check(err); e.Payment.State == client.Paid {
				return e
			}
		}
	}
	if sent := firstPaid(0); sent.Payment.Incoming || !firstPaid(sent.Cursor).Payment.Incoming {
		t.Error("want the sender's event, and after its cursor the receiver's")
	}
}

// A voidless wallet never gets a Void out, as if it were killed just before.
type voidless struct {
	node.Core
	tried *atomic.Bool
}

func (v voidless) Ready(now protocol.Instant) node.Effects {
	effects := v.Core.Ready(now)
	effects.Send = slices.DeleteFunc(effects.Send, func(e node.Envelope) (void bool) {
		if r, ok := e.Message.(*protocol.Request); ok {
			_, void = r.Body.(*protocol.Void)
		}
		v.tried.CompareAndSwap(false, void)
		return void
	})
	return effects
}

func TestARefundThatWasLeftPendingEndsUnasked(t *testing.T) {
	n, tried := pocket.New(t, local.Options{}), new(atomic.Bool)
	n.Restart("A/wallet", func(w *pocket.Node) { w.Wrap = func(c node.Core) node.Core { return voidless{c, tried} } })
	_, err := n.Wallet("A").Pay(t.Context(), client.Order{Key: "k", Sender: "A:1", Receiver: "B:2", Amount: 1, MaxCost: 3})
	n.Check(err)
	n.Eventually("the decline", func() bool {
		offers, _ := n.Wallet("B").Offers(t.Context())
		return len(offers) > 0 && n.Wallet("B").Decline(t.Context(), offers[0].ID) == nil
	})
	n.Eventually("the refund", tried.Load)
	n.Restart("A/wallet", func(w *pocket.Node) { w.Wrap = nil })
	n.Eventually("the ending", func() bool {
		history, _ := n.Wallet("A").History(t.Context(), "A:1", 0)
		return len(history.Events) == 1 && history.Events[0].Payment.State == client.Refunded
	})
}

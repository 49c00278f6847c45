package e2e

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"example.com/relay/client"
	"example.com/relay/internal/admin"
	"example.com/relay/internal/local"
	"example.com/relay/lab/testkit/slow"
)

// A pairs is a network in which every wallet and connector has two nodes, and customers pay without a pause.
type pairs struct {
	terminal
	*local.Network
	kenya, japan *client.Client
	quit         atomic.Bool
	payers       sync.WaitGroup
	paid         atomic.Int64

	mu       sync.Mutex
	posted   map[string]int // By ID, how often each of japan's outcomes has come by webhook.
	streamed map[string]bool
}

func newPairs(test *testing.T) *pairs {
	t := &pairs{terminal: newTerminal(test), posted: map[string]int{}, streamed: map[string]bool{}}
	spec := strings.NewReplacer(`"replicas": 3`, `"replicas": 1, "standby": true`, `"id": "C0"`, `"id": "C0", "standby": true`, `"balance": 100000`, `"balance": 100000000`,
		`"message_ms": 100`, `"message_ms": 1000`) // So that a busy machine causes few takeovers of its own.
	t.write("pair.json", spec.Replace(pair))
	t.run("relay init pair.json")
	t.Network = t.network()
	endpoint := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		if body, _ := io.ReadAll(r.Body); strings.Contains(string(body), "incoming.paid") {
			t.mu.Lock()
			defer t.mu.Unlock()
			t.posted[r.Header.Get("Webhook-Id")]++
		}
	}))
	t.Cleanup(endpoint.Close)
	for _, name := range []string{"japan/wallet", "japan/wallet/2"} {
		settings, err := os.ReadFile(t.Path(name, local.ConfigFile))
		t.check(errors.Join(err, os.WriteFile(t.Path(name, "secret"), []byte("c2VjcmV0IHNlY3JldCBzZWNyZXQgc2VjcmV0IQ=="), 0o600),
			os.WriteFile(t.Path(name, local.ConfigFile), fmt.Appendf(settings, "[webhook]\nurl = '%s'\nsecret_file = 'secret'\n", endpoint.URL), 0o600)))
	}
	t.check(t.Up(t.Context()))
	var err, other error
	t.kenya, err = t.Client("kenya")
	t.japan, other = t.Client("japan")
	t.check(errors.Join(err, other))
	stream, err := t.japan.Follow(t.Context(), 0)
	t.check(err)
	go func() {
		for e, err := stream.Next(); err == nil; e, err = stream.Next() {
			if e.Payment.State == client.Paid {
				t.mu.Lock()
				t.streamed[e.Payment.ID] = true
				t.mu.Unlock()
			}
		}
	}()
	for i, mode := range []client.Mode{client.Atomic, client.Universal} {
		t.payers.Go(func() {
			for !t.quit.Load() && t.Context().Err() == nil {
				t.pay(fmt.Sprint("kenya:", i), "japan:1", mode)
			}
		})
	}
	t.Cleanup(t.payers.Wait)
	t.awaitPayments()
	return t
}

// pay repeats an order until it has ended, as an application should. It must be paid.
func (t *pairs) pay(sender, receiver string, mode client.Mode) {
	o := client.Order{Key: client.NewKey(), Sender: sender, Receiver: receiver, Amount: 1, MaxCost: 200, Mode: mode, Deadline: time.Now().Add(patience)}
	for ; t.Context().Err() == nil; time.Sleep(10 * time.Millisecond) {
		p, err := t.kenya.Pay(t.Context(), o)
		if err == nil {
			p, err = t.kenya.Wait(t.Context(), o.Sender, o.Key)
		}
		if err == nil {
			if t.paid.Add(1); p.State != client.Paid {
				t.Errorf("a payment was %s: %v", p.State, p.Failure)
			}
			return
		}
	}
}

func (t *pairs) awaitPayments() {
	t.Helper()
	before := t.paid.Load()
	t.eventually("payments to go on", func() bool { return t.paid.Load() > before+10 })
}

// rested waits until one of a member's nodes is active and the other stands by, and names them.
func (t *pairs) rested(member string) (active, waiting string) {
	t.Helper()
	t.eventually(member+" to come to rest", func() bool {
		active, waiting = "", ""
		for _, name := range []string{member, member + "/2"} {
			operator, err := admin.ClientOf(t.Path(name, local.ConfigFile))
			t.check(err)
			if s, err := operator.Status(t.Context()); err == nil && s.Ready && s.StandingBy {
				waiting = name
			} else if err == nil && s.Ready {
				active = name
			}
		}
		return active != "" && waiting != ""
	})
	return active, waiting
}

// finish checks that each payment has arrived once, and has been told of.
func (t *pairs) finish() {
	t.quit.Store(true)
	t.payers.Wait()
	paid, got := int(t.paid.Load()), 0
	t.eventually("every outcome to be told", func() bool {
		t.mu.Lock()
		defer t.mu.Unlock()
		return len(t.posted) >= paid && len(t.streamed) >= paid
	})
	for _, receiver := range []string{"japan:1", "japan:2"} {
		t.eventually("a balance", func() bool {
			account, err := t.japan.Account(t.Context(), receiver)
			if err == nil {
				got += int(account.Available) - 1000
			}
			return err == nil
		})
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	if got != paid || len(t.posted) != paid || len(t.streamed) != paid {
		t.Errorf("%d were paid, %d arrived, %d were posted and %d were streamed", paid, got, len(t.posted), len(t.streamed))
	}
	t.check(t.Network.Err())
}

func TestEveryPaymentIsPaidOnceWhateverBefallsAPair(test *testing.T) {
	slow.Test(test)
	t := newPairs(test)
	t.eventually("a choice", func() bool { return t.japan.SetAutoAccept(t.Context(), "japan:2", false) == nil })
	t.payers.Go(func() { t.pay("kenya:5", "japan:2", client.Atomic) })
	var offers []client.Payment
	offered := func() bool { offers, _ = t.japan.OffersTo(t.Context(), "japan:2"); return len(offers) == 1 }
	t.eventually("an offer", offered)
	for _, member := range []string{"kenya/wallet", "C0", "japan/wallet"} {
		paused, _ := t.rested(member)
		t.check(t.Signal(paused, syscall.SIGSTOP))
		t.awaitPayments()
		t.check(t.Signal(paused, syscall.SIGCONT))

		killed, other := t.rested(member)
		t.Kill(killed)
		t.awaitPayments()

		t.Kill(other)
		t.check(errors.Join(os.RemoveAll(t.Path(other, local.DataFolder)), t.Start(killed), t.Start(other)))
		t.rested(member)
		t.awaitPayments()
	}
	t.eventually("the offer to be open still", offered)
	t.eventually("its acceptance", func() bool { return t.japan.Accept(t.Context(), offers[0].ID) == nil })
	t.finish()
}

func TestAWalletThatHandsOverPostsNoOutcomeTwice(test *testing.T) {
	slow.Timed(test) // A node waits only so long for its deliveries.
	t := newPairs(test)
	for range 6 {
		active, _ := t.rested("japan/wallet")
		t.Stop(active)
		t.check(t.Start(active))
		t.awaitPayments()
	}
	t.finish()
	for id, times := range t.posted {
		if times > 1 {
			t.Errorf("%s was posted %d times", id, times)
		}
	}
}

func TestTheGuidesStandbys(test *testing.T) {
	slow.Test(test)
	t := reader{newTerminal(test), map[string]int{}}
	t.follow("notary", "Start")
	t.follow("ledger", "Start")
	t.follow("ledger", "Give the wallet a standby")
	t.follow("ledger", "Start", "L=japan ASSET=JPY SCALE=0 PORT=7200")
	t.follow("connector", "Start")
	t.follow("connector", "Give it a standby")
	t.run("grep -c '^standby_claims = true' savanna/node.toml savanna.2/node.toml", "savanna/node.toml:1", "savanna.2/node.toml:1")
	t.follow("standbys", "Follow the active node")

	t.run("relay keys change savanna/node.toml >savanna.json && cp savanna/key savanna.2/key && relay directory add savanna.json")
	t.run("relay admin reload savanna/node.toml && relay admin wait savanna.2/node.toml && relay admin stop savanna/node.toml")
	urls := "http://127.0.0.1:" + t.port("7142") + ",http://127.0.0.1:" + t.port("7152")
	t.await("RELAY_TOKEN=$(cat kenya.wallet/token) relay pay kenya:ada japan:ada 15 --wallet "+urls, "Paid.")
}

func TestAStandbyWithADirectoryOfItsOwnFollowsAChangeOfKey(test *testing.T) {
	slow.Test(test)
	t := reader{newTerminal(test), map[string]int{}}
	t.follow("notary", "Start")
	t.follow("ledger", "Start")
	t.follow("ledger", "Give the wallet a standby")
	t.run(`cp directory.json kenya.wallet.2 && sed -i.bak "s/^directory = .*/directory = 'directory.json'/" kenya.wallet.2/node.toml`)
	t.run("relay keys change kenya.wallet/node.toml >entry.json && cp kenya.wallet/key kenya.wallet.2/key && relay directory add entry.json")
	t.run("relay admin reload kenya.[abc]/node.toml kenya.wallet/node.toml kenya.wallet.2/node.toml")
	t.await("relay admin stop kenya.wallet/node.toml && echo it has stopped", "it has stopped")
	t.await("RELAY_TOKEN=$(cat kenya.wallet/token) relay balance kenya:ada --wallet http://127.0.0.1:"+t.port("7152"), "kenya:ada has")
}

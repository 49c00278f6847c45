package e2e

import (
	"bytes"
	"encoding/base64"
	"errors"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"example.com/relay/client"
	"example.com/relay/internal/local"
	"example.com/relay/lab/testkit/slow"
	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

// A lonePair is a running network in which one connector, K, trades from A to B. Nobody accepts automatically.
type lonePair struct {
	terminal
	net    *local.Network
	sender *client.Client
	file   string // K's.
}

// newLonePair lets a test edit the network's files before it starts.
func newLonePair(test *testing.T, edit func(lonePair)) lonePair {
	t := lonePair{terminal: newTerminal(test)}
	t.write("network.json", drainingNetwork)
	t.run("relay init network.json --auto-accept=false")
	t.net = t.network()
	t.file = t.net.Path("K", local.ConfigFile)
	edit(t)
	t.check(t.net.Up(t.Context()))
	var err error
	t.sender, err = t.net.Client("A")
	t.check(err)
	return t
}

func setSecret(t lonePair, file, letter string) {
	t.check(os.WriteFile(t.net.Path("K", file), base64.StdEncoding.AppendEncode(nil, []byte(strings.Repeat(letter, 32))), 0o600))
}

func TestAnAtomicQuoteLeavesTimeForTheRefund(test *testing.T) {
	slow.Test(test)
	t := newLonePair(test, func(lonePair) {})
	deadline := time.Now().Add(patience)
	quote, err := t.sender.Quote(t.Context(), client.Order{Sender: "A:1", Receiver: "B:1", Amount: 100, Mode: client.Atomic, Deadline: deadline})
	t.check(err)
	if !quote.LockedUntil.After(deadline) {
		t.Errorf("the money is said to be back by %v, and no notary may abort before %v", quote.LockedUntil, deadline)
	}
}

func TestARouteThatIsOnlyAtomicIsNotSaidToLockTooLong(test *testing.T) {
	slow.Test(test)
	t := newLonePair(test, func(t lonePair) { t.rewrite(t.file, "atomic_only = false", "atomic_only = true") })
	_, err := t.sender.Quote(t.Context(), client.Order{Sender: "A:1", Receiver: "B:1", Amount: 100, Mode: client.Universal, MaxLockMS: time.Hour.Milliseconds()})
	if refusal, ok := errors.AsType[*client.Error](err); !ok || refusal.Code == string(protocol.LockTooLong) {
		t.Errorf("with the longest lock allowed, a universal quote gets %v", err)
	}
}

func TestNoQuoteIsGivenForADeadlineBeyondItsConnectorsLimit(test *testing.T) {
	slow.Test(test)
	t := newLonePair(test, func(t lonePair) { t.rewrite(t.file, "max_hold = '1h0m0s'", "max_hold = '1m'") })
	deadline := time.Now().Add(10 * time.Minute)
	quote, err := t.sender.Quote(t.Context(), client.Order{Sender: "A:1", Receiver: "B:1", Amount: 100, Deadline: deadline})
	if _, refused := errors.AsType[*client.Error](err); !refused {
		t.Errorf("K would refuse this order, and it is quoted at %d: %v", quote.Cost, err)
	}
}

func TestAFedPriceOutlastsAReloadWithANewWebhookSecret(test *testing.T) {
	slow.Medium(test)
	endpoint := httptest.NewServer(http.NotFoundHandler())
	defer endpoint.Close()
	t := newLonePair(test, func(t lonePair) {
		setSecret(t, "hook", "a")
		setSecret(t, "desk", "d")
		t.rewrite(t.file, "\n[connector]\n", "\n[webhook]\nurl = '"+endpoint.URL+"'\nsecret_file = 'hook'\n[connector]\ndesk_token_file = 'desk'\n")
	})
	t.rewrite(t.file, "\nfee = 1", "\nfed = true\nfee = 1")
	t.run("relay admin reload " + t.file)
	t.run("relay desk feed " + t.file + " A B 101/100 --for 10m")
	before := t.run("relay desk prices --json " + t.file)
	setSecret(t, "hook", "b")
	t.run("relay admin reload " + t.file)
	if after := t.run("relay desk prices --json " + t.file); after != before {
		t.Errorf("the prices were %s, and are %s", before, after)
	}
}

func TestALockLimitOfZeroIsNotTakenForTheDefault(test *testing.T) {
	slow.Medium(test)
	t := newLonePair(test, func(lonePair) {})
	url, token, err := t.net.API("A")
	t.check(err)
	const order = `{"key": "k", "sender": "A:1", "receiver": "B:1", "amount": 100, "max_cost": 101, "mode": "universal", "max_lock_ms": 0}`
	request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, url+"/v1/payments", strings.NewReader(order))
	t.check(err)
	request.Header.Set("Authorization", "Bearer "+token)
	response, err := http.DefaultClient.Do(request)
	t.check(err)
	defer response.Body.Close()
	if response.StatusCode != http.StatusBadRequest {
		t.Errorf("the least allowed is 1, and the order gets %s", response.Status)
	}
}

func TestAQuoteKeepsToTheLimitsOfAConnectorThatIsDown(test *testing.T) {
	slow.Test(test)
	t := newLonePair(test, func(t lonePair) {
		t.rewrite(t.file, "max_hold = '1h0m0s'", "max_hold = '1m'")
		t.rewrite(t.file, "\nfee = 1", "\nlargest = 500\nfee = 1")
	})
	tooLarge := client.Order{Sender: "A:1", Receiver: "B:1", Amount: 600}
	tooLong := client.Order{Sender: "A:1", Receiver: "B:1", Amount: 100, Deadline: time.Now().Add(10 * time.Minute)}
	wantRefused := func(when string, o client.Order, want protocol.Refusal) {
		quote, err := t.sender.Quote(t.Context(), o)
		if refusal, ok := errors.AsType[*client.Error](err); !ok || refusal.Code != string(want) {
			t.Errorf("%s, a quote that should be %s has the cost %d: %v", when, want, quote.Cost, err)
		}
	}
	missed := func() bool {
		info, err := t.sender.Info(t.Context())
		return err == nil && info.Unheard == 1
	}
	saved := func(name string) string {
		wallet, err := t.net.Config(name)
		t.check(err)
		return filepath.Join(wallet.Resolve(wallet.Data), "listings")
	}
	// K lists afresh whenever its delays change. If B's wallet showed a later listing than A's has, that one's limits would be unknown.
	forget := func(name string) {
		t.net.Stop(name)
		t.check(os.RemoveAll(saved(name)))
	}
	start := func(names ...string) {
		for _, name := range names {
			t.check(t.net.Start(name))
		}
		for _, name := range names {
			t.check(t.net.WaitFor(t.Context(), name))
		}
	}
	wantRefused("with K up", tooLarge, protocol.NoLiquidity)
	wantRefused("with K up", tooLong, protocol.TooMuchTime)

	// The first write may have only another wallet's word for K's prices, which lacks its largest amount.
	t.eventually("the wallet to save K's limits", func() bool {
		data, _ := os.ReadFile(saved("A/wallet"))
		return bytes.Contains(data, wire.Encode(&protocol.Limit{From: "A", To: "B", Largest: 500}))
	})
	forget("B/wallet")
	t.net.Kill("K")
	start("B/wallet")
	t.eventually("the wallet to miss K", missed)
	wantRefused("with K down", tooLarge, protocol.NoLiquidity)
	wantRefused("with K down", tooLong, protocol.TooMuchTime)

	t.net.Stop("A/wallet")
	forget("B/wallet")
	start("A/wallet", "B/wallet")
	tooLarge.Mode, tooLong.Mode = client.Universal, client.Universal
	wantRefused("after the wallet's restart", tooLarge, protocol.NoLiquidity)
	wantRefused("after the wallet's restart", tooLong, protocol.TooMuchTime)

	forget("A/wallet")
	start("A/wallet")
	wantRefused("with only another wallet's word for K's prices", tooLarge, protocol.Unavailable)
	wantRefused("with only another wallet's word for K's prices", tooLong, protocol.Unavailable)
}

func TestAFedPriceIsNotQuotedAfterItsEndThoughItsConnectorHasHung(test *testing.T) {
	slow.Test(test)
	t := newLonePair(test, func(t lonePair) {
		setSecret(t, "desk", "d")
		t.rewrite(t.file, "\n[connector]\n", "\n[connector]\ndesk_token_file = 'desk'\n")
	})
	t.rewrite(t.file, "\nfee = 1", "\nfed = true\nfee = 1")
	t.run("relay admin reload " + t.file)
	order := client.Order{Sender: "A:1", Receiver: "B:1", Amount: 100}
	t.eventually("a quote at the fed price", func() bool {
		t.run("relay desk feed " + t.file + " A B 102/100 --for 2s")
		quote, err := t.sender.Quote(t.Context(), order)
		return err == nil && quote.Cost == 103
	})
	t.check(t.net.Signal("K", syscall.SIGSTOP))
	t.eventually("the price to end", func() bool {
		_, err := t.sender.Quote(t.Context(), order)
		refusal, refused := errors.AsType[*client.Error](err)
		return refused && refusal.Code == string(protocol.NoRoute)
	})
	t.check(t.net.Signal("K", syscall.SIGCONT))
}

package openpayments_test

import (
	"context"
	"crypto/ed25519"
	"encoding/base64"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"example.com/relay/internal/node"
	"example.com/relay/internal/wallet/api"
	"example.com/relay/lab/testkit/slow"
)

// One stranger, with no account and one address, asks for grants that need no consent. The wallet's disk takes 10 ms to sync.
func TestAStrangersGrantsDoNotStopOthersPayments(t *testing.T) {
	slow.Timed(t)
	c := newApp(t)
	c.Stop("A/wallet")
	wallet := c.Nodes["A/wallet"]
	slow := errorfs.Wrap(wallet.Disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileSync || op.Kind == errorfs.OpFileSyncData {
			time.Sleep(10 * time.Millisecond)
		}
		return nil
	}))
	var running sync.WaitGroup
	ctx, stop := context.WithCancel(context.Background())
	defer running.Wait()
	defer stop()
	running.Go(func() { _ = api.Run(ctx, wallet.Config, node.World{Disk: vfs.FS(slow), Now: node.Real().Now}) })
	c.Ready()

	grant, quotes := c.spender(nil), []answer{c.quoteFor(100), c.quoteFor(100)}
	timed := func(quote answer) (answer, time.Duration) {
		began := time.Now()
		return c.pay(grant, quote), time.Since(began)
	}
	first, quiet := timed(quotes[0])
	c.outcome(grant, first).want(200, "failed=false") // The control.

	// One signed request can be sent again and again, and makes a new grant each time.
	public, private, _ := ed25519.GenerateKey(nil)
	stranger, signed := c, new(http.Request)
	stranger.key, stranger.tamper = private, func(r *http.Request) { signed = r }
	jwk := object{"kty": "OKP", "crv": "Ed25519", "kid": "k", "x": base64.RawURLEncoding.EncodeToString(public)}
	stranger.ask(c.a, object{"type": "quote", "actions": []string{"create"}}, object{"client": object{"jwk": jwk}}).want(200)
	elsewhere := &net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 0, 0, 2)}}
	if probe, err := elsewhere.Dial("tcp", strings.TrimPrefix(strings.TrimSuffix(c.a, "/op"), "http://")); err != nil {
		t.Skip("this machine has no second loopback address: ", err)
	} else {
		probe.Close()
	}
	transport := &http.Transport{DialContext: elsewhere.DialContext, MaxIdleConnsPerHost: 128}
	defer transport.CloseIdleConnections()
	for range 128 {
		running.Go(func() {
			for end := time.Now().Add(time.Minute); ctx.Err() == nil && time.Now().Before(end); {
				again := signed.Clone(ctx)
				again.Body, _ = signed.GetBody()
				if response, err := transport.RoundTrip(again); err == nil {
					_, _ = io.Copy(io.Discard, response.Body)
					response.Body.Close()
				}
			}
		})
	}
	time.Sleep(2 * time.Second)

	var tries []string
	for range 3 {
		payment, took := timed(quotes[1])
		if payment.status == 201 && took < 2*time.Second {
			t.Logf("it took %v, and %v with no stranger", took, quiet)
			return
		}
		tries = append(tries, fmt.Sprintf("%d %s after %.1f s", payment.status, payment.at("error.code"), took.Seconds()))
	}
	t.Errorf("a payment took %v to make. While one stranger keeps asking for grants, it gets: %s", quiet.Round(time.Millisecond), strings.Join(tries, "; "))
}

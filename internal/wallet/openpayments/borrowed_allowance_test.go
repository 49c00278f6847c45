package openpayments_test

import (
	"bytes"
	"context"
	"fmt"
	"net"
	"net/http"
	"sync"
	"testing"
	"time"

	"example.com/relay/lab/testkit/slow"
)

// Three strangers at A, with no account and no key, each within its 500 calls a second, say that their keys are at B.
func TestStrangersCannotSpendAWalletsAllowanceAtAnother(t *testing.T) {
	slow.Timed(t)
	c := newApp(t)
	grant := c.spender(nil) // This application's keys are at B too.
	from := func(last byte) *net.Dialer {
		return &net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 0, 0, last)}}
	}
	var honest, junk *http.Request
	tapped := c
	tapped.tamper = func(r *http.Request) { honest = r }
	tapped.spent(grant).want(200)
	tapped.address, tapped.tamper = c.b+"/accounts/9", func(r *http.Request) { junk = r }
	tapped.ask(c.a, object{"type": "quote", "actions": []string{"create"}}, nil).want(401)
	if probe, err := from(9).Dial("tcp", junk.URL.Host); err != nil {
		t.Skip("this machine has no second loopback address: ", err)
	} else {
		probe.Close()
	}

	transport := &http.Transport{DialContext: from(9).DialContext}
	defer transport.CloseIdleConnections()
	failures := func() (failed []string) {
		for range 12 {
			began := time.Now()
			response, err := transport.RoundTrip(honest.Clone(t.Context()))
			c.Check(err)
			if response.Body.Close(); response.StatusCode != 200 {
				failed = append(failed, fmt.Sprintf("%d after %.1f s", response.StatusCode, time.Since(began).Seconds()))
			}
		}
		return failed
	}
	if failed := failures(); len(failed) > 0 {
		t.Fatal("the control: ", failed)
	}

	var request bytes.Buffer
	junk.Body, _ = junk.GetBody()
	c.Check(junk.Write(&request))
	ctx, stop := context.WithTimeout(t.Context(), 40*time.Second)
	var strangers sync.WaitGroup
	defer strangers.Wait()
	defer stop()
	for i := range byte(3 * 25) {
		strangers.Go(func() {
			for ctx.Err() == nil {
				conn, err := from(2+i%3).Dial("tcp", junk.URL.Host)
				if err != nil {
					return
				}
				_, _ = conn.Write(request.Bytes())
				time.Sleep(55 * time.Millisecond) // They do not wait for the answer.
				_ = conn.(*net.TCPConn).SetLinger(0)
				conn.Close()
			}
		})
	}
	time.Sleep(4 * time.Second)
	if failed := failures(); len(failed) > 0 {
		t.Errorf("%d of an honest client's 12 calls, from an address of its own, failed: %q", len(failed), failed)
	}
}

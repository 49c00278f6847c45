package attacks_test

import (
	"context"
	"net"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"example.com/relay/lab/bugs"
	"example.com/relay/lab/testkit/slow"
)

// A stranger at one address opens some 6,000 connections a second, and says nothing on them.
// The wallet's customers make a new connection for each call, as most phones do.
func TestAStrangersNewConnectionsDelayNobodyElses(t *testing.T) {
	slow.Timed(t)
	floodWithConnections(t, map[string]int{"control": 0, "attack": 10})
}

// The same with ten times as many dialers, which need cores of their own.
func TestTensOfThousandsOfNewConnectionsDelayNobodyElses(t *testing.T) {
	bugs.Open(t, 413, bugs.Sometimes)
	slow.Timed(t)
	floodWithConnections(t, map[string]int{"attack": 100})
}

func floodWithConnections(t *testing.T, forms map[string]int) {
	n := start(t, spec)
	must(0, must(n.Client("B")).SetAutoAccept(t.Context(), "B:2", true))
	url, _, _ := n.API("A")
	for name, dialers := range forms {
		t.Run(name, func(t *testing.T) {
			ctx, stop := context.WithTimeout(t.Context(), siegeTime)
			var s siege
			defer s.work.Wait()
			defer stop()
			others := newBystanders(t, n)
			others.sender.HTTP = &http.Client{Transport: &http.Transport{DisableKeepAlives: true}}
			dialer := net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 0, 0, 2)}, Timeout: 10 * time.Millisecond}
			var opened atomic.Int64
			s.repeat(ctx, dialers, func() {
				if conn, err := dialer.DialContext(ctx, "tcp", strings.TrimPrefix(url, "http://")); err == nil {
					_ = conn.(*net.TCPConn).SetLinger(0) // So that it has its port back at once.
					conn.Close()
					opened.Add(1)
				}
				time.Sleep(time.Millisecond)
			})
			others.payUntil(ctx)
			t.Logf("the stranger opened %d connections", opened.Load())
		})
	}
}

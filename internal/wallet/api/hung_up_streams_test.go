package api_test

import (
	"bufio"
	"bytes"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"example.com/relay/client"
	"example.com/relay/internal/local"
	"example.com/relay/lab/testkit/pocket"
	"example.com/relay/lab/testkit/slow"
)

// The customer closes only its own half of each connection, so it can still count what the wallet does for it.
func TestHangingUpGetsNoEventsThatAreNotPaidFor(t *testing.T) {
	slow.Medium(t)
	const streams, saved, perSecond = 60, 20_000, 10_000 // A token's allowance, in events.
	n := pocket.New(t, local.Options{})
	url, _, _ := n.Local.API("A")
	token, err := n.Wallet("A").Token(t.Context(), "A:1")
	n.Check(err)
	bodies := map[*net.TCPConn]io.Reader{}
	for range streams {
		conn, err := net.Dial("tcp", strings.TrimPrefix(url, "http://"))
		n.Check(err)
		defer conn.Close()
		fmt.Fprintf(conn, "GET /v1/events HTTP/1.1\r\nHost: wallet\r\nAuthorization: Bearer %s\r\n\r\n", token)
		response, err := http.ReadResponse(bufio.NewReader(conn), nil)
		n.Check(err)
		bodies[conn.(*net.TCPConn)] = response.Body
	}

	began := time.Now()
	for round := range 3 {
		var batch client.Batch
		for i := range client.MaxBatch {
			batch.Orders = append(batch.Orders, client.Order{Key: fmt.Sprint(round, "-", i), Sender: "A:1", Receiver: "A:nobody", Amount: 1, MaxCost: 1})
		}
		_, err = n.Wallet("A").Batch(t.Context(), batch)
		n.Check(err)
	}
	for conn := range bodies {
		n.Check(conn.CloseWrite())
	}
	events := 0
	for _, body := range bodies {
		text, _ := io.ReadAll(body) // It may be cut short.
		events += bytes.Count(text, []byte("\ndata: "))
	}
	if paid := saved + int(perSecond*time.Since(began).Seconds()); events > paid {
		t.Errorf("the wallet wrote %d events, and the token can have paid for %d", events, paid)
	}
}

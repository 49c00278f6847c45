package api

import (
	"cmp"
	"fmt"
	"io"
	"net"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"example.com/relay/client"
	"example.com/relay/internal/node"
)

func TestAStreamBeatsWhileItCatchesUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		follower := httptest.NewRecorder()
		out := &stream{to: follower}
		out.beatWhile(time.Tick(client.Heartbeat), func() { time.Sleep(5*client.Heartbeat + time.Millisecond) })
		if beats := strings.Count(follower.Body.String(), ":\n\n"); beats != 5 {
			t.Fatalf("the follower got %d heartbeats in five seconds", beats)
		}
	})
}

// pipes is a listener whose connections a test makes by hand.
type pipes struct {
	net.Listener
	next chan net.Conn
}

func (p pipes) Accept() (net.Conn, error) {
	if conn, ok := <-p.next; ok {
		return conn, nil
	}
	return nil, net.ErrClosed
}

func (p pipes) Close() error { close(p.next); return nil }

func TestARequestIsTimedAndItsAnswerIsNot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := &server{tokens: tokens{[]byte("secret")}, usage: newUsage(), conns: newConns(maxConns)}
		web := s.webServer(s.serve(func(r *request) (any, error) {
			_, err := r.order(0)
			node.Sleep(r.Context(), time.Hour)
			return "an hour later", cmp.Or(err, r.Context().Err())
		}))
		listener := pipes{next: make(chan net.Conn)}
		go web.Serve(t.Context(), listener)
		post := func(token, body string) string {
			ours, theirs := net.Pipe()
			defer ours.Close()
			listener.next <- theirs
			fmt.Fprintf(ours, "POST / HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer %s\r\nContent-Length: 2\r\n\r\n%s", token, body)
			ours.SetDeadline(time.Now().Add(2 * time.Hour))
			answer, err := io.ReadAll(ours)
			if err != nil {
				t.Errorf("with the token %q and the body %q, the connection was held: %v", token, body, err)
			}
			return string(answer)
		}
		post("none", "")
		if answer := post("secret", "{"); answer != "" {
			t.Errorf("half an order was answered: %s", answer)
		}
		if answer := post("secret", "{}"); !strings.Contains(answer, "an hour later") {
			t.Errorf("a long wait ended with %q", answer)
		}
	})
}

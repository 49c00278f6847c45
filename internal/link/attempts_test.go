package link

import (
	"syscall"
	"testing"
	"time"

	"example.com/relay/lab/testkit/slow"
	"example.com/relay/protocol"
)

// Each attempt is answered only after its dial has given up, as behind a queue that dials have made.
func TestALinkIsMadeThoughEveryAnswerIsLaterThanADialWaits(t *testing.T) {
	slow.Test(t)
	d := directory(t)
	server, client := start(t, "server", d, true), start(t, "client", d, false)
	client.Socket = func(string, syscall.RawConn) { time.Sleep(dialTimeout + dialTimeout/4) }
	hello := &protocol.Leading{Term: 1}
	client.send("server", hello)
	client.expect("server", Down{})
	client.send("server", hello)
	for patience := time.After(time.Minute); ; {
		select {
		case event := <-client.Events():
			client.Handle(event, func(string, any) { client.send("server", hello) })
		case event := <-server.Events():
			server.Handle(event, func(string, any) {})
			server.expect("client", hello)
			return
		case <-patience:
			t.Fatal("no dial has got through")
		}
	}
}

package link

import (
	"testing"

	"example.com/relay/protocol"
)

func TestALinkEndsWhenItsLastWatcherAsks(t *testing.T) {
	d := directory(t)
	server, client := start(t, "server", d, true), start(t, "client", d, false)
	for _, m := range []*protocol.Unwatch{{}, {HangUp: true}} {
		client.send("server", m)
		server.expect("client", m)
	}
	server.expect("client", Down{})
	client.expect("server", Down{})
}

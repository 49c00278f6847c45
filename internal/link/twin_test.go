package link

import (
	"testing"

	"example.com/relay/protocol"
)

func TestAProcessThatThawsDoesNotTakeItsSuccessorsLink(t *testing.T) {
	d := directory(t)
	server := start(t, "server", d, true)
	call := func(started protocol.Instant) *end {
		e := start(t, "client", d, false)
		if err := e.SetStart(key("client"), started); err != nil {
			t.Fatal(err)
		}
		e.send("server", &protocol.Leading{Term: uint64(started)})
		return e
	}
	old := call(5)
	server.expect("client", &protocol.Leading{Term: 5})
	successor := call(9)
	server.expect("client", Down{}, &protocol.Leading{Term: 9})
	old.expect("server", Down{})
	old.send("server", &protocol.Leading{Term: 5})
	for arrived := false; !arrived; {
		e := <-server.Events()
		arrived = e.accepted != nil
		server.Handle(e, func(_ string, m any) { t.Fatalf("the server hears %T", m) })
	}
	successor.send("server", &protocol.Leading{Term: 10})
	server.expect("client", &protocol.Leading{Term: 10})

	call(2) // A new process, on a machine whose clock is behind.
	server.expect("client", Down{}, &protocol.Leading{Term: 2})
}

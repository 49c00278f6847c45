package link

import (
	"testing"
	"time"

	"example.com/relay/internal/config"
	"example.com/relay/lab/testkit/loopback"
	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

// linkedToAReplica returns a replica and a connector whose first connection is up.
func linkedToAReplica(t *testing.T) (server, client *end) {
	d := &config.Directory{Format: config.Format, Ledgers: []config.Ledger{{ID: "L"}}, Members: []config.Member{
		{Name: "server", Role: config.Replica, Ledger: "L", Key: key("server").Public(), Address: loopback.Address(t)},
		{Name: "client", Role: config.Connector, Key: key("client").Public()},
	}}
	if err := d.Index(); err != nil {
		t.Fatal(err)
	}
	server, client = start(t, "server", d, true), start(t, "client", d, false)
	client.urgent = client.events // Where expect looks.
	client.send("server", &protocol.Hello{})
	server.expect("client", &protocol.Hello{})
	return server, client
}

// expectAhead leaves all that comes by the first connection unhandled, as a flooded replica would.
func (e *end) expectAhead(want wire.Value) {
	e.t.Helper()
	for len(e.inbox) == 0 {
		select {
		case event := <-e.Events():
			if event.Ahead() {
				e.Handle(event, func(_ string, m any) { e.inbox = append(e.inbox, m) })
			}
		case <-time.After(time.Minute):
			e.t.Fatal("nothing came by the second connection")
		}
	}
	e.expect("client", Ahead{want})
}

func (e *end) sendAhead(m wire.Value) {
	e.SendAhead("server", m)
	e.Flush()
}

func TestAMessageOvertakesAConnectionThatIsNotRead(t *testing.T) {
	server, client := linkedToAReplica(t)
	for range 1000 {
		client.send("server", &protocol.Void{Note: make([]byte, 1000)})
	}
	for term := range uint64(2) { // While the second connection is being made, and after.
		client.sendAhead(&protocol.Leading{Term: term})
		server.expectAhead(&protocol.Leading{Term: term})
	}
}

func TestAMessageGoesByTheFirstConnectionIfASecondCannotBeMade(t *testing.T) {
	server, client := linkedToAReplica(t)
	server.StopListening()
	client.sendAhead(&protocol.Leading{Term: 1})
	server.expect("client", &protocol.Leading{Term: 1})
	client.Handle(<-client.Events(), func(_ string, m any) { t.Errorf("the failed dial brought %v", m) })
	server.send("client", &protocol.Hello{})
	client.expect("server", &protocol.Hello{})
}

func TestTheEndOfASecondConnectionEndsTheLink(t *testing.T) {
	server, client := linkedToAReplica(t)
	client.sendAhead(&protocol.Hello{})
	server.expectAhead(&protocol.Hello{})
	server.peer("client").endSecond()
	client.expect("server", Down{})
	if client.peer("server").second != nil {
		t.Error("it would be used again")
	}
}

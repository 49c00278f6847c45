package ledgerclient

import (
	"slices"
	"testing"

	"example.com/relay/internal/config"
	"example.com/relay/internal/node"
	"example.com/relay/protocol"
)

// A ledger that is restored from a backup goes back to an earlier term.
func TestALowerTermIsFollowedOnlyOnceTheLeaderIsGone(t *testing.T) {
	var out node.Outbox
	c := New(&config.Ledger{Replicas: []string{"L/0", "L/1"}}, &out)
	c.Step(1, "L/0", &protocol.Leading{Term: 7})
	if c.Step(1, "L/1", &protocol.Leading{Term: 2}); c.Leader() != "L/0" {
		t.Fatal("it left its leader for one of an earlier term")
	}
	out.Take()
	c.Step(1, "L/0", node.Down{})
	for _, e := range out.Take().Send {
		if _, hello := e.Message.(*protocol.Hello); hello && e.To == "L/1" {
			c.Step(1, "L/1", &protocol.Leading{Term: 2})
		}
	}
	if c.Leader() != "L/1" {
		t.Fatalf("it follows %q", c.Leader())
	}
	if c.Step(1, "L/0", &protocol.Leading{Term: 7}); c.Leader() != "L/0" {
		t.Error("it stays with a leader that was deposed")
	}
}

func TestACharterIsSentAgainToALedgerThatHasLostIt(t *testing.T) {
	var out node.Outbox
	c := New(&config.Ledger{Replicas: []string{"L/0"}}, &out)
	c.Watch(protocol.Watch{}, func(*protocol.Changes) {})
	charter := &protocol.Charter{Until: 100}
	p := &protocol.Prepare{Terms: protocol.Terms{Mode: protocol.Atomic, Committee: charter.Committee.ID(), Deadline: 50}}
	for i, has := range [][]protocol.Charter{{*charter}, {*charter}, nil} {
		c.Step(1, "L/0", node.Down{})
		c.Step(1, "L/0", &protocol.Leading{Term: 1})
		c.Step(1, "L/0", &protocol.Changes{Stream: c.watch.Stream, Live: true, Charters: has})
		c.Prepare(1, p, 0, charter, nil)
		c.Ready(1)
		sent := slices.ContainsFunc(out.Take().Send, func(e node.Envelope) bool {
			r, ok := e.Message.(*protocol.Request)
			return ok && r.Body == charter
		})
		if sent != (has == nil) {
			t.Errorf("leader %d has %d charters, and is sent it: %v", i, len(has), sent)
		}
	}
}

func TestAPrepareThatARestoreOvertookBringsItsCharterAgain(t *testing.T) {
	var out node.Outbox
	c := New(&config.Ledger{Replicas: []string{"L/0"}}, &out)
	c.Watch(protocol.Watch{}, func(*protocol.Changes) {})
	charter := &protocol.Charter{Until: 100}
	c.Step(1, "L/0", &protocol.Leading{Term: 1})
	c.Step(1, "L/0", &protocol.Changes{Stream: c.watch.Stream, Live: true, Charters: []protocol.Charter{*charter}})
	var answers []protocol.Refusal
	p := &protocol.Prepare{Terms: protocol.Terms{Mode: protocol.Atomic, Committee: charter.Committee.ID(), Deadline: 50}}
	c.Prepare(1, p, 0, charter, func(r *protocol.Reply) { answers = append(answers, r.Refusal) })
	c.Step(1, "L/0", node.Down{})
	c.Step(1, "L/0", &protocol.Leading{Term: 1})
	out.Take()
	refusal := protocol.NoCharter
	for range 3 {
		c.Ready(1)
		for _, e := range slices.Clone(out.Take().Send) {
			if r, ok := e.Message.(*protocol.Request); ok {
				if r.Body == charter {
					refusal = protocol.OK
				}
				c.Step(1, "L/0", &protocol.Reply{Tag: r.Tag, Refusal: refusal})
			}
		}
	}
	if !slices.Equal(answers, []protocol.Refusal{protocol.OK}) {
		t.Errorf("it is answered %v", answers)
	}
}

// The ledger waits for its connectors, they wait for its wallet, and that answers them once it has a term and has written a row.
func TestCommandsThatAShutLedgerRefusesDoNotHoldUpAWalletsRows(t *testing.T) {
	var out node.Outbox
	c := New(&config.Ledger{Replicas: []string{"L/0"}}, &out)
	c.Step(1, "L/0", &protocol.Leading{Term: 1})
	for range 10_000 {
		c.Do(1, &protocol.Void{}, nil)
		c.Do(1, &protocol.Receive{}, nil)
	}
	answered := 0
	c.Do(1, &protocol.Lead{}, func(*protocol.Reply) { answered++ })
	c.Do(1, &protocol.Write{}, func(*protocol.Reply) { answered++ })
	for now := protocol.Instant(1); now < protocol.Instant(1).Add(5*busyPause); now = now.Add(busyPause) {
		c.Ready(now)
		for _, e := range out.Take().Send {
			if r, ok := e.Message.(*protocol.Request); ok && protocol.Fenced(r.Body) {
				c.Step(now, "L/0", &protocol.Reply{Tag: r.Tag, Refusal: protocol.Busy})
			} else if ok {
				c.Step(now, "L/0", &protocol.Reply{Tag: r.Tag})
			}
		}
	}
	if answered != 2 {
		t.Errorf("%d of the two have been answered", answered)
	}
}

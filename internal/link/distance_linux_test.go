package link

import (
	"bytes"
	"testing"
	"time"

	"example.com/relay/lab/testkit/slow"
	"example.com/relay/protocol"
)

func TestADelayHoldsBackEachMessageAndTheEndInOrder(t *testing.T) {
	const far = 50 * time.Millisecond
	d := directory(t)
	server, client := start(t, "server", d, false), start(t, "client", d, false)
	server.Delay = func(string) func(int) time.Duration {
		return func(int) time.Duration { return far }
	}
	if err := server.Listen(d.Member("server").Address); err != nil {
		t.Fatal(err)
	}
	takes := func(act func(), want ...any) {
		t.Helper()
		began := time.Now()
		act()
		if server.expect("client", want...); time.Since(began) < far {
			t.Errorf("it took only %v", time.Since(began))
		}
	}
	for _, size := range []int{1, readSize, 1 << 20, 2} {
		m := &protocol.Void{Note: bytes.Repeat([]byte{7}, size)}
		takes(func() { client.send("server", m, &protocol.Hello{}) }, m, &protocol.Hello{})
	}
	takes(func() { client.drop(client.peer("server"), func(string, any) {}) }, Down{})
}

func TestAnEchoIsTimedWithoutWhatItWaitsForInEitherNode(t *testing.T) {
	slow.Medium(t)
	const far, wait = 40 * time.Millisecond, 400 * time.Millisecond
	d := directory(t)
	server, client := start(t, "server", d, false), start(t, "client", d, false)
	server.Delay = func(string) func(int) time.Duration {
		return func(int) time.Duration { return far }
	}
	if err := server.Listen(d.Member("server").Address); err != nil {
		t.Fatal(err)
	}
	client.send("server", &protocol.Hello{})
	server.expect("client", &protocol.Hello{})
	server.SetHelp(NoHelp) // Nobody now reads their sockets until they are told to.
	client.SetHelp(NoHelp)
	// The echo lies unread all that time, while later writes come in behind it.
	pass := func(from, to *end, name string, m *protocol.Echo) (got *protocol.Echo) {
		from.send(name, m)
		time.Sleep(wait / 2)
		from.send(name, &protocol.Hello{})
		for time.Sleep(wait / 2); got == nil; time.Sleep(time.Millisecond) {
			to.Gather(time.Now(), func(e Event) {
				to.Handle(e, func(_ string, m any) {
					if echo, ok := m.(*protocol.Echo); ok {
						got = echo
					}
				})
			})
		}
		return got
	}
	asked := pass(client, server, "server", &protocol.Echo{Number: 1})
	answer := pass(server, client, "client", &protocol.Echo{Number: 1, Answer: true, Way: asked.Way, Links: asked.Links})
	if answer.Links != 2 || answer.Way < far || answer.Way >= far+wait/2 {
		t.Errorf("%d links timed it at %v", answer.Links, answer.Way)
	}
}

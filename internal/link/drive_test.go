package link

import (
	"bytes"
	"math/rand/v2"
	"net"
	"runtime"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

// drive runs a mesh as a shell does, until done. Its waits have no alarm but that of the test, so a lost wake-up fails.
func (e *end) drive(each func([]Event), done func() bool) {
	for end := time.Now().Add(time.Minute); !done(); {
		if e.Wait(time.Now(), end); time.Now().After(end) {
			e.t.Error("it is still waiting")
			return
		}
		var events []Event
		e.Gather(time.Now(), func(event Event) { events = append(events, event) })
		each(events)
	}
}

// The server returns each message. Both ends keep changing who reads and writes, and take batches a part at a time.
func TestMessagesKeepTheirOrderWhoeverReadsAndWrites(t *testing.T) {
	const count = 1500
	note := func(i int) []byte { return bytes.Repeat([]byte{byte(i)}, 1+i%97+i%50/49*i*200) }
	for _, streamed := range []bool{false, true} {
		d := directory(t)
		server, client := start(t, "server", d, false), start(t, "client", d, false)
		if streamed {
			server.Tap = func(_ string, c net.Conn) net.Conn { return c }
			client.Tap = server.Tap
		}
		if err := server.Listen(d.Member("server").Address); err != nil {
			t.Fatal(err)
		}
		run := func(e *end, seed uint64, hear func(wire.Value)) {
			random, got := rand.New(rand.NewPCG(seed, 0)), 0
			deliver := func(_ string, input any) {
				m, ok := input.(*protocol.Void)
				if !ok || !bytes.Equal(m.Note, note(got)) {
					t.Errorf("streamed %v: input %d is wrong", streamed, got)
					return
				}
				got++
				hear(m)
			}
			e.drive(func(events []Event) {
				for _, event := range events {
					for first := true; first || event.Len() > 0; first = false {
						event = e.HandleWhile(event, deliver, func(wire.Value) bool { return random.IntN(4) > 0 })
						e.SetHelp(Help(random.IntN(3)))
						e.Flush()
					}
				}
			}, func() bool { return got == count || t.Failed() })
		}
		served := make(chan struct{})
		go func() {
			defer close(served)
			run(server, 1, func(m wire.Value) { server.Send("client", m) })
			server.SetHelp(HelpReading) // For what its socket has yet to take.
		}()
		for i := range count {
			client.Send("server", &protocol.Void{Note: note(i)})
		}
		client.Flush()
		run(client, 2, func(wire.Value) {})
		<-served
	}
}

func TestNoWakeIsLost(t *testing.T) {
	const count = 5000
	e := start(t, "client", directory(t), false)
	var asked atomic.Int32
	seen, heard := int32(0), make(chan struct{}, 1)
	go func() {
		for range count {
			asked.Add(1)
			e.Wake()
			<-heard
		}
	}()
	e.drive(func([]Event) {
		if asked.Load() > seen {
			seen++
			heard <- struct{}{}
			e.SetHelp(Help(seen / 7 % 2))
		}
	}, func() bool { return seen == count })
}

func TestAnIdleLinkHasNoGoroutineAndNoBuffer(t *testing.T) {
	if !canPoll {
		t.Skip("this system streams its links")
	}
	d := directory(t)
	server, client := start(t, "server", d, true), start(t, "client", d, false)
	large := &protocol.Void{Note: make([]byte, 1<<20)}
	client.send("server", large)
	server.expect("client", large)
	server.SetHelp(NoHelp)
	in, out := server.peers["client"].conns[0], client.peers["server"].conns[0]
	out.mu.Lock()
	defer out.mu.Unlock()
	out.carrier.mu.Lock()
	defer out.carrier.mu.Unlock()
	if in.partial != nil || out.carrier.out != nil || client.peers["server"].batch != nil {
		t.Error("it has kept a buffer")
	}
	stacks := make([]byte, 1<<22)
	for began := time.Now(); strings.Contains(string(stacks[:runtime.Stack(stacks, true)]), "(*conn).stream"); time.Sleep(time.Millisecond) {
		if time.Since(began) > time.Minute {
			t.Fatal("a goroutine reads it")
		}
	}
}

func TestAPeerThatReadsOnlyATrickleIsStuck(t *testing.T) {
	for perSecond, want := range map[uint64]bool{0: true, 10: true, 100: false} {
		var b backlog
		stuck, start := false, time.Now()
		for second := range uint64(100) { // There are always 1,000 bytes more to send.
			stuck = stuck || b.stuck(start.Add(time.Duration(second)*time.Second), second*perSecond, second*perSecond+1000)
		}
		if stuck != want {
			t.Errorf("at %d bytes a second, stuck is %v", perSecond, stuck)
		}
	}
}

func TestALinkThatHasEndedIsNotUpThoughItsOwnerIsTooBusyToRead(t *testing.T) {
	d := directory(t)
	server, client := start(t, "server", d, true), start(t, "client", d, false)
	client.send("server", &protocol.Hello{})
	server.expect("client", &protocol.Hello{})
	if client.SetHelp(NoHelp); !client.Linked(key("server").Public()) {
		t.Fatal("an open link is not up")
	}
	server.stop()
	for began := time.Now(); client.Linked(key("server").Public()); time.Sleep(time.Millisecond) {
		if time.Since(began) > time.Minute {
			t.Fatal("it is still up")
		}
	}
}

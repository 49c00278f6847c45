package link

import (
	"context"
	"crypto/tls"
	"io"
	"net"
	"net/netip"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"example.com/relay/internal/config"
	"example.com/relay/lab/faults/drop"
	"example.com/relay/lab/testkit/slow"
	"example.com/relay/protocol"
)

// A move is a client that knows a server by its host name, and some machines with the server's port.
type move struct {
	t           *testing.T
	directory   *config.Directory
	port        string
	old, client *end
	listeners   []net.Listener
	linked      atomic.Bool
	looks       atomic.Int32 // Since the link was made.
}

// newMove links the client to a server at 127.0.0.1. After that, the name leads where each look says.
func newMove(t *testing.T, look func(n int32) []string) *move {
	t.Parallel()
	m := &move{t: t, directory: directory(t)}
	_, m.port, _ = net.SplitHostPort(m.directory.Member("server").Address)
	m.directory.Member("server").Address = "localhost:" + m.port
	m.old, m.client = m.serve("server", "127.0.0.1"), start(t, "client", m.directory, false)
	m.client.lookUp = func(context.Context, string, string) (found []netip.Addr, err error) {
		hosts := []string{"127.0.0.1"}
		if m.linked.Load() {
			hosts = look(m.looks.Add(1))
		}
		if hosts == nil {
			return nil, io.EOF
		}
		for _, host := range hosts {
			found = append(found, netip.MustParseAddr(host))
		}
		return found, nil
	}
	m.client.send("server", &protocol.Hello{})
	m.old.expect("client", &protocol.Hello{})
	m.linked.Store(true)
	return m
}

func (m *move) listen(host string) net.Listener {
	listener, err := net.Listen("tcp", net.JoinHostPort(host, m.port))
	if err != nil {
		m.t.Skip("this machine lacks a loopback address: ", err)
	}
	m.t.Cleanup(func() { listener.Close() })
	m.listeners = append(m.listeners, listener)
	return listener
}

func (m *move) serve(name, host string) *end {
	e := start(m.t, name, m.directory, false)
	go e.listen(m.listen(host))
	return e
}

// askUntil keeps the client writing to the old server, which does not answer. It reports whether the link still stands.
func (m *move) askUntil(done func() bool) bool {
	for began := time.Now(); m.client.Linked(key("server").Public()); time.Sleep(lookEvery / 5) {
		if done() || time.Since(began) > 20*time.Second {
			return true
		}
		m.client.send("server", &protocol.Hello{})
	}
	return false
}

// wantFollowed expects the link to end, and the next to be with the successor.
func (m *move) wantFollowed(successor *end) {
	if m.askUntil(func() bool { return false }) {
		m.t.Fatal("the link stands")
	}
	m.client.expect("server", Down{})
	m.client.send("server", &protocol.Leading{Term: 2})
	successor.expect("client", &protocol.Leading{Term: 2})
}

func TestALinkToASilentPeerEndsOnceItsNameLeadsElsewhere(t *testing.T) {
	slow.Test(t)
	// The name is as before, cannot be looked up, leads to nothing, and at last leads to the successor.
	m := newMove(t, func(n int32) []string {
		return [][]string{{"::ffff:127.0.0.1"}, nil, {"127.0.0.3"}, {"127.0.0.2"}}[min(n, 4)-1]
	})
	m.wantFollowed(m.serve("server", "127.0.0.2"))
	if n := m.looks.Load(); n < 5 { // The last is the new dial's.
		t.Errorf("it ended after %d looks", n-1)
	}
}

func TestAnotherProgramOnThePortIsNotTakenForTheSuccessor(t *testing.T) {
	slow.Test(t)
	for name, answer := range map[string]func(*move, net.Conn){
		"one that hangs up": func(*move, net.Conn) {},
		"another member": func(m *move, c net.Conn) {
			own, _ := newCredentials(key("notary"), m.directory)
			_ = tls.Server(c, own.Config).Handshake()
		},
		"one with a copy of the certificate": func(m *move, c net.Conn) {
			own, _ := newCredentials(key("stranger"), m.directory)
			own.Certificates[0].Certificate = m.old.own.Load().Certificates[0].Certificate
			_ = tls.Server(c, own.Config).Handshake()
		},
		"the same, which does not ask who calls": func(m *move, c net.Conn) {
			own, _ := newCredentials(key("stranger"), m.directory)
			own.Certificates[0].Certificate = m.old.own.Load().Certificates[0].Certificate
			_ = tls.Server(c, &tls.Config{Certificates: own.Certificates, NextProtos: own.NextProtos}).Handshake()
		},
	} {
		t.Run(name, func(t *testing.T) {
			m := newMove(t, func(int32) []string { return []string{"127.0.0.2"} })
			var calls atomic.Int32
			listener := m.listen("127.0.0.2")
			go func() {
				for c, err := listener.Accept(); err == nil; c, err = listener.Accept() {
					answer(m, c)
					c.Close()
					calls.Add(1)
				}
			}()
			if !m.askUntil(func() bool { return calls.Load() > 1 }) {
				t.Error("the link has ended, and no other can be made")
			}
		})
	}
}

func TestAnAddressThatNeverAnswersDoesNotHideTheSuccessorsOwn(t *testing.T) {
	slow.Test(t)
	both := func(int32) []string { return []string{"127.0.0.3", "127.0.0.2"} }
	t.Run("it drops packets", func(t *testing.T) {
		if !drop.Possible {
			t.Skip("packets cannot be dropped here")
		}
		m := newMove(t, both)
		board := drop.NewBoard(func(int, string, int64) {})
		board.Set([]drop.Cut{{Deaf: []string{"client"}}})
		fd, _ := m.listen("127.0.0.3").(syscall.Conn).SyscallConn()
		board.Add("client", fd)
		m.wantFollowed(m.serve("server", "127.0.0.2"))
	})
	t.Run("a process hangs there", func(t *testing.T) {
		m := newMove(t, both)
		m.listen("127.0.0.3")
		m.wantFollowed(m.serve("server", "127.0.0.2"))
	})
}

func TestADialToAHungProcessFollowsItsName(t *testing.T) {
	m := newMove(t, func(n int32) []string { return [][]string{{"127.0.0.3"}, {"127.0.0.2"}}[min(n, 2)-1] })
	m.listen("127.0.0.3")
	successor := m.serve("server", "127.0.0.2")
	m.old.stop()
	m.client.expect("server", Down{})
	m.client.send("server", &protocol.Leading{Term: 2})
	successor.expect("client", &protocol.Leading{Term: 2})
}

func TestAPeerThatAnswersWhileItsNameIsLookedUpKeepsItsLink(t *testing.T) {
	slow.Test(t)
	answered := make(chan struct{})
	m := newMove(t, func(n int32) []string {
		if n > 1 {
			return []string{"127.0.0.1"}
		}
		<-answered
		return []string{"127.0.0.2"}
	})
	m.serve("server", "127.0.0.2")
	m.askUntil(func() bool { return m.looks.Load() > 0 })
	m.old.send("client", &protocol.Leading{Term: 1})
	m.client.expect("server", &protocol.Leading{Term: 1})
	close(answered)
	if !m.askUntil(func() bool { return m.looks.Load() > 2 }) {
		t.Error("the link has ended")
	}
}

func TestANameThatListsAHungPeerAndItsSuccessorIsFollowed(t *testing.T) {
	m := newMove(t, func(int32) []string { return []string{"127.0.0.1", "127.0.0.2"} })
	m.listeners[0].Close() // Its link stays open.
	m.wantFollowed(m.serve("server", "127.0.0.2"))
}

func TestASlowPeerWithTwoAddressesKeepsItsLink(t *testing.T) {
	slow.Test(t)
	m := newMove(t, func(int32) []string { return []string{"127.0.0.1", "127.0.0.2"} })
	go m.old.listen(m.listen("127.0.0.2"))
	// It has made a certificate since the link's, as it does for a new entry.
	was := m.old.own.Load()
	renewed, _ := numberedCredentials(key("server"), m.directory, was.serial, was.subject)
	m.old.own.Store(renewed)
	if !m.askUntil(func() bool { return m.looks.Load() > 2 }) {
		t.Error("the link has ended")
	}
}

func TestAnAddressThatHasRefusedIsTriedAgainWhileAnotherHangs(t *testing.T) {
	t.Parallel()
	ctx, cancel := context.WithTimeout(t.Context(), handshakeTimeout)
	defer cancel()
	both := func(context.Context) []netip.Addr {
		return []netip.Addr{netip.MustParseAddr("127.0.0.1"), netip.MustParseAddr("127.0.0.2")}
	}
	var calls atomic.Int32
	found := race(ctx, "1", both(ctx), both, func(ctx context.Context, address string) bool {
		if address == "127.0.0.1:1" {
			<-ctx.Done()
			return false
		}
		return calls.Add(1) > 1
	})
	if !found {
		t.Error("the successor started after the first attempt, and was not found")
	}
}

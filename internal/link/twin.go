package link

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"log/slog"
	"net"
	"sync/atomic"
	"time"

	"example.com/relay/internal/config"
)

// A machine that froze may thaw after its node has been started elsewhere, and each process would then take the other's links without end.
// Neither can tell which began later, or which will be stopped, so neither exits. The directory decides: a process that loses a link calls its
// own address, and if a twin answers there, keeps no links for as long as that one goes on saying that it is ready.

const (
	twinCallEvery = time.Second            // At most.
	twinBeat      = 100 * time.Millisecond // The twin sends a byte this often, which says whether it is ready.
	twinSilence   = 5 * twinBeat
	twinGrace     = 3 * time.Second // It may be unready for this long, since it has its links to take back.
)

type twin struct {
	ready func(context.Context) (bool, error) // Nil unless the mesh yields.
	lost  chan struct{}                       // A link has ended.
	aside atomic.Bool
	links atomic.Pointer[context.Context] // It ends the connections that have been made so far.
}

// YieldToTwin must come before Listen or Send. It is for a member that has no other way to choose between two processes.
// Ready says whether this one is doing its work, and fails if it cannot tell.
func (m *Mesh) YieldToTwin(ready func(context.Context) (bool, error)) {
	m.twin.ready, m.twin.lost = ready, make(chan struct{}, 1)
	endLinks := m.renewLinks()
	go func() {
		for {
			select {
			case <-m.twin.lost:
			case <-m.ctx.Done():
				return
			}
			if socket := m.callTwin(); socket != nil {
				endLinks = m.followTwin(socket, endLinks)
			}
			time.Sleep(twinCallEvery)
		}
	}()
}

func (m *Mesh) renewLinks() context.CancelFunc {
	ctx, end := context.WithCancel(m.ctx)
	m.twin.links.Store(&ctx)
	return end
}

// linkContext is that of a new connection.
func (m *Mesh) linkContext() context.Context {
	if ctx := m.twin.links.Load(); ctx != nil {
		return *ctx
	}
	return m.ctx
}

// Displaced says why the mesh keeps no links, or is nil. Any goroutine may call it.
func (m *Mesh) Displaced() error {
	if self := m.self(); self != nil && m.twin.aside.Load() {
		return fmt.Errorf("another process of this node serves at %s, its address in the directory, so this one stands aside: stop one of the two for good", self.Address)
	}
	return nil
}

func (m *Mesh) self() *config.Member { return m.directory.Load().Holder(m.own.Load().key.Public()) }

// callTwin returns nil unless another process answers at the member's address. Of two nodes, the rank decides instead.
func (m *Mesh) callTwin() net.Conn {
	self := m.self()
	if !dialable(self) || self.Standby != "" {
		return nil
	}
	var answered atomic.Bool
	var found net.Conn
	m.search(m.ctx, self.Address, func(ctx context.Context, address string) bool {
		socket, err := m.call(ctx, self, address, secondVersion, func(answerer *x509.Certificate) bool {
			return answered.CompareAndSwap(false, true) && answerer.SerialNumber.Cmp(m.own.Load().serial) != 0
		})
		if err == nil {
			found = socket
		}
		return err == nil
	})
	return found
}

// followTwin stands aside whenever the twin has lately been ready, until it falls silent or the directory names another address.
func (m *Mesh) followTwin(socket net.Conn, endLinks context.CancelFunc) context.CancelFunc {
	defer socket.Close()
	var until time.Time
	for called, heard := m.self(), true; heard; {
		var ready [1]byte
		_ = socket.SetReadDeadline(time.Now().Add(twinSilence))
		_, err := socket.Read(ready[:])
		if ready[0] == 1 {
			until = time.Now().Add(twinGrace)
		}
		self := m.self()
		heard = err == nil && m.ctx.Err() == nil && called != nil && self != nil && self.Address == called.Address && self.Standby == ""
		switch aside := heard && time.Now().Before(until); {
		case m.twin.aside.Swap(aside) == aside:
		case aside:
			slog.Error("giving up all links", "cause", m.Displaced())
			end := endLinks
			endLinks = m.renewLinks()
			end()
		default:
			slog.Warn("the other process of this node no longer serves, so this one takes its links back")
		}
	}
	return endLinks
}

// answerTwin tells another process of the member how this one fares.
func (m *Mesh) answerTwin(socket *tls.Conn) {
	defer socket.NetConn().Close()
	slog.Error("another process has this node's key: stop one of the two for good", "at", socket.RemoteAddr())
	for beat := time.Tick(twinBeat); ; <-beat {
		ready, err := m.twin.ready(m.ctx)
		word := []byte{0}
		if ready && !m.twin.aside.Load() {
			word[0] = 1
		}
		if err != nil || socket.SetWriteDeadline(time.Now().Add(writeTimeout)) != nil {
			return
		}
		if _, err := socket.Write(word); err != nil {
			return
		}
	}
}

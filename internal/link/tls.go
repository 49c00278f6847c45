package link

import (
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"log/slog"
	"net"
	"sync"
	"syscall"
	"time"

	"example.com/relay/internal/config"
	"example.com/relay/protocol"
)

const (
	// Version is agreed in the handshake, and covers every message.
	Version          = "relay/2"
	handshakeTimeout = 10 * time.Second
	// A stranger's handshake ends once this many newer connections have come. So strangers
	// can neither use up our memory, nor keep members out by sitting on every place.
	maxHandshakes = 1024
)

// keepAlive finds a peer that lost power while the link was idle.
var keepAlive = net.KeepAliveConfig{Enable: true, Idle: 5 * time.Second, Interval: time.Second, Count: 5}

// An identity proves possession of a key. There is no certificate authority:
// the key in the certificate is looked up in the directory, and the rest ignored.
type identity struct{ *tls.Config }

func newIdentity(key protocol.PrivateKey) (identity, error) {
	seed := key.Seed()
	private := ed25519.NewKeyFromSeed(seed[:])
	template := new(x509.Certificate)
	der, err := x509.CreateCertificate(rand.Reader, template, template, private.Public(), private)
	return identity{&tls.Config{
		MinVersion:                  tls.VersionTLS13,
		NextProtos:                  []string{Version},
		Certificates:                []tls.Certificate{{Certificate: [][]byte{der}, PrivateKey: private}},
		ClientAuth:                  tls.RequireAnyClientCert,
		InsecureSkipVerify:          true, // authenticate checks the key instead.
		SessionTicketsDisabled:      true,
		DynamicRecordSizingDisabled: true,
	}}, err
}

// authenticate completes the handshake, and returns the member at the other end.
func (m *Mesh) authenticate(ctx context.Context, socket *tls.Conn) (*config.Member, error) {
	ctx, cancel := context.WithTimeout(ctx, handshakeTimeout)
	defer cancel()
	if err := socket.HandshakeContext(ctx); err != nil {
		return nil, err
	}
	state := socket.ConnectionState()
	if state.NegotiatedProtocol != Version {
		return nil, errors.New("the peer does not speak " + Version)
	}
	if key, ok := state.PeerCertificates[0].PublicKey.(ed25519.PublicKey); ok {
		if member := m.directory.Load().Holder(protocol.PublicKey(key)); member != nil {
			return member, nil
		}
	}
	return nil, errors.New("the peer's key is not in the directory")
}

// Listen accepts members' connections at an address, and returns at once.
func (m *Mesh) Listen(address string) error {
	listener, err := (&net.ListenConfig{KeepAliveConfig: keepAlive}).Listen(m.ctx, "tcp", address)
	if err != nil {
		return err
	}
	m.unlisten = sync.OnceFunc(func() { listener.Close() })
	context.AfterFunc(m.ctx, m.unlisten)
	go m.listen(listener)
	return nil
}

func (m *Mesh) listen(listener net.Listener) {
	var latest [maxHandshakes]context.CancelFunc
	for i := 0; m.ctx.Err() == nil; {
		raw, err := listener.Accept()
		if err != nil {
			time.Sleep(minBackoff) // Out of descriptors, most likely.
			continue
		}
		i = (i + 1) % maxHandshakes
		if latest[i] != nil {
			latest[i]()
		}
		ctx, cancel := context.WithCancel(m.ctx)
		latest[i] = cancel
		go m.accept(ctx, raw)
	}
}

// StopListening returns once the address is free. The end of the mesh's context frees it too, but only soon.
func (m *Mesh) StopListening() {
	if m.unlisten != nil {
		m.unlisten()
	}
}

// accept makes the handshake on a new connection. Until that has shown a member's ticket, the end of evicted closes it.
func (m *Mesh) accept(evicted context.Context, raw net.Conn) {
	spare := context.AfterFunc(evicted, func() { raw.Close() })
	socket := tls.Server(raw, &tls.Config{GetConfigForClient: func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		if member := m.handshakes.holder(hello.ServerName, m.directory.Load()); member != nil {
			spare()
			return m.identity.Config, m.handshakes.await(m.ctx, member.Key.String())
		}
		return m.identity.Config, m.handshakes.await(evicted, raw.RemoteAddr().(*net.TCPAddr).IP.String())
	}})
	member, err := m.authenticate(m.ctx, socket)
	spare()
	if err != nil {
		slog.Debug("refused a connection", "from", raw.RemoteAddr(), "cause", err)
		raw.Close()
		return
	}
	// Each connection has its own window, so a peer must not open them faster than we take them.
	if _, waiting := m.arriving.LoadOrStore(member.Name, true); waiting {
		raw.Close()
		return
	}
	if m.Socket != nil {
		m.Socket(member.Name, fdOf(raw))
	}
	c := m.newConn(member, true)
	c.post(Event{accepted: member})
	go c.serve(socket, raw) // On a new stack: the handshake has swollen this one.
}

func fdOf(raw net.Conn) syscall.RawConn {
	fd, _ := raw.(*net.TCPConn).SyscallConn() // It fails only for a connection that was never made.
	return fd
}

func (c *conn) dial(want *config.Member, pause time.Duration) {
	select {
	case <-time.After(pause):
	case <-c.wake:
	case <-c.ctx.Done():
	}
	dialer := net.Dialer{KeepAliveConfig: keepAlive}
	dialer.Control = func(_, _ string, fd syscall.RawConn) error {
		if c.mesh.Socket != nil {
			c.mesh.Socket(want.Name, fd)
		}
		return nil
	}
	raw, err := connectSoon(c.ctx, &dialer, want.Address)
	if err == nil {
		settings := c.mesh.identity.Clone()
		settings.ServerName = c.mesh.handshakes.ticket(c.mesh.handshakes.key.Public(), want.Key)
		socket := tls.Client(raw, settings)
		var member *config.Member
		if member, err = c.mesh.authenticate(c.ctx, socket); err == nil && member.Name == want.Name && same(member, want) {
			go c.serve(socket, raw)
			return
		}
		raw.Close()
	}
	slog.Debug("could not reach a peer", "peer", want.Name, "cause", err)
	c.close()
	c.post(Event{ended: true})
}

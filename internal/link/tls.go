package link

import (
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/asn1"
	"errors"
	"fmt"
	"log/slog"
	"math/big"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"example.com/relay/internal/config"
	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

const (
	// Version is agreed in the handshake, and covers every message.
	Version          = protocol.Version
	handshakeTimeout = 10 * time.Second
	// slowDial is longer than a round trip to anywhere, so a dial that takes longer has met a queue.
	slowDial = 400 * time.Millisecond
)

// Credentials prove possession of a key. There is no certificate authority: the key in the certificate is looked up in
// the directory. The certificate may also carry the firm's entry, for a peer that has not heard of a change of key.
type credentials struct {
	*tls.Config
	*handshakes
	entry   *protocol.Entry // What the certificate carries, or nil.
	serial  *big.Int        // Random. By it peers tell our processes apart.
	subject pkix.Name       // See duty.go.
}

// entryExtension is in the arc that is set aside for examples and private use.
var entryExtension = asn1.ObjectIdentifier{2, 999, 2}

func newCredentials(key protocol.PrivateKey, directory *config.Directory) (*credentials, error) {
	serial, err := rand.Int(rand.Reader, new(big.Int).Lsh(big.NewInt(1), 128))
	if err != nil {
		return nil, err
	}
	return numberedCredentials(key, directory, serial, pkix.Name{})
}

func numberedCredentials(key protocol.PrivateKey, directory *config.Directory, serial *big.Int, subject pkix.Name) (*credentials, error) {
	seed := key.Seed()
	private := ed25519.NewKeyFromSeed(seed[:])
	entry := carried(key, directory)
	template := templateOf(serial, subject, entry)
	der, err := x509.CreateCertificate(rand.Reader, template, template, private.Public(), private)
	return &credentials{&tls.Config{
		MinVersion:                  tls.VersionTLS13,
		NextProtos:                  []string{Version, secondVersion},
		Certificates:                []tls.Certificate{{Certificate: [][]byte{der}, PrivateKey: private}},
		ClientAuth:                  tls.RequireAnyClientCert,
		InsecureSkipVerify:          true, // identify checks the key instead.
		SessionTicketsDisabled:      true,
		DynamicRecordSizingDisabled: true,
	}, newHandshakes(key), entry, serial, subject}, err
}

func templateOf(serial *big.Int, subject pkix.Name, entry *protocol.Entry) *x509.Certificate {
	template := &x509.Certificate{SerialNumber: serial, Subject: subject}
	if entry != nil {
		template.ExtraExtensions = []pkix.Extension{{Id: entryExtension, Value: wire.Marshal(entry)}}
	}
	return template
}

// sameProcess reports whether two certificates of one key were made by one process, which makes another for each new entry.
func sameProcess(a, b *x509.Certificate) bool { return a.SerialNumber.Cmp(b.SerialNumber) == 0 }

func carried(key protocol.PrivateKey, directory *config.Directory) *protocol.Entry {
	self := directory.Holder(key.Public())
	if self == nil {
		return nil
	}
	entry := self.Firm
	if directory.Signed != nil {
		// One that is joined with its rivals would not pass for genuine.
		if signed := directory.Signed.Signed(entry.Name); len(signed) > 1 {
			for i := range signed {
				if slices.ContainsFunc(signed[i].Nodes, func(n protocol.Node) bool { return n.Key == self.Key }) {
					entry = &signed[i]
				}
			}
		}
	}
	if entry.Serial <= 1 {
		return nil
	}
	return entry
}

// authenticate completes a caller's handshake, and returns the member at the other end.
func (m *Mesh) authenticate(ctx context.Context, socket *tls.Conn) (*config.Member, error) {
	ctx, cancel := context.WithTimeout(ctx, handshakeTimeout)
	defer cancel()
	if err := socket.HandshakeContext(ctx); err != nil {
		return nil, err
	}
	return m.identify(ctx, socket.ConnectionState())
}

// identify returns the member whose key is in the peer's certificate.
func (m *Mesh) identify(ctx context.Context, state tls.ConnectionState) (*config.Member, error) {
	if state.NegotiatedProtocol != Version && state.NegotiatedProtocol != secondVersion {
		return nil, errors.New("the peer does not speak " + Version)
	}
	if key, ok := state.PeerCertificates[0].PublicKey.(ed25519.PublicKey); ok {
		if holder(m.directory.Load(), state.PeerCertificates[0], protocol.PublicKey(key)) == nil {
			m.introduce(ctx, state.PeerCertificates[0], protocol.PublicKey(key))
			m.admit(ctx, state.PeerCertificates[0], protocol.PublicKey(key))
		}
		if member := holder(m.directory.Load(), state.PeerCertificates[0], protocol.PublicKey(key)); member != nil {
			return member, nil
		}
	}
	return nil, errors.New("the peer's key is not in the directory")
}

// introduce passes on the entry in a stranger's certificate, if that is news from a firm that is known, and lists the stranger's key.
func (m *Mesh) introduce(ctx context.Context, certificate *x509.Certificate, key protocol.PublicKey) {
	known, entry := m.directory.Load().Signed, new(protocol.Entry)
	i := slices.IndexFunc(certificate.Extensions, func(e pkix.Extension) bool { return e.Id.Equal(entryExtension) })
	if m.Introduce != nil && i >= 0 && wire.Unmarshal(certificate.Extensions[i].Value, entry) == nil && known.Introduces(entry, key) {
		m.Introduce(ctx, &protocol.Directory{Entries: []protocol.Entry{*entry}})
	}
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
	var strangers lobby
	for m.ctx.Err() == nil {
		raw, err := listener.Accept()
		if err != nil {
			time.Sleep(minBackoff) // Out of descriptors, most likely.
			continue
		}
		host := raw.RemoteAddr().(*net.TCPAddr).IP.String()
		evicted, evict := context.WithCancel(context.Background())
		leave := strangers.enter(host, func() {
			evict()
			raw.Close()
		})
		go m.accept(evicted, raw, host, leave)
	}
}

// StopListening returns once the address is free. The end of the mesh's context frees it too, but only soon.
func (m *Mesh) StopListening() {
	if m.unlisten != nil {
		m.unlisten()
	}
}

// accept makes the handshake on a new connection. It leaves the lobby once it has shown a member's ticket or key.
func (m *Mesh) accept(evicted context.Context, raw net.Conn, host string, leave func()) {
	own := m.own.Load()
	socket := tls.Server(&carrier{Conn: raw}, &tls.Config{GetConfigForClient: func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		member := own.redeem(hello.ServerName, m.directory.Load())
		m.versions.offered(member, host, hello.SupportedProtos)
		if member != nil {
			leave()
			m.file.await(m.ctx, m.role, member.Role)
			return own.Config, own.await(m.ctx, member.Key.String())
		}
		return own.Config, own.await(evicted, host)
	}})
	member, err := m.authenticate(m.ctx, socket)
	if err != nil {
		m.tellOfNewKey(socket)
	}
	leave()
	if err != nil {
		slog.Debug("refused a connection", "from", raw.RemoteAddr(), "cause", err)
		raw.Close()
		return
	}
	second := socket.ConnectionState().NegotiatedProtocol == secondVersion
	if second && m.twin.ready != nil && member.Key == own.key.Public() {
		m.answerTwin(socket)
		return
	}
	if m.twin.aside.Load() {
		raw.Close()
		return
	}
	if second && (m.role != config.Replica || member.Role != config.Connector && member.Role != config.Client) {
		raw.Close() // Nobody else has claims to make, and it would be a second turn.
		return
	}
	// Each connection has its own window, so a peer must not open them faster than we take them.
	if _, waiting := m.arriving.LoadOrStore(arrival{member.Name, second}, true); waiting {
		raw.Close()
		return
	}
	m.setProbes(socket, member)
	m.noteHandshake(member.Name, raw, 0)
	c := m.newConn(member, true)
	c.second, c.certificate = second, socket.ConnectionState().PeerCertificates[0]
	c.meet(member, c.certificate)
	c.post(Event{accepted: member})
	c.serve(socket)
}

func fdOf(raw net.Conn) syscall.RawConn {
	fd, _ := raw.(*net.TCPConn).SyscallConn() // It fails only for a connection that was never made.
	return fd
}

func (c *conn) dial(want *config.Member, pause time.Duration, r *ration, waits bool) {
	select {
	case <-time.After(pause):
	case <-c.ctx.Done():
	}
	if waits {
		r.await(c.ctx)
	}
	c.mesh.file.await(c.ctx, c.mesh.role, want.Role)
	version, began := Version, time.Now()
	if c.second {
		version = secondVersion
	}
	var refused, failedOtherwise atomic.Bool
	linked := !c.mesh.twin.aside.Load() && c.mesh.searchNodes(context.WithValue(c.ctx, rationed{}, r), want, func(ctx context.Context, address string) bool {
		socket, err := c.mesh.call(ctx, want, address, version, c.show)
		if err != nil {
			if errors.Is(err, syscall.ECONNREFUSED) {
				refused.Store(true)
			} else if ctx.Err() == nil {
				failedOtherwise.Store(true)
			}
			c.mesh.versions.answered(want, err)
			slog.Debug("could not reach a peer", "peer", want.Name, "cause", err)
			return false
		}
		c.meet(want, socket.ConnectionState().PeerCertificates[0])
		if !c.second { // Nothing answers on that.
			c.mesh.reception.shook(want.Name)
			c.followName(want, socket.RemoteAddr().(*net.TCPAddr).AddrPort().Addr(), socket.ConnectionState().PeerCertificates[0])
		}
		c.mesh.setProbes(socket, want)
		c.serve(socket)
		return true
	})
	if !linked {
		c.close()
		c.post(Event{ended: true, refused: c.tellsStalls && c.mesh.role == config.Replica && want.Standby != "" && refused.Load() && !failedOtherwise.Load()})
	} else if waits || time.Since(began) >= dialEvery {
		r.earn()
	}
}

// call connects to an address, and makes the dialler's half of a handshake. It checks who has answered before it proves who we are.
// Otherwise the member that we dialled could pass the bytes on to another, which would end our real link with it for this one.
// Once the answerer has proved that it holds the member's key, goOn is given its certificate, and says whether to go on.
func (m *Mesh) call(ctx context.Context, want *config.Member, address, version string, goOn func(*x509.Certificate) bool) (*tls.Conn, error) {
	raw, began, err := m.connectSoon(ctx, m.dialer(machineAt(ctx, want)), address, m.lossOf(want.Name))
	if err != nil {
		return nil, err
	}

	ctx, cancel := context.WithTimeout(ctx, handshakeTimeout)
	defer cancel()
	own := m.own.Load()
	settings := own.Clone()
	settings.ServerName, settings.NextProtos = own.ticket(want.Key), []string{version}
	if version == secondVersion || time.Since(began) > slowDial {
		// A claim may be waiting, for this connection or for its line. A post-quantum key would treble the handshake's bytes.
		settings.CurvePreferences = []tls.CurveID{tls.X25519}
	}
	var answerer *x509.Certificate
	settings.VerifyConnection = func(state tls.ConnectionState) error {
		answerer = state.PeerCertificates[0]
		member, err := m.identify(ctx, state)
		if err == nil && (member.Name != want.Name || !same(member, want)) {
			err = fmt.Errorf("%s has answered in its place", member.Name)
		}
		return err
	}
	// TLS checks the answerer's signature only after VerifyConnection, and anybody can copy a certificate.
	shown := false
	settings.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) {
		shown = goOn(answerer)
		if !shown {
			return nil, context.Canceled
		}
		if version == Version && m.reception.doubts(want.Name) {
			return own.presenting(m.directory.Load()), nil
		}
		return &own.Certificates[0], nil
	}
	socket := tls.Client(&carrier{Conn: raw}, settings)
	before := repeatsOf(raw)
	err = socket.HandshakeContext(ctx)
	m.noteHandshake(want.Name, raw, before)
	if err == nil && !shown && !goOn(answerer) { // It has proved its key, and need not ask for ours.
		err = context.Canceled
	}
	if err != nil {
		raw.Close()
		return nil, err
	}
	return socket, nil
}

func (m *Mesh) dialer(peer string) *net.Dialer {
	return &net.Dialer{KeepAliveConfig: keepAlive, Control: func(_, _ string, fd syscall.RawConn) error {
		if m.Socket != nil {
			m.Socket(peer, fd)
		}
		return nil
	}}
}

package flood

import (
	"bufio"
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/binary"
	"io"
	"net"
	"time"

	"google.golang.org/protobuf/encoding/protowire"

	"example.com/relay/internal/config"
	"example.com/relay/internal/link"
	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

// This file is the attacker's own end of a link. It does not use package link, which would
// encode each message afresh, decode all that comes back, and hang up on a slow reader.

// A burst is some messages, ready to be written.
type burst struct {
	bytes    []byte
	messages int
}

func burstOf(messages ...wire.Value) (b burst) {
	for _, m := range messages {
		b.add(m)
	}
	return b
}

func (b *burst) add(m wire.Value) {
	start := len(b.bytes)
	b.bytes = wire.AppendMessage(append(b.bytes, 0, 0, 0, 0), m)
	binary.BigEndian.PutUint32(b.bytes[start:], uint32(len(b.bytes)-start-4))
	b.messages++
}

// fill makes a burst that is worth a system call.
func fill(message func(i int) wire.Value) (b burst) {
	for len(b.bytes) < 64<<10 {
		b.add(message(b.messages))
	}
	return b
}

func tlsConfig(key protocol.PrivateKey) (*tls.Config, error) {
	seed := key.Seed()
	private, template := ed25519.NewKeyFromSeed(seed[:]), new(x509.Certificate)
	der, err := x509.CreateCertificate(rand.Reader, template, template, private.Public(), private)
	return &tls.Config{
		MinVersion: tls.VersionTLS13, NextProtos: []string{link.Version}, ClientAuth: tls.RequireAnyClientCert,
		Certificates:       []tls.Certificate{{Certificate: [][]byte{der}, PrivateKey: private}},
		InsecureSkipVerify: true, DynamicRecordSizingDisabled: true,
	}, err
}

// A conn is one connection. It ends with its context, and any goroutine may write to it.
type conn struct {
	*tls.Conn
	peer   string
	ctx    context.Context
	hangUp context.CancelFunc
}

func (m *member) open(ctx context.Context, raw net.Conn, secure func(net.Conn, *tls.Config) *tls.Conn) *conn {
	c := &conn{Conn: secure(raw, m.tls)}
	c.ctx, c.hangUp = context.WithCancel(ctx)
	context.AfterFunc(c.ctx, func() {
		_ = raw.(*net.TCPConn).SetLinger(0) // What is unsent would get in the way of the next traffic.
		raw.Close()
	})
	if c.Handshake() != nil {
		c.hangUp()
		return nil
	}
	key, _ := c.ConnectionState().PeerCertificates[0].PublicKey.(ed25519.PublicKey)
	c.peer = m.Network.Holder(protocol.PublicKey(key)).Name
	go m.read(c)
	return c
}

// dial returns nil if the victim does not take the call.
func (m *member) dial(ctx context.Context, victim string) *conn {
	raw, err := new(net.Dialer).DialContext(ctx, "tcp", m.Network.Member(victim).Address)
	if err != nil {
		time.Sleep(time.Millisecond)
		return nil
	}
	return m.open(ctx, raw, tls.Client)
}

// accept takes calls in the member's place. A victim whose own call failed would end ours too.
func (m *member) accept(ctx context.Context, listener net.Listener) {
	for {
		raw, err := listener.Accept()
		if err != nil {
			return
		}
		go m.open(ctx, raw, tls.Server)
	}
}

func (m *member) write(c *conn, traffic string, b burst) bool {
	n, err := c.Write(b.bytes)
	m.add(traffic, "bytes", n)
	if n > 0 {
		m.add(traffic, "messages", max(1, b.messages*n/len(b.bytes)))
	}
	return err == nil
}

// read decodes only what is small. Large answers are bought for what they cost to make.
func (m *member) read(c *conn) {
	defer c.hangUp()
	from, header, counts := bufio.NewReaderSize(c, 32<<10), make([]byte, 4), map[[2]string]int{}
	defer m.merge(counts)
	for n := 0; ; n++ {
		if from.Buffered() == 0 || n%1024 == 0 {
			m.merge(counts)
		}
		small := 256
		if m.verdicts.Load() == nil && m.Network.Is(c.peer, config.Notary) {
			small = 4 << 10
		}
		if _, err := io.ReadFull(from, header); err != nil {
			return
		}
		size := int(binary.BigEndian.Uint32(header))
		data, _ := from.Peek(min(size, small))
		message, err := skim(data, size)
		if err != nil {
			return
		}
		if _, err := from.Discard(size); err != nil {
			return
		}
		if traffic, what := m.hear(c, message); what != "" {
			counts[[2]string{traffic, what}]++
		} else if traffic != "" {
			counts[[2]string{traffic, "bytes_back"}] += size
		}
	}
}

var replyKind = burstOf(&protocol.Reply{}).bytes[4]

// skim decodes a message of some size from its first bytes. If those are not all, it returns a Reply without its body, or else nil.
func skim(data []byte, size int) (wire.Value, error) {
	if len(data) == size {
		return wire.DecodeMessage(data)
	}
	if len(data) == 0 || data[0] != replyKind {
		return nil, nil
	}
	_, length := binary.Uvarint(data[1:])
	fields, whole := data[1+max(length, 0):], 0
	for { // The body is last, and is cut short.
		_, _, n := protowire.ConsumeField(fields[whole:])
		if n < 0 {
			reply := new(protocol.Reply)
			return reply, wire.Unmarshal(fields[:whole], reply)
		}
		whole += n
	}
}

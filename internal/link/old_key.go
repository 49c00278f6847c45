package link

import (
	"crypto/ed25519"
	"crypto/tls"
	"io"
	"path"
	"time"

	"example.com/relay/protocol"
)

// tellOfNewKey gives a caller that we refuse its own firm's entry, if it is one of a pair whose other node has changed their key.
// Every link ends with that change, so it could hear of it in no other way. It reads nothing that the caller sends.
func (m *Mesh) tellOfNewKey(socket *tls.Conn) {
	state, network := socket.ConnectionState(), m.directory.Load()
	if !state.HandshakeComplete || state.NegotiatedProtocol != Version || network.Signed == nil {
		return
	}
	certificate := state.PeerCertificates[0]
	key, ok := certificate.PublicKey.(ed25519.PublicKey)
	member := network.Member(path.Dir(certificate.Subject.CommonName))
	if !ok || member == nil || member.Standby == "" || !member.Firm.Granted(protocol.Signing, protocol.PublicKey(key).Key()) {
		return
	}
	_ = socket.SetDeadline(time.Now().Add(outrankedFor)) // It fails only if the connection has ended.
	if _, err := socket.Write(appendFrame(nil, &protocol.Directory{Entries: network.Signed.Signed(member.Name)})); err == nil {
		_, _ = io.CopyN(io.Discard, socket, writeSize) // To close with its bytes unread would reset the connection, and lose ours.
	}
}

package link

import (
	"crypto/tls"
	"net"
	"time"

	"example.com/relay/internal/config"
)

// keepAlive finds a peer that lost power while the link was idle.
var keepAlive = net.KeepAliveConfig{Enable: true, Idle: 5 * time.Second, Interval: time.Second, Count: 5}

// Most links are between a wallet and a connector or a notary, and are idle, so that their probes would be a third of a busy network's packets.
const (
	// seldom is for an end that only serves. The other end finds a peer that has gone, and one that comes back replaces its link.
	seldom = 2 * time.Minute
	// unhurried is for a wallet's links with connectors in a large network. One that has gone is found by the first question, or replaced by its successor's greeting.
	unhurried = 30 * time.Second
)

// idleBeforeProbe is how long our end of a link with a peer may be idle.
func (m *Mesh) idleBeforeProbe(peer *config.Member) time.Duration {
	switch {
	case peer.Role == config.Wallet && (m.role == config.Connector || m.role == config.Notary), peer.For != "" && m.role == config.Replica:
		return seldom
	case peer.Role == config.Connector && m.role == config.Wallet && m.directory.Load().Large():
		return unhurried
	}
	return keepAlive.Idle
}

// setProbes comes before a connection is served.
func (m *Mesh) setProbes(socket *tls.Conn, peer *config.Member) {
	probes := keepAlive
	if probes.Idle = m.idleBeforeProbe(peer); probes != keepAlive {
		_ = socket.NetConn().(*carrier).Conn.(*net.TCPConn).SetKeepAliveConfig(probes) // Otherwise it keeps the usual ones.
	}
}

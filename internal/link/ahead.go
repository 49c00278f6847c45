package link

import (
	"example.com/relay/internal/config"
	"example.com/relay/protocol/wire"
)

// A replica reads a link only in its turn among everybody's, and must read all of it to find a claim.
// So a member may dial it a second time, for messages that must not wait behind its others.
// That connection carries nothing back, is made only once it is needed, and ends with the link.

// secondVersion is offered in the handshake of such a connection.
const secondVersion = Version + "+ahead"

// Ahead is a message that has come by a peer's second connection. It keeps no order with those of the first.
type Ahead struct{ Message wire.Value }

// SendAhead sends a message to a replica by the second connection, at the next Flush. Until that has been made,
// the message goes by both, so it must be safe to repeat. As with Send, a Down follows if it may have been lost.
func (m *Mesh) SendAhead(to string, message wire.Value) {
	p, member := m.peer(to), m.directory.Load().Member(to)
	if p.second == nil && len(p.conns) > 0 && dialable(member) && member.Role == config.Replica {
		p.second = m.newConn(member, false)
		p.second.second = true
		go p.second.dial(member, 0, nil, false)
	}
	if p.second == nil || !p.second.made() {
		m.Send(to, message)
	}
	if p.second != nil {
		if len(p.ahead) == 0 {
			m.overtaking, p.ahead = append(m.overtaking, p), borrow()
		}
		p.ahead = appendFrame(p.ahead, message)
	}
}

func (m *Mesh) flushAhead() {
	for _, p := range m.overtaking {
		if p.second != nil {
			p.second.write(p.ahead)
		}
		p.ahead = nil
	}
	m.overtaking = m.overtaking[:0]
}

// handleSecond is handleChange for a second connection.
func (m *Mesh) handleSecond(p *peer, e Event, deliver func(from string, message any)) {
	switch {
	case e.accepted != nil:
		p.endSecond()
		p.second = e.conn
	case e.conn != p.second:
	case e.ended && !e.conn.inbound && e.conn.made():
		m.drop(p, deliver)
	case e.ended: // A dial that has failed has lost nothing, and a caller knows what it has lost.
		p.endSecond()
	}
}

func (p *peer) endSecond() {
	if p.second != nil {
		p.second.close()
	}
	p.second, p.ahead = nil, nil
}

// made reports whether the handshake has been done.
func (c *conn) made() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.socket != nil
}

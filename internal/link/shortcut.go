package link

import (
	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

// This file is a way round the mesh's owner, for messages that must not wait while it is busy.
// They keep no order with the rest, and may be lost with no Down.

// A Shortcut is offered each message that arrives, on its connection's goroutine, and
// reports whether it took it. It must not block, and must bound what it keeps.
type Shortcut func(from protocol.PublicKey, message wire.Value) bool

// SendNow starts sending a message, unless the peer has no connection. Any goroutine may call it.
func (m *Mesh) SendNow(to protocol.PublicKey, message wire.Value) bool {
	c, ok := m.sending.Load(to)
	if ok {
		c.(*conn).write(appendFrame(nil, message))
	}
	return ok
}

package link

import (
	"example.com/relay/internal/config"
	"example.com/relay/internal/node/counts"
	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

// This file is a way round the mesh's owner, for messages that must not wait while it is busy.
// They keep no order with the rest, and may be lost with no Down.

// A Shortcut is offered each message that arrives, on whichever goroutine reads it, and
// reports whether it took it. It must not block, and must bound what it keeps.
type Shortcut func(from protocol.PublicKey, message wire.Value) bool

// SendNow starts sending a message, unless the peer has no connection. Any goroutine may call it.
func (m *Mesh) SendNow(to protocol.PublicKey, message wire.Value) bool {
	c, ok := m.sending.Load(to)
	if ok {
		counts.Message(string(config.Notary), message)
		counts.Batch(string(config.Notary), message) // It is only for messages to those.
		c.(*conn).write(appendFrame(borrow(), message))
		if !m.helped.Load() {
			m.Wake() // For the watchdog.
		}
	}
	return ok
}

// Linked reports whether SendNow would write to an open connection: not one that is still being dialled,
// nor one that has ended without the owner having heard. Any goroutine may call it.
func (m *Mesh) Linked(to protocol.PublicKey) bool {
	found, ok := m.sending.Load(to)
	if !ok {
		return false
	}
	c := found.(*conn)
	c.mu.Lock()
	defer c.mu.Unlock()
	open := c.socket != nil && c.ctx.Err() == nil
	if open && !m.helped.Load() { // Nobody reads it while the owner is busy.
		_ = c.fd.Control(func(fd uintptr) { open = !hungUp(int(fd)) })
	}
	return open
}

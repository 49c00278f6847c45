package protocol

import "example.com/relay/protocol/wire"

func init() { wire.Register[Unattended](185) }

// Unattended tells a wallet that watches another whether it is any use to ask which accounts accept automatically.
// It holds until the next, or until the link ends.
type Unattended struct{ None bool }

func (m *Unattended) Code(c *wire.Coder) { c.Fields(&m.None) }

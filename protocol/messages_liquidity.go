package protocol

import "example.com/relay/protocol/wire"

func init() { wire.Register[Room](83) }

// Room tells a wallet where it can expect a yes without asking. A connector sends one for each
// of its accounts to every wallet that watches its listing, and it stands until the next, or until the
// link ends. It is no promise. Each amount is rounded down to a power of two.
type Room struct {
	Ledger string // On which the connector pays out.
	Room   Amount // The money that is free.
	Share  Amount // What this wallet could have for payments that may wait, to any destination.
	Prompt Amount // The same, for prompt payments.
}

func (m *Room) Code(c *wire.Coder) { c.Fields(&m.Ledger, &m.Room, &m.Share, &m.Prompt) }

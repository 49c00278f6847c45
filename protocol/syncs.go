package protocol

import (
	"time"

	"example.com/relay/protocol/wire"
)

func init() { wire.Register[Syncs](194) }

// Syncs tells a ledger's wallet how long its leader's have lately taken, or zero if they are quick. It stands until the next, or until the link ends.
// Only how many payments the wallet has under way depends on it.
type Syncs struct{ Take time.Duration }

func (m *Syncs) Code(c *wire.Coder) { c.Fields(&m.Take) }

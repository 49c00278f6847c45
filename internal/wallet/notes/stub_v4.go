package notes

import (
	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

func init() { wire.Stored[packedStub]("wallet stub", 1) }

// A packedStub is from before format 4.4, and has its grant's times in it.
type packedStub struct {
	Number      int
	Attempt     packed
	From, Until protocol.Instant
}

func (p *packedStub) Code(c *wire.Coder) { c.Fields(&p.Number, &p.Attempt, &p.From, &p.Until) }

package sim

import (
	"bytes"

	"example.com/relay/protocol/wire"
)

// A sentMessage is one as its core has it, and as it left.
type sentMessage struct {
	message wire.Value
	data    []byte
}

// checkSent looks again at the last round's messages. A busy node encodes those while its core runs the next.
func (p *process) checkSent() {
	for _, m := range p.lately {
		if p.network.scratch = wire.AppendMessage(p.network.scratch[:0], m.message); !bytes.Equal(p.network.scratch, m.data) {
			p.breach("a message does not change once it is sent", "%s has changed its %T", p.Name, m.message)
		}
	}
	p.lately = p.lately[:0]
}

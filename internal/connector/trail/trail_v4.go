package trail

import (
	"encoding/binary"

	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

// textV4 is a trail from before format 4.3. What was asked follows the escrow's ID, if anything was.
type textV4 text

func init() { wire.Stored[textV4]("connector's first trail", 1) }

func (t *textV4) Code(c *wire.Coder) { c.Fields(&t.ledger, &t.payer, &t.amount, &t.gap, &t.escrow) }

func (t *text) readV4(plain []byte) bool {
	if wire.Decode(plain, (*textV4)(t)) != nil {
		return false
	}
	asked, _ := binary.Uvarint(t.escrow[min(len(t.escrow), len(protocol.EscrowID{})):])
	t.asked = protocol.Amount(asked)
	return true
}

package ledgerclient

import (
	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

// Version 1 of the file of heads has no entries. It is read as it is, and the next save replaces it.

type (
	savedHeads  struct{ Heads []earlierHead }
	earlierHead struct {
		Ledger  string
		Witness earlierWitness
	}
	earlierWitness protocol.Witness
)

func init() { wire.Stored[savedHeads]("heads of ledgers", 1) }

func (s *savedHeads) Code(c *wire.Coder)     { c.Fields(wire.List(&s.Heads)) }
func (s *earlierHead) Code(c *wire.Coder)    { c.Fields(&s.Ledger, &s.Witness) }
func (s *earlierWitness) Code(c *wire.Coder) { c.Fields(&s.Seen, wire.Optional(&s.Signed)) }

func decodeHeads(data []byte) (saved listedHeads, err error) {
	var earlier savedHeads
	if wire.Decode(data, &earlier) != nil {
		err = wire.Decode(data, &saved)
		return saved, err
	}
	for _, h := range earlier.Heads {
		saved.Heads = append(saved.Heads, savedHead{h.Ledger, protocol.Witness(h.Witness)})
	}
	return saved, nil
}

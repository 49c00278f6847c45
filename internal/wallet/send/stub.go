package send

import (
	"math"

	"example.com/relay/protocol/wire"
)

// A stub is the part of an attempt's note that its terms and the directory do not have. It travels, sealed, in each
// connector's letter, so that any hop which survives a restore of our ledger can bring the payment back.
type stub struct {
	attempt int
	note    *note
}

func (s *stub) Code(c *wire.Coder) {
	n := s.note
	c.Fields(&s.attempt, &n.Order, &n.Order.MaxLock, &n.MaxLock, &n.Nonce, wire.List(&n.Hops))
	wire.Enum(c, &n.Early, math.MaxUint8)
	// A change of the receiver's key cuts its grant short in the directory, and the receipt needs the one that lasted to the deadline.
	c.Fields(&n.Grant.From, &n.Grant.Until, &n.Grant.Signature)
}

package send

import (
	"math"

	"example.com/relay/internal/config"
	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

// A stub is the part of an attempt's note that its terms and the directory do not have. It travels, sealed, in each
// connector's letter, so that any hop which survives a restore of our ledger can bring the payment back.
type stub struct {
	attempt int
	note    note
}

func (s *stub) Code(c *wire.Coder) {
	c.Fields(&s.attempt, &s.note.Order, &s.note.Order.MaxLock, &s.note.MaxLock, &s.note.Nonce, wire.List(&s.note.Hops))
	wire.Enum(c, &s.note.Early, math.MaxUint8)
	// A change of the receiver's key cuts its grant short in the directory, and the receipt needs the one that lasted to the deadline.
	c.Fields(&s.note.Grant.From, &s.note.Grant.Until, &s.note.Grant.Signature)
}

// stubKeys seal stubs under the keys of the wallet's rows, since those outlive a key file that is lost with the ledger.
type stubKeys struct {
	own   map[protocol.PublicKey]*protocol.Postbox // By the node's key.
	boxes map[protocol.Hash]*protocol.Postbox      // By the rows' key.
}

func (k *stubKeys) box(rowKey protocol.Hash) *protocol.Postbox {
	if k.boxes == nil {
		k.own, k.boxes = map[protocol.PublicKey]*protocol.Postbox{}, map[protocol.Hash]*protocol.Postbox{}
	}
	if k.boxes[rowKey] == nil {
		k.boxes[rowKey] = protocol.NewPostbox(protocol.KeyFromSeed(rowKey))
	}
	return k.boxes[rowKey]
}

func (k *stubKeys) of(c *config.Node, key protocol.PrivateKey) *protocol.Postbox {
	box := k.own[key.Public()]
	if box == nil {
		box = k.box(config.RowKey(key, c.Self().Identity()))
		k.own[key.Public()] = box
	}
	return box
}

func (k *stubKeys) sealer(c *config.Node, now protocol.Instant) *protocol.Postbox {
	return k.of(c, c.Writer(now))
}

// open reads a stub. It cannot vouch for one under a key that is revoked, since a thief could write that for any account.
func (k *stubKeys) open(c *config.Node, payment protocol.PaymentID, sealed []byte, into *stub) (ok, vouched bool) {
	opens := func(box *protocol.Postbox) bool {
		_, ok := box.OpenOwn(payment, protocol.EscrowID{}, sealed, into)
		return ok
	}
	for _, key := range c.Held() {
		if opens(k.of(c, key)) {
			return true, !c.Self().Firm.Stolen(key.Public().Key(), protocol.Never)
		}
	}
	for _, rowKey := range c.Inherited {
		if opens(k.box(rowKey)) {
			return true, false
		}
	}
	return false, false
}

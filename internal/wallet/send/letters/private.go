package letters

import (
	"example.com/relay/internal/wallet/notes"
	"example.com/relay/protocol"
)

// labelOf stands where a stub has its payment's ID, since an order's private part is the same in every attempt.
func labelOf(o *notes.Order) protocol.Binding {
	return protocol.Binding{Payment: protocol.PaymentID(o.Options().Private)}
}

// SealPrivate keeps an order's private part from our ledger, as a stub is kept from connectors.
func (s *Scribe) SealPrivate(now protocol.Instant, o *notes.Order, private *notes.Private) []byte {
	s.stubs.use(s.config, s.config.Writer(now))
	return s.stubs.key.Seal(nil, private.Bytes(), labelOf(o))
}

// Private opens that. It reports false if the order has one and we have lost it, with our keys or in a restore.
func (s *Scribe) Private(n *notes.Note) (_ notes.Private, whole bool) {
	if !n.HasPrivate() {
		return notes.Private{}, true
	}
	if clear := n.Dealt().Clear; clear != nil {
		return *clear, true
	}
	plain, _ := s.open(n.Dealt().Sealed, labelOf(&n.Order))
	return notes.ReadPrivate(plain)
}

// Annex is for the receiver's letter, and is nil for most orders. It reports false if we have lost any of it.
func (s *Scribe) Annex(n *notes.Note) (_ *protocol.Annex, whole bool) {
	if n.Order.Plain() && !n.HasPrivate() {
		return nil, true
	}
	private, whole := s.Private(n)
	annex := &protocol.Annex{Parties: private.Parties, Original: n.Dealt().Proof, Name: private.Name}
	return annex, whole && (annex.Original != nil || n.Order.Options().Returns == protocol.PaymentID{})
}

// sent describes an attempt to its receiver's provider.
func sent(n *notes.Note) *protocol.Sent {
	s := &protocol.Sent{Amount: n.Cost(n.Hops[0].Amount)}
	for _, hop := range n.Hops[:len(n.Hops)-1] {
		s.Connectors = append(s.Connectors, hop.Payee)
	}
	return s
}

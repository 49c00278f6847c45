package claims

import "example.com/relay/protocol"

// A ledger reads our link as fast as our escrows there fall due, and no faster if others flood it. So only a claim for an
// escrow that it holds may be hurried, and that escrow's expiry says when. We take both from that ledger, and from no other.

const (
	// MaxShown is how many of a ledger's escrows we remember only because its stream has shown them. Anyone can park more.
	MaxShown = 1 << 16
	// MaxHeld is the bound with those that we forward, and those of which it gives notice as they fall due. Only a liar reaches it.
	MaxHeld = 1 << 20
	// maxSettled is how many of the latest to settle we remember at least, to spare the claims for them.
	maxSettled = 1 << 15
)

// shown has the universal escrows that pay us on a ledger, and the last to have settled, in two generations.
type shown struct {
	held    map[protocol.EscrowID]heldEscrow
	settled [2]map[protocol.EscrowID]bool
}

type heldEscrow struct {
	payment protocol.PaymentID
	expiry  protocol.Instant
	proven  bool // We have its signature, and have queued the claim.
}

// ForgetEscrows is for a new era.
func (s *shown) ForgetEscrows() {
	*s = shown{map[protocol.EscrowID]heldEscrow{}, [2]map[protocol.EscrowID]bool{{}, {}}}
}

// Holds reports whether the ledger is known to hold an escrow.
func (s *shown) Holds(id protocol.EscrowID) bool {
	_, held := s.held[id]
	return held
}

// Knows reports whether an escrow is on this ledger. No liar can say so of another's, since an ID names its ledger.
func (s *shown) Knows(id protocol.EscrowID) bool {
	return s.Holds(id) || s.settled[0][id] || s.settled[1][id]
}

// Settle takes note that an escrow of this ledger's is no longer held.
func (s *shown) Settle(id protocol.EscrowID) {
	delete(s.held, id)
	if len(s.settled[0]) == maxSettled {
		s.settled[0], s.settled[1] = s.settled[1], s.settled[0]
		clear(s.settled[0])
	}
	s.settled[0][id] = true
}

// Hold remembers an escrow unless there are so many already, and proves any claim that was waiting to hear of it.
func (c *Claimer) Hold(id protocol.EscrowID, payment protocol.PaymentID, expiry protocol.Instant, most int) {
	if c.Holds(id) || len(c.held) >= most {
		return
	}
	c.held[id] = heldEscrow{payment: payment, expiry: expiry}
	for _, q := range c.queues {
		if waiting := q.hearsay[id]; waiting != nil {
			delete(q.hearsay, id)
			c.prove(waiting.Claim)
		}
	}
}

// prove queues a claim whose signature is good for the payment that it names, if that is a held escrow's. It does so once for
// each escrow, in this ledger's own queue. So it does not matter who told us the signature, or what else that ledger says.
func (c *Claimer) prove(m protocol.Claim) {
	if h, held := c.held[m.Escrow]; held && !h.proven && h.payment == *m.Payment {
		h.proven = true
		c.held[m.Escrow] = h
		c.For(c.self).Add(&Claim{Claim: m, Expiry: h.expiry})
	}
}

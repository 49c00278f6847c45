package connector

import "example.com/relay/protocol"

// A ledger reads our link as fast as our escrows there fall due, and no faster if others flood it. So only a claim for an
// escrow that it holds may be hurried, and that escrow's expiry says when. We take both from that ledger, and from no other.

const (
	// maxShown is how many of a ledger's escrows we remember only because its stream has shown them. Anyone can park more.
	maxShown = 1 << 16
	// maxHeld is the bound with those that we forward, and those of which it gives notice as they fall due. Only a liar reaches it.
	maxHeld = 1 << 20
	// maxSettled is how many of the latest to settle we remember at least, to spare the claims for them.
	maxSettled = 1 << 15
)

// A heldEscrow is a universal one that pays us.
type heldEscrow struct {
	payment protocol.PaymentID
	expiry  protocol.Instant
	proven  bool // We have its signature, and have queued the claim.
}

func (v *venue) holds(id protocol.EscrowID) bool { return v.held[id] != nil }

// knows reports whether an escrow is on this ledger. No liar can say so of another's, since an ID names its ledger.
func (v *venue) knows(id protocol.EscrowID) bool {
	return v.holds(id) || v.settled[0][id] || v.settled[1][id]
}

// hear takes note of what a stretch of the stream says of the universal escrows that pay an account.
func (v *venue) hear(now protocol.Instant, m *protocol.Changes, account string) {
	for _, n := range m.Due {
		v.hold(n.On(v.ledger.Ledger.ID), n, maxHeld)
		if !v.chosen {
			v.show(now)
		}
	}
	for i := range m.Escrows {
		switch e := &m.Escrows[i]; {
		case e.Terms.Mode != protocol.Universal || e.Payee != account && !v.holds(e.ID) || !v.has(e):
		case e.State == protocol.Prepared:
			v.hold(e.ID, e.Notice(), maxShown)
		default:
			v.settle(e.ID)
		}
	}
	for _, id := range m.Settled {
		if v.holds(id) { // A bare ID could be another ledger's.
			v.settle(id)
		}
	}
}

// hold remembers an escrow unless there are so many already, and proves any claim that was waiting to hear of it.
func (v *venue) hold(id protocol.EscrowID, n protocol.Notice, most int) {
	if v.holds(id) || len(v.held) >= most {
		return
	}
	v.held[id] = &heldEscrow{payment: n.Payment, expiry: n.Expiry}
	for _, q := range v.claims {
		if waiting := q.hearsay[id]; waiting != nil {
			delete(q.hearsay, id)
			v.prove(waiting.Claim)
		}
	}
}

func (v *venue) settle(id protocol.EscrowID) {
	delete(v.held, id)
	if v.settled[0] == nil || len(v.settled[0]) == maxSettled {
		v.settled[0], v.settled[1] = map[protocol.EscrowID]bool{}, v.settled[0]
	}
	v.settled[0][id] = true
}

// prove queues a claim whose signature is good for the payment that it names, if that is a held escrow's. It does so once for
// each escrow, in this ledger's own queue. So it does not matter who told us the signature, or what else that ledger says.
func (v *venue) prove(m protocol.Claim) {
	if h := v.held[m.Escrow]; h != nil && !h.proven && h.payment == *m.Payment {
		h.proven = true
		v.claimsFor(v).add(&claim{Claim: m, expiry: h.expiry})
	}
}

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

func (v *venue) holds(id protocol.EscrowID) bool {
	_, held := v.held[id]
	return held
}

// knows reports whether an escrow is on this ledger. No liar can say so of another's, since an ID names its ledger.
func (v *venue) knows(id protocol.EscrowID) bool {
	return v.holds(id) || v.settled[0][id] || v.settled[1][id]
}

// hearDue comes before the changes of its message.
func (v *venue) hearDue(now protocol.Instant, due []protocol.Notice) {
	for _, n := range due {
		v.hold(n.On(v.id), n, maxHeld)
		if !v.chosen {
			v.show(now)
		}
	}
}

// hear takes note of a change, and reports whether it shows an escrow that is held here for an account.
func (v *venue) hear(e *protocol.Escrow, payment protocol.PaymentID, account string) (held bool) {
	held = e.State == protocol.Prepared && e.Payee == account && v.has(e)
	switch {
	case e.Terms.Mode != protocol.Universal:
	case held:
		v.hold(e.ID, protocol.Notice{Payment: payment, Expiry: e.Expiry}, maxShown)
	case e.State != protocol.Prepared && (v.holds(e.ID) || e.Payee == account && v.has(e)):
		v.settle(e.ID)
	}
	return held
}

// hearSettled comes after the changes of its message.
func (v *venue) hearSettled(settled []protocol.EscrowID) {
	for _, id := range settled {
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
	v.held[id] = heldEscrow{payment: n.Payment, expiry: n.Expiry}
	for _, q := range v.claims {
		if waiting := q.hearsay[id]; waiting != nil {
			delete(q.hearsay, id)
			v.prove(waiting.Claim)
		}
	}
}

func (v *venue) settle(id protocol.EscrowID) {
	delete(v.held, id)
	if len(v.settled[0]) == maxSettled {
		v.settled[0], v.settled[1] = v.settled[1], v.settled[0]
		clear(v.settled[0])
	}
	v.settled[0][id] = true
}

// prove queues a claim whose signature is good for the payment that it names, if that is a held escrow's. It does so once for
// each escrow, in this ledger's own queue. So it does not matter who told us the signature, or what else that ledger says.
func (v *venue) prove(m protocol.Claim) {
	if h, held := v.held[m.Escrow]; held && !h.proven && h.payment == *m.Payment {
		h.proven = true
		v.held[m.Escrow] = h
		v.claimsFor(v).add(&claim{Claim: m, expiry: h.expiry})
	}
}

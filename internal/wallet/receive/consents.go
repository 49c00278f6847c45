package receive

import (
	"slices"
	"time"

	"example.com/relay/internal/config"
	"example.com/relay/internal/flow"
	"example.com/relay/internal/wallet/market"
	"example.com/relay/protocol"
)

// When hops lock in parallel, the last escrow does not show that the payment can execute. So we offer
// it only with every consent verified, and an acceptance that is in time then cannot be aborted.

const (
	// maxAhead bounds each connector's consents that wait for their escrows. A Remind fetches one that we dropped.
	maxAhead = 8192
	// Reminders come at doubling intervals, from arrivalTime up to this.
	remindLatest = 2 * time.Second
)

// gathered is what an offer has of the consents that it needs, in the order of its requirements.
type gathered struct {
	consents []protocol.Consent // They never change once the offer is complete.
	// missing has a bit for each. A connector gets one try, since an honest one never signs badly. So a forger costs us no more than its consent would.
	missing   uint8
	reminders uint8
}

// consenting is what all offers share of that.
type consenting struct {
	ahead    ahead
	verified protocol.Verified                    // One signature serves a connector's whole round of consents.
	latest   [protocol.MaxConsents]protocol.Check // To have passed in each place.
}

// ahead has the consents that came before their escrows, by connector.
type ahead map[string]*flow.Recent[met, *protocol.Consent]

type met struct {
	payment     protocol.PaymentID
	requirement protocol.Hash
}

func (a ahead) of(connector string) *flow.Recent[met, *protocol.Consent] {
	if a[connector] == nil {
		a[connector] = &flow.Recent[met, *protocol.Consent]{Size: maxAhead}
	}
	return a[connector]
}

// gather begins the wait for an offer's consents.
func (r *Receiver) gather(o *offer) {
	r.enter(o, gathering)
	n := len(o.Requirements)
	o.consents, o.missing = make([]protocol.Consent, n), 1<<n-1
	r.recall(o, o.escrow.Consents)
	for _, need := range o.Requirements {
		if room, key := r.consenting.ahead[need.Connector], (met{o.id, need.Hash}); room != nil {
			if consent := room.Get(key); consent != nil {
				o.take(need, consent)
				room.Delete(key)
			}
		}
	}
	if r.seenAll {
		r.remindAfter(arrivalTime, o)
	} else {
		r.remindAfter(0, o) // They may have come before we started.
	}
	r.checkConsents(o)
}

// recall takes the consents that an earlier process left with the ledger, if it did.
func (r *Receiver) recall(o *offer, consents []protocol.Consent) {
	if o.in(incomplete) && o.requires(consents) {
		o.kept, o.consents, o.missing = true, consents, 0
		r.checkConsents(o)
	}
}

// requires reports whether some consents are the very ones that an offer needs, if their proofs are valid.
func (o *offer) requires(consents []protocol.Consent) bool {
	return slices.EqualFunc(consents, o.Requirements, func(c protocol.Consent, need protocol.Requirement) bool { return c.Meets() == need.Hash })
}

func (r *Receiver) consented(from *market.Peer, m *protocol.Consented) {
	if from.Role != config.Connector || len(m.Consent.Proof.Path) > protocol.MaxPath {
		return
	}
	need := protocol.Requirement{Connector: from.Name, Hash: m.Consent.Meets()}
	switch o := r.offers[m.Payment]; {
	case o == nil:
		r.consenting.ahead.of(from.Name).Put(met{m.Payment, need.Hash}, &m.Consent)
	case o.stage == gathering:
		o.take(need, &m.Consent)
		r.checkConsents(o)
	}
}

func (o *offer) take(need protocol.Requirement, consent *protocol.Consent) {
	for i := range o.Requirements {
		if o.missing&(1<<i) != 0 && o.Requirements[i] == need {
			o.consents[i], o.missing = *consent, o.missing&^(1<<i)
		}
	}
}

// checkConsents has the consents verified in the sender's turn, once all have come.
func (r *Receiver) checkConsents(o *offer) {
	if o.missing == 0 && (o.stage == gathering || o.stage == spoiled && o.kept) && !r.mayBeBarred(o) {
		r.enter(o, verifying)
		r.inTurn(o, verifyChore)
	}
}

// mayBeBarred reports whether the stream may yet show that we barred an offer before we started.
func (r *Receiver) mayBeBarred(o *offer) bool {
	return o.stale && !r.fenced && !r.seenAllTo(o.escrow.Payee)
}

func (r *Receiver) verify(o *offer) {
	if r.genuine(o, o.consents) {
		r.completed(o)
		return
	}
	r.enter(o, spoiled)
	if o.kept = false; !r.mayHaveTicket(o) {
		r.barHeld(o) // It can never execute, so the money need not wait for the deadline.
	}
}

// genuine reports whether the proofs of some consents to an offer are valid. Its sender pays for the signatures that are new.
func (r *Receiver) genuine(o *offer, consents []protocol.Consent) bool {
	c := &r.consenting
	for i := range consents {
		check, ok := consents[i].Check(o.id)
		if !ok {
			return false
		}
		if check == c.latest[i] {
			continue
		}
		doubts := c.verified.Doubt([]protocol.Check{check})
		r.turns.charge(o, signatureWork*len(doubts.Checks))
		if !c.verified.Resolve(doubts, protocol.VerifyEach(doubts.Checks))[0] {
			return false
		}
		c.latest[i] = check
	}
	return true
}

// remindConnectors asks again for the consents that are late, while they can still be of use.
func (r *Receiver) remindConnectors(o *offer) {
	if r.checkConsents(o); o.stage != gathering || r.now > o.terms().Deadline {
		return
	}
	for i, need := range o.Requirements {
		p := r.market.Peer(need.Connector)
		if o.missing&(1<<i) != 0 && p != nil && p.Role == config.Connector && r.origins.of(o.origin()).mayRemind(r.now, o.sender()) {
			r.out.Send(p.Name, &protocol.Remind{Payment: o.id})
		}
	}
	r.remindAfter(min(arrivalTime<<o.reminders, remindLatest), o)
	o.reminders = min(o.reminders+1, 8)
}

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
	maxAhead = 2048
	// Reminders come at doubling intervals, from arrivalTime up to this.
	remindLatest = 2 * time.Second
)

// A gathering is what an offer has of the consents that it needs, in the order of its requirements.
type gathering struct {
	consents []protocol.Consent
	// Each connector gets one try, since an honest one never signs badly. So a forger costs us no more than its consent would.
	heard     []bool
	missing   int
	reminders int
	stale     bool // The escrow was shown before the stream was live, perhaps by a deposed leader that knew of no bar.
	checked   bool // All have come, and are verified or in line for that.
	forged    bool // One has failed that.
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

// listsConsents reports whether an invitation names the consents that the terms require, and whom to ask for them.
func listsConsents(terms *protocol.Terms, in *protocol.Invitation) bool {
	return len(in.Requirements) <= protocol.MaxConsents && protocol.ConsentsOf(protocol.HashesOf(in.Requirements)) == terms.Consents
}

// gather begins the wait for an offer's consents.
func (r *Receiver) gather(o *offer, stale bool) {
	n := len(o.Requirements)
	o.gathering = &gathering{consents: make([]protocol.Consent, n), heard: make([]bool, n), missing: n, stale: stale}
	r.recall(o, o.escrow.Consents)
	for _, need := range o.Requirements {
		if room, key := r.ahead[need.Connector], (met{o.id, need.Hash}); room != nil && room.Get(key) != nil {
			o.take(need, room.Get(key))
			room.Delete(key)
		}
	}
	if r.seenAll {
		r.remindAfter(arrivalTime, o)
	} else {
		r.remindAfter(0, o) // They may have come before we started.
	}
	r.checkConsents(o)
}

// keepConsents leaves an offer's consents with our ledger, and only then shows it, since a connector may not give them
// again after we restart. The ledger refuses that only if the escrow has settled, and then there is nothing to show.
func (r *Receiver) keepConsents(o *offer, show func()) {
	if len(o.consents) == 0 || o.kept {
		show()
		return
	}
	r.home.DoFor(r.now, o.party(), &protocol.Receive{Offers: []protocol.Offered{{Escrow: o.escrow.ID, Consents: o.consents}}}, func(reply *protocol.Reply) {
		if reply.Refusal == protocol.OK && reply.Body == nil && r.waits(o) {
			show()
		}
	})
}

// recall takes the consents that an earlier process left with the ledger, if it did.
func (r *Receiver) recall(o *offer, consents []protocol.Consent) {
	if g := o.gathering; g != nil && len(consents) == len(o.Requirements) {
		o.kept, g.consents, g.missing, g.heard = true, consents, 0, slices.Repeat([]bool{true}, len(consents))
		r.checkConsents(o)
	}
}

func (r *Receiver) consented(from *market.Peer, m *protocol.Consented) {
	if from.Role != config.Connector || len(m.Consent.Proof.Path) > protocol.MaxPath {
		return
	}
	need := protocol.Requirement{Connector: from.Name, Hash: m.Consent.Meets()}
	switch o := r.offers[m.Payment]; {
	case o == nil:
		r.ahead.of(from.Name).Put(met{m.Payment, need.Hash}, &m.Consent)
	case o.gathering != nil:
		o.take(need, &m.Consent)
		r.checkConsents(o)
	}
}

func (o *offer) take(need protocol.Requirement, consent *protocol.Consent) {
	g := o.gathering
	for i := range o.Requirements {
		if o.Requirements[i] == need && !g.heard[i] {
			g.consents[i], g.heard[i] = *consent, true
			g.missing--
		}
	}
}

// checkConsents verifies the consents once all have come, in the sender's turn, and then makes the offer.
func (r *Receiver) checkConsents(o *offer) {
	g := o.gathering
	if g.missing > 0 || g.checked || g.stale && !r.seenAllTo(o.escrow.Payee) {
		return
	}
	g.checked = true
	r.inTurn(o, func() {
		if o.withdrawn {
			return
		}
		checks, ok := o.terms.ConsentChecks(g.consents)
		if !ok || slices.Contains(r.verified.Each(checks), false) {
			g.forged = true
			r.barHeld(o) // It can never execute, so the money need not wait for the deadline.
			return
		}
		o.consents, o.gathering = g.consents, nil
		r.makeOffer(o)
	})
}

// remindConnectors asks again for the consents that are late, while they can still be of use.
func (r *Receiver) remindConnectors(o *offer) {
	g := o.gathering
	r.checkConsents(o)
	if g.checked || r.now > o.terms.Deadline {
		return
	}
	for i, need := range o.Requirements {
		if p := r.market.Peer(need.Connector); !g.heard[i] && p != nil && p.Role == config.Connector && r.origins.of(o.origin).mayRemind(r.now, o.sender()) {
			r.out.Send(p.Name, &protocol.Remind{Payment: o.id})
		}
	}
	r.remindAfter(min(arrivalTime<<min(g.reminders, 8), remindLatest), o)
	g.reminders++
}

// barHeld withdraws a payment whose escrow has come, and that we have not offered. The bar marks the escrow, so that
// we cannot forget our decline in a restart, and then offer the payment when its last consent comes.
func (r *Receiver) barHeld(o *offer) {
	asked := r.askBar(o, func(barred bool) {
		if barred && r.offers[o.id] == o {
			r.declineWithdrawn(o)
		}
	})
	if asked {
		o.withdrawn, o.reported = true, true
	}
}

// markedBarred acts on the ledger's word that we barred a payment, perhaps before we started.
func (r *Receiver) markedBarred(o *offer) {
	if o.gathering != nil && !o.withdrawn {
		o.withdrawn, o.reported = true, true
		r.declineWithdrawn(o)
	}
}

package receive

import (
	"maps"
	"slices"
	"time"

	"example.com/relay/internal/flow"
	"example.com/relay/internal/node"
	"example.com/relay/protocol"
)

// When a universal last hop executes, only our own site has the signature. If that is lost, so is the payment.
// So a customer is told "paid" only once the origin says that its ledger and its disk have the signature too.
// The money is the customer's already, so an origin that is silent can delay that news by keptWithin, and no longer.

const (
	askKeptEvery = time.Second
	// keptWithin covers a failover or a takeover at the origin. Outcomes are told in order, so every later webhook may wait as long.
	keptWithin = 3 * askKeptEvery
	// originSilence is how long an origin must have answered no such question before we take it for down.
	originSilence = 2 * askKeptEvery
)

// An unkept is a payment that has executed, and of which its origin has yet to say that.
type unkept struct {
	id      protocol.PaymentID
	origin  string
	waited  time.Duration
	waiters []func(stands bool)

	// If we made the claim ourselves.
	signature *protocol.Signature
	ledgers   []string
}

type keeping struct {
	unkept   map[protocol.PaymentID]*unkept
	tellable flow.Recent[protocol.PaymentID, bool]
	waiters  int
	timers   node.Delays[*unkept]
	asks     map[string][]protocol.PaymentID // Of this round, by origin.
}

func newKeeping() keeping {
	return keeping{
		unkept: map[protocol.PaymentID]*unkept{}, tellable: flow.Recent[protocol.PaymentID, bool]{Size: maxSigned},
		timers: node.Delays[*unkept]{Wait: askKeptEvery}, asks: map[string][]protocol.PaymentID{},
	}
}

func paidByClaim(e *protocol.Escrow) bool {
	return e.State == protocol.Executed && e.Terms.Mode == protocol.Universal
}

// askKept returns what we are waiting for of a payment that has executed, or nil if it can be told.
func (r *Receiver) askKept(id protocol.PaymentID, origin string) *unkept {
	k := &r.keeping
	if k.tellable.Get(id) || r.config.Network.Member(origin) == nil {
		return nil
	}
	u := k.unkept[id]
	if u == nil {
		u = &unkept{id: id, origin: origin}
		k.unkept[id] = u
		k.ask(r.now, u)
	}
	return u
}

func (k *keeping) ask(now protocol.Instant, u *unkept) {
	k.asks[u.origin] = append(k.asks[u.origin], u.id)
	k.timers.Add(now, u)
}

// awaitKept takes the end of an offer.
func (r *Receiver) awaitKept(o *offer, settled *protocol.Escrow) {
	if !paidByClaim(settled) {
		return
	}
	if u := r.askKept(o.id, o.origin()); u != nil && fitToSubmit(o.Ledgers) {
		u.signature, u.ledgers = o.signature, o.Ledgers
	}
}

// whenKept has tell called once a settled payment may be told, and reports whether that is later than now. If not, it is never called.
// A payment does not stand if its era has ended meanwhile.
func (r *Receiver) whenKept(e *protocol.Escrow, tell func(stands bool)) bool {
	if !paidByClaim(e) {
		return false
	}
	k, id := &r.keeping, e.Terms.ID()
	if k.unkept[id] == nil && r.now.Sub(e.SettledAt).Abs() >= keptWithin {
		return false
	}
	u := r.askKept(id, e.Route.Origin)
	if u != nil {
		u.waiters = append(u.waiters, tell)
		k.waiters++
	}
	return u != nil
}

func (r *Receiver) kept(from string, payments []protocol.PaymentID) {
	k := &r.keeping
	r.origins.of(from).lastKept = r.now
	for _, id := range payments[:min(len(payments), protocol.MaxSigned)] {
		if u := k.unkept[id]; u != nil && u.origin == from {
			delete(k.unkept, id)
			k.release(u, true)
		}
	}
}

func (k *keeping) release(u *unkept, stands bool) {
	if stands {
		k.tellable.Put(u.id, true)
	}
	waiters := u.waiters
	u.waiters, k.waiters = nil, k.waiters-len(waiters)
	for _, tell := range waiters {
		tell(stands)
	}
}

// keepAsking ends a round.
func (r *Receiver) keepAsking() {
	k := &r.keeping
	matters := func(u *unkept) bool { return k.unkept[u.id] == u }
	var orphans []*unkept
	for u := range k.timers.Due(r.now) {
		if !matters(u) {
			continue
		}
		late := u.waited+askKeptEvery >= keptWithin
		if u.waited += askKeptEvery; late && r.home.Live() { // Otherwise our ledger may be lost already.
			k.release(u, true)
		}
		if late && u.signature != nil && r.now.Sub(r.origins.of(u.origin).lastKept).Abs() >= originSilence {
			orphans = append(orphans, new(*u))
			u.signature = nil
		}
		if late && len(u.waiters) == 0 && (u.signature == nil || u.waited >= signedFor) {
			delete(k.unkept, u.id)
		} else {
			k.ask(r.now, u)
		}
	}
	r.signToConnectors(orphans)
	if len(k.asks) > 0 {
		for _, origin := range slices.Sorted(maps.Keys(k.asks)) {
			for some := range slices.Chunk(k.asks[origin], protocol.MaxSigned) {
				r.out.Send(origin, &protocol.WantKept{Payments: some})
			}
		}
		clear(k.asks)
	}
	r.out.WakeAt(k.timers.NextThat(matters))
}

// signToConnectors stands in for origins that are down, and so cannot carry a signature past a ledger that is out.
// We know a route's ledgers and not its connectors, so it goes to all that join two of them in that order.
func (r *Receiver) signToConnectors(orphans []*unkept) {
	if len(orphans) == 0 {
		return
	}
	joining, signed := map[[2]string][]string{}, map[string][]protocol.PaymentSignature{}
	for _, u := range orphans {
		for i := 1; i < len(u.ledgers); i++ {
			span := [2]string(u.ledgers[i-1:])
			if _, known := joining[span]; !known {
				joining[span] = r.market.Joining(span[0], span[1])
			}
			for _, connector := range joining[span] {
				signed[connector] = append(signed[connector], protocol.PaymentSignature{Payment: u.id, Signature: *u.signature})
			}
		}
	}
	for _, connector := range slices.Sorted(maps.Keys(signed)) {
		for some := range slices.Chunk(signed[connector], protocol.MaxSigned) {
			r.out.Send(connector, &protocol.Signed{Payments: some, Spare: true})
		}
	}
}

// newEra tells nothing that was waiting, since the ledger may have lost it. Its readers begin again from before it.
func (k *keeping) newEra() {
	for _, id := range slices.SortedFunc(maps.Keys(k.unkept), protocol.PaymentID.Compare) {
		k.release(k.unkept[id], false)
	}
	*k = newKeeping()
}

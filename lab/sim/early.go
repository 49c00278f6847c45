package sim

import (
	"slices"

	"example.com/relay/protocol"
)

// early lets the audit join up hops that lock in any order.
type early struct {
	incoming map[onwardSlot]*entry
	unbacked map[onwardSlot][]*entry
	locks    map[onwardSlot]protocol.PaymentID  // The latest that a connector was sent for each slot.
	consents map[protocol.Hash]protocol.Consent // The latest that met each requirement.
}

// An onwardSlot is a connector's slot, on whichever ledger.
type onwardSlot struct {
	connector string
	key       protocol.Hash
}

func newEarly() early {
	return early{
		incoming: map[onwardSlot]*entry{}, unbacked: map[onwardSlot][]*entry{},
		locks: map[onwardSlot]protocol.PaymentID{}, consents: map[protocol.Hash]protocol.Consent{},
	}
}

func (a *audit) locked(connector string, m *protocol.Lock) {
	a.locks[onwardSlot{connector, m.Terms.Onward(m.Incoming, connector).Key}] = m.Terms.ID()
}

// askedEarly reports whether a connector's escrow may rest on a Lock alone. It must be paid for by the time that it executes.
func (a *audit) askedEarly(e *entry) bool {
	_, asked := a.locks[onwardSlot{e.Payer, e.Key}]
	return asked
}

// findIncoming gives a connector's escrow its place on a route, or has it wait for one.
func (a *audit) findIncoming(e *entry) {
	slot := onwardSlot{e.Payer, e.Key}
	switch in := a.incoming[slot]; {
	case in != nil:
		e.follows(in)
	case !a.askedEarly(e):
		a.breach("a connector pays only when paid", "%s forwards an escrow that no ledger has shown", e.Payer)
	default:
		a.counts["escrows locked early"]++
		e.order, a.unbacked[slot] = a.orderOf(a.facts(a.locks[slot]), e.Terms.Deadline), append(a.unbacked[slot], e)
	}
}

// findOnward gives an escrow the ones that its payee has already locked for it.
func (a *audit) findOnward(in *entry) {
	slot := onwardSlot{in.Payee, in.Terms.Onward(in.ID, in.Payee).Key}
	a.incoming[slot] = in
	for _, out := range a.unbacked[slot] {
		out.follows(in)
	}
	delete(a.unbacked, slot)
}

func (e *entry) follows(in *entry) {
	e.in, in.onward = in, append(in.onward, e)
	e.belongsTo(in.order)
}

func (e *entry) belongsTo(o *order) {
	e.order = o
	for _, next := range e.onward {
		next.belongsTo(o)
	}
}

// orderOf finds the order of an escrow that has none before it. If its wallet never
// sent a Prepare, there is only the deadline to go by, and failing that it is nobody's.
func (a *audit) orderOf(f *facts, deadline protocol.Instant) *order {
	if f.order != nil {
		return f.order
	}
	others := func(o *order) bool { return protocol.InstantOf(o.Deadline) != deadline }
	if same := slices.DeleteFunc(slices.Clone(a.orders), others); len(same) == 1 {
		return same[0]
	}
	return &order{dust: true}
}

// checkPaidOnce checks that an incoming escrow has paid for no other than this one, which has executed.
func (a *audit) checkPaidOnce(e *entry) {
	if slices.ContainsFunc(e.in.onward, func(other *entry) bool { return other != e && other.State == protocol.Executed }) {
		a.breach("a connector pays only when paid", "%s paid twice for %s", e.Payer, describe(&e.in.Escrow))
	}
}

// lockSent notes a Lock as it leaves a wallet.
func (a *audit) lockSent(m *protocol.Lock) {
	f := a.facts(m.Terms.ID())
	a.orderOf(f, m.Terms.Deadline).locks = true
	if slices.ContainsFunc(f.hops, func(e *entry) bool { return e.payer == nil }) {
		a.counts["Locks after the sender's hop"]++
	} else {
		a.counts["Locks at once"]++
	}
}

package connector

import (
	"slices"

	"example.com/relay/protocol"
)

// Quiesce refuses proposals for a passing reason, and reports whether nothing is under way.
func (c *Connector) Quiesce() bool {
	c.stopping = true
	return c.underWay() == 0
}

func (c *Connector) underWay() int {
	n := len(c.proposals)
	for _, f := range c.forwards {
		if !c.stranded(f) {
			n++
		}
	}
	for _, a := range c.traded { // Any other ledger matters only while it has a forward.
		if a.left() {
			continue
		}
		// A claim outlasts its forward. A ledger that nobody chose could keep those coming for ever.
		n += a.ledger.Pending() - a.claims.Unchosen()
		for key := range a.outgoing {
			if c.forwards[key] == nil { // We can no longer read its letter, or locked it early before we started.
				n++
			}
		}
	}
	return n
}

// stranded reports whether a forward waits only for a ledger that has left, and no money can come of it on one that has not.
// We keep it all the same, since that ledger may be admitted again.
func (c *Connector) stranded(f *forward) bool {
	unanswered := f.to.left() || f.stage == tracing && slices.ContainsFunc(c.venues.all, (*venue).left)
	unfunded := f.advance.Unbacked() && f.in.Terms.Deadline < c.now
	return unanswered && (f.in.State != protocol.Prepared || unfunded || f.from.left())
}

// awaited counts what keeps us from leaving, though not from stopping: a later run would find it all again.
func (c *Connector) awaited() (n int) {
	for _, v := range c.venues.all {
		n += v.unchecked.Len() + len(v.history.page)
		if v.left() {
			continue
		}
		n += c.accounts[v.id].owed.count()
		if !v.ledger.Complete() { // An escrow that it has yet to show may be one that we have paid out for.
			n++
		}
	}
	return n
}

// owed has atomic escrows that are held for us on one ledger, and says of each whether we have paid out for it, or may yet.
// They need nothing from us, but would pay into an account that we had left. The others do not count, since anyone can park those.
type owed map[protocol.EscrowID]debt

type debt struct {
	paidOut  bool
	deadline protocol.Instant
}

// follow takes a forward's incoming escrow on until it settles. Only a ledger that never settles them reaches the bound.
func (o owed) follow(f *forward, paidOut bool) {
	if in := &f.in; in.Terms.Mode == protocol.Atomic && in.State == protocol.Prepared && !o[in.ID].paidOut && len(o) < maxOutgoing {
		o[in.ID] = debt{paidOut, in.Terms.Deadline}
	}
}

// note takes what was found in an escrow's onward slot, unless the escrow has settled meanwhile.
func (o owed) note(in protocol.EscrowID, out *protocol.Escrow) {
	if d, followed := o[in]; followed && mayPay(out) {
		o[in] = debt{true, d.deadline}
	}
}

// mayPay reports whether a slot has an escrow that has executed, or still can.
func mayPay(out *protocol.Escrow) bool {
	return out != nil && (out.State == protocol.Prepared || out.State == protocol.Executed)
}

func (o owed) count() (n int) {
	for _, d := range o {
		if d.paidOut {
			n++
		}
	}
	return n
}

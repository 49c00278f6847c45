package connector

import "example.com/relay/protocol"

// Quiesce refuses proposals for a passing reason, and reports whether nothing is under way.
func (c *Connector) Quiesce() bool {
	c.stopping = true
	return c.underWay() == 0
}

func (c *Connector) underWay() int {
	n := len(c.proposals) + len(c.forwards)
	for _, v := range c.venues.all { // Any other ledger matters only while it has a forward.
		a := c.accounts[v.ledger.Ledger.ID]
		n += a.ledger.Pending() // A claim outlasts its forward.
		for _, q := range v.claims {
			if !q.paidOn.chosen { // A ledger that nobody chose could keep those coming for ever.
				n -= q.sent
			}
		}
		for key := range a.outgoing {
			if c.forwards[key] == nil { // We can no longer read its letter, or locked it early before we started.
				n++
			}
		}
	}
	return n
}

// awaited counts what keeps us from leaving, though not from stopping: a later run would find it all again.
func (c *Connector) awaited() (n int) {
	for _, v := range c.venues.all {
		n += c.accounts[v.ledger.Ledger.ID].owed.count() + v.unchecked.Len() + len(v.history.page)
		if !v.ledger.Complete() { // An escrow that it has yet to show may be one that we have paid out for.
			n++
		}
	}
	return n
}

// owed has atomic escrows that are held for us on one ledger, and says of each whether we have paid out for it, or may yet.
// They need nothing from us, but would pay into an account that we had left. The others do not count, since anyone can park those.
type owed map[protocol.EscrowID]bool

// follow takes an escrow on until it settles. Only a ledger that never settles them reaches the bound.
func (o owed) follow(in *protocol.Escrow) {
	if in.Terms.Mode == protocol.Atomic && in.State == protocol.Prepared && !o[in.ID] && len(o) < maxOutgoing {
		o[in.ID] = false
	}
}

// note takes what was found in an escrow's onward slot, unless the escrow has settled meanwhile.
func (o owed) note(in protocol.EscrowID, out *protocol.Escrow) {
	if _, held := o[in]; held && out != nil && (out.State == protocol.Prepared || out.State == protocol.Executed) {
		o[in] = true
	}
}

func (o owed) count() (n int) {
	for _, paidOut := range o {
		if paidOut {
			n++
		}
	}
	return n
}

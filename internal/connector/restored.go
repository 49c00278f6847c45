package connector

import (
	"bytes"
	"slices"

	"example.com/relay/protocol"
)

// setBack doubts all that a ledger has shown, until it has shown it again.
func (c *Connector) setBack(a *account) {
	clear(a.outgoing)
	for _, f := range c.forwards {
		f.unshown = f.unshown || f.from == a
	}
	a.whenRebuilt(func() { c.redoLost(a) })
}

// redoLost takes up the forwards whose outgoing escrows a ledger no longer shows, as a start would.
// They would wait for ever for those to settle. Either way the slot is looked at first, in case it is filled after all.
func (c *Connector) redoLost(to *account) {
	var lost []*forward
	for key, f := range c.forwards {
		if f.to == to && f.allotment != nil && f.hold == nil && to.outgoing[key] == nil {
			lost = append(lost, f)
		}
	}
	slices.SortFunc(lost, func(x, y *forward) int { return bytes.Compare(x.key[:], y.key[:]) })
	for _, f := range lost {
		if f.unshown || f.advance.Unbacked() || f.in.State != protocol.Prepared {
			c.giveUp(f, protocol.LedgerSlow) // Nothing may pay us for it.
			continue
		}
		c.endAllotment(f, false)
		f.adopted = nil
		c.resume(f)
	}
}

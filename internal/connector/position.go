package connector

import "example.com/relay/protocol"

// A position keeps an account's money between its operator's floor and ceiling.
type position struct {
	floor, ceiling protocol.Amount // The ceiling is zero if there is none. Payments count all the same, since a reload may bring one.
	proposed       protocol.Amount // What the proposals that we have agreed to would pay into it.
	expected       protocol.Amount // The sum of the incoming escrows that we have taken on, until they settle.
	escrows        map[protocol.EscrowID]protocol.Amount
}

func (p *position) expect(in *protocol.Escrow) {
	if _, counted := p.escrows[in.ID]; counted || in.State != protocol.Prepared || p.full() {
		return
	}
	if p.escrows == nil {
		p.escrows = map[protocol.EscrowID]protocol.Amount{}
	}
	p.escrows[in.ID] = in.Amount
	p.expected += in.Amount
}

// full is true only of a ledger that never settles them, or shows more than we could have carried.
func (p *position) full() bool { return len(p.escrows) >= maxOutgoing }

func (p *position) settle(in protocol.EscrowID) {
	p.expected -= p.escrows[in]
	delete(p.escrows, in)
}

// forget is for when escrows may be gone without a word.
func (p *position) forget() { p.escrows, p.expected = nil, 0 }

// headroom is how much more may be paid into an account. What it has locked may come back, and so counts as its own.
func (a *account) headroom() protocol.Amount {
	switch p := &a.position; {
	case p.ceiling == 0:
		return protocol.MaxAmount
	case p.full() || !a.ledger.Complete(): // An escrow that we have not counted may be one that is forwarded.
		return 0
	default:
		return a.belowCeiling()
	}
}

func (a *account) belowCeiling() protocol.Amount {
	p := &a.position
	return max(p.ceiling-(a.balance-a.reserved+a.held())-p.proposed-p.expected, 0)
}

// excess is a power of two that is too much to be paid into an account beside its open payments. Half of it fits. It is zero if there is no ceiling.
func (a *account) excess() protocol.Amount {
	if a.position.ceiling == 0 {
		return 0
	}
	return max(2*roughly(min(a.belowCeiling(), protocol.MaxAmount)), 1)
}

// beyondLimits reports whether a payment is larger than its pair allows, or would take an account above its ceiling.
func (c *Connector) beyondLimits(in, out protocol.Hop) bool {
	from := c.accounts[in.Ledger]
	return !c.prices.Allows(c.now, in, out) || from != nil && from.position.ceiling != 0 && in.Amount > from.headroom()
}

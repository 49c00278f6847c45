package market

import (
	"slices"
	"sort"

	"example.com/relay/protocol"
)

// This file finds plans for orders whose senders pay exactly MaxCost. The first connector keeps whatever the route does not need.

// maxRefinements is far more searches than it takes to find the route that delivers most. Each must deliver more than the last.
const maxRefinements = 8

func (m *Market) searchExact(o *Order, mode protocol.Mode, deadline protocol.Instant, usable Filter) *Plan {
	open := *o
	open.Exact = false
	if o.Quoted == nil {
		p := m.spend(open, mode, deadline, usable)
		if p == nil && open.Urgency > 0 { // A slower route may deliver enough.
			open.Urgency = 0
			p = m.spend(open, mode, deadline, usable)
		}
		return p
	}
	if p := m.asQuoted(open, mode, deadline, usable); p != nil {
		return p
	}
	p := m.Search(&open, mode, deadline, usable)
	if p == nil {
		return nil
	}
	return p.paying(o.MaxCost, o.Amount)
}

// spend returns the plan that delivers most for an order's cost, unless that is less than its amount.
// The graph is searched by what is to be received, so it asks for a little more than the best route so far delivers, until no route can.
func (m *Market) spend(o Order, mode protocol.Mode, deadline protocol.Instant, usable Filter) (best *Plan) {
	cost := o.MaxCost
	o.MaxCost = protocol.MaxAmount
	var short []*Edge // These would do for less, but not for all that the cost buys.
	var filter Filter
	if usable != nil {
		filter = func(e *Edge, out protocol.Amount) bool { return !slices.Contains(short, e) && usable(e, out) }
	}
	for found := 0; found < maxRefinements; {
		p := m.Search(&o, mode, deadline, filter)
		if p == nil || p.Cost() > cost {
			break
		}
		p = p.paying(cost, p.buys(cost))
		if e := p.unusable(usable); e != nil {
			short = append(short, e)
			continue
		}
		best, o.Amount = p, p.Delivers()+1
		found++
	}
	return best
}

func (p *Plan) unusable(usable Filter) *Edge {
	for i, e := range p.Edges {
		if usable != nil && !usable(e, p.Amounts[i+1]) {
			return e
		}
	}
	return nil
}

// asQuoted returns the plan with an order's quoted hops, if each connector's price is still firm, or has not risen.
func (m *Market) asQuoted(o Order, mode protocol.Mode, deadline protocol.Instant, usable Filter) *Plan {
	hops := o.Quoted
	o.MaxCost = protocol.MaxAmount
	p := m.Search(&o, mode, deadline, func(e *Edge, _ protocol.Amount) bool {
		i := slices.IndexFunc(hops[:len(hops)-1], func(h protocol.Hop) bool { return h.Ledger == e.Pair.From && h.Payee == e.Connector.Name })
		if i < 0 || hops[i+1].Ledger != e.Pair.To {
			return false
		}
		price, ok := e.Pair.Price(hops[i+1].Amount)
		return (m.now <= o.FirmUntil || ok && price <= hops[i].Amount) && (usable == nil || usable(e, hops[i+1].Amount))
	})
	if p == nil {
		return nil
	}
	p = p.paying(hops[0].Amount, o.Amount)
	for i := range hops {
		p.Amounts[i] = hops[i].Amount
	}
	return p
}

// Delivers is what the receiver gets.
func (p *Plan) Delivers() protocol.Amount { return p.Amounts[len(p.Edges)] }

// PriceOf is what the plan's route asks to deliver an amount.
func (p *Plan) PriceOf(amount protocol.Amount) (_ protocol.Amount, ok bool) {
	for _, e := range slices.Backward(p.Edges) {
		if amount, ok = e.Pair.Price(amount); !ok {
			return 0, false
		}
	}
	return amount, true
}

// buys is the most that its route delivers for a cost.
func (p *Plan) buys(cost protocol.Amount) protocol.Amount {
	return protocol.Amount(sort.Search(int(protocol.MaxAmount), func(less int) bool {
		price, ok := p.PriceOf(protocol.Amount(less + 1))
		return !ok || price > cost
	}))
}

// paying returns a copy with other amounts at its two ends.
func (p *Plan) paying(cost, amount protocol.Amount) *Plan {
	plan, r := *p, *p.path
	plan.path, r.Amounts = &r, make([]protocol.Amount, len(p.Amounts))
	for i, e := range slices.Backward(r.Edges) {
		r.Amounts[i+1] = amount
		amount, _ = e.Pair.Price(amount)
	}
	r.Amounts[0] = cost
	return &plan
}

// Keeping returns a plan if a filter allows it, and otherwise the best that it does allow, or nil.
func (m *Market) Keeping(p *Plan, o *Order, mode protocol.Mode, deadline protocol.Instant, usable Filter) *Plan {
	if p.unusable(usable) == nil {
		return p
	}
	return m.Search(o, mode, deadline, usable)
}

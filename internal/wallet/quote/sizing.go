package quote

import (
	"slices"

	"example.com/relay/internal/wallet/inquiry"
	"example.com/relay/internal/wallet/market"
	"example.com/relay/internal/wallet/notes"
	"example.com/relay/protocol"
)

// A connector tells its room only roughly, and takes only a part of it in one payment. So a quote asks each connector
// that does not surely have the room whether it would take the payment, and goes round those that would not.

const (
	// maxMisfits bounds how many hops one quote goes round.
	maxMisfits = 16
	// After MisfitsOfOne and one more, a connector is left out altogether. Otherwise it could list many cheap pairs, and use up all of an order's rounds.
	MisfitsOfOne = 3
)

// A Misfit is the least that a connector has said that it would never pay out between two ledgers.
type Misfit struct {
	connector *market.Peer
	from, to  string
	amount    protocol.Amount
}

// MisfitOf is that of a plan's hop.
func MisfitOf(plan *market.Plan, hop int) Misfit {
	e := plan.Edges[hop]
	return Misfit{e.Connector, e.Pair.From, e.Pair.To, plan.Amounts[hop+1]}
}

// RulesOut reports whether it covers an edge and an amount.
func (m Misfit) RulesOut(e *market.Edge, out protocol.Amount) bool {
	return e.Connector == m.connector && e.Pair.From == m.from && e.Pair.To == m.to && out >= m.amount
}

// size puts that question for a note with its hops, and passes on those that do not fit. It takes no answer for a yes, as for a connector that is down.
func (d *Desk) size(n *notes.Note, plan *market.Plan, done func([]Misfit)) {
	var misfits []Misfit
	open := 1
	answered := func() {
		if open--; open == 0 {
			done(misfits)
		}
	}
	terms := protocol.Terms{Mode: n.Mode, Deadline: n.Deadline, Prompt: d.automatic(n.Order.Receiver)}
	for i, e := range plan.Edges {
		if !e.Connector.Reachable() || market.SurelyFits(e, n.Mode, plan.Amounts[i+1]) {
			continue
		}
		open++
		tag := d.inquiries.Open(e.Connector, d.now.Add(inquiry.AnswerTime+d.market.RoundTrip(e.Connector)), func(why protocol.Refusal, _ bool) {
			if why == protocol.NoLiquidity {
				misfits = append(misfits, MisfitOf(plan, i))
			}
			answered()
		})
		d.out.Send(e.Connector.Name, &protocol.Propose{Tag: tag, Terms: terms, In: n.Hops[i], Leg: d.scribe.Leg(n, i), Trial: true})
	}
	answered()
}

// mayFit is the filter of a quote that has met some misfits. After too many, it counts only on room that is sure.
func mayFit(misfits []Misfit, mode protocol.Mode) market.Filter {
	var connectors []*market.Peer
	for _, m := range misfits {
		connectors = append(connectors, m.connector)
	}
	return func(e *market.Edge, out protocol.Amount) bool {
		return !slices.ContainsFunc(misfits, func(m Misfit) bool { return m.RulesOut(e, out) }) && Occurrences(connectors, e.Connector) <= MisfitsOfOne &&
			(len(misfits) < maxMisfits || market.SurelyFits(e, mode, out))
	}
}

// Occurrences counts a peer in a list.
func Occurrences(peers []*market.Peer, of *market.Peer) (n int) {
	for _, p := range peers {
		if p == of {
			n++
		}
	}
	return n
}

package send

import (
	"slices"

	"example.com/relay/internal/wallet/market"
	"example.com/relay/protocol"
)

// A connector tells its room only roughly, and takes only a part of it in one payment. So a quote asks each connector
// that does not surely have the room whether it would take the payment, and goes round those that would not.

const (
	// maxMisfits bounds how many hops one quote goes round.
	maxMisfits = 16
	// After misfitsOfOne and one more, a connector is left out altogether. Otherwise it could list many cheap pairs, and use up all of an order's rounds.
	misfitsOfOne = 3
)

// A misfit is the least that a connector has said that it would never pay out between two ledgers.
type misfit struct {
	connector *market.Peer
	from, to  string
	amount    protocol.Amount
}

func misfitOf(plan *market.Plan, hop int) misfit {
	e := plan.Edges[hop]
	return misfit{e.Connector, e.Pair.From, e.Pair.To, plan.Amounts[hop+1]}
}

func (m misfit) rulesOut(e *market.Edge, out protocol.Amount) bool {
	return e.Connector == m.connector && e.Pair.From == m.from && e.Pair.To == m.to && out >= m.amount
}

// size puts that question for a note with its hops, and passes on those that do not fit. It takes no answer for a yes, as for a connector that is down.
func (s *Sender) size(n *note, plan *market.Plan, done func([]misfit)) {
	var misfits []misfit
	open := 1
	answered := func() {
		if open--; open == 0 {
			done(misfits)
		}
	}
	terms := protocol.Terms{Mode: n.Mode, Deadline: n.Deadline, Prompt: s.automatic(n.Order.Receiver)}
	for i, e := range plan.Edges {
		if !e.Connector.Reachable() || market.SurelyFits(e, n.Mode, plan.Amounts[i+1]) {
			continue
		}
		open++
		tag := s.openInquiry(e.Connector, answerTime, func(why failure, _ bool) {
			if why.Refusal == protocol.NoLiquidity {
				misfits = append(misfits, misfitOf(plan, i))
			}
			answered()
		})
		s.out.Send(e.Connector.Name, &protocol.Propose{Tag: tag, Terms: terms, In: n.Hops[i], Leg: s.scribe.Leg(n, i), Trial: true})
	}
	answered()
}

// mayFit is the filter of a quote that has met some misfits. After too many, it counts only on room that is sure.
func mayFit(misfits []misfit, mode protocol.Mode) market.Filter {
	var connectors []*market.Peer
	for _, m := range misfits {
		connectors = append(connectors, m.connector)
	}
	return func(e *market.Edge, out protocol.Amount) bool {
		return !slices.ContainsFunc(misfits, func(m misfit) bool { return m.rulesOut(e, out) }) && occurrences(connectors, e.Connector) <= misfitsOfOne &&
			(len(misfits) < maxMisfits || market.SurelyFits(e, mode, out))
	}
}

func occurrences(peers []*market.Peer, of *market.Peer) (n int) {
	for _, p := range peers {
		if p == of {
			n++
		}
	}
	return n
}

package generate

import (
	"container/heap"
	"errors"
	"fmt"
	"iter"
	"math"
	"slices"

	"example.com/relay/lab/workload"
	"example.com/relay/protocol"
)

// waitMS is how long the receiver keeps the escrows waiting, if a decline frees nothing.
func (p *payment) waitMS() millis {
	switch p.Action {
	case workload.Accept, workload.Unasked:
		return p.ActionMS
	case workload.AtDeadline:
		return p.DeadlineMS + min(p.ActionMS, 0)
	}
	return p.DeadlineMS
}

func (p *payment) pays() bool {
	return p.Action.Signs() && (p.Action != workload.AtDeadline || p.ActionMS < 0)
}

// An ending is when the payment at some place in world.payments lets go of its money.
type ending struct {
	at    millis
	place int
}

type endings []ending

func (e endings) Len() int { return len(e) }
func (e endings) Less(i, j int) bool {
	return e[i].at < e[j].at || e[i].at == e[j].at && e[i].place < e[j].place
}
func (e endings) Swap(i, j int) { e[i], e[j] = e[j], e[i] }
func (e *endings) Push(x any)   { *e = append(*e, x.(ending)) }
func (e *endings) Pop() any     { *e = (*e)[:len(*e)-1]; return nil }

// timeline yields the place of each payment that has a route: with true when it starts, and with false when it ends.
func (w *world) timeline(withHostile bool) iter.Seq2[int, bool] {
	w.order()
	return func(yield func(int, bool) bool) {
		var open endings
		for i := range w.payments {
			p := &w.payments[i]
			if p.route == nil || p.hostile && !withHostile {
				continue
			}
			for ; len(open) > 0 && open[0].at <= p.StartMS; heap.Pop(&open) {
				if !yield(open[0].place, false) {
					return
				}
			}
			if !yield(i, true) {
				return
			}
			heap.Push(&open, ending{p.StartMS + p.waitMS() + w.holdMS, i})
		}
	}
}

// usualHeadroom is how many times its worst shortfall a link has, unless a workload is about scarce money.
const usualHeadroom = 4

// fund shares some times each link's worst shortfall among its connectors. Every account also has room for two of the largest payments.
func (w *world) fund(headroom protocol.Amount) {
	type shortfall struct{ now, worst protocol.Amount }
	short := map[*lane]*shortfall{}
	for _, l := range w.lanes {
		short[l] = new(shortfall)
	}
	for i, starting := range w.timeline(false) {
		p := &w.payments[i]
		costs := p.route.costs(p.Amount)
		for hop, l := range p.route.lanes {
			switch out := costs[hop+1]; {
			case starting:
				s := short[l]
				s.now += out
				s.worst = max(s.worst, s.now)
			case p.pays(): // It is credited at par, so that fees fund nothing.
				short[l.reverse].now -= out * w.units[l.from] / w.units[l.to]
			default:
				short[l].now -= out
			}
		}
	}
	for l, offers := range w.offers {
		for _, o := range offers {
			w.Connectors[o.connector].Accounts[w.name(l.to)] = w.amount(l.to, 2*maxCents)
		}
	}
	for l, s := range short {
		for _, o := range l.offers {
			w.Connectors[o.connector].Accounts[w.name(l.to)] += s.worst * headroom / protocol.Amount(len(l.offers))
		}
	}
}

// fundCustomers gives every customer of a ledger what its biggest spender could need.
func (w *world) fundCustomers() {
	spent := map[workload.Customer]protocol.Amount{}
	for i := range w.payments {
		spent[w.payments[i].Sender] += w.payments[i].MaxCost
	}
	for customer, total := range spent {
		l := &w.Ledgers[customer.Ledger]
		l.Balance = max(l.Balance, total)
	}
}

// refused counts the honest payments that a plain router with no defences would refuse.
// It follows the cheapest ledgers, through the connector with the best rate that has the money.
func (w *world) refused(withHostile bool) (refused int) {
	free := make([][]protocol.Amount, len(w.Connectors))
	for i, c := range w.Connectors {
		for _, l := range w.Ledgers {
			free[i] = append(free[i], c.Accounts[l.ID])
		}
	}
	type escrows struct {
		connectors [mostHops - 1]int
		amounts    [mostHops]protocol.Amount
	}
	choose := func(p *payment) (e escrows, found bool) {
		e.amounts[len(p.route.lanes)] = p.Amount
		for hop, l := range slices.Backward(p.route.lanes) {
			i := slices.IndexFunc(l.offers, func(o offer) bool { return free[o.connector][l.to] >= e.amounts[hop+1] })
			if i < 0 {
				return e, false
			}
			e.connectors[hop], e.amounts[hop] = l.offers[i].connector, l.offers[i].of(e.amounts[hop+1])
		}
		return e, true
	}

	held := map[int]escrows{}
	for i, starting := range w.timeline(withHostile) {
		p := &w.payments[i]
		e, found := held[i]
		if delete(held, i); starting {
			e, found = choose(p)
		}
		if !found {
			if starting && !p.hostile {
				refused++
			}
			continue
		}
		if starting {
			assert(e.amounts[0] <= p.MaxCost, "%+v would cost %d", &p.Row, e.amounts[0])
			held[i] = e
		}
		for hop, l := range p.route.lanes {
			switch accounts := free[e.connectors[hop]]; {
			case starting:
				accounts[l.to] -= e.amounts[hop+1]
			case p.pays():
				accounts[l.from] += e.amounts[hop]
			default:
				accounts[l.to] += e.amounts[hop+1]
			}
		}
	}
	return refused
}

// check refuses a workload that no system could pass.
func (w *world) check() error {
	if w.refused(false) > 0 {
		return errors.New("the connectors cannot carry the honest payments")
	}
	for _, l := range w.Ledgers {
		most, issued := l.Balance, float64(l.Balance)*float64(l.Customers)
		for _, c := range w.Connectors {
			most, issued = max(most, c.Accounts[l.ID]), issued+float64(c.Accounts[l.ID])
		}
		if most > protocol.MaxAmount || issued >= math.MaxInt64 {
			return fmt.Errorf("%s would need more money than a ledger can hold: choose a lower rate, or a shorter run", l.ID)
		}
	}
	return nil
}

package restore

import (
	"cmp"

	"example.com/relay/internal/connector/prices"
	"example.com/relay/protocol"
)

// Prices are a connector's past ones, as prices.Desk has them.
type Prices interface {
	Covered(in, out protocol.Hop, from, until protocol.Instant) protocol.Amount
	SeriesBetween(to string, from, until protocol.Instant) []prices.Series
	RunsAt(protocol.Instant) prices.Series
	Traced(slots, marks []protocol.Escrow, in, out protocol.Hop, from, until protocol.Instant) protocol.Amount
}

// shortfall gives how much of a payout an incoming escrow did not pay for. We may have forgotten its price, so its ledger's traces count too.
func (a *audit) shortfall(ledger string, in *protocol.Evidence, to protocol.Hop, done func(protocol.Amount)) {
	desk, agreedFor := a.trader.PastPrices()
	paid := protocol.Hop{Ledger: ledger, Amount: in.Amount}
	from, until := in.PreparedAt.Add(-agreedFor), min(cmp.Or(in.SettledAt, a.ask.Began), a.ask.Began)
	covered := desk.Covered(paid, to, from, until)
	all := join(func() { done(to.Amount - covered) })
	if covered < to.Amount && in.State == protocol.Executed {
		until = until.Add(agreedFor) // A trace is dated by our clock, a moment before its first payment settles.
		marked := all.part()
		a.readSeries(ledger, desk.RunsAt(from), nil, func(marks []protocol.Escrow) {
			for _, s := range desk.SeriesBetween(to.Ledger, from, until) {
				read := all.part()
				a.readSeries(ledger, s, nil, func(slots []protocol.Escrow) {
					covered = max(covered, desk.Traced(slots, marks, paid, to, from, until))
					read()
				})
			}
			marked()
		})
	}
	all.end()
}

func (a *audit) readSeries(ledger string, s prices.Series, slots []protocol.Escrow, done func([]protocol.Escrow)) {
	slot := s.Slot(len(slots))
	a.find(ledger, slot.On(ledger), slot.Time, func(e *protocol.Evidence, _ *protocol.Hops) {
		if e == nil || len(slots) >= prices.MaxTraces || len(e.Note) > protocol.MaxNote {
			done(slots)
		} else {
			a.readSeries(ledger, s, append(slots, protocol.Escrow{ID: e.ID, State: e.State, SettledAt: e.SettledAt, Prepare: protocol.Prepare{Note: e.Note}}), done)
		}
	})
}

package restore

import (
	"cmp"

	"example.com/relay/internal/config"
	"example.com/relay/internal/connector/prices"
	"example.com/relay/protocol"
)

// Prices are a connector's past ones, as prices.Desk has them.
type Prices interface {
	Covered(in, out protocol.Hop, from, until protocol.Instant) protocol.Amount
	SeriesBetween(to string, from, until protocol.Instant) []prices.Series
	Remembers(protocol.Instant) bool
	Tagged(_ []protocol.TaggedPrice, in, out protocol.Hop, from, until protocol.Instant) protocol.Amount
	RunsAt(protocol.Instant) prices.Series
	Traced(slots, marks []protocol.Escrow, in, out protocol.Hop, from, until protocol.Instant) protocol.Amount
}

// shortfall gives how much of a payout an incoming escrow did not pay for. We may have forgotten its price, so its ledger's traces count too.
// If that ledger has lost them with the escrow, so do the tags in its stub.
func (a *audit) shortfall(ledger string, in *protocol.Evidence, to protocol.Hop, done func(protocol.Amount)) {
	desk, agreedFor := a.trader.PastPrices()
	paid := protocol.Hop{Ledger: ledger, Amount: in.Amount}
	from, until := in.PreparedAt.Add(-agreedFor), min(cmp.Or(in.SettledAt, a.ask.Began), a.ask.Began)
	covered := desk.Covered(paid, to, from, until)
	all := join(func() {
		if covered == to.Amount || desk.Remembers(from) || !a.ledgers.Of(ledger).Eras().Lost(in.PreparedAt) {
			done(to.Amount - covered)
			return
		}
		a.askPrices(in, func(tagged []protocol.TaggedPrice) {
			done(to.Amount - max(covered, desk.Tagged(tagged, paid, to, from, until)))
		})
	})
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

// askPrices gives none if the origin is silent.
func (a *audit) askPrices(in *protocol.Evidence, done func([]protocol.TaggedPrice)) {
	if len(in.Route.Stub) == 0 || !a.config.Network.Is(in.Route.Origin, config.Wallet) {
		done(nil)
		return
	}
	var tagged []protocol.TaggedPrice
	m := &protocol.Replay{Terms: in.Terms, Stub: in.Route.Stub, Prices: true}
	a.replay(in.Route.Origin, m, func() { done(tagged) })
	if sent := a.replays[m.Tag]; sent != nil {
		sent.prices = &tagged
	}
}

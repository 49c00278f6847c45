package connector

import (
	"slices"
	"time"

	"example.com/relay/internal/config"
	"example.com/relay/internal/node/shortage"
	"example.com/relay/protocol"
)

// Shortages are those of prices, of money to pay out, and of room to be paid. Money that is locked counts as its own, since it may come back.
func (c *Connector) Shortages(now protocol.Instant) shortage.List {
	all := c.prices.Shortages(now)
	for _, ledger := range ledgersOf(c.prices.Listing()) {
		all.Add(shortage.Standby, ledger, c.uncovered(ledger) && !c.settings.AtomicOnly, false, "start the other node and let it reach this one")
	}
	for _, position := range c.Positions(now) {
		ledger, a := position.Ledger, c.accounts[position.Ledger]
		if all.Add(shortage.Freeze, ledger, false, position.Frozen, "ask the ledger's operator, which has frozen the account"); c.settings.Draining {
			continue
		}
		money := a.balance + a.held()
		if slices.ContainsFunc(c.settings.Pairs, func(p config.Pair) bool { return p.To == ledger && !p.Closed }) {
			spare, peak := money-a.position.floor, c.books.peaks[ledger]
			low := peak.Low(int64(spare))
			if c.books.peaks[ledger] = peak; c.settings.LowLiquidity[ledger] != 0 {
				low = a.low
			}
			if all.Add(shortage.Money, ledger, low || position.Low, spare <= 0, "add money to the account"); position.Low && spare > 0 {
				all[len(all)-1].Until = now.Time().Add(time.Duration(*position.Hours * float64(time.Hour))).Truncate(time.Second)
			}
		}
		if ceiling := a.position.ceiling; ceiling != 0 && slices.ContainsFunc(c.settings.Pairs, func(p config.Pair) bool { return p.From == ledger && !p.Closed }) {
			all.Add(shortage.Ceiling, ledger, ceiling-money < ceiling/10, money >= ceiling, "move money out of the account, or raise its ceiling")
		}
	}
	return all
}

// Shortages are the prices that a waiting node would lack if it took over. They stop nothing until then.
func (s *Standby) Shortages(now protocol.Instant) shortage.List {
	all := s.prices.Shortages(now)
	for i := range all {
		all[i].Out = false
	}
	return all
}

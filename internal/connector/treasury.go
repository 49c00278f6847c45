package connector

import (
	"log/slog"
	"time"

	"example.com/relay/client"
	"example.com/relay/protocol"
)

// This file is what a treasurer must know of each account, and whom the connector will not deal with.

const (
	// drainWindow is the time over which an account's drain is averaged. Until a node has run for leastWindow, it takes its payments for those of so long.
	drainWindow = time.Hour
	leastWindow = 10 * time.Minute
)

// drains has, for about each minute of the window, how much payments had taken out of each account. Only those who ask add to it.
type drains struct {
	eras    int // Of all the ledgers. A new one starts the earnings again.
	samples []drain
}

type drain struct {
	at  protocol.Instant
	out map[string]protocol.Amount // Less what they had brought in.
}

// hourlyDrains leaves out transfers, so that neither a top-up nor a cash-out hides the trend.
func (c *Connector) hourlyDrains(now protocol.Instant) map[string]float64 {
	d, latest, eras := &c.drains, drain{now, map[string]protocol.Amount{}}, 0
	for _, p := range c.earnings.Pairs() {
		latest.out[p.To] += p.Paid.Wrapped()
		latest.out[p.From] -= p.Received.Wrapped()
	}
	for _, a := range c.accounts {
		eras += a.eras
	}
	switch n := len(d.samples); {
	case n == 0 && eras == 0:
		d.samples = []drain{{at: c.books.since}}
	case eras != d.eras, d.samples[n-1].at.Sub(now) > time.Minute:
		d.eras, d.samples = eras, []drain{latest}
	case now.Sub(d.samples[n-1].at) >= time.Minute:
		d.samples = append(d.samples, latest)
	}
	for len(d.samples) > 1 && now.Sub(d.samples[1].at) >= drainWindow {
		d.samples = d.samples[1:]
	}
	hourly, first := map[string]float64{}, d.samples[0]
	for ledger, out := range latest.out {
		hourly[ledger] = float64(out-first.out[ledger]) / max(now.Sub(first.at), leastWindow).Hours()
	}
	return hourly
}

// Positions has each account that its ledger has told us of.
func (c *Connector) Positions(now protocol.Instant) []client.Position {
	all, hourly := []client.Position{}, c.hourlyDrains(now)
	for _, ledger := range ledgersOf(c.prices.Listing()) {
		a := c.accounts[ledger]
		if a == nil || !a.hasBalance {
			continue
		}
		p := client.Position{Ledger: ledger, Money: int64(a.balance - a.reserved + a.held()), Floor: int64(a.position.floor), Hourly: int64(hourly[ledger]), Frozen: c.prices.Frozen(ledger)}
		if p.Hourly > 0 {
			p.Hours = new(float64(max(p.Money-p.Floor, 0)) / float64(p.Hourly))
			p.Low = *p.Hours < c.settings.CoverWanted().Hours()
		}
		all = append(all, p)
	}
	return all
}

// followFreeze withdraws our prices on a ledger whose operator has frozen our account. The ledger itself refuses our
// locks, so nothing rests on this. Every stream says how things stand, so it needs no memory after a takeover or a restore.
func (c *Connector) followFreeze(a *account, frozen bool) {
	if frozen == c.prices.Frozen(a.id) {
		return
	}
	slog.Warn("the ledger's operator has frozen our account, or lifted that", "ledger", a.id, "frozen", frozen)
	c.prices.Freeze(c.now, a.id, frozen)
	c.tellWatchers()
}

// limitsFor tells a wallet that we do not serve it, since our listing is the same for all.
func (c *Connector) limitsFor(wallet string) *protocol.Limits {
	if !c.config.Served.Allows(wallet) {
		return &protocol.Limits{Pairs: []protocol.Limit{{}}}
	}
	return c.prices.Limits(c.now)
}

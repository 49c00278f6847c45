package connector

import (
	"slices"

	"example.com/relay/client"
	"example.com/relay/internal/config"
	"example.com/relay/internal/connector/trades"
	"example.com/relay/internal/connector/trail"
	"example.com/relay/internal/ledger/client/ledgerclient"
	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

// This file is what a connector's own staff may have its core do, in the core's turn. Package api puts it on HTTP.

// staff takes one turn in a ledger's queue, under a name that no member can have.
var staff = ledgerclient.Party{Member: "the desk"}

// Feed sets some prices, or changes nothing.
func (c *Connector) Feed(now protocol.Instant, feed *client.Feed) error {
	err := c.prices.Feed(now, feed)
	if err == nil {
		c.tellWatchers()
	}
	return err
}

// Prices are those that are offered.
func (c *Connector) Prices() []client.Price { return c.prices.Shown() }

// A Priced is a core that takes a desk's prices.
type Priced interface {
	Feed(protocol.Instant, *client.Feed) error
	Prices() []client.Price
}

func (c *Connector) expirePrices() {
	news, next := c.prices.Expire(c.now)
	if c.out.WakeAt(next); news {
		c.tellWatchers()
	}
}

// Ask sends a ledger a request.
func (c *Connector) Ask(now protocol.Instant, ledger string, request wire.Value, done func(*protocol.Reply)) {
	c.ledgers.Of(ledger).DoFor(now, staff, request, done)
}

// Era returns the present one of a ledger on which we trade.
func (c *Connector) Era(ledger string) (protocol.Era, protocol.Refusal) {
	switch {
	case !c.tradesOn(ledger):
		return protocol.Era{}, protocol.UnknownLedger
	case !c.accounts[ledger].rebuilt:
		return protocol.Era{}, protocol.Unavailable
	}
	return c.ledgers.Of(ledger).Eras().Current(), protocol.OK
}

// Spare is the most that Transfer would move.
func (c *Connector) Spare(ledger string) protocol.Amount {
	if !c.tradesOn(ledger) {
		return 0
	}
	return c.accounts[ledger].unpromised()
}

// Transfer moves money out of one of our accounts, unless payments that we have agreed to need it.
func (c *Connector) Transfer(now protocol.Instant, key string, to protocol.Address, amount protocol.Amount, reference string, done func(protocol.Refusal)) {
	if !c.tradesOn(to.Ledger) {
		done(protocol.UnknownLedger)
		return
	}
	if to.Account == c.config.Name { // The ledger would record it, and move nothing.
		done(protocol.Malformed)
		return
	}
	a, m := c.accounts[to.Ledger], &protocol.Transfer{Slot: protocol.SlotOf(c.config.Name, key), Payee: to.Account, Amount: amount, Note: protocol.ReferenceNote(reference)}
	c.Ask(now, to.Ledger, m.Find(), func(r *protocol.Reply) {
		needed := amount
		first, repeat := r.Body.(*protocol.Escrow)
		if repeat {
			needed = 0
		}
		switch {
		case repeat && first.Reference() != reference:
			done(protocol.KeyReused)
		case r.Refusal == protocol.Archived, r.Refusal == protocol.TooOld: // It may have been made, and cannot be now.
			done(protocol.TooOld)
		case !a.rebuilt, !repeat && r.Refusal != protocol.NotFound: // Without its record, a repeat would be refused for the money that it has moved.
			done(protocol.Unavailable)
		case needed > a.unpromised():
			done(protocol.InsufficientFunds)
		default:
			a.leaving += needed
			c.Ask(c.now, to.Ledger, m, func(r *protocol.Reply) {
				a.leaving -= needed
				done(r.Refusal)
			})
		}
	})
}

// Trades returns a reader of our trades, which lacks only a way to ask. It shares nothing with the core.
func (c *Connector) Trades() *trades.Reader {
	r := &trades.Reader{Account: c.config.Name, Trails: trail.NewSealer(c.config.Key, c.config.Held())}
	for _, v := range c.venues.all {
		if !v.left() {
			r.Ledgers = append(r.Ledgers, v.id)
		}
	}
	network, postbox := c.config.Network, protocol.NewPostbox(c.config.Key)
	for _, l := range network.Ledgers {
		if !l.Expelled && !c.tradesOn(l.ID) {
			r.Others = append(r.Others, l.ID)
		}
	}
	postbox.SetKeys(c.config.Key, c.config.Held())
	r.Onward = func(in *protocol.Escrow) string {
		var leg protocol.Leg
		if origin := network.Member(in.Route.Origin); origin != nil {
			if _, opened := postbox.OpenFrom(origin.Firm, in, &leg); opened {
				return leg.Out.Ledger
			}
		}
		return ""
	}
	return r
}

// Pairs have our present prices, and then those of the file, which has closed pairs too. They share nothing with the core.
func (c *Connector) Pairs() []protocol.Pair {
	return slices.Concat(c.prices.Offered().Pairs, c.prices.Listing().Pairs)
}

// Network is the directory in force. It does not change.
func (c *Connector) Network() *config.Directory { return c.config.Network }

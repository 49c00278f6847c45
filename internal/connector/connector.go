// Package connector trades between ledgers: it is paid on one, and pays on the
// next. It trusts its ledgers and its notaries, and its payments need nothing that
// it cannot rebuild from those ledgers.
package connector

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"example.com/relay/internal/config"
	"example.com/relay/internal/connector/reconcile"
	"example.com/relay/internal/flow"
	"example.com/relay/internal/ledgerclient"
	"example.com/relay/internal/node"
	"example.com/relay/protocol"
)

// Run is a connector's whole life.
func Run(ctx context.Context, c *config.Node, world node.World) error {
	core, save, err := Open(c, world.Now(), world.Disk)
	if err != nil {
		return err
	}
	defer save()
	shell := node.NewShell(c, world)
	shell.AbandonAfter = time.Second // It claims nothing while it waits for a hung disk, and its files survive a kill.
	stop, err := postWarnings(c, world, shell)
	if err != nil {
		return err
	}
	defer stop()
	return shell.Run(ctx, core)
}

// A Connector is the core of one connector.
type Connector struct {
	config   *config.Node
	out      node.Outbox
	now      protocol.Instant
	postbox  *protocol.Postbox
	stopping bool

	settings *config.ConnectorSettings
	listing  *protocol.Listing // Of every pair.
	offered  *protocol.Listing // Of those that are open. Wallets see this one.
	issued   protocol.Instant  // The latest date that we have put on one.
	prices   prices
	watchers map[string]bool
	charters protocol.Chartered
	forged   flow.Limit // Of each wallet's or ledger's forged charters.

	ledgers  *ledgerclient.Set
	accounts map[string]*account // By ledger.
	venues   venues
	lines    lines
	// restarted says that there may have been an earlier run.
	restarted bool

	proposals map[proposalKey]*hold
	waiters   map[proposalKey]*waiter
	lapses    node.Delays[*hold]
	forwards  map[protocol.Hash]*forward // By the key of the onward slot.
	searches  node.Delays[*search]
	doubts    doubts
	consents  consents
	room      room // For the payments that we have admitted, until their incoming escrows settle.

	reconciler *reconcile.Reconciler
	priceLists []*protocol.Listing // The latest, of every pair, in order.

	books   books
	archive archive
}

// New returns a connector that knows only its configuration.
func New(c *config.Node, now protocol.Instant) (*Connector, error) {
	cn := &Connector{
		config: c, postbox: protocol.NewPostbox(c.Key), prices: prices{last: config.Rates{}},
		books: newBooks(now), listing: &protocol.Listing{}, watchers: map[string]bool{}, charters: protocol.Chartered{},
		accounts: map[string]*account{}, forged: flow.Limit{PerSecond: 1, Burst: 1},
		proposals: map[proposalKey]*hold{}, forwards: map[protocol.Hash]*forward{}, room: newRoom(),
		consents: consents{given: map[protocol.PaymentID][]*consent{}}, waiters: map[proposalKey]*waiter{},
		lapses: node.Delays[*hold]{Wait: holdTime}, searches: node.Delays[*search]{Wait: thirdLedgerTime}, doubts: newDoubts(),
	}
	cn.ledgers = ledgerclient.NewSet(c.Network, &cn.out)
	cn.reconciler = reconcile.New(c, trader{cn}, &cn.out, cn.ledgers, cn.postbox)
	if err := cn.Configure(now, c); err != nil {
		return nil, err
	}
	return cn, nil
}

// Step implements node.Core.
func (c *Connector) Step(now protocol.Instant, from string, input any) {
	c.now = now
	// A lapse matters only to the next input, so it is not worth waking for.
	for h := range c.lapses.Due(now) {
		if c.proposals[h.key] == h {
			c.forget(h.key)
		}
	}
	switch m := input.(type) {
	case ratesSaved:
		c.prices.saving = false
	case archived:
		c.archive.busy = false
	case node.Reload:
		m.Refuse(c.Configure(now, m.Config))
	}
	c.reconciler.Step(now, from, input)
	if c.ledgers.Step(now, from, input) || !c.config.Network.Is(from, config.Wallet) {
		return
	}
	switch m := input.(type) {
	case *protocol.WatchListing:
		c.watchers[from] = true
		c.out.Send(from, c.offered)
		c.subscribe(from)
		c.lines.meet(from, &c.out)
	case node.Down:
		delete(c.watchers, from)
		c.unsubscribe(from)
		c.lines.lose(from)
	case *protocol.Charter:
		c.addCharter(from, m)
	case *protocol.Propose:
		c.lines.hear(now, from, &c.out)
		c.propose(from, m)
	case *protocol.Lock:
		c.lines.hear(now, from, &c.out)
		c.lock(from, m)
	case *protocol.Remind:
		c.consents.remind(from, m.Payment)
	case *protocol.Release:
		c.release(proposalKey{from, m.Details, m.Ledger})
	}
}

// addCharter checks one forgery a second for each source, since that costs far more than to send one.
func (c *Connector) addCharter(source string, m *protocol.Charter) {
	if c.forged.Wait(c.now, source, 1) == 0 && c.charters.Add(*m, c.listing.Trust) {
		c.forged.Charge(c.now, source, 1)
	}
}

// Ready implements node.Core.
func (c *Connector) Ready(now protocol.Instant) node.Effects {
	c.now = now
	c.endSearches()
	c.serveWaiters()
	c.promptLedgers()
	c.announceRoom()
	c.consents.send(&c.out)
	c.saveIssued()
	c.savePrices()
	c.saveRecords()
	c.askLatecomers()
	c.saveLossMarks()
	c.venues.save(&c.out)
	c.venues.ready(&c.now, c.settings.Downtime.Duration, &c.out)
	c.lines.narrow(now, c.settings.SlowestLine(), c.venues.all, &c.out)
	c.ledgers.Ready(now)
	return c.out.Take()
}

func newListing(c *config.Node, now protocol.Instant) (*protocol.Listing, error) {
	if c.Connector == nil {
		return nil, fmt.Errorf("%s: a connector needs a [connector] section", c.Path)
	}
	listing := &protocol.Listing{Issued: now, Trust: c.Trust.Keys()}
	for _, p := range c.Connector.Pairs {
		in, out := c.Network.Ledger(p.From), c.Network.Ledger(p.To)
		if in == nil || out == nil {
			continue // We may have heard of it, and lost the disk. It comes back with a later directory.
		}
		if in == out || p.Rate[0] == 0 || p.Rate[1] == 0 || p.Fee < 0 {
			return nil, fmt.Errorf("%s: the pair from %q to %q needs two different ledgers, "+
				"a positive rate and a fee of at least 0", c.Path, p.From, p.To)
		}
		listing.Pairs = append(listing.Pairs, protocol.Pair{
			From: p.From, To: p.To, Num: p.Rate[0], Den: p.Rate[1], Fee: p.Fee,
			Gap: protocol.SafeGap(in.Bounds(), out.Bounds(), c.Connector.Downtime.Duration),
		})
	}
	return listing, nil
}

// gap is the safe one between two ledgers, by the bounds that they publish now.
func gap(in, out *venue, downtime time.Duration) time.Duration {
	return protocol.SafeGap(in.ledger.Bounds(), out.ledger.Bounds(), downtime)
}

func ledgersOf(listing *protocol.Listing) []string {
	set := map[string]bool{}
	for _, p := range listing.Pairs {
		set[p.From], set[p.To] = true, true
	}
	return slices.Sorted(maps.Keys(set))
}

func (c *Connector) pair(from, to string) *protocol.Pair {
	for i := range c.offered.Pairs {
		if p := &c.offered.Pairs[i]; p.From == from && p.To == to {
			return p
		}
	}
	return nil
}

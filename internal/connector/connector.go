// Package connector trades between ledgers: it is paid on one, and pays on the
// next. It trusts its ledgers and its notaries, and its payments need nothing that
// it cannot rebuild from those ledgers.
package connector

import (
	"context"
	"maps"
	"slices"
	"time"

	"example.com/relay/internal/config"
	"example.com/relay/internal/connector/consents"
	"example.com/relay/internal/connector/earnings"
	"example.com/relay/internal/connector/prices"
	"example.com/relay/internal/connector/restore"
	"example.com/relay/internal/connector/trail"
	"example.com/relay/internal/flow"
	"example.com/relay/internal/ledger/client/ledgerclient"
	"example.com/relay/internal/node"
	"example.com/relay/internal/node/standby"
	"example.com/relay/protocol"
)

// Run is a connector's whole life.
func Run(ctx context.Context, c *config.Node, world node.World) error {
	return standby.Run(ctx, c, world, runSpell)
}

func runSpell(ctx context.Context, c *config.Node, world node.World) error {
	if c.Waits() {
		return RunStandby(ctx, c, world)
	}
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
	trails   *trail.Sealer
	stopping bool

	settings   *config.ConnectorSettings
	prices     prices.Desk
	watchers   map[string]bool
	complained protocol.Instant    // When we last told them of a crowded machine.
	complaint  node.Crowding       // What it then said.
	pledged    *protocol.Pledge    // The latest that all of those have.
	tagged     *protocol.PriceTags // Likewise.
	charters   protocol.Chartered
	retrusted  bool       // Our trust has changed, and no longer accepts some of those.
	forged     flow.Limit // Of each wallet's or ledger's forged charters.

	ledgers  *ledgerclient.Set
	accounts map[string]*account // By ledger.
	traded   []*account          // Those of venues.all.
	venues   venues
	lines    lines
	cover    cover
	// restarted says that there may have been an earlier run.
	restarted bool

	proposals map[proposalKey]*proposal
	waiters   map[proposalKey]*waiter
	lapses    node.Delays[*proposal]
	forwards  map[protocol.Hash]*forward // By the key of the onward slot.
	searches  node.Delays[*search]
	doubts    doubts
	spares    spares
	consents  consents.Giver
	room      room // For the payments that we have admitted, until their incoming escrows settle.

	overdueSought protocol.Instant

	reconciler *restore.Reconciler

	earnings earnings.Book
	books    books
	drains   drains
	archive  archive
}

// New returns a connector that knows only its configuration.
func New(c *config.Node, now protocol.Instant) (*Connector, error) {
	cn := &Connector{
		config: c, postbox: protocol.NewPostbox(c.Key),
		books: newBooks(now), watchers: map[string]bool{}, charters: protocol.Chartered{},
		accounts: map[string]*account{}, forged: flow.Limit{PerSecond: 1, Burst: 1},
		proposals: map[proposalKey]*proposal{}, forwards: map[protocol.Hash]*forward{}, room: newRoom(),
		cover: cover{covered: map[string]bool{}}, waiters: map[proposalKey]*waiter{},
		lapses: node.Delays[*proposal]{Wait: holdTime}, searches: node.Delays[*search]{Wait: thirdLedgerTime}, doubts: newDoubts(),
	}
	cn.ledgers = ledgerclient.NewSet(c.Network, &cn.out)
	cn.reconciler = restore.New(c, trader{cn}, &cn.out, cn.ledgers, cn.postbox)
	if err := cn.Configure(now, c); err != nil {
		return nil, err
	}
	return cn, nil
}

// Step implements node.Core.
func (c *Connector) Step(now protocol.Instant, from string, input any) {
	c.now = now
	c.endLapsed()
	c.expirePrices()
	switch m := input.(type) {
	case prices.Saved:
		c.prices.EndSave()
	case node.Crowding:
		c.crowded(m)
	case archived:
		c.archive.busy = false
	case node.Reload:
		m.Refuse(c.Configure(now, m.Config))
	}
	c.reconciler.Step(now, from, input)
	if c.ledgers.Step(now, from, input) {
		return
	}
	switch member := c.config.Network.Member(from); {
	case member == nil:
	case member.Role == config.Wallet:
		c.hearWallet(now, from, input)
	case member.For == c.config.Name:
		c.hearPartner(from, input)
	}
}

func (c *Connector) hearWallet(now protocol.Instant, from string, input any) {
	switch m := input.(type) {
	case *protocol.WatchListing:
		c.renewTags() // For the others, so that this one is not told twice.
		c.watchers[from], c.tagged = true, c.prices.Tags(now)
		c.tellPrices(from)
		c.subscribe(from)
		c.lines.meet(from, &c.out)
	case node.Down, *protocol.Unwatch:
		delete(c.watchers, from)
		c.unsubscribe(from)
		c.lines.lose(from)
	case *protocol.Pledge:
		if len(m.Prices) == 1 && c.prices.Redeem(now, &m.Prices[0]) {
			c.tellWatchers()
		}
	case *protocol.Charter:
		if c.addCharter(from, m); c.config.Network.Is(from, config.Wallet) { // Its letters follow.
			c.postbox.Expect(c.config.Network.Member(from).Reader(now), c.config.Self().Reader(now))
		}
	case *protocol.Propose:
		c.lines.hear(now, from, &c.out)
		c.propose(from, m)
	case *protocol.Lock:
		c.lines.hear(now, from, &c.out)
		c.lock(from, m)
	case *protocol.Signed:
		c.spares.take(from, m)
	case *protocol.Remind:
		c.consents.Remind(from, m.Payment)
	case *protocol.Release:
		c.release(proposalKey{from, m.Details, m.Ledger})
	}
}

// addCharter checks one forgery a second for each source, since that costs far more than to send one.
func (c *Connector) addCharter(source string, m *protocol.Charter) {
	if c.forged.Wait(c.now, source, 1) == 0 && c.charters.Add(*m, c.prices.Listing().Trust) {
		c.forged.Charge(c.now, source, 1)
	}
}

// Ready implements node.Core.
func (c *Connector) Ready(now protocol.Instant) node.Effects {
	c.now = now
	c.expirePrices()
	c.endSearches()
	c.serveWaiters()
	c.promptLedgers()
	c.carryVerdicts()
	c.reviewUnclaimed()
	c.useSpares()
	c.reconciler.Ready(now)
	c.announceRoom()
	c.consents.Send(&c.out)
	c.renewPledge()
	c.renewTags()
	c.prices.Save(now, &c.out)
	c.out.WakeAt(c.prices.KeepTraces(now))
	c.saveRecords()
	c.askLatecomers()
	c.saveLossMarks()
	c.venues.save(&c.out)
	c.venues.ready(&c.now, c.settings.Downtime.Duration, &c.out)
	c.lines.narrow(now, c.settings.SlowestLine(), c.venues.all, &c.out)
	c.ledgers.Ready(now)
	return c.out.Take()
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

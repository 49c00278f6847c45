package connector

import (
	"context"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/relay/client"
	"example.com/relay/internal/config"
	"example.com/relay/internal/connector/prices"
	"example.com/relay/internal/ledger/client/ledgerclient"
	"example.com/relay/internal/node"
	"example.com/relay/internal/node/standby"
	"example.com/relay/protocol"
)

// RunStandby claims for a connector, whether or not that is up. A standby named
// C007/standby serves C007, and its key must be the watcher of C007's accounts. Each of a connector's two nodes does the same while it waits.
func RunStandby(ctx context.Context, c *config.Node, world node.World) error {
	core, save, err := OpenStandby(c, world.Now(), world.Disk)
	if err != nil {
		return err
	}
	if !c.Waits() { // Such a one may end beside its successor, which has the files by then.
		defer save()
	}
	shell := node.NewShell(c, world)
	shell.AbandonAfter = standby.DiskPatience
	return shell.Run(ctx, core)
}

// A Standby carries signatures from a connector's outgoing escrows to its
// incoming ones. That takes no spending key, and claiming twice does no harm.
// One that only claims watches every ledger, since its connector may take up a pair at any time, and be down before it could say so.
// A waiting node watches those of its firm: see partner.go.
type Standby struct {
	config    *config.Node
	briefing  briefing
	connector string
	listing   *protocol.Listing
	prices    prices.Desk // For a node that waits. It offers none, but must know them all when it takes over.
	downtime  time.Duration
	out       node.Outbox
	now       protocol.Instant
	ledgers   *ledgerclient.Set
	watched   map[string]*venue // By ledger.
	venues    venues
	deferred  node.Delays[deferred]
	alone     bool             // It lingers, and gives no partner a turn.
	began     protocol.Instant // When the last watch of a ledger with a pair first went live.
}

// NewStandby returns the core of a standby.
func NewStandby(c *config.Node, now protocol.Instant) (*Standby, error) {
	s := &Standby{connector: strings.TrimSuffix(c.Principal().Name, "/standby"), watched: map[string]*venue{}}
	s.briefing.covered = map[string]bool{}
	s.ledgers = ledgerclient.NewSet(c.Network, &s.out)
	if c.Waits() {
		s.deferred.Wait = partnersTurn
	}
	return s, s.configure(now, c)
}

func (s *Standby) configure(now protocol.Instant, c *config.Node) error {
	listing, err := prices.ListingOf(c, now)
	if err != nil {
		return err
	}
	if err := s.prices.Check(c); err != nil {
		return err
	}
	s.now, s.config, s.listing, s.downtime = now, c, listing, c.Connector.Downtime.Duration
	s.ledgers.SetDirectory(c.Network)
	for _, ledger := range ledgersOf(listing) {
		s.venues.add(s.watch(ledger))
	}
	if c.Waits() {
		s.prices.Adopt(now, c, listing, func(ledger string) protocol.Bounds { return c.Network.Ledger(ledger).Bounds() })
		s.watchNeeded()
		return nil
	}
	for _, ledger := range c.Network.Ledgers {
		s.venues.addToRest(s.watch(ledger.ID))
	}
	return nil
}

// Recall watches the ledgers that an earlier run did, and has ours saved from now on.
func (s *Standby) Recall(c *config.Node, disk vfs.FS) {
	if c.Waits() {
		s.prices.Recall(s.now, disk)
	}
	for _, ledger := range s.venues.recall(disk, c) {
		s.venues.add(s.watch(ledger))
	}
}

func (s *Standby) watch(ledger string) *venue {
	if v := s.watched[ledger]; v != nil {
		return v
	}
	v := new(venue)
	v.open(s.ledgers.Of(ledger))
	s.watched[ledger] = v
	v.ledger.KeepSounding()
	v.onEra(func() { s.venues.startAfresh(s.now, v) })
	v.poll = poll{account: s.connector, executed: v.executed}
	v.ledger.Watch(protocol.Watch{After: protocol.Present, Held: true}, func(m *protocol.Changes) {
		v.hearDue(s.now, m.Due)
		for i, payment := range v.ledger.Payments() {
			v.hear(&m.Escrows[i], payment, s.connector)
			s.changed(v, &m.Escrows[i])
		}
		v.hearSettled(m.Settled)
		if m.Live && !v.rebuilt {
			v.setRebuilt(m.Cursor)
			if v.chosen {
				s.began = s.now
			}
		}
	})
	return v
}

func (s *Standby) changed(at *venue, e *protocol.Escrow) {
	switch {
	case e.Terms.Mode != protocol.Universal:
	case e.Payer == s.connector && e.State == protocol.Executed:
		s.executed(at, e)
	case e.Payee == s.connector && e.State == protocol.Prepared:
		s.incoming(at, e)
	}
}

// incoming looks for an escrow's onward slot wherever that may have executed unheard, or unclaimed on this ledger.
func (s *Standby) incoming(at *venue, e *protocol.Escrow) {
	if !at.chosen {
		at.show(s.now)
	}
	early := func(v *venue) bool { return e.PreparedAt <= max(s.began, at.shown).Add(2*gap(at, v, s.downtime)) }
	for _, v := range s.venues.all {
		if v != at && (!v.rebuilt || early(v)) && at.recovers(e, stranger(e), escrowSize) {
			v.findOnward(&s.now, e, v.executed)
		}
	}
	if e.PreparedAt <= max(at.poll.began, at.shown) { // The poll tells of any later one, and a silent ledger must not make us keep those.
		at.seek(&s.now, e, s.venues.rest)
	}
}

// Step implements node.Core.
func (s *Standby) Step(now protocol.Instant, from string, input any) {
	s.now = now
	switch m := input.(type) {
	case prices.Saved:
		s.prices.EndSave()
	case node.Reload:
		m.Refuse(s.configure(now, m.Config))
	}
	if !s.ledgers.Step(now, from, input) && from == s.connector {
		s.hearPartner(input)
	}
}

// Ready implements node.Core.
func (s *Standby) Ready(now protocol.Instant) node.Effects {
	s.now = now
	s.endTurns()
	s.askPartner()
	_, next := s.prices.Expire(now)
	s.out.WakeAt(next)
	s.prices.Save(now, &s.out)
	s.venues.save(&s.out)
	s.venues.ready(&s.now, s.downtime, &s.out)
	s.ledgers.Ready(now)
	return s.out.Take()
}

// Warm implements standby.Understudy. A connector has nothing to read ahead.
func (s *Standby) Warm() bool { return true }

// Feed and Prices implement Priced, for a node that waits.
func (s *Standby) Feed(now protocol.Instant, feed *client.Feed) error {
	return s.prices.Feed(now, feed)
}
func (s *Standby) Prices() []client.Price { return s.prices.Shown() }

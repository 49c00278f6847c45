package connector

import (
	"context"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/relay/internal/config"
	"example.com/relay/internal/ledgerclient"
	"example.com/relay/internal/node"
	"example.com/relay/protocol"
)

// RunStandby claims for a connector, whether or not that is up. A standby named
// C007/standby serves C007, and its key must be the watcher of C007's accounts.
func RunStandby(ctx context.Context, c *config.Node, world node.World) error {
	core, err := NewStandby(c, world.Now())
	if err != nil {
		return err
	}
	core.Recall(c, world.Disk)
	return node.NewShell(c, world).Run(ctx, core)
}

// A Standby carries signatures from a connector's outgoing escrows to its
// incoming ones. That takes no spending key, and claiming twice does no harm.
type Standby struct {
	connector string
	listing   *protocol.Listing
	downtime  time.Duration
	out       node.Outbox
	now       protocol.Instant
	ledgers   *ledgerclient.Set
	watched   map[string]bool // By ledger.
	venues    venues
	began     protocol.Instant // When the last of the watches first went live.
}

// NewStandby returns the core of a standby.
func NewStandby(c *config.Node, now protocol.Instant) (*Standby, error) {
	s := &Standby{connector: strings.TrimSuffix(c.Name, "/standby"), watched: map[string]bool{}}
	s.ledgers = ledgerclient.NewSet(c.Network, &s.out)
	return s, s.configure(now, c)
}

func (s *Standby) configure(now protocol.Instant, c *config.Node) error {
	listing, err := newListing(c, now)
	if err != nil {
		return err
	}
	s.listing, s.downtime = listing, c.Connector.Downtime.Duration
	s.ledgers.SetDirectory(c.Network)
	for _, ledger := range ledgersOf(listing) {
		s.watch(ledger)
	}
	return nil
}

// Recall watches the ledgers that an earlier run did, and has ours saved from now on.
func (s *Standby) Recall(c *config.Node, disk vfs.FS) {
	for _, ledger := range s.venues.recall(disk, c) {
		s.watch(ledger)
	}
}

func (s *Standby) watch(ledger string) {
	if s.watched[ledger] {
		return
	}
	s.watched[ledger] = true
	v := &venue{ledger: s.ledgers.Of(ledger)}
	v.ledger.KeepSounding()
	v.poll = poll{account: s.connector, executed: v.executed}
	s.venues.add(v)
	v.ledger.Watch(protocol.Watch{After: protocol.Present, Held: true}, func(m *protocol.Changes) {
		for i := range m.Escrows {
			s.changed(v, &m.Escrows[i])
		}
		if m.Live && !v.rebuilt {
			s.began = s.now
			v.setRebuilt()
		}
	})
}

func (s *Standby) changed(at *venue, e *protocol.Escrow) {
	switch {
	case e.Terms.Mode != protocol.Universal:
	case e.Payer == s.connector && e.State == protocol.Executed:
		at.executed(e)
	case e.Payee == s.connector && e.State == protocol.Prepared:
		// It may have been forwarded and executed before we began to watch.
		for _, v := range s.venues.all {
			if v == at || v.rebuilt && e.PreparedAt > s.began.Add(2*gap(at, v, s.downtime)) {
				continue
			}
			if !at.recovers(e, stranger(e), escrowSize) {
				return
			}
			v.findOnward(&s.now, e, v.executed)
		}
	}
}

// Step implements node.Core.
func (s *Standby) Step(now protocol.Instant, from string, input any) {
	s.now = now
	if m, ok := input.(node.Reload); ok {
		m.Refuse(s.configure(now, m.Config))
	}
	s.ledgers.Step(now, from, input)
}

// Ready implements node.Core.
func (s *Standby) Ready(now protocol.Instant) node.Effects {
	s.now = now
	s.venues.save(&s.out)
	s.venues.ready(&s.now, s.downtime, &s.out)
	s.ledgers.Ready(now)
	return s.out.Take()
}

package connector

import (
	"context"
	"strings"

	"example.com/relay/internal/config"
	"example.com/relay/internal/ledgerclient"
	"example.com/relay/internal/node"
	"example.com/relay/internal/protocol"
)

// RunStandby claims for a connector, whether or not that is up. A standby named
// C007/standby serves C007, and its key must be the watcher of C007's accounts.
func RunStandby(ctx context.Context, c *config.Node, world node.World) error {
	core, err := NewStandby(c, world.Now())
	if err != nil {
		return err
	}
	return node.NewShell(c, world).Run(ctx, core)
}

// A Standby carries signatures from a connector's outgoing escrows to its
// incoming ones. That takes no spending key, and claiming twice does no harm.
type Standby struct {
	connector string
	listing   *protocol.Listing
	out       node.Outbox
	now       protocol.Instant
	ledgers   *ledgerclient.Set
	watched   map[string]bool // By ledger.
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
	s.listing = listing
	s.ledgers.SetDirectory(c.Network)
	for _, ledger := range ledgersOf(listing) {
		if s.watched[ledger] {
			continue
		}
		s.watched[ledger] = true
		s.ledgers.Of(ledger).Watch(protocol.Watch{After: protocol.Present, Held: true}, func(m *protocol.Changes) {
			for i := range m.Escrows {
				s.changed(ledger, &m.Escrows[i])
			}
		})
	}
	return nil
}

func (s *Standby) changed(ledger string, e *protocol.Escrow) {
	switch {
	case e.Terms.Mode != protocol.Universal:
	case e.Payer == s.connector && e.State == protocol.Executed:
		// The key names the incoming escrow but not its ledger, so try each.
		for _, pair := range s.listing.Pairs {
			if pair.To == ledger {
				s.claim(pair.From, e)
			}
		}
	case e.Payee == s.connector && e.State == protocol.Prepared:
		// It may have been forwarded and executed before we began to watch.
		findOnward(s.now, s.ledgers, s.listing, ledger, e, func(_ string, out *protocol.Escrow) { s.claim(ledger, out) })
	}
}

func (s *Standby) claim(ledger string, out *protocol.Escrow) {
	if out.Signature != nil {
		s.ledgers.Of(ledger).Do(s.now, &protocol.Claim{Escrow: protocol.EscrowID(out.Key), Signature: *out.Signature}, nil)
	}
}

// findOnward looks wherever an incoming escrow could have been forwarded, and
// calls executed if it was and the outgoing escrow has executed.
func findOnward(now protocol.Instant, ledgers *ledgerclient.Set, listing *protocol.Listing,
	ledger string, in *protocol.Escrow, executed func(ledger string, out *protocol.Escrow)) {
	for _, pair := range listing.Pairs {
		if pair.From != ledger {
			continue
		}
		ledgers.Of(pair.To).Do(now, &protocol.Find{Payer: in.Payee, Key: protocol.Hash(in.ID)}, func(r *protocol.Reply) {
			if out, ok := r.Body.(*protocol.Escrow); ok && out.State == protocol.Executed {
				executed(pair.To, out)
			}
		})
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
	s.ledgers.Ready(now)
	return s.out.Take()
}

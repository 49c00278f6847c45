package wallet

import (
	"errors"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/relay/internal/config"
	"example.com/relay/internal/ledger/client/ledgerclient"
	"example.com/relay/internal/node"
	"example.com/relay/internal/storage/localcopy"
	"example.com/relay/internal/wallet/restore/replay"
	"example.com/relay/internal/wallet/state"
	"example.com/relay/protocol"
)

// A Standby is the core of a wallet's node while its partner is active. It keeps a copy of the rows, and of its customers' signatures.
type Standby struct {
	out        node.Outbox
	ledgers    *ledgerclient.Set
	home       *ledgerclient.Client
	rows       *state.Follower
	signatures replay.Signatures
}

// OpenStandby is Open for a node that waits.
func OpenStandby(c *config.Node, disk vfs.FS) (s *Standby, save func()) {
	s = new(Standby)
	s.ledgers = ledgerclient.NewSet(c.Network, &s.out)
	s.home = s.ledgers.Of(c.HomeLedger())
	s.rows = state.NewFollower(rowSettings(c), s.home, &s.out)
	s.signatures.Open(c, disk)
	s.home.Watch(protocol.Watch{After: protocol.Present}, func(m *protocol.Changes) {
		for i, payment := range s.home.Payments() {
			s.signatures.Note(s.home, &m.Escrows[i], payment)
		}
	})
	return s, s.ledgers.KeepHeads(disk, c.Resolve(c.Data))
}

// Step implements node.Core.
func (s *Standby) Step(now protocol.Instant, from string, input any) {
	switch m := input.(type) {
	case localcopy.Done:
		m()
	case node.Reload:
		s.ledgers.SetDirectory(m.Config.Network)
		s.rows.Settings = rowSettings(m.Config)
	}
	s.ledgers.Step(now, from, input)
}

// Ready implements node.Core.
func (s *Standby) Ready(now protocol.Instant) node.Effects {
	s.rows.Ready(now)
	s.signatures.Ready(now, &s.out)
	s.ledgers.Ready(now)
	return s.out.Take()
}

// FollowGrants sets state.Follower.Grants, before the first step.
func (s *Standby) FollowGrants(f func(id string, before, after state.View)) { s.rows.Grants = f }

// Ledgers has its one client.
func (s *Standby) Ledgers() *ledgerclient.Set { return s.ledgers }

// Warm reports whether it could take over at once.
func (s *Standby) Warm() bool { return s.rows.Warm() }

// Unready says why it could not, or is nil.
func (s *Standby) Unready() error {
	if why := s.home.Refusal(); why != nil || s.Warm() {
		return why
	}
	return errors.New("it has not read its rows from its ledger")
}

// Rows are for Open, after the standby's last step. It may be nil.
func (s *Standby) Rows() *state.Copy {
	if s == nil {
		return nil
	}
	return s.rows.Copy()
}

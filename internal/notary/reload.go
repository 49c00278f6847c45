package notary

import (
	"slices"

	"example.com/relay/internal/config"
)

func (n *Notary) configure(c *config.Node) {
	n.config, n.network, n.draining, n.maxSeats, n.founders = c, c.Network, false, defaultSeats, nil
	n.ledgers.Network, n.credit.Network = c.Network, c.Network
	if n.keeper != nil {
		n.keeper.Configure(c.ArchiveFolder(), c.NamesArchiveFolder(), c.KeepsFor(), c.Notary.MovedUntil())
	}
	for _, charter := range n.retired.charters {
		n.followSeatless(charter)
	}
	for _, charter := range n.keyless {
		n.followSeatless(charter)
	}
	if c.Notary != nil {
		n.draining, n.maxSeats, n.founders = c.Notary.Draining, c.Notary.MaxCommittees, c.Notary.Founders
	}
}

// reload adopts a new directory and limits. It gives up no seat, whatever they say.
func (n *Notary) reload(c *config.Node) {
	n.configure(c)
	for _, s := range n.seats {
		s.successorRefused = false
		was := slices.Clone(s.names)
		s.learnNames()
		for member, name := range s.names {
			if name != was[member] {
				s.fast.Lost(member)
			}
		}
	}
	n.announceCharters()
}

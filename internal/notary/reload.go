package notary

import "example.com/relay/internal/config"

func (n *Notary) configure(c *config.Node) {
	n.network, n.draining, n.maxSeats = c.Network, false, defaultSeats
	if c.Notary != nil {
		n.draining, n.maxSeats = c.Notary.Draining, c.Notary.MaxCommittees
	}
}

// reload adopts a new directory and limits. It gives up no seat, whatever they say.
func (n *Notary) reload(c *config.Node) {
	n.configure(c)
	for _, s := range n.seats {
		was := s.names
		s.learnNames()
		for member, name := range s.names {
			if name != was[member] {
				s.lost(member)
			}
		}
	}
	n.announceCharters()
}

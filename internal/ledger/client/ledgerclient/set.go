package ledgerclient

import (
	"slices"

	"example.com/relay/internal/config"
	"example.com/relay/internal/node"
	"example.com/relay/protocol"
)

// A Set is a core's clients, one for each ledger that it has used.
type Set struct {
	network *config.Directory
	out     *node.Outbox
	byID    map[string]*Client
	all     []*Client
	cache   cache
}

// NewSet returns an empty set.
func NewSet(network *config.Directory, out *node.Outbox) *Set {
	return &Set{network: network, out: out, byID: map[string]*Client{}}
}

// SetDirectory follows a directory that succeeds the last: it has the same ledgers, and perhaps more.
func (s *Set) SetDirectory(network *config.Directory) {
	s.network = network
	for _, c := range s.all {
		c.Relist(network.Ledger(c.Ledger.ID))
	}
}

// Relist greets the replicas that have come, and forgets those that have gone.
func (c *Client) Relist(ledger *config.Ledger) {
	for _, name := range c.Ledger.Replicas {
		if !slices.Contains(ledger.Replicas, name) {
			c.lose(name)
		}
	}
	for _, name := range ledger.Replicas {
		if !c.dormant && !slices.Contains(c.Ledger.Replicas, name) {
			c.out.Send(name, &protocol.Hello{})
		}
	}
	c.Ledger = ledger
}

// Of returns the client of a ledger, which must be in the directory.
func (s *Set) Of(ledger string) *Client {
	c := s.Dormant(ledger)
	c.Wake()
	return c
}

// Awake reports whether a ledger's replicas have been dialled.
func (s *Set) Awake(ledger string) bool { return s.byID[ledger] != nil && !s.byID[ledger].dormant }

// Dormant is Of, but a new client dials nobody until it is woken, or one of its replicas speaks first.
func (s *Set) Dormant(ledger string) *Client {
	c := s.byID[ledger]
	if c == nil {
		c = newDormant(s.network.Ledger(ledger), s.out)
		s.cache.recall(c)
		s.byID[ledger], s.all = c, append(s.all, c)
	}
	return c
}

// Step takes the input if it comes from a ledger's replica, and reports whether it did.
func (s *Set) Step(now protocol.Instant, from string, input any) bool {
	if strain, ok := input.(node.Strain); ok {
		for _, c := range s.all {
			c.line.window.Lag = strain.Lag()
		}
	}
	member := s.network.Member(from)
	if member == nil || member.Role != config.Replica {
		return false
	}
	// A leader greets us only once, and we may want its ledger only later.
	if _, greeting := input.(*protocol.Leading); greeting || s.byID[member.Ledger] != nil {
		c := s.Dormant(member.Ledger)
		c.history.firm = member.Firm
		c.Step(now, from, input)
	}
	return true
}

// Ready readies every client.
func (s *Set) Ready(now protocol.Instant) {
	for _, c := range s.all {
		c.Ready(now)
	}
	s.saveHeads(now)
}

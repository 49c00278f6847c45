package notary

import (
	"fmt"
	"slices"

	"example.com/relay/internal/config"
	"example.com/relay/internal/standing"
	"example.com/relay/protocol"
)

// AskPeers asks the other members of each committee whether they have caught up with it, for MayStop.
func (n *Notary) AskPeers(poll protocol.Hash) {
	n.poll.Begin(poll)
	for _, s := range n.seats {
		n.poll.Ask(&n.out, s.group(), s.others())
	}
}

// MayStop says which committee could not do without this notary, by the answers since AskPeers, or is nil.
func (n *Notary) MayStop() error {
	if err := n.Unready(); err != nil {
		return fmt.Errorf("only a node that is ready can tell: %w", err)
	}
	for _, s := range n.seats {
		if s.over() {
			continue
		}
		others, needed := s.others(), s.committee.Quorum()
		if s.charter.Until <= n.now { // It takes no more payments, and those that have left it will never be back.
			needed = min(needed, len(others))
		}
		if err := n.poll.Short(s.id, others, needed); err != nil {
			return fmt.Errorf("committee %.8s %w", s.id, err)
		}
	}
	// These come last, since an operator who knows that no escrow is left may disregard them.
	for _, s := range n.seats {
		if s.group() == s.id {
			continue
		}
		if err := n.poll.Short(s.group(), s.others(), s.committee.Quorum()); err != nil {
			return fmt.Errorf("committee %.8s is wound up, and while any ledger holds an escrow under it, it %w", s.id, err)
		}
	}
	return nil
}

func (n *Notary) answerStanding(from string, m *standing.Question) {
	if n.network.Is(from, config.Notary) {
		caughtUp := n.lacksAnyClosings() == nil && slices.ContainsFunc(n.seats, func(s *seat) bool {
			return m.Group == s.id && s.lags() == nil || m.Group == s.stores() && (s.serving || (s.frozen || s.abandoned()) && !s.unfilled)
		})
		n.out.Send(from, &standing.Answer{Question: *m, CaughtUp: caughtUp})
	}
}

// group is what the member asks the others about. Once the committee is wound up it needs only their stores, and not their log.
func (s *seat) group() protocol.CommitteeID {
	if s.frozen || s.deserted() {
		return s.stores()
	}
	return s.id
}

func (s *seat) stores() protocol.CommitteeID {
	return protocol.CommitteeID(protocol.Digest("stores of a committee", &s.id))
}

// others names the other members that are still in the directory.
func (s *seat) others() (names []string) {
	for member, name := range s.names {
		if member != s.me && name != "" {
			names = append(names, name)
		}
	}
	return names
}

package notary

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"example.com/relay/internal/config"
	"example.com/relay/internal/node/maystop"
	"example.com/relay/internal/storage/space"
	"example.com/relay/protocol"
)

// mostBehind is how many blocks a member may have yet to count, and still stand in for another.
const mostBehind = 32

// AskPeers asks the other members of each committee whether they have caught up with it, for MayStop.
// Of one that is wound up, it also asks the ledgers whether they have done with it.
func (n *Notary) AskPeers(poll protocol.Hash) {
	n.poll.Begin(poll)
	for _, s := range n.seats {
		s.polled = s.count.Height
		n.poll.Ask(&n.out, s.group(), s.others())
		if s.group() != s.id && s.charter.Until < n.now {
			for _, l := range n.network.Ledgers {
				n.poll.Ask(&n.out, s.id, l.Replicas)
			}
		}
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
		full := slices.DeleteFunc(s.others(), func(name string) bool { return n.shortages.Level(name) == space.Ample })
		roomy := slices.DeleteFunc(others, func(name string) bool { return slices.Contains(full, name) })
		// One that takes no orders anyway must let its members stop, to be given larger disks.
		open := s.charter.Until > n.now && len(full) <= s.committee.F()
		if open && !n.short() && n.poll.Short(s.id, roomy, needed) != nil {
			return fmt.Errorf("committee %.8s would refuse new payments without this node, since these are short of space: %s", s.id, strings.Join(full, ", "))
		}
	}
	// These come last, since an operator who knows that no escrow is left may disregard them.
	for _, s := range n.seats {
		if s.group() == s.id {
			continue
		}
		if err := n.poll.Short(s.group(), s.others(), s.committee.Quorum()); err != nil {
			if why := s.stillNeeded(&n.poll); why != "" {
				return fmt.Errorf("committee %.8s is wound up, and %s, so it %w", s.id, why, err)
			}
		}
	}
	return nil
}

// stillNeeded says why a ledger may yet ask a wound-up committee for a verdict, or is empty. One that lies can harm only its own escrows.
func (s *seat) stillNeeded(poll *maystop.Poll) string {
	if s.now <= s.charter.Until {
		return "ledgers take escrows under it until " + s.charter.Until.Time().UTC().Format(time.RFC3339)
	}
	var waiting []string
	for _, l := range s.network.Ledgers {
		if !l.Expelled && poll.Short(s.id, l.Replicas, 1) != nil {
			waiting = append(waiting, l.ID)
		}
	}
	if len(waiting) == 0 {
		return ""
	}
	return fmt.Sprintf("these ledgers are silent, are reconciling or hold an escrow under it (%s)", strings.Join(waiting, ", "))
}

func (n *Notary) answerStanding(from string, m *maystop.Question) {
	if !n.network.Is(from, config.Notary) {
		return
	}
	answer := maystop.Answer{Question: *m}
	var others []string
	for _, s := range n.seats {
		if m.Group == s.id && s.lags() == nil || m.Group == s.stores() && (s.serving || (s.frozen || s.abandoned()) && !s.unfilled) {
			answer.Height = s.count.Height
			if answer.CaughtUp = n.lacksAnyClosings() == nil; slices.Contains(s.names, from) {
				others = s.others()
			}
		}
	}
	if m.For == "" || slices.Contains(others, m.For) {
		answer.Send(&n.out, from, others)
	}
}

func (n *Notary) hearStanding(from string, m maystop.Answer) {
	switch s := n.seat(m.Group); {
	case s == nil:
	case n.network.Is(from, config.Replica): // It may never have been shown the last charter.
		m.CaughtUp = m.CaughtUp && m.Time > s.charter.Until
	case m.Height+mostBehind < s.polled:
		m.CaughtUp = false
	}
	n.poll.Hear(from, &m)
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

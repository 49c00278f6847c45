package notary

import (
	"log/slog"
	"slices"

	"example.com/relay/protocol"
)

// Wallets found a successor to a committee whenever a member has a new key, and the old seat lasts a day longer. After a routine change
// the old committee is as sound as ever, and can go on if it gets none. With a key that is lost or stolen it is one fault
// nearer to stranding money. So routine changes are held to less room than there is, and the rest is kept for mending.

// room is what a founding may use.
type room struct {
	seats int
	keys  int // Of any one member, or a faulty one could use up the seats by changing its key.
}

func (n *Notary) roomFor(c *protocol.Committee) room {
	r := room{seats: n.maxSeats, keys: max(n.maxSeats/4, 2)}
	switch {
	case n.mends(c):
		r.keys *= 2
	case len(n.seatsWith(c)) > 0:
		r.seats -= n.maxSeats / 4
	}
	return r
}

// seatsWith returns the seats that have a committee's members, under whatever keys.
func (n *Notary) seatsWith(c *protocol.Committee) (seats []*seat) {
	for _, s := range n.sitting() {
		if slices.Equal(s.committee.Identities(), c.Identities()) {
			seats = append(seats, s)
		}
	}
	return seats
}

// mends reports whether a committee's members sit together already, but only with some key that is lost.
func (n *Notary) mends(c *protocol.Committee) bool {
	seats := n.seatsWith(c)
	return len(seats) > 0 && !slices.ContainsFunc(seats, (*seat).sound)
}

// sound reports whether no member has disowned its key. One that an entry has grown too long to list could not be revoked.
func (s *seat) sound() bool {
	for _, m := range s.committee.Members {
		if member := s.network.Identified(m.Identity); member != nil {
			listed := slices.ContainsFunc(member.Firm.Grants, func(g protocol.Grant) bool { return g.Key == m.Key.Key() })
			if !listed || member.Firm.Revoked(m.Key.Key()) {
				return false
			}
		}
	}
	return true
}

// awaitsSuccessor reports whether wallets still have nothing better than a committee with a lost key.
func (n *Notary) awaitsSuccessor(s *seat) bool {
	takesOver := func(next *seat) bool { return next.sound() && next.charter.Until > s.now }
	return s.willing() && !s.sound() && !slices.ContainsFunc(n.seatsWith(s.committee), takesOver)
}

// restless reports whether a committee would bring yet another key of a member that has had too many.
func (n *Notary) restless(c *protocol.Committee) bool {
	limit := n.roomFor(c).keys
	return slices.ContainsFunc(c.Members, func(m protocol.Member) bool {
		keys := map[protocol.PublicKey]bool{}
		for _, s := range n.sitting() {
			if place := s.committee.Place(m.Identity); place >= 0 {
				keys[s.committee.Members[place].Key] = true
			}
		}
		return !keys[m.Key] && len(keys) >= limit
	})
}

// lackRoom tells the operator of a successor that is needed, and that only a higher limit can let in.
func (n *Notary) lackRoom(c *protocol.Committee) {
	if !n.mends(c) {
		return
	}
	for _, s := range n.seatsWith(c) {
		if n.awaitsSuccessor(s) && !s.successorRefused {
			s.successorRefused = true
			slog.Warn("a committee has a lost key, and there is no room for its successor: raise max_committees", "committee", s.id)
		}
	}
}

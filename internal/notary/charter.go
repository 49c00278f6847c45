package notary

import (
	"slices"
	"time"

	"example.com/relay/internal/notary/store"
	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

const (
	// A member asks for a charter that reaches charterSpan ahead, and asks again
	// when less than charterLow is left. Rounding to charterStep makes members ask for the same.
	charterSpan = 2 * time.Hour
	charterLow  = 90 * time.Minute
	charterStep = 5 * time.Minute
)

// willing reports whether the member would have its committee go on. A committee retires once a member has left the directory,
// or it is compromised, idle or ended, and not on one member's word alone: a faulty one could then end a committee that has no successor.
func (s *seat) willing() bool {
	return !s.draining && !slices.Contains(s.names, "") && !s.network.Compromised(&s.charter) && !s.idle() && !s.ended()
}

// horizon is how far a charter should reach, by this member's clock.
func (s *seat) horizon() protocol.Instant {
	until := s.now.Add(charterSpan + charterStep)
	return until - until%protocol.Instant(charterStep.Microseconds())
}

// beyondHorizon reports whether no true clock can have asked for a charter. It allows a step for the asker's.
func (s *seat) beyondHorizon(until protocol.Instant) bool {
	return until > s.horizon().Add(charterStep)
}

// wish is the charter to ask the log for, or zero.
func (s *seat) wish() protocol.Instant {
	if !s.willing() || s.count.Members[s.me].Wish.Sub(s.now) > charterLow {
		return 0
	}
	return s.horizon()
}

// agreed is the charter to sign, or zero. The log keeps each member's furthest request for ever, so clocks that were
// each wrong for a moment can leave it with one that is years off. Members then go by their own, while they are willing.
func (s *seat) agreed() protocol.Instant {
	switch until := s.count.Until(); {
	case !s.beyondHorizon(until):
		return until
	case s.willing():
		return s.horizon()
	}
	return 0
}

// signCharter signs what the log has agreed, if the charter falls short of it. Wallets move to a committee as soon
// as it has one, so the first waits until this member can vote: far apart, that is a second after the log has agreed.
func (s *seat) signCharter(again bool) {
	until, signed := s.agreed(), s.renewals[s.me].Until
	fresh := until != 0 && (signed < until || s.beyondHorizon(signed)) && !s.draining && (s.serving || s.charter.Until != 0)
	if fresh {
		s.renewal(s.me, &Renewal{Within: s.within, Until: until, Signature: s.key.Sign(s.id.Renewal(until))})
	}
	if m := s.renewals[s.me]; fresh || again && s.charter.Until < until {
		m.Reply = s.charter.Until < until
		s.broadcast(&m)
	}
}

func (s *seat) renewal(from int, m *Renewal) {
	if own := s.renewals[s.me]; m.Reply && own.Until != 0 {
		s.out.Send(s.names[from], &own)
	}
	if !s.committee.Members[from].Key.Signed(s.id.Renewal(m.Until), m.Signature) {
		return
	}
	s.renewals[from] = *m
	var renewers []protocol.Vote
	for member, r := range s.renewals {
		if r.Until == m.Until {
			renewers = append(renewers, protocol.Vote{Member: member, Signature: r.Signature})
		}
	}
	if m.Until > s.charter.Until && len(renewers) >= s.committee.Quorum() {
		s.charter.Until, s.charter.Renewers = m.Until, renewers
		s.saveCharter()
		s.charterNews = true
	}
}

// saveCharter needs no sync: the log syncs before it votes, and the other members have it too.
func (s *seat) saveCharter() {
	s.disk.Write(store.Change{Key: store.Seats.Key(s.id), Value: wire.Encode(&s.charter)})
}

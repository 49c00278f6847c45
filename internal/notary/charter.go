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

// wish is the charter to ask the log for, or zero. A committee retires once a member has left the directory, or
// it is compromised, and not on one member's word alone: a faulty one could then end a committee that has no successor.
func (s *seat) wish() protocol.Instant {
	if s.draining || slices.Contains(s.names, "") || s.count.Members[s.me].Wish.Sub(s.now) > charterLow || s.network.Compromised(&s.charter) {
		return 0
	}
	until := s.now.Add(charterSpan + charterStep)
	return until - until%protocol.Instant(charterStep.Microseconds())
}

// signCharter signs what the log has agreed, if the charter falls short of it. Wallets move to a committee as soon
// as it has one, so the first waits until this member can vote: far apart, that is a second after the log has agreed.
func (s *seat) signCharter(again bool) {
	until := s.count.Until()
	fresh := s.renewals[s.me].Until < until && !s.draining && (s.serving || s.charter.Until != 0)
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
		s.announceCharters()
	}
}

// saveCharter needs no sync: the log syncs before it votes, and the other members have it too.
func (s *seat) saveCharter() {
	s.disk.Write(store.Change{Key: store.Seats.Key(s.id), Value: wire.Encode(&s.charter)})
}

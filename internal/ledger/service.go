package ledger

import (
	"cmp"
	"slices"

	"example.com/relay/internal/ledger/client/ledgerclient"
	"example.com/relay/protocol"
)

// A service is how long a leader has been there for its callers without a break. A probe
// shows that, so that a sender does not blame a connector for what the ledger kept it from doing.
type service struct {
	since, logTime protocol.Instant // By the log's time, as is that of the latest round. The rest are by our own clock.

	round   protocol.Instant // The latest.
	heard   protocol.Instant // When any member last showed that it hears us.
	sounded protocol.Instant // When we first asked since then whether any can. Zero if we have not.
	linked  bool             // A member has spoken since the term began, and since a caller's link last ended.
	speaker string           // The last member that spoke.
}

// noteBreak begins the service anew in the first round, after a pause, while a commit is overdue, and while nobody can be reached.
// The limit leaves room for the tick that an idle leader waits for, and is less than a sender allows a connector.
func (l *leader) noteBreak(now, logTime protocol.Instant) {
	s, bounds := &l.service, l.ledger.Bounds()
	limit := bounds.Commit + 3*TickEvery
	paused := s.round == 0 || now.Sub(s.round).Abs() > limit
	// If its peers were paused too, the log's time stands still until they report, which is some rounds later.
	jumped := logTime.Sub(s.logTime) > limit
	stuck := len(l.proposals) > 0 && now.Sub(l.proposals[0].began) > limit
	cutOff := s.sounded != 0 && now.Sub(s.sounded) > limit+2*bounds.Message
	if paused || jumped || stuck || cutOff {
		s.since = logTime
	}
	s.round, s.logTime = now, logTime
}

// hear takes a member's word. Only an answer shows that we are heard too, or the first word on what may be a new link.
func (s *service) hear(now protocol.Instant, from string, input any) {
	s.speaker = from
	switch input.(type) {
	case *protocol.Echo, *protocol.Taken: // The shell keeps the echoes that are questions.
	default:
		if s.linked {
			return
		}
	}
	s.heard, s.sounded, s.linked = now, 0, true
}

// soundCallers tells a quiet ledger from one that is cut off. Any answer will do. It asks the connectors in turn,
// and the wallet each time, or a few connectors could make up a break by their silence. With no wallet to ask, it asks the last speaker.
func (l *leader) soundCallers(now protocol.Instant) {
	s, all := &l.service, l.callers.Watching()
	if now.Sub(s.heard).Abs() < 2*TickEvery {
		return
	}
	if !s.linked {
		s.sounded = cmp.Or(s.sounded, now) // Nobody may be left to ask.
	} else if !slices.ContainsFunc(all, func(c *caller) bool { return c.Wallet || c.Connector }) {
		s.sounded = 0 // Whoever owed the answer has stopped watching.
	}
	noWallet := !slices.ContainsFunc(all, func(c *caller) bool { return c.Wallet })
	for i, c := range all {
		if c.Wallet || c.Connector && (i == l.ticks%len(all) || noWallet && c.Name == s.speaker) {
			s.sounded = cmp.Or(s.sounded, now)
			l.out.Send(c.Name, &protocol.Echo{})
		}
	}
}

// reassureWaiting tells the nodes that stand by that we still lead. Each would otherwise keep writing to every replica.
func (l *leader) reassureWaiting() {
	if l.ticks%int(ledgerclient.SoundPeriod(l.ledger.Bounds())/TickEvery) != 0 {
		return
	}
	for _, c := range l.callers.Watching() {
		if c.Waits {
			l.out.Send(c.Name, &protocol.Echo{Answer: true})
		}
	}
}

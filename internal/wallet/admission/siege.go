package admission

import (
	"iter"

	"example.com/relay/internal/flow"
	"example.com/relay/protocol"
)

// A Siege is the part of the gate that deals with a griefer. Its accounts are new each time, so
// sharing by account does not slow it, and in overload its orders would crowd out everybody's. But they go
// where connectors are full, and cannot be prompt. Such orders are suspects: they go last, and have only half of the credits.
type Siege struct {
	full flow.Limit // Of the payments to each ledger that find every route full. It has no rate until one has.

	// Most suspects fail before they have held a credit for long, so they have a rate of their own.
	admitted, most int // Since the last review. There is no most while it is zero.
}

const (
	// idleWait is how long a wallet's inputs may wait while it takes on more of a siege.
	idleWait = OverWait / 4
	// A destination is besieged while more payments than this find it full each second, and for two seconds after.
	Besiegers = 8
	// MaxSuspects bounds their queue. They are among the starting ones, and must leave room for new orders.
	MaxSuspects = 2048
)

// Full notes that a payment has found every route to a destination full.
func (s *Siege) Full(now protocol.Instant, destination string) {
	s.full.PerSecond, s.full.Burst = Besiegers, 4*Besiegers
	s.full.Allow(now, destination, 1)
}

// Besieged reports whether many lately have.
func (s *Siege) Besieged(now protocol.Instant, destination string) bool {
	return s.full.PerSecond > 0 && s.full.Wait(now, destination, 2*Besiegers) > 0
}

// ration halves the rate while the wallet is too busy, and lets it grow otherwise.
func (s *Siege) ration(busy bool) {
	const least = 8
	switch {
	case busy:
		s.most = max(s.admitted/2, least)
	case s.most < MaxSuspects:
		s.most += s.most / 4
	default:
		s.most = 0
	}
	s.admitted = 0
}

// Suspect is Join for a payment that may be part of a siege. Call Evict first.
func (g *Gate[P]) Suspect(now protocol.Instant, p *Place[P]) {
	g.Leave(p)
	p.joined = now
	g.suspects.push(p)
}

// Clear lets a suspect wait with the others.
func (g *Gate[P]) Clear(p *Place[P]) {
	if p.line == &g.suspects {
		g.Join(p.joined, p)
	}
}

// SuspectsWait reports whether they are being kept waiting, and not only by a burst.
func (g *Gate[P]) SuspectsWait(now protocol.Instant) bool {
	return g.suspects.len >= MaxSuspects || g.suspects.len > 0 && now.Sub(g.suspects.first.joined) > Target
}

// Evict makes room for a suspect, and yields those that lose their places. They are the oldest, which would go last.
// While the oldest may yet be cleared, the queue may grow to twice its size first.
func (g *Gate[P]) Evict(mayBeCleared func(P) bool) iter.Seq[P] {
	return func(yield func(P) bool) {
		for g.suspects.len >= MaxSuspects {
			oldest := g.suspects.first
			if mayBeCleared(oldest.payment) && g.suspects.len < 2*MaxSuspects {
				return
			}
			if g.Leave(oldest); !yield(oldest.payment) {
				return
			}
		}
	}
}

// nextSuspect returns the newest, if it may move. One whose account has its part already waits in that account's line.
func (g *Gate[P]) nextSuspect(now protocol.Instant) *Place[P] {
	for g.suspects.len > 0 && g.Moving() < g.Size()/2 && (g.Siege.most == 0 || g.Siege.admitted < g.Siege.most) {
		p := g.suspects.last
		if g.free(now, p.lane) == 0 {
			break
		}
		if g.mayMove(p.Account) {
			g.Siege.admitted++
			return p
		}
		g.Clear(p)
	}
	return nil
}

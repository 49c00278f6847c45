package market

import (
	"log/slog"
	"slices"
	"time"

	"example.com/relay/internal/wallet/market/route"
	"example.com/relay/protocol"
)

// A cheaper route may need a committee that nobody has founded. To list a price costs nothing, and a connector
// can name a notary that will not sit. So we ask for one such committee at a time, and payments wait only briefly.
const (
	// BargainWait is how long payments wait for the committee, before they take the dearer route.
	BargainWait = time.Second
	// A founding has failed after bargainTime. For bargainRest we then found none for its connectors, and wait for no other.
	bargainTime = 3 * foundingTime
	bargainRest = 10 * time.Minute
)

// A bargain is a route whose committee we have asked for.
type bargain struct {
	*Plan
	since protocol.Instant
}

// Bargain takes an atomic plan under a running committee, and founds another if that would allow
// a cheaper plan, which scores better. It reports whether the payment should wait for that. The filter is the one that the plan was found with.
func (m *Market) Bargain(p *Plan, o *Order, deadline protocol.Instant, usable Filter) (wait bool) {
	m.closeBargain(deadline)
	if o.Exact || p.cheapest { // All of an exact order's plans cost the same.
		return false
	}
	cheaper := m.cheaperThan(p, o, usable)
	if cheaper == nil || m.hasCommittee(cheaper.Club, deadline) {
		return false
	}
	if m.bargain == nil {
		slog.Info("asking for a committee for a cheaper route", "among", m.named(cheaper.Club.Notaries), "saves", p.Cost()-cheaper.Cost())
		m.bargain = &bargain{cheaper, m.now}
	}
	m.Found(m.bargain.Club)
	return m.now.Sub(m.bargain.since).Abs() < BargainWait && m.now.Sub(m.letDown).Abs() > bargainRest && cheaper.Beats(p, BargainWait, o)
}

// closeBargain ends the founding that is under way, if it has succeeded or failed.
func (m *Market) closeBargain(deadline protocol.Instant) {
	switch b := m.bargain; {
	case b == nil:
	case m.hasCommittee(b.Club, deadline):
		m.bargain = nil
	case m.now.Sub(b.since).Abs() > bargainTime:
		for _, e := range b.Edges {
			e.Connector.unseated = b.since
		}
		m.bargain, m.letDown = nil, b.since
	}
}

func (m *Market) hasCommittee(club route.Club, deadline protocol.Instant) bool {
	return slices.ContainsFunc(m.running(), func(c running) bool {
		return !c.superseded && c.charter.Until >= deadline && club.Join(c.members).Viable()
	})
}

// cheaperThan returns the best plan under any committee that we could ask for, if that costs less than p and scores better.
func (m *Market) cheaperThan(p *Plan, o *Order, usable Filter) *Plan {
	founders := m.withUs(p.Receiver)
	leftOut := func(club route.Club) bool { return founders.Join(club).Viable() && !p.Club.Join(club).Viable() }
	if !slices.ContainsFunc(m.graph().Clubs(), leftOut) {
		return nil // As a rule, which saves a search.
	}
	_, willing := m.notariesUp()
	founders.Notaries &= willing &^ m.seatedOn(seatsForSpeed)
	if !founders.Viable() {
		return nil
	}
	s := m.newSearch(o, protocol.Atomic, func(e *Edge, out protocol.Amount) bool {
		return m.now.Sub(e.Connector.unseated).Abs() > bargainRest && usable(e, out)
	})
	other := s.best(&founders, nil)
	if other == nil || other.Cost() >= p.Cost() {
		return nil
	}
	other.Delay.Settled, other.Delay.Receipt = other.verdict(other.nearest(other.Club.Notaries), m.unsound(other))
	if !other.Beats(p, 0, o) {
		return nil
	}
	return other
}

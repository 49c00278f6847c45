package market

import (
	"slices"
	"time"

	"example.com/relay/protocol"
)

// maxTooBrief bounds the searches for one quote.
const maxTooBrief = 16

// Holding is Keeping for how long each connector will have its money locked. In universal mode that depends on
// its place in the route, so no filter can say.
func (m *Market) Holding(p *Plan, o *Order, mode protocol.Mode, deadline protocol.Instant, usable Filter) *Plan {
	var tooBrief []*Edge
	hops := m.Hops(p, o, mode, deadline)
	earliest := max(deadline, hops[len(hops)-1].Expiry) // On any route.
	mayDo := func(e *Edge, out protocol.Amount) bool {
		return m.holdsUntil(e, earliest) && !slices.Contains(tooBrief, e) && usable(e, out)
	}
	for p != nil && len(tooBrief) < maxTooBrief {
		e := m.overHold(p, o, mode, deadline)
		if e == nil {
			return p
		}
		tooBrief = append(tooBrief, e)
		p = m.Search(o, mode, deadline, mayDo)
	}
	return nil
}

// overHold returns the edge nearest the receiver whose connector has said that it would not wait so long, or nil.
func (m *Market) overHold(p *Plan, o *Order, mode protocol.Mode, deadline protocol.Instant) *Edge {
	hops := m.Hops(p, o, mode, deadline)
	for i, e := range slices.Backward(p.Edges) {
		if !m.holdsUntil(e, max(deadline, hops[i+1].Expiry)) {
			return e
		}
	}
	return nil
}

func (m *Market) holdsUntil(e *Edge, end protocol.Instant) bool {
	hold, told := Hold(e)
	return !told || end.Sub(m.now) <= hold
}

// Hold is the longest that an edge's connector will have its money locked, if it has told us.
func Hold(e *Edge) (_ time.Duration, told bool) {
	if l := e.Connector.binding(); l != nil {
		return l.Hold, l.Hold != 0
	}
	return 0, false
}

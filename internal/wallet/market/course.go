package market

import (
	"time"

	"example.com/relay/internal/node/warm"
	"example.com/relay/protocol"
)

// A course is what is known of an edge beyond its price. It spares each payment dozens of look-ups by name, each of which waits for memory.
// Whatever rests on something that changes is kept beside the count of those changes, or beside that thing.
type course struct {
	in, out *account // Its connector's.

	limits  *heardLimits
	largest protocol.Amount

	recharges uint64
	charged   [2]*timing // Its connector's and its far ledger's, if they have charges.

	drawing  uint64
	to       *site
	crossing time.Duration

	connector, from *timing // Those of its connector and of its near ledger. Each is nil until it is needed.
}

func courseOf(e *Edge) *course {
	c, _ := e.Memo.(*course)
	if c == nil {
		c = &course{in: e.Connector.open(e.Pair.From), out: e.Connector.open(e.Pair.To)}
		e.Memo = c
	}
	return c
}

// expect warms what a filter reads of some edges. A wallet of a sparse network finds none of it in the cache.
func expect(edges []*Edge) {
	edges = edges[:min(len(edges), warm.Group)]
	for _, e := range edges {
		c, _ := e.Memo.(*course)
		warm.Value(c)
		warm.Value(&e.Connector.lost)
		warm.Value(&e.Connector.outlook)
	}
	for _, e := range edges {
		if c, _ := e.Memo.(*course); c != nil {
			warm.Value(c.in)
			warm.Value(c.out)
		}
	}
}

// drawn is courseOf, with its site and its crossing by the present atlas.
func (m *Market) drawn(e *Edge) *course {
	c := courseOf(e)
	if c.to == nil || c.drawing != m.drawing {
		c.drawing, c.to, c.crossing = m.drawing, m.site(e.Pair.To), m.crossing(e.Connector.Name, &e.Pair)
	}
	return c
}

// largest is the most that an edge pays out for one payment.
func largest(e *Edge) protocol.Amount {
	binding, c := e.Connector.binding(), courseOf(e)
	if binding == nil {
		return protocol.MaxAmount
	}
	if c.limits != e.Connector.limits {
		c.limits, c.largest = e.Connector.limits, binding.Largest(&e.Pair)
	}
	return c.largest
}

// chargeOn is what an edge's connector and its far ledger are charged for delay, on the way to a destination.
func (t *timings) chargeOn(e *Edge, destination string) time.Duration {
	c := courseOf(e)
	if c.recharges != t.recharges {
		c.recharges, c.charged = t.recharges, [2]*timing{t.charged[party{connector: e.Connector.Name}], t.charged[party{ledger: e.Pair.To}]}
	}
	return c.charged[0].chargeTo(destination) + c.charged[1].chargeTo(destination)
}

package liquidity

import (
	"maps"

	"example.com/relay/protocol"
)

// A holding is what one bucket or party has now.
type holding struct {
	amount     protocol.Amount
	heavy      protocol.Amount // The part that was let in for parties who were neither light nor known.
	allotments int
	risk       float64 // The value × time that its allotments could cost at worst.
}

func (h *holding) light() protocol.Amount { return h.amount - h.heavy }

// count adds an allotment if n is 1, and takes it away if n is -1.
func (h *holding) count(a *Allotment, n int) {
	h.amount, h.allotments, h.risk = h.amount+protocol.Amount(n)*a.amount, h.allotments+n, h.risk+float64(n)*a.risk
	if a.heavy {
		h.heavy += protocol.Amount(n) * a.amount
	}
}

// A lane has the buckets that all the payments of one way and class share, so that one lookup finds them.
type lane struct {
	laneKey
	buckets  [Sender]*holding
	proposer party
}

type laneKey struct {
	way
	class Class
}

type bucketKey struct {
	name, to string
	kind     Kind
	class    Class
}

// maxLanes is how many are kept at hand. The buckets that hold nothing are forgotten with them.
const maxLanes = 4096

// buckets are a pool's holdings.
type buckets struct {
	lanes   map[laneKey]*lane
	shared  map[bucketKey]*holding
	parties map[party]holding // The senders and receivers that hold something.
}

func (p *Pool) laneOf(now protocol.Instant, r *Request) *lane {
	k := laneKey{way{r.Origin, r.NextHop, r.Destination}, p.Class(now, r)}
	if l := p.lanes[k]; l != nil {
		return l
	}
	if len(p.lanes) >= maxLanes {
		clear(p.lanes)
		maps.DeleteFunc(p.shared, func(_ bucketKey, h *holding) bool { return h.allotments == 0 })
	}
	proposals := Brief
	if k.class == Prompt {
		proposals = Prompt // A griefer's orders must not spoil its wallet's prompt proposals.
	}
	l := &lane{laneKey: k, proposer: partyOf(&p.secret, Proposals, proposals, r.Origin, 0)}
	for kind, b := range [Sender]bucketKey{
		Corridor:    {class: k.class, name: r.Origin, to: r.Destination},
		Origin:      {class: k.class, name: r.Origin},
		Destination: {class: k.class, name: r.Destination},
		NextHop:     {class: k.class, name: r.NextHop},
		Everyone:    {class: k.class},
		Proposals:   {class: proposals, name: r.Origin},
	} {
		if b.kind = Kind(kind); p.shared[b] == nil {
			p.shared[b] = new(holding)
		}
		l.buckets[kind] = p.shared[b]
	}
	p.lanes[k] = l
	return l
}

// count is holding.count for each bucket and party of an allotment.
func (p *Pool) count(a *Allotment, n int) {
	p.held[a.class] += protocol.Amount(n) * a.amount
	for kind, h := range a.buckets {
		if (Kind(kind) != NextHop || a.nextHop != "") && (Kind(kind) != Proposals || !a.locked) {
			h.count(a, n)
		}
	}
	for _, who := range [...]party{a.sender, a.receiver} {
		h := p.parties[who]
		if h.count(a, n); h.allotments == 0 {
			delete(p.parties, who)
		} else {
			p.parties[who] = h
		}
	}
}

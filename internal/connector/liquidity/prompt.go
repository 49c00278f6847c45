package liquidity

import (
	"time"

	"example.com/relay/protocol"
)

// A way is what answers for a prompt payment that stalls. We cannot tell whether its origin, its next hop or its
// destination is to blame, and need not: a hostile one spoils only the ways that it is part of.
type way struct{ origin, nextHop, destination string }

// A hostile party is part of many ways. So an origin's ways to one destination also share a bucket, as do those by one next hop.
// These fill only as one way's does. An origin can name any of either, so all its ways share another, which fills as two do.
// Each bucket has room for the worst overdraft of one below it, or a single hostile party could empty it.
const (
	waysPerOrigin = 2
	overdraft     = 21.0 // Seconds: 0.7 of the account, for the longest deadline.
)

// standing rations the privilege of being prompt. A wider bucket's key leaves out what its ways do not share.
type standing struct{ ways, corridors, nextHops, origins Privilege[way] }

func newStanding() standing {
	return standing{
		corridors: Privilege[way]{deeper: overdraft}, nextHops: Privilege[way]{deeper: overdraft},
		origins: Privilege[way]{deeper: (burst+2*overdraft)/waysPerOrigin - burst},
	}
}

func (s *standing) allows(now protocol.Instant, w way, money protocol.Amount) bool {
	return s.origins.Allows(now, way{origin: w.origin}, waysPerOrigin*min(money, mostLimit)) &&
		s.corridors.Allows(now, way{origin: w.origin, destination: w.destination}, money) &&
		s.nextHops.Allows(now, way{origin: w.origin, nextHop: w.nextHop}, money) &&
		s.ways.Allows(now, w, money)
}

func (s *standing) begin(w way, amount protocol.Amount, overdue protocol.Instant) []*Use[way] {
	uses := []*Use[way]{
		s.ways.Begin(w, amount, overdue),
		s.corridors.Begin(way{origin: w.origin, destination: w.destination}, amount, overdue),
		s.origins.Begin(way{origin: w.origin}, amount, overdue),
	}
	if w.nextHop != "" {
		uses = append(uses, s.nextHops.Begin(way{origin: w.origin, nextHop: w.nextHop}, amount, overdue))
	}
	return uses
}

// A prompt payment's deadline may be this many times the brief limit, which covers an order's default.
// A wallet that stalls holds the money for that long once, before it loses the privilege.
const promptBriefs = 3

// The reserve is money that only prompt payments may use. It is headroom times the most that they
// have lately held, between a quarter and three quarters of the account.
const (
	headroom     = 4
	demandWindow = 30 * time.Second
)

// freeFor is how much of the free money a class counts as free.
func (p *Pool) freeFor(now protocol.Instant, class Class, free protocol.Amount) protocol.Amount {
	return max(free-max(p.reserve(now, class, free+p.Held())-p.held[Prompt], 0), 0)
}

// reserve is how much of an account's money is kept from a class.
func (p *Pool) reserve(now protocol.Instant, class Class, money protocol.Amount) protocol.Amount {
	peak, quarter := p.demand.peak(now), money/4
	if class == Prompt || peak == 0 || p.limits.Off {
		return 0
	}
	return min(max(headroom*min(peak, quarter), quarter), 3*quarter)
}

// A demand is the most that prompt payments have held in this window and the last. It is measured only
// as one executes in good time, so that the reserve cannot be raised without paying fees.
type demand struct {
	began        protocol.Instant
	most, before protocol.Amount
}

func (d *demand) note(now protocol.Instant, held protocol.Amount) {
	d.age(now)
	d.most = max(d.most, held)
}

func (d *demand) peak(now protocol.Instant) protocol.Amount {
	d.age(now)
	return max(d.most, d.before)
}

func (d *demand) age(now protocol.Instant) {
	switch age := now.Sub(d.began).Abs(); {
	case age >= 2*demandWindow:
		*d = demand{began: now}
	case age >= demandWindow:
		*d = demand{began: now, before: d.most}
	}
}

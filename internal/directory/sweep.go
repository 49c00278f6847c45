package directory

import (
	"cmp"
	"slices"

	"example.com/relay/protocol"
)

// What is lost with a link uses up a peer's allowances, and a node cannot tell a peer that has lost a page from one that
// pretends to. So a peer that lacks more than it can be offered at once is also sent a sweep, which it pays for by
// confirming each page. A sweep goes through the changes in order, and on from where the last one was confirmed.
// However many links end, a revocation waits only for what changed before it and has never been confirmed.

const (
	// sweepWindow is the most pages that await confirmation. The largest directory then takes some 20 round trips.
	sweepWindow = 8

	// A peer that has started again may have lost what it confirmed, so its sweep begins afresh. Anybody can say so, and is
	// believed five times at once, and then once in three minutes. Counted in seconds.
	resweepCost  = 180
	resweepBurst = 5 * resweepCost
	// noPage is confirmed by a process that has confirmed no other.
	noPage = 0
)

// A place is that of a firm's entry in the order of sweeps.
type place struct {
	change uint64
	name   string
}

func (p place) compare(q place) int {
	return cmp.Or(cmp.Compare(p.change, q.change), cmp.Compare(p.name, q.name))
}

type sweep struct {
	unsent  []place
	awaited []sweptPage
}

type sweptPage struct {
	number uint64
	last   place
}

// sendListing shows a peer what it may offer.
func (g *Gossip) sendListing(peer string) {
	if !g.sweepers[peer] {
		g.send(peer, &protocol.PageHeard{Page: noPage})
	}
	g.send(peer, g.held.listing())
}

// beginSweep does nothing while one is under way. Only its first page is charged, since nothing has been confirmed for that.
func (g *Gossip) beginSweep(now protocol.Instant, peer string, lacking []string) {
	if g.sweeps[peer] != nil {
		return
	}
	if g.forgetful[peer] && g.resweeps.Allow(now, peer, resweepCost) {
		delete(g.forgetful, peer)
		delete(g.confirmed, peer)
	}
	s := new(sweep)
	for _, name := range lacking {
		if p := (place{g.changed[name], name}); p.compare(g.confirmed[peer]) > 0 {
			s.unsent = append(s.unsent, p)
		}
	}
	if len(s.unsent) > 0 {
		slices.SortFunc(s.unsent, place.compare)
		g.sweeps[peer] = s
		g.backlog.Charge(now, peer, g.sweepPage(peer, s))
	}
}

// sweepPage sends the next firms' entries and rivals, and returns the work of that.
func (g *Gossip) sweepPage(peer string, s *sweep) (work int) {
	var names []string
	for _, p := range s.unsent[:min(len(s.unsent), pageSize)] {
		names = append(names, p.name)
	}
	g.swept++
	s.awaited, s.unsent = append(s.awaited, sweptPage{g.swept, s.unsent[len(names)-1]}), s.unsent[len(names):]
	work = g.sendPage(peer, page{names: names}) + g.sendPage(peer, page{names: names, rivals: true})
	g.send(peer, &protocol.PageSent{Page: g.swept})
	return work
}

// heard sends two pages for each that is confirmed. None is confirmed twice, so no peer draws more than twice the changes this way.
func (g *Gossip) heard(peer string, number uint64) {
	if _, some := g.confirmed[peer]; some && number == noPage {
		g.forgetful[peer] = true
	}
	s := g.sweeps[peer]
	if s == nil || s.awaited[0].number != number {
		return
	}
	g.confirmed[peer], s.awaited = s.awaited[0].last, s.awaited[1:]
	for range 2 {
		if len(s.unsent) > 0 && len(s.awaited) < sweepWindow {
			g.sweepPage(peer, s)
		}
	}
	if len(s.awaited) == 0 {
		delete(g.sweeps, peer)
	}
}

package market

import (
	"iter"
	"log/slog"
	"math/bits"
	"slices"
	"time"

	"example.com/relay/internal/wallet/market/route"
	"example.com/relay/protocol"
)

// A quick verdict needs every member's vote, so a committee is as slow as its furthest
// member, and much slower if one does not vote. This file picks committees, and founds better ones.

const (
	// throughLog is what a verdict takes longer when a vote is missing, besides logTrips round trips among the members.
	throughLog = 300 * time.Millisecond
	logTrips   = 2
	// straggling is what a member on a crowded machine costs, by missing seals and turns.
	straggling = 50 * time.Millisecond

	// A better committee is founded once it would have saved our payments minSaving within demandTime, or would be whole.
	// The wait lets a member come back from a restart, and our figures settle.
	minSaving  = 2 * time.Second
	demandWait = time.Second
	demandTime = 20 * time.Second
	// Unless a member is down, the last new committee gets this long to help, doubled for each that there is. Otherwise
	// one that adds to the load would be the reason for the next.
	foundingGap = 250 * time.Millisecond

	// Each committee has a log and makes batches smaller, and a notary has 16 seats as a rule. So we ask it to fill
	// only some for speed, and some more to replace a member. The rest are for payments that could not be made otherwise.
	seatsForSpeed  = 6
	seatsForRepair = 12
)

// A running committee is a charter in terms of our trust.
type running struct {
	id         protocol.CommitteeID
	charter    *protocol.Charter
	members    route.Club
	superseded bool // A member has a newer key.
}

// A demand is what a committee that does not exist would have saved.
type demand struct {
	since protocol.Instant
	saved time.Duration
	asked bool
}

func each(notaries uint64) iter.Seq[int] {
	return func(yield func(int) bool) {
		for ; notaries != 0 && yield(bits.TrailingZeros64(notaries)); notaries &= notaries - 1 {
		}
	}
}

// unsound is the notaries that are down or whose votes some ledger of the plan misses. No other
// ledger's word counts, and one on the route could as well delay the payment itself.
func (m *Market) unsound(p *Plan) uint64 {
	up, _ := m.notariesUp()
	unsound := ^up
	for _, s := range p.sites {
		unsound |= s.ledger.missing
	}
	return unsound
}

// guessed is the notaries whose distance from some part of the plan is taken at a published bound.
func (p *Plan) guessed() uint64 {
	guessed := p.last().wallet.guessed
	for _, s := range p.sites {
		guessed |= s.ledger.guessed
	}
	return guessed
}

// verdict is how long some members would take to have a plan settled everywhere, and at our own ledger.
func (p *Plan) verdict(members, unsound uint64) (settled, receipt time.Duration) {
	home, receiver, furthest := p.sites[0], p.last(), time.Duration(0)
	for i := range each(members) {
		settled = max(settled, p.vote(i))
		receipt = max(receipt, receiver.wallet.notaries[i]+home.ledger.notaries[i]+home.commit+home.toWallet)
		furthest = max(furthest, receiver.wallet.notaries[i])
	}
	detour := time.Duration(bits.OnesCount64(members&p.crowded)) * straggling
	if n := bits.OnesCount64(members & unsound); n > 0 {
		detour += time.Duration(n)*throughLog + logTrips*2*furthest
	}
	return max(settled, receipt) + detour, receipt + detour
}

// seat gives a plan the quickest of the committees that its parties trust, and reports whether there was one.
// Of those that are about as quick it takes the first, since payments that share a committee share its batches.
func (m *Market) seat(p *Plan, committees []running) bool {
	unsound, loaded := m.unsound(p), false
	p.crowded = m.notariesCrowded()
	for _, c := range committees {
		if !p.trusted.Join(c.members).Viable() {
			continue
		}
		loaded = loaded || len(committees) > 1 && m.loaded(c.members)
		if settled, receipt := p.verdict(c.members.Notaries, unsound); p.Charter == nil || settled+Worthwhile/2 < p.Delay.Settled {
			p.Charter, p.Club, p.Delay.Settled, p.Delay.Receipt = c.charter, p.trusted.Join(c.members), settled, receipt
		}
	}
	if loaded {
		m.spread(p, committees, unsound)
	}
	return p.Charter != nil
}

// nearest returns the best members for a plan among some notaries, or none if those are too few. Of those that
// are about as good it takes the first in order of key, so that wallets with like needs ask for the same committee.
func (p *Plan) nearest(among uint64) (members uint64) {
	var votes []time.Duration
	for i := range each(among) {
		votes = append(votes, p.vote(i))
	}
	n := 3*p.trusted.F + 1
	if len(votes) < n {
		return 0
	}
	slices.Sort(votes)
	for i := range each(among) {
		if p.vote(i) <= votes[n-1]+Worthwhile/2 && bits.OnesCount64(members) < n {
			members |= 1 << i
		}
	}
	return members
}

// missedAnywhere is the notaries that any ledger lists. That is no reason to leave a committee, but will do to choose the next.
// Each payment asks while a member lags, so it is worked out once for each drawing of the atlas.
func (m *Market) missedAnywhere() uint64 {
	if m.missed.drawing != m.drawing {
		m.missed = missed{drawing: m.drawing}
		for i := range m.config.Network.Ledgers {
			m.missed.notaries |= m.site(m.config.Network.Ledgers[i].ID).ledger.missing
		}
	}
	return m.missed.notaries
}

type missed struct{ drawing, notaries uint64 }

// Chosen takes note that a payment will use a plan, and founds a better committee for such plans when that would pay.
func (m *Market) Chosen(p *Plan) {
	for _, e := range p.Edges {
		e.Connector.probe(m.now)
		e.Connector.across(e.Pair.From, e.Pair.To).probe(m.now)
	}
	if up, _ := m.notariesUp(); m.Settling() && p.Club.Notaries&^up == 0 {
		return
	}
	if p.Charter != nil && m.loaded(p.Club) {
		m.relieve(p)
	}
	if p.Charter != nil && p.Club.Notaries&p.crowded != 0 {
		m.uncrowd(p)
	}
	if p.Charter == nil || p.Delay.Settled < Worthwhile {
		return
	}
	up, willing := m.notariesUp()
	unsound := m.unsound(p)
	if bits.OnesCount64(unsound&up&p.trusted.Notaries) > p.trusted.F && p.Club.Notaries&^up == 0 {
		return // More are accused than can be faulty, so the cause is load or the accuser.
	}
	// When load costs more than distance, another log would only add to it.
	seats, least, enough, wait := seatsForSpeed, max(Worthwhile, m.timings.load/2), minSaving, demandWait
	if p.Club.Notaries&unsound != 0 {
		seats, least, enough = seatsForRepair, Worthwhile, 0
	} else if p.Club.Notaries&p.guessed() != 0 {
		return // A member that is yet to be measured may be next door.
	}
	if p.Club.Notaries&unsound&up != 0 {
		wait /= 2 // The ledger that misses its votes has waited already.
	}
	among := p.trusted.Notaries & willing &^ unsound &^ m.seatedOn(seats)
	members := p.nearest(among)
	if members != 0 && p.Club.Notaries&unsound != 0 {
		// The route's ledgers may have noticed only one of two faulty members so far.
		safer := p.nearest(among &^ m.missedAnywhere())
		if settled, _ := p.verdict(safer, 0); safer != 0 && settled+least <= p.Delay.Settled {
			members = safer
		}
	}
	best, _ := p.verdict(members, 0)
	if members == 0 || best+least > p.Delay.Settled {
		return
	}
	d := m.demands.Get(members)
	if m.now.Sub(d.since).Abs() > demandTime {
		d = demand{since: m.now}
	}
	d.saved += p.Delay.Settled - best
	rested := p.Club.Notaries&^up != 0 || m.now.Sub(m.newest).Abs() >= foundingGap<<min(len(m.running()), 10)
	if d.saved >= enough && m.now.Sub(d.since) >= wait && rested {
		if !d.asked {
			slog.Info("asking for a better committee", "members", m.named(members), "saves", p.Delay.Settled-best, "replaces", m.named(p.Club.Notaries&unsound))
		}
		d.asked = true
		m.Found(route.Club{Notaries: members, F: p.trusted.F})
	}
	m.demands.Put(members, d)
}

func (m *Market) named(notaries uint64) (names []string) {
	for i := range each(notaries) {
		if p := m.notaries[i]; p != nil {
			names = append(names, p.Name)
		}
	}
	return names
}

// seatedOn is the notaries that sit on at least so many of the committees that we know.
func (m *Market) seatedOn(seats int) (notaries uint64) {
	var taken [protocol.MaxNotaries]int
	for _, c := range m.running() {
		if c.charter.Until < m.now {
			continue
		}
		for i := range each(c.members.Notaries) {
			taken[i]++
			if taken[i] >= seats {
				notaries |= 1 << i
			}
		}
	}
	return notaries
}

// Whole reports whether we have links to all the members of a committee.
func (m *Market) Whole(c *protocol.Committee) bool {
	up, _ := m.notariesUp()
	return bits.OnesCount64(m.membersOf(c).Notaries&up) == len(c.Members)
}

// Near reports whether no member of a committee is known to be so far from us that a message's delay would matter.
func (m *Market) Near(c *protocol.Committee) bool {
	for i := range each(m.membersOf(c).Notaries) {
		if p := m.notaries[i]; p != nil {
			if roundTrip, _ := m.meter.RoundTrip(p.Name); roundTrip >= Worthwhile {
				return false
			}
		}
	}
	return true
}

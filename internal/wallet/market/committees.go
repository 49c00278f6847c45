package market

import (
	"cmp"
	"maps"
	"math/bits"
	"slices"
	"time"

	"example.com/relay/internal/config"
	"example.com/relay/internal/flow"
	"example.com/relay/internal/wallet/customer"
	"example.com/relay/internal/wallet/market/route"
	"example.com/relay/protocol"
)

// committees is what we know of them, and those that we have asked for.
type committees struct {
	charters protocol.Chartered // Of the committees that we would use.
	ordered  []running          // The same, in order of ID. Nil when they or our trust have changed.
	counted  int                // The number of those,
	newest   protocol.Instant   // and when it last grew.
	// records has every committee that our ledger knows, trusted or not: a
	// receipt must outlast a change of trust.
	records                map[protocol.CommitteeID]*protocol.Charter
	endings                map[string][]protocol.CommitteeID // What each notary last said has ended.
	demands                flow.Recent[uint64, demand]       // By members.
	founding               map[string]*founding              // By its members' names. No new entry or key may start the wait for one afresh.
	provided               bool                              // It needs no committee founded ahead.
	beganAhead, askedAhead protocol.Instant                  // When it first and last asked for those,
	hadAhead               int                               // and how many there then were.
	notaryNews             protocol.Instant                  // When a link to a notary was last made or lost.

	bargain *bargain         // Nil unless one is being founded.
	letDown protocol.Instant // When the last began that failed.

	formerTrust protocol.Trust
	formerUntil protocol.Instant
}

// Record takes the charters that our ledger has shown.
func (m *Market) Record(charters []protocol.Charter) {
	for _, c := range charters {
		m.records[c.Committee.ID()] = &c
		m.charters.Add(c, m.listing.Trust)
		m.ordered = nil
	}
}

// running leaves out committees that are compromised, or have ended.
func (m *Market) running() []running {
	if m.ordered == nil {
		for _, id := range slices.SortedFunc(maps.Keys(m.charters), protocol.CommitteeID.Compare) {
			if c := m.charters[id]; !m.config.Network.Compromised(c) && !m.ended(&c.Committee) {
				m.ordered = append(m.ordered, running{id, c, m.membersOf(&c.Committee), slices.ContainsFunc(c.Committee.Members, m.rekeyed)})
			}
		}
	}
	if len(m.ordered) > m.counted {
		m.counted, m.newest = len(m.ordered), m.now
	}
	return m.ordered
}

// ended reports whether so many members say that a committee can execute nothing more that one of them must be honest.
func (m *Market) ended(c *protocol.Committee) bool {
	id, members := c.ID(), 0
	for i := range each(m.membersOf(c).Notaries) {
		if p := m.notaries[i]; p != nil && slices.Contains(m.endings[p.Name], id) {
			members++
		}
	}
	return members > c.F()
}

// Ended is ended for a committee that some terms name. One that we do not know may have.
func (m *Market) Ended(id protocol.CommitteeID) bool {
	c := cmp.Or(m.Charter(id), m.Recorded(id))
	return c == nil || m.ended(&c.Committee)
}

func (m *Market) rekeyed(member protocol.Member) bool {
	notary := m.config.Network.Identified(member.Identity)
	return notary != nil && notary.Seat(m.now).Key != member.Key
}

func (m *Market) membersOf(c *protocol.Committee) route.Club {
	return route.ClubOf(protocol.Trust{Notaries: c.Identities(), F: c.F()}, m.listing.Trust.Notaries)
}

// Recorded returns a committee that our ledger knows, or nil.
func (m *Market) Recorded(id protocol.CommitteeID) *protocol.Charter { return m.records[id] }

// Charter returns the latest charter of a committee that we have trusted, or nil.
func (m *Market) Charter(id protocol.CommitteeID) *protocol.Charter { return m.charters[id] }

// Check reports whether we would take an escrow under some terms.
func (m *Market) Check(terms *protocol.Terms) protocol.Refusal {
	if m.now < m.formerUntil && m.charters.Check(terms, m.formerTrust) == protocol.OK {
		return protocol.OK
	}
	return m.charters.Check(terms, m.listing.Trust)
}

// Trusts is like Check, without the grace for our former trust.
func (m *Market) Trusts(terms *protocol.Terms) bool {
	return m.charters.Check(terms, m.listing.Trust) != protocol.UntrustedCommittee
}

// Show sends a charter to a peer, unless it has had it on this link.
func (m *Market) Show(to *Peer, id protocol.CommitteeID, c *protocol.Charter) {
	if c == nil || c == to.lastShown {
		return
	}
	if to.lastShown = c; to.shown[id] < c.Until {
		to.shown[id] = c.Until
		m.out.Send(to.Name, c)
	}
}

// A founding is a committee that we have asked for.
type founding struct{ first, last protocol.Instant }

const (
	foundAgain   = 500 * time.Millisecond
	foundingTime = 3 * time.Second // After this, suspect a member and try other notaries.
)

// common returns a part of a club that other wallets trust too, as far as that leaves enough for a committee.
// One of those notaries serves more routes, so that fewer committees are needed.
func (m *Market) common(club route.Club) uint64 {
	for _, p := range m.wallets {
		if narrower := club.Join(p.club); narrower.F == club.F && narrower.Viable() {
			club = narrower
		}
	}
	return club.Notaries
}

// Found asks for a committee from a club's notaries. It takes the first 3f+1 of those in common, in
// order of key, so that wallets which ask at the same time ask for the same one.
func (m *Market) Found(club route.Club) {
	if !club.Viable() {
		return
	}
	var notaries []*Peer
	common := m.common(club)
	for _, some := range []uint64{common, club.Notaries &^ common} {
		for i := range each(some) {
			if i < len(m.notaries) {
				notaries = append(notaries, m.notaries[i])
			}
		}
	}
	for range notaries {
		members := notaries[:3*club.F+1]
		names := ""
		for _, member := range members {
			names += member.Name + " "
		}
		f := m.founding[names]
		if f == nil || m.now.Sub(f.first) > time.Minute {
			f = &founding{first: m.now}
			m.founding[names] = f
		}
		if m.now.Sub(f.first) > foundingTime && len(notaries) > len(members) {
			notaries = append(notaries[1:], notaries[0])
			continue
		}
		if m.now.Sub(f.last) >= foundAgain {
			f.last = m.now
			committee := m.committeeOf(members)
			for _, member := range members {
				m.out.Send(member.Name, &protocol.Found{Committee: committee})
			}
		}
		return
	}
}

// AwaitsQuorum reports whether a committee is short of members that may be just
// about to come back, as after a power cut. One founded in its place would stay for a day.
func (m *Market) AwaitsQuorum() bool {
	if m.now.Sub(max(m.started, m.notaryNews)).Abs() > foundingTime {
		return false
	}
	up, _ := m.notariesUp()
	for _, charter := range m.charters {
		if charter.Until > m.now && bits.OnesCount64(m.membersOf(&charter.Committee).Notaries&up) < charter.Committee.Quorum() {
			return true
		}
	}
	return false
}

// NotaryNews is when a link to a notary was last made or lost.
func (m *Market) NotaryNews() protocol.Instant { return m.notaryNews }

// LacksCommittee reports whether a first committee is still to be founded ahead.
func (m *Market) LacksCommittee() bool { return m.foundsAhead() && len(m.charters) == 0 }

func (m *Market) foundsAhead() bool { return m.config.Wallet.FoundAhead && m.surveyed && !m.provided }

// mostAhead bounds the kinds of trust for which committees are founded ahead, since any wallet can list a new kind.
const mostAhead = 4

// foundAhead asks for committees before any payment needs them: one for each kind of trust among the wallets
// that we could pay. Under load a founding holds payments up. It also takes every member, so it is best done while
// all are up: with no notary to spare, one that died before the first payment would stop atomic mode.
func (m *Market) foundAhead() {
	if !m.foundsAhead() {
		return
	}
	if m.now.Sub(m.askedAhead).Abs() < foundAgain && len(m.running()) == m.hadAhead {
		m.out.WakeAt(m.askedAhead.Add(foundAgain))
		return
	}
	m.beganAhead, m.askedAhead, m.hadAhead = cmp.Or(m.beganAhead, m.now), m.now, len(m.running())
	var kinds []route.Club
	lacking := false
	for _, p := range m.wallets {
		kind := m.withUs(p)
		if p.Name == m.config.Name || !kind.Viable() || slices.Contains(kinds, kind) || len(kinds) == mostAhead {
			continue
		}
		o := Order{Receiver: protocol.Address{Ledger: p.Ledger}, Amount: 1, MaxCost: protocol.MaxAmount}
		plan := m.Search(&o, protocol.Atomic, m.now, func(*Edge, protocol.Amount) bool { return true })
		if plan == nil {
			continue
		}
		if kinds = append(kinds, kind); plan.Charter == nil && !m.AwaitsQuorum() {
			plan.Club.Notaries &^= m.seatedOn(seatsForSpeed)
			m.Found(plan.Club)
			lacking = true
		}
	}
	m.provided = !lacking || m.now.Sub(m.beganAhead).Abs() > 3*foundingTime // Payments will ask again.
	if !m.provided {
		m.out.WakeAt(m.now.Add(foundAgain))
	}
}

// foundSuccessors replaces each committee that our ledger has used once a member has a new key, without waiting for
// a payment. The old key may be lost or stolen, and founding takes every member, so it must be done while all are up.
// For the same reason a wallet that founds ahead replaces the last committee before it retires.
func (m *Market) foundSuccessors() {
	last := m.config.Wallet.FoundAhead && !slices.ContainsFunc(m.running(), func(c running) bool { return !m.lapsing(c.charter) })
	for _, old := range m.running() {
		trusted := old.members.Viable() // A member that we no longer trust is not in the club.
		if !trusted || old.charter.Until < m.now || !last && (!old.superseded || m.records[old.charter.Committee.ID()] == nil) {
			continue
		}
		succeeds := func(c running) bool { return !c.superseded && c.members == old.members && c.charter.Until > m.now }
		if _, willing := m.notariesUp(); old.members.Notaries&^willing == 0 && (last || !slices.ContainsFunc(m.running(), succeeds)) {
			m.Found(old.members)
			m.out.WakeAt(m.now.Add(foundAgain))
		}
	}
}

func (m *Market) committeeOf(members []*Peer) (c protocol.Committee) {
	for _, member := range members {
		c.Members = append(c.Members, member.Seat(m.now))
	}
	slices.SortFunc(c.Members, protocol.Member.Compare)
	for m.lapsing(m.charters[c.ID()]) || m.ended(&c) {
		c.Founded = c.Founded.Add(time.Hour)
	}
	return c
}

// lapsing reports whether a committee has stopped renewing its charter.
func (m *Market) lapsing(c *protocol.Charter) bool {
	return c != nil && c.Until < m.now.Add(customer.MaxDeadline)
}

func (m *Market) chartered(p *Peer, msg *protocol.Charters) {
	if p.Role != config.Notary {
		return
	}
	if !p.linked {
		m.notaryNews = m.now
	}
	p.willing, p.draining, p.behind, p.loaded = msg.Willing, msg.Draining, msg.Behind, msg.Loaded
	if m.setLinked(p, true); !slices.Equal(m.endings[p.Name], msg.Ended) {
		m.endings[p.Name], m.ordered = msg.Ended, nil
	}
	for _, charter := range msg.Charters {
		m.shown(p, charter)
	}
}

// shown takes a charter from a peer, unless that has just wasted our time with a forgery.
func (m *Market) shown(p *Peer, c protocol.Charter) {
	if m.now.Sub(p.forged).Abs() > time.Second && m.charters.Add(c, m.listing.Trust) {
		p.forged = m.now
	}
	m.ordered = nil
}

func (m *Market) notariesUp() (up, willing uint64) {
	for i, p := range m.notaries {
		if p != nil && p.linked {
			up |= 1 << i
			if p.willing {
				willing |= 1 << i
			}
		}
	}
	return up, willing
}

func (m *Market) notariesLeaving() (leaving uint64) {
	for i, p := range m.notaries {
		if p == nil || p.draining {
			leaving |= 1 << i
		}
	}
	return leaving
}

// NotariesBehind reports whether so many say so that one of them must be honest.
func (m *Market) NotariesBehind() bool {
	behind := 0
	for _, p := range m.notaries {
		if p != nil && p.linked && p.behind {
			behind++
		}
	}
	return behind > m.listing.Trust.F
}

package notary

import (
	"log/slog"
	"slices"
	"time"

	"example.com/relay/internal/config"
	"example.com/relay/protocol"
)

const (
	defaultSeats = 16
	// A pledge holds a seat for pledgeFor, and one caller can hold only a few.
	pledgeFor        = 3 * time.Second
	pledgesPerCaller = 2
	// holdFor is how long a signature waits for the roll call. It leaves the others time to get it before their pledges expire.
	holdFor = pledgeFor / 2
	// foundingCost is the quota taken by a message that may need every member's signature checked.
	foundingCost = 100
)

// A pledge is a committee that some members have signed for, but not yet all.
type pledge struct {
	id      protocol.CommitteeID
	grants  []protocol.Grant
	caller  string
	expires protocol.Instant
	repeat  protocol.Instant // When it may next tell the other members, who charge this one for that.
	votes   votes
	signed  bool // By this notary. Until then it holds no seat, or other members could hold them all.
	// held is the committee, while this notary's signature waits for the members to answer its roll call.
	held *protocol.Committee
}

// keyOn returns this notary's key on a committee, if it is a member and holds that.
func keyOn(c *protocol.Committee, own *config.Node) (_ protocol.PrivateKey, ok bool) {
	place := c.Place(own.Self().Identity())
	if place < 0 {
		return protocol.PrivateKey{}, false
	}
	return own.Holding(c.Members[place].Key)
}

// grants returns those of a committee's keys, if each is current and has no end. A member could otherwise
// choose when the committee's charter must run out.
func (n *Notary) grants(c *protocol.Committee) (grants []protocol.Grant) {
	for _, m := range c.Members {
		member := n.network.Identified(m.Identity)
		if member == nil {
			return nil
		}
		grant := member.Firm.GrantOf(protocol.Signing, m.Key.Key(), protocol.Never)
		if grant == nil || m.Second != nil {
			return nil
		}
		grants = append(grants, *grant)
	}
	return grants
}

// names returns the members' names, if this notary is one and all are notaries.
func (n *Notary) names(c *protocol.Committee) (names []string) {
	if _, ok := keyOn(c, n.config); !ok || !c.Valid() {
		return nil
	}
	for _, m := range c.Members {
		member := n.network.Identified(m.Identity)
		if member == nil || member.Role != config.Notary {
			return nil
		}
		names = append(names, member.Name)
	}
	return names
}

// sitting returns the seats that count against the limit. Those that are dormant do only if they are very many.
func (n *Notary) sitting() []*seat {
	if len(n.seats) >= livesOfFoundings*n.maxSeats || !slices.ContainsFunc(n.seats, (*seat).dormant) {
		return n.seats
	}
	return slices.DeleteFunc(slices.Clone(n.seats), (*seat).dormant)
}

func (n *Notary) willing() bool {
	taken := n.seating.taken(idsOf(n.sitting()), n.maxSeats)
	for _, p := range n.pledges {
		if p.signed {
			taken++
		}
	}
	return !n.retiring() && taken < n.maxSeats
}

// found answers a request to start a committee. Seats last a day at least, so only a
// wallet's own request gets a signature: not a stranger's, nor a faulty member's.
func (n *Notary) found(caller string, c protocol.Committee) {
	names := n.names(&c)
	if names == nil || !n.network.Is(caller, config.Wallet) || !n.allow(caller, foundingCost) {
		return
	}
	if n.seat(c.ID()) != nil {
		n.out.Send(caller, n.charters(caller))
	} else if n.retired.ids[c.ID()] || slices.Contains(n.retired.shelved, c.ID()) {
		n.refuseRetired(caller, &c)
	} else if !n.foundsFor(caller) {
		return
	} else if !n.seating.hasShare(n.clock, caller, c.ID(), n.sitting(), n.roomFor(&c).seats) || n.restless(&c) {
		n.lackRoom(&c)
	} else if p := n.pledge(caller, c); p != nil && p.repeat <= n.clock && (p.signed || n.willing()) {
		n.seating.sign(n.clock, p.id, caller)
		p.signed, p.held, p.repeat = true, &c, n.clock.Add(choreEvery)
		for _, name := range n.unheard(names) {
			n.out.Send(name, new(protocol.WatchCharters))
		}
		n.signFounding(p)
	}
}

func (n *Notary) foundsFor(wallet string) bool {
	return len(n.founders) == 0 || slices.Contains(n.founders, wallet)
}

// pledge returns this notary's pledge to a committee, making one if its limits allow.
func (n *Notary) pledge(caller string, c protocol.Committee) *pledge {
	id, held := c.ID(), 0
	for _, p := range n.pledges {
		if p.id == id {
			return p
		} else if p.caller == caller {
			held++
		}
	}
	twin := n.retired.ids[id] || slices.ContainsFunc(n.sitting(), func(s *seat) bool { return slices.Equal(s.committee.Members, c.Members) && !s.lapsing() })
	grants := n.grants(&c)
	if twin || grants == nil || n.restless(&c) || held >= pledgesPerCaller || !n.willing() {
		return nil
	}
	p := &pledge{id: id, grants: grants, caller: caller, expires: n.clock.Add(pledgeFor), votes: make(votes, len(c.Members))}
	n.pledges = append(n.pledges, p)
	return p
}

// signFounding waits until every member has answered the roll call, which would have given this notary the seat if
// the committee were not new. The store says so before the signature leaves, since the others then go on without it.
// A member that is cut off from this one alone must not stop the founding, so in the end it signs without that note.
func (n *Notary) signFounding(p *pledge) {
	if p.held == nil {
		return
	}
	c := *p.held
	names := n.names(&c)
	allHeard := n.unheard(names) == nil
	if names == nil || !allHeard && p.expires.Sub(n.clock) > pledgeFor-holdFor {
		return
	}
	p.held = nil
	if allHeard && !slices.ContainsFunc(names, func(name string) bool { return n.roll.unsure[name] }) {
		n.markBeginning(p.id)
	}
	key, _ := keyOn(&c, n.config) // It has names.
	own := protocol.Vote{Member: slices.Index(names, n.name), Signature: key.Sign(p.id.Founding())}
	p.votes[own.Member] = &own.Signature
	n.afterSync(func() {
		for _, name := range names {
			if name != n.name {
				n.out.Send(name, &Founding{Committee: c, Founders: []protocol.Vote{own}})
			}
		}
	})
	n.sit(protocol.Charter{Committee: c, Grants: p.grants, Founders: p.votes.list()})
}

func (n *Notary) founding(from string, m *Founding) {
	c, id := m.Committee, m.Committee.ID()
	switch s := n.seat(id); {
	case !n.network.Is(from, config.Notary) || c.Place(n.network.Member(from).Identity()) < 0 || !n.allow(from, foundingCost):
	case s != nil && len(m.Founders) < len(c.Members):
		n.introduce(s, from)
	case s != nil:
	case len(m.Founders) == len(c.Members):
		n.regain(protocol.Charter{Committee: c, Grants: m.Grants, Founders: m.Founders})
	case n.names(&c) != nil && c.Signed(id.Founding(), m.Founders, 1):
		p := n.pledge(from, c)
		if p == nil {
			return
		}
		p.votes[m.Founders[0].Member] = &m.Founders[0].Signature
		n.sit(protocol.Charter{Committee: c, Grants: p.grants, Founders: p.votes.list()})
	}
}

// introduce gives a member what it needs to take its seat. Any charter goes first, since that says that the committee is not new.
func (n *Notary) introduce(s *seat, member string) {
	if s.charter.Until != 0 {
		n.out.Send(member, n.charters(member))
	}
	n.out.Send(member, &Founding{*s.committee, s.charter.Grants, s.charter.Founders})
}

// regain takes a seat on a committee that is already founded. This notary's own signature shows that it once
// agreed to, so it does not matter that a member may since have left the directory.
func (n *Notary) regain(charter protocol.Charter) {
	c := &charter.Committee
	if _, ok := keyOn(c, n.config); !ok || !c.Signed(c.ID().Founding(), charter.Founders, len(c.Members)) {
		return
	}
	if charter.Until == 0 {
		charter.Renewers = nil
	} else if !renewed(&charter) {
		return
	}
	charter.Grants = n.recoverGrants(c, charter.Grants)
	n.sit(charter)
}

// recoverGrants returns grants for a committee that is already founded: the directory's, or else genuine ones that a member has shown.
func (n *Notary) recoverGrants(c *protocol.Committee, shown []protocol.Grant) []protocol.Grant {
	grants := n.grants(c)
	if grants == nil && c.Granted(shown, protocol.Never) {
		return shown
	}
	return grants
}

// askAbout is how a notary that lost its disk finds its seats: the other
// members' logs keep calling. It never decides alone that a committee is new,
// for its log votes only once it is level with a quorum.
func (n *Notary) askAbout(member string, id protocol.CommitteeID) {
	switch {
	case !n.allow(member, callRate/10):
	case n.retired.ids[id]:
		n.tellRetired(member, func(c *protocol.Committee) bool { return c.ID() == id })
	default:
		n.out.Send(member, &Stranger{Within{id}})
	}
}

// sit takes a seat, if every member has signed. This notary is one, and keeps its word
// even beyond its limit: the others may lock money under the committee without it, and
// a faulty one could then strand that money by falling silent.
func (n *Notary) sit(charter protocol.Charter) {
	if len(charter.Founders) < len(charter.Committee.Members) || charter.Grants == nil || n.retired.ids[charter.Committee.ID()] {
		return
	}
	if charter.Until != 0 && !n.sawBeginning(charter.Committee.ID()) {
		n.markUnfilled(charter.Committee.ID()) // Before its log runs.
	}
	s := openSeat(&n.host, charter)
	s.taken = true
	s.saveCharter()
	n.seats = append(n.seats, s)
	n.pledges = slices.DeleteFunc(n.pledges, func(p *pledge) bool { return p.id == s.id })
	slog.Info("took a seat", "committee", s.id, "members", s.names)
}

func (n *Notary) expirePledges() {
	was := n.willing()
	n.pledges = slices.DeleteFunc(n.pledges, func(p *pledge) bool { return p.expires <= n.clock })
	if n.willing() != was {
		n.announceCharters()
	}
}

func (n *Notary) watchCharters(name string) {
	if !slices.Contains(n.watchers, name) {
		n.watchers = append(n.watchers, name)
	}
	if n.allow(name, foundingCost) {
		n.tellRetired(name, func(*protocol.Committee) bool { return true })
		n.out.Send(name, n.charters(name))
	}
}

func (n *Notary) charters(to string) *protocol.Charters {
	m := &protocol.Charters{Willing: n.willing() && n.foundsFor(to), Draining: n.retiring(), Behind: n.behindUntil != 0, Loaded: n.load.peak != 0}
	for _, s := range n.seats {
		if s.charter.Until != 0 || n.network.Is(to, config.Notary) { // A wiped member needs every seat.
			m.Charters = append(m.Charters, s.charter)
		}
		if s.ended() {
			m.Ended = append(m.Ended, s.id)
		}
	}
	return m
}

func (n *Notary) announceCharters() {
	n.charterNews = false
	for _, name := range n.watchers {
		n.out.Send(name, n.charters(name))
	}
}

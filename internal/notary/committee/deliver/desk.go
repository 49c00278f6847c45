// Package deliver gets a committee's verdicts to whoever wants them. It endorses pages, gathers the other members'
// endorsements into seals, sends votes straight to the ledgers, and answers with whole certificates those who ask.
package deliver

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"example.com/relay/internal/flow"
	"example.com/relay/internal/node"
	"example.com/relay/internal/notary/ballot"
	"example.com/relay/internal/notary/committee/archive"
	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

func init() { wire.Register[Endorsement](115) }

// An Endorsement is one member's signature on a page, for another.
type Endorsement struct {
	Committee protocol.CommitteeID
	Page      uint64
	Signature protocol.Signature
	Reply     bool // The sender lacks the others' signatures.
	// The page's own, so that a member that has another can tell why the signature is of no use.
	Height  uint64
	History protocol.Hash
}

func (m *Endorsement) Code(c *wire.Coder) {
	c.Fields(&m.Committee, &m.Page, &m.Signature, &m.Reply, &m.Height, &m.History)
}

const (
	// pageLinger keeps a page in memory after its last use, and MaxCached bounds how many.
	pageLinger = 2 * time.Second
	MaxCached  = 1024
	// orderLinger keeps one that someone is waiting for. In a slow committee its endorsements can take seconds.
	orderLinger = 10 * time.Second
	// askAgain is how long endorsements may take before they are asked for.
	askAgain = 250 * time.Millisecond
	// maxAhead is how far ahead of this member's archive endorsements are kept.
	maxAhead = 256
	// linesPerLoad cost a caller as much again as the reading of their page, which is some 200 µs.
	linesPerLoad = 200
)

// A Member is what a desk needs to know of its seat.
type Member struct {
	Committee *protocol.Committee
	Names     []string // Of all the members. Its owner keeps them up to date.
	Place     int
	Key       protocol.PrivateKey
	// Endorses reports whether the member may sign, just now, for the pages of some height.
	Endorses func(height uint64) bool
	// Missing is told of each page that is wanted and cannot be read.
	Missing func(number uint64)
}

// A Desk is one seat's.
type Desk struct {
	member  Member
	id      protocol.CommitteeID
	archive archive.Archive
	ledgers *Ledgers
	loads   *flow.Limit // Of old pages, by caller.
	out     *node.Outbox

	pages   map[uint64]*Sheet
	early   map[uint64][]*protocol.Signature // For pages that this member has yet to reach.
	ordered []*Sheet                         // Those with orders.
	synced  uint64                           // No page up to this one can be lost to a power cut, and the count has matched them all.
	agreed  uint64                           // Up to this one the pages are on this member's disk, and have been on a quorum's all at once.
}

// New returns a desk with nothing in memory.
func New(m Member, a archive.Archive, ledgers *Ledgers, loads *flow.Limit, out *node.Outbox) *Desk {
	return &Desk{
		member: m, id: m.Committee.ID(), archive: a, ledgers: ledgers, loads: loads, out: out,
		pages: map[uint64]*Sheet{}, early: map[uint64][]*protocol.Signature{},
	}
}

// Filed takes a page that the log has just decided.
func (d *Desk) Filed(now protocol.Instant, p *archive.Page) *Sheet {
	s := d.cache(now, p)
	if votes := d.early[p.Number]; votes != nil {
		s.votes = votes
	}
	if d.member.Endorses(p.Height) {
		s.asked = now // The others are endorsing it too.
	}
	return s
}

// Synced says that the pages up to one are safe on the disk, and that the count has matched them all.
func (d *Desk) Synced(number uint64) { d.synced = max(d.synced, number) }

// Mustered says that the pages up to one are safe on the disk, and that a quorum has had them all at once.
func (d *Desk) Mustered(number uint64) { d.agreed = max(d.agreed, number) }

// LookUp finds a verdict in the archive. If the caller has had too many pages read, it is decided and yet not Known.
func (d *Desk) LookUp(now protocol.Instant, caller string, id protocol.PaymentID, deadline protocol.Instant) (_ Place, decided bool) {
	number := d.archive.Find(id, deadline)
	if number == 0 {
		return Place{}, false
	}
	s := d.page(now, caller, number)
	if s == nil {
		return Place{}, true
	}
	return s.At(slices.IndexFunc(s.verdicts, func(v protocol.Verdict) bool { return v.Payment == id })), true
}

func (d *Desk) page(now protocol.Instant, caller string, number uint64) *Sheet {
	if s := d.pages[number]; s != nil {
		s.used = now
		return s
	}
	if !d.loads.Allow(now, caller, 1) {
		return nil
	}
	p := d.archive.Load(number)
	if p == nil {
		d.member.Missing(number)
		return nil
	}
	s := d.cache(now, p)
	d.loads.Charge(now, caller, len(s.verdicts)/linesPerLoad)
	s.old, s.seal = true, d.archive.Seal(number)
	return s
}

// cache makes room at the expense of old pages, which anyone can have loaded, before it
// touches those that are gathering endorsements. Whoever was waiting on one asks again.
func (d *Desk) cache(now protocol.Instant, p *archive.Page) *Sheet {
	if len(d.pages) >= MaxCached {
		maps.DeleteFunc(d.pages, func(_ uint64, s *Sheet) bool { return s.old })
		if len(d.pages) > MaxCached/2 {
			clear(d.pages)
		}
	}
	s := &Sheet{verdicts: p.Verdicts(), page: p, votes: make([]*protocol.Signature, len(d.member.Names)), used: now}
	d.pages[p.Number] = s
	return s
}

// Tidy drops the pages that have not been used lately, and early endorsements of those that have been filed.
func (d *Desk) Tidy(now protocol.Instant, filed uint64) {
	maps.DeleteFunc(d.pages, func(_ uint64, s *Sheet) bool {
		idle := now.Sub(s.used)
		return idle >= orderLinger || idle >= pageLinger && len(s.orders) == 0
	})
	maps.DeleteFunc(d.early, func(number uint64, _ []*protocol.Signature) bool { return number <= filed })
}

// mayEndorse is the rule for every signature on a page. One on the disk stops the member from following any branch without it.
func (d *Desk) mayEndorse(s *Sheet) bool {
	return s.page.Number <= d.agreed || s.page.Number <= d.synced && d.member.Endorses(s.page.Height)
}

// MayEndorse reports whether a member that has caught up may sign for a page.
func (d *Desk) MayEndorse(number uint64) bool { return number <= d.synced }

func (d *Desk) endorsement(s *Sheet, reply bool) *Endorsement {
	if !d.mayEndorse(s) {
		panic(fmt.Sprintf("endorsing page %d, with %d synced", s.page.Number, d.synced))
	}
	me := d.member.Place
	if s.votes[me] == nil {
		s.votes[me] = new(d.member.Key.Sign(d.statement(s)))
	}
	return &Endorsement{d.id, s.page.Number, *s.votes[me], reply, s.page.Height, s.page.History}
}

func (d *Desk) statement(s *Sheet) protocol.Hash {
	seal := protocol.Seal{Committee: d.id, Height: s.page.Height}
	return seal.Statement(s.Root())
}

func (d *Desk) broadcast(m *Endorsement) {
	for member, name := range d.member.Names {
		if member != d.member.Place {
			d.out.Send(name, m)
		}
	}
}

// Endorse signs a new page, if the member may, for the others and for the ledgers that wait for each of its verdicts.
func (d *Desk) Endorse(s *Sheet, waiting func(Place) (ledgers []string)) {
	if !d.mayEndorse(s) {
		return
	}
	m := d.endorsement(s, false)
	d.broadcast(m)
	var notices Notices
	for i := range s.verdicts {
		for _, ledger := range waiting(s.At(i)) {
			notices.to(ledger).add(s.At(i), d.OnDuty(s.At(i)))
		}
	}
	votes := &protocol.Votes{Committee: d.id, Height: m.Height, Roots: []protocol.Hash{s.Root()}, Member: d.member.Place, Signature: m.Signature}
	d.ledgers.Announce(d.out, votes, notices)
}

// OnDuty reports whether this member is among the f+1 that a sheet's root picks to send its leaves. One of those is honest, and up.
func (d *Desk) OnDuty(p Place) bool {
	return (d.member.Place+int(p.sheet.Root()[0]))%len(d.member.Names) <= d.member.Committee.F()
}

// Hear takes another member's endorsement, when this one has filed so many pages.
func (d *Desk) Hear(now protocol.Instant, from int, m *Endorsement, filed uint64) {
	if m.Page > filed+maxAhead {
		return
	}
	if m.Page > filed {
		if d.early[m.Page] == nil {
			d.early[m.Page] = make([]*protocol.Signature, len(d.member.Names))
		}
		d.early[m.Page][from] = &m.Signature
		return
	}
	s := d.pages[m.Page]
	if m.Reply {
		s = d.page(now, d.member.Names[from], m.Page)
	}
	if s == nil {
		return
	}
	s.votes[from] = &m.Signature
	if m.Reply && d.mayEndorse(s) {
		d.out.Send(d.member.Names[from], d.endorsement(s, false))
	}
}

// Gather asks for the endorsements of a page, at first and then whenever told to, and reports whether it has a seal.
func (d *Desk) Gather(now protocol.Instant, number uint64, again bool) bool {
	s := d.page(now, d.member.Names[d.member.Place], number)
	if s == nil || !d.mayEndorse(s) {
		return false
	}
	if again || s.votes[d.member.Place] == nil {
		d.broadcast(d.endorsement(s, true))
	}
	return d.certified(s)
}

// Certified reports whether a verdict's sheet has its seal, or the votes for one.
func (d *Desk) Certified(p Place) bool { return d.certified(p.sheet) }

// certified makes a page's seal if it has the votes. Only a member that needs one goes to the cost of checking them.
func (d *Desk) certified(s *Sheet) bool {
	c := d.member.Committee
	if s.seal == nil && s.ballots != nil {
		s.seal = ballot.Join(s.Root(), s.ballots)
	}
	for s.seal == nil {
		var votes []protocol.Vote
		for member, signature := range s.votes {
			if signature != nil && len(votes) < c.Quorum() {
				votes = append(votes, protocol.Vote{Member: member, Signature: *signature})
			}
		}
		if len(votes) < c.Quorum() {
			return false
		}
		seal := &protocol.Seal{Committee: d.id, Height: s.page.Height, Votes: votes}
		checks, _ := seal.Checks(s.Root(), c)
		if bad := slices.Index(protocol.VerifyEach(checks), false); bad >= 0 {
			s.votes[votes[bad].Member] = nil
			continue
		}
		s.seal = seal
		d.archive.SaveSeal(s.page.Number, seal)
	}
	return true
}

// Order has a node sent a verdict's whole certificate, once there is one. Each
// order is kept once, so that no number of repeats can crowd out another's.
func (d *Desk) Order(p Place, to string) {
	s, o := p.sheet, order{to, p.line}
	if s == nil {
		return
	}
	if len(s.orders) == 0 {
		d.ordered, s.wanted = append(d.ordered, s), map[order]bool{}
	}
	if !s.wanted[o] {
		s.wanted[o], s.orders = true, append(s.orders, o)
	}
}

// Push orders it for some ledgers.
func (d *Desk) Push(p Place, ledgers []string) {
	for _, ledger := range ledgers {
		for _, to := range d.ledgers.recipients(ledger) {
			d.Order(p, to)
		}
	}
}

// Ready sends what has been ordered and has a seal, in one message for each sheet and node.
func (d *Desk) Ready(now protocol.Instant) {
	d.ordered = slices.DeleteFunc(d.ordered, func(s *Sheet) bool {
		if !d.certified(s) && !d.solicit(now, s) {
			return len(s.orders) == 0
		}
		d.send(s)
		return true
	})
}

// solicit reports whether a page's seal can be had now. It asks for the
// votes of an old page at once, and for those of a new one when they are overdue.
// Only its own asking puts that off, since anyone can keep a page in use.
func (d *Desk) solicit(now protocol.Instant, s *Sheet) bool {
	switch {
	case d.pages[s.page.Number] != s:
		s.orders = nil
	case d.mayEndorse(s) && (s.asked == 0 || now.Sub(s.asked) > askAgain):
		s.asked = now
		d.broadcast(d.endorsement(s, true))
	}
	return d.certified(s)
}

func (d *Desk) send(s *Sheet) {
	messages := map[string]*protocol.Verdicts{}
	for _, o := range s.orders {
		m := messages[o.to]
		if m == nil {
			m = &protocol.Verdicts{Seal: *s.seal}
			messages[o.to] = m
			d.out.Send(o.to, m)
		}
		m.Leaves = append(m.Leaves, s.At(o.line).leaf())
	}
	s.orders, s.wanted = nil, nil
}

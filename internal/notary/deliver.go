package notary

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"example.com/relay/internal/config"
	"example.com/relay/internal/notary/store"
	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

const (
	// pageLinger keeps a page in memory after its last use, and maxCached bounds how many.
	pageLinger = 2 * time.Second
	maxCached  = 1024
	// orderLinger keeps one that someone is waiting for. In a slow committee its endorsements can take seconds.
	orderLinger = 10 * time.Second
	// maxAhead is how far ahead of this member's archive endorsements are kept.
	maxAhead = 256
)

// An order is one whole certificate that one node should get.
type order struct {
	to   string
	line int
}

type leader struct {
	name string
	term uint64
}

// deliveries is the part of a seat that gets verdicts sealed and sent.
type deliveries struct {
	pages   map[uint64]*page
	early   map[uint64]votes // For pages that this member has yet to reach.
	ordered []*page          // Those with orders.
	synced  uint64           // No page up to this one can be lost to a power cut, and the count has matched them all.
}

func newDeliveries() deliveries {
	return deliveries{pages: map[uint64]*page{}, early: map[uint64]votes{}}
}

func (n *Notary) watchVerdicts(from string, term uint64) {
	if m := n.network.Member(from); m != nil && m.Role == config.Replica && term >= n.leaders[m.Ledger].term {
		n.leaders[m.Ledger] = leader{from, term}
	}
}

func (n *Notary) knownLedgers(hints []string) (ledgers []string) {
	for _, id := range hints[:min(len(hints), maxRecipients)] {
		if l := n.network.Ledger(id); l != nil {
			ledgers = remember(ledgers, maxRecipients, l.ID)
		}
	}
	return ledgers
}

// What lookUp returns in place of a line.
const (
	unknown    = -1 // The payment has no verdict.
	outOfQuota = -2
)

// lookUp finds a verdict in the archive.
func (s *seat) lookUp(caller string, id protocol.PaymentID, deadline protocol.Instant) (*page, int) {
	number := s.archive.find(id, deadline)
	if number == 0 {
		return nil, unknown
	}
	pg := s.page(caller, number)
	if pg == nil {
		return nil, outOfQuota
	}
	return pg, slices.IndexFunc(pg.Lines, func(l line) bool { return l.Verdict.Payment == id })
}

func (s *seat) page(caller string, number uint64) *page {
	pg := s.pages[number]
	if pg == nil && s.limits.loads.Allow(s.clock, caller, 1) {
		if pg = s.archive.load(number); pg != nil {
			pg.votes, pg.old = make(votes, len(s.names)), true
			s.cache(pg)
		}
	}
	if pg != nil {
		pg.used = s.clock
	}
	return pg
}

// cache makes room at the expense of old pages, which anyone can have loaded, before it
// touches those that are gathering endorsements. Whoever was waiting on one asks again.
func (s *seat) cache(pg *page) {
	if len(s.pages) >= maxCached {
		maps.DeleteFunc(s.pages, func(_ uint64, pg *page) bool { return pg.old })
		if len(s.pages) > maxCached/2 {
			clear(s.pages)
		}
	}
	pg.used, s.pages[pg.Number] = s.clock, pg
}

// evict drops the pages that have not been used lately.
func (s *seat) evict() {
	maps.DeleteFunc(s.pages, func(_ uint64, pg *page) bool {
		idle := s.clock.Sub(pg.used)
		return idle >= orderLinger || idle >= pageLinger && len(pg.orders) == 0
	})
}

// endorse signs the ordinary seal of a page that the log has just decided.
func (s *seat) endorse(pg *page) {
	if pg.votes = s.early[pg.Number]; pg.votes == nil {
		pg.votes = make(votes, len(s.names))
	}
	s.cache(pg)
	if !s.joined() {
		return // These are old news, and it has not caught up.
	}
	pg.asked = s.clock
	s.afterSync(func() {
		s.synced = max(s.synced, pg.Number)
		if s.mayEndorse(pg) {
			s.broadcast(s.ownEndorsement(pg, false))
			s.announcePage(pg)
		}
	})
}

// announcePage sends this member's endorsement straight to the ledgers that the page's Submits named.
func (s *seat) announcePage(pg *page) {
	var notices notices
	for i, l := range pg.Lines {
		if p := s.payments[l.Verdict.Payment]; p != nil && p.page == pg {
			notices.add(pg, i, p.ledgers, s.onDuty(pg))
		}
	}
	s.announce(&protocol.Votes{
		Committee: s.id, Height: pg.Seal.Height, Roots: []protocol.Hash{pg.tree.Root()}, Member: s.me, Signature: *pg.votes[s.me],
	}, notices)
}

// onDuty reports whether this member is among the f+1 that a page's root picks to send its leaves. One of those is honest, and up.
func (s *seat) onDuty(pg *page) bool {
	return (s.me+int(pg.tree.Root()[0]))%len(s.names) <= s.committee.F()
}

// A notice is what one ledger is told with a member's votes.
type notice struct {
	ledger   string
	payments []protocol.PaymentID
	leaves   []*protocol.Leaves
}

type notices []*notice

// add has some ledgers told of a line of a page, and sent its leaf too if this member carries those.
func (ns *notices) add(pg *page, line int, ledgers []string, carries bool) {
	var leaf protocol.Leaf
	if carries {
		leaf = pg.leaf(line)
	}
	for _, ledger := range ledgers {
		i := slices.IndexFunc(*ns, func(n *notice) bool { return n.ledger == ledger })
		if i < 0 {
			i, *ns = len(*ns), append(*ns, &notice{ledger: ledger})
		}
		n := (*ns)[i]
		n.payments = append(n.payments, pg.Lines[line].Verdict.Payment)
		if !carries {
			continue
		}
		if root := pg.tree.Root(); len(n.leaves) == 0 || n.leaves[len(n.leaves)-1].Root != root {
			n.leaves = append(n.leaves, &protocol.Leaves{Root: root})
		}
		last := n.leaves[len(n.leaves)-1]
		last.Leaves = append(last.Leaves, leaf)
	}
}

func (s *seat) announce(m *protocol.Votes, notices notices) {
	for _, n := range notices {
		votes := *m
		votes.Payments = n.payments
		for _, to := range s.recipients(n.ledger) {
			for _, leaves := range n.leaves {
				leaves.Committee = s.id
				s.out.Send(to, leaves)
			}
			s.out.Send(to, &votes)
		}
	}
}

// recipients is a ledger's leader, or all its replicas if none is known.
func (n *Notary) recipients(ledger string) []string {
	if l, ok := n.leaders[ledger]; ok {
		return []string{l.name}
	}
	if l := n.network.Ledger(ledger); l != nil {
		return l.Replicas
	}
	return nil
}

// mayEndorse is the rule for every signature on an ordinary seal. A page on the disk stops the member
// from following any branch without it. A page from before this life may have lost out to one that
// the member has forgotten signing, so that waits until it has caught up.
func (s *seat) mayEndorse(pg *page) bool {
	return s.joined() && pg.Number <= s.synced && (s.serving || pg.Seal.Height >= s.count.Members[s.me].Joined)
}

func (s *seat) ownEndorsement(pg *page, reply bool) *Endorsement {
	if !s.mayEndorse(pg) {
		panic(fmt.Sprintf("endorsing page %d, with %d synced", pg.Number, s.synced))
	}
	if pg.votes[s.me] == nil {
		signature := s.key.Sign(pg.statement())
		pg.votes[s.me] = &signature
	}
	return &Endorsement{s.within, pg.Number, *pg.votes[s.me], reply, pg.Seal.Height, pg.History}
}

func (s *seat) endorsement(from int, m *Endorsement) {
	if m.Page > s.count.Pages+maxAhead {
		return
	}
	if m.Page > s.count.Pages {
		if s.early[m.Page] == nil {
			s.early[m.Page] = make(votes, len(s.names))
		}
		s.early[m.Page][from] = &m.Signature
		return
	}
	pg := s.pages[m.Page]
	if m.Reply {
		pg = s.page(s.names[from], m.Page)
	}
	if pg == nil || pg.Seal.Fast {
		return
	}
	pg.votes[from] = &m.Signature
	if m.Reply && s.mayEndorse(pg) {
		s.out.Send(s.names[from], s.ownEndorsement(pg, false))
	}
}

// certified reports whether a page has its seal, or the votes for one.
func (s *seat) certified(pg *page) bool {
	if pg.seal == nil {
		s.assemble(pg)
	}
	return pg.seal != nil
}

// assemble makes a page's seal if it has the votes. Only a member that has
// someone to send it to goes to the cost of checking them.
func (s *seat) assemble(pg *page) {
	list := pg.votes.list()
	for len(list) >= s.committee.Quorum() {
		seal := pg.Seal
		seal.Votes = list[:s.committee.Quorum()]
		statement, checks := pg.statement(), make([]protocol.Check, len(seal.Votes))
		for i, v := range seal.Votes {
			checks[i] = protocol.Check{Key: s.committee.Members[v.Member].Key, Hash: statement, Signature: v.Signature}
		}
		bad := slices.Index(protocol.VerifyEach(checks), false)
		if bad < 0 {
			pg.seal = &seal
			s.disk.Write(store.Change{Key: store.Seals.Key(s.id, pg.Number), Value: wire.Encode(&seal)})
			return
		}
		pg.votes[list[bad].Member] = nil
		list = slices.Delete(list, bad, bad+1)
	}
}

// settle tells those who are waiting that a payment has its verdict.
func (s *seat) settle(p *payment, pg *page, line int) {
	if p.page != nil {
		return
	}
	p.page, p.line = pg, line
	s.discharge(p)
	for _, name := range p.listeners {
		if pg.Seal.Fast { // An ordinary page is announced.
			s.order(pg, order{name, line})
		}
	}
	for _, by := range p.sources {
		if by.lane != answers {
			s.order(pg, order{to: by.name, line: line})
		}
	}
}

// push orders a whole certificate for some ledgers.
func (s *seat) push(pg *page, line int, ledgers []string) {
	for _, ledger := range ledgers {
		for _, to := range s.recipients(ledger) {
			s.order(pg, order{to, line})
		}
	}
}

// order keeps each once, so that no number of repeats can crowd out another's.
func (s *seat) order(pg *page, o order) {
	if pg == nil {
		return
	}
	if len(pg.orders) == 0 {
		s.ordered, pg.wanted = append(s.ordered, pg), map[order]bool{}
	}
	if !pg.wanted[o] {
		pg.wanted[o], pg.orders = true, append(pg.orders, o)
	}
}

// deliver sends what has been ordered and has a seal, in one message for each page and node.
func (s *seat) deliver(chores bool) {
	s.ordered = slices.DeleteFunc(s.ordered, func(pg *page) bool {
		if pg.seal == nil && !s.solicit(pg) {
			return len(pg.orders) == 0
		}
		s.send(pg)
		return true
	})
	if chores {
		s.evict()
		maps.DeleteFunc(s.early, func(number uint64, _ votes) bool { return number <= s.count.Pages })
	}
}

// solicit reports whether the page's seal can be had now. It asks for the
// votes of an old page at once, and for those of a new one when they are overdue.
// Only its own asking puts that off, since anyone can keep a page in use.
func (s *seat) solicit(pg *page) bool {
	if s.certified(pg) {
		return true
	}
	switch {
	case s.pages[pg.Number] != pg:
		pg.orders = nil
	case s.mayEndorse(pg) && (pg.asked == 0 || s.clock.Sub(pg.asked) > choreEvery):
		pg.asked = s.clock
		s.broadcast(s.ownEndorsement(pg, true))
		s.assemble(pg)
	}
	return pg.seal != nil
}

func (s *seat) send(pg *page) {
	messages := map[string]*protocol.Verdicts{}
	for _, o := range pg.orders {
		m := messages[o.to]
		if m == nil {
			m = &protocol.Verdicts{Seal: *pg.seal}
			messages[o.to] = m
			s.out.Send(o.to, m)
		}
		m.Leaves = append(m.Leaves, pg.leaf(o.line))
	}
	pg.orders, pg.wanted = nil, nil
}

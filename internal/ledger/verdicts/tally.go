// Package verdicts makes certificates of the votes and leaves that notaries send straight to a ledger's leader.
//
// It keeps only what is said of payments that the ledger holds, with a place for each member in each. So
// nothing that a wallet makes up takes room here, and nothing that one member sends displaces another's.
package verdicts

import (
	"cmp"
	"math"
	"math/bits"
	"slices"
	"time"

	"example.com/relay/internal/ballot"
	"example.com/relay/internal/flow"
	"example.com/relay/internal/node"
	"example.com/relay/protocol"
)

const (
	// Once members have spoken of a payment, its certificate is overdue after a time between these.
	leastWait = 100 * time.Millisecond
	mostWait  = 400 * time.Millisecond
	// life is how long what was said of a payment is kept. A question has gone out by then, if it was true.
	life = 2 * time.Second
)

// A Tally is one leader's.
type Tally struct {
	awaits   func(protocol.PaymentID, protocol.CommitteeID) bool
	verified *protocol.Verified

	payments map[protocol.PaymentID]*payment
	touched  []*payment     // Since the last Ready.
	rolled   *ballot.Ballot // The first of the last roll.
	timers   node.Timers[*payment]
	timeout  flow.Timeout
}

// A payment is what the members have said of one that is held.
type payment struct {
	id        protocol.PaymentID
	committee *protocol.Committee
	under     protocol.CommitteeID
	began     protocol.Instant
	ballots   []*ballot.Ballot // The latest from each member.
	leaves    []offer          // One from each member at most.
	fast      []fastVote       // By member.
	root      protocol.Hash    // Of the first leaf that came.
	voters    uint64           // The set of members that have sent a ballot.
	unasked   uint64           // Those that have since the committee was last asked.
	touched   bool
	rolled    bool
	served    bool // It has a certificate, or has been asked about without a wait.
}

// lacksOnlyLeaf reports whether every member has voted for the payment's batch, to no
// effect. The carrier sends its leaves ahead of its vote, so there is nothing more to wait for.
func (p *payment) lacksOnlyLeaf() bool {
	return !p.served && p.fast != nil && !slices.ContainsFunc(p.fast, func(v fastVote) bool { return v.ballot == nil })
}

// An offer is a leaf, and the root that it is said to lead to.
type offer struct {
	protocol.Leaf
	root   protocol.Hash
	member int
}

// A Voter is a member of a committee.
type Voter struct {
	Committee *protocol.Committee
	Place     int
}

// Certified is some verdicts whose seal is genuine. Their bearer sent the leaves, and answers for the acceptances in them.
type Certified struct {
	Bearer   Voter
	Verdicts *protocol.Verdicts
}

// News is what a round has brought.
type News struct {
	Certified []Certified
	Forgers   []Voter
	Overdue   []protocol.PaymentID // The committee should be asked for their whole certificates.
	Rolls     []*Roll              // Of payments that are slow to settle.
	Wake      protocol.Instant
}

// New returns an empty tally. Awaits reports whether a verdict from that committee would settle anything.
func New(awaits func(protocol.PaymentID, protocol.CommitteeID) bool, verified *protocol.Verified) *Tally {
	return &Tally{
		awaits: awaits, verified: verified,
		payments: map[protocol.PaymentID]*payment{}, timeout: flow.Timeout{Least: leastWait, Most: mostWait},
	}
}

// Strain says how long the process has lately had to wait for a CPU.
func (t *Tally) Strain(wait time.Duration) { t.timeout.Strain(wait) }

// Votes takes a member's.
func (t *Tally) Votes(now protocol.Instant, from Voter, m *protocol.Votes) {
	if !m.Valid() || m.Member != from.Place {
		return
	}
	b := ballot.New(m)
	for _, id := range m.Payments {
		if p := t.touch(now, id, m.Committee, from.Committee); p != nil {
			p.ballots[from.Place] = b
			if m.Fast && p.fast[from.Place].ballot == nil {
				p.fast[from.Place] = fastVote{b, now}
			}
			p.voters |= 1 << from.Place
			p.unasked |= 1 << from.Place
		}
	}
}

// Leaves takes a member's.
func (t *Tally) Leaves(now protocol.Instant, from Voter, m *protocol.Leaves) {
	for _, leaf := range m.Leaves {
		if len(leaf.Path) > protocol.MaxPath || leaf.Acceptance != nil && len(leaf.Acceptance.Path) > protocol.MaxAnswerPath {
			continue
		}
		if p := t.touch(now, leaf.Payment, m.Committee, from.Committee); p != nil {
			p.drop(from.Place)
			p.root = cmp.Or(p.root, m.Root)
			p.leaves = append(p.leaves, offer{leaf, m.Root, from.Place})
		}
	}
}

func (p *payment) drop(member int) {
	for i := range p.leaves {
		if p.leaves[i].member == member {
			p.leaves = append(p.leaves[:i], p.leaves[i+1:]...)
			return
		}
	}
}

// touch returns nil unless the payment is awaited.
func (t *Tally) touch(now protocol.Instant, id protocol.PaymentID, under protocol.CommitteeID, c *protocol.Committee) *payment {
	if !t.awaits(id, under) {
		return nil
	}
	p := t.payments[id]
	if p == nil {
		p = &payment{id: id, committee: c, under: under, began: now, ballots: make([]*ballot.Ballot, len(c.Members)), fast: make([]fastVote, len(c.Members))}
		t.payments[id] = p
		t.timers.Add(now.Add(t.timeout.Value()), p)
	}
	if !p.touched {
		p.touched, t.touched = true, append(t.touched, p)
	}
	return p
}

// Settled forgets a payment, and returns who voted for its batch, if that is news.
func (t *Tally) Settled(id protocol.PaymentID) *Roll {
	p := t.payments[id]
	if p == nil {
		return nil
	}
	defer t.forget(p)
	return t.roll(p, math.MaxInt64)
}

func (t *Tally) forget(p *payment) {
	delete(t.payments, p.id)
	p.ballots, p.leaves, p.fast = nil, nil, nil // Its timer outlasts it.
}

// Heard reports whether anything has been said of a held payment since the last Ready.
func (t *Tally) Heard() bool { return len(t.touched) > 0 }

// Ready makes the certificates that it can, and finds the payments that have waited too long for theirs.
func (t *Tally) Ready(now protocol.Instant) (news News) {
	made := map[origin]*protocol.Verdicts{}
	for _, p := range t.touched {
		p.touched = false
		t.certify(now, p, made, &news)
		if p.lacksOnlyLeaf() {
			p.unasked, p.served, news.Overdue = 0, true, append(news.Overdue, p.id)
		}
	}
	clear(t.touched)
	t.touched = t.touched[:0]
	for p := range t.timers.Due(now) {
		if t.payments[p.id] != p {
			continue
		}
		// One member's word is not enough, or it could have the ledger ask about all that it holds.
		if bits.OnesCount64(p.unasked) > p.committee.F() && t.awaits(p.id, p.under) {
			p.unasked, news.Overdue = 0, append(news.Overdue, p.id)
		}
		if now.Sub(p.began) >= rollTime {
			if roll := t.roll(p, now); roll != nil {
				news.Rolls = append(news.Rolls, roll)
			}
		}
		if now.Sub(p.began) >= life {
			t.forget(p)
		} else {
			t.timers.Add(now.Add(t.timeout.Value()), p)
		}
	}
	news.Wake = t.timers.Next()
	return news
}

// An origin is what the leaves in one Verdicts have in common.
type origin struct {
	committee protocol.CommitteeID
	root      protocol.Hash
	bearer    int
}

// certify passes on every leaf of the payment that has a seal, and not only the first: its acceptance may be false.
func (t *Tally) certify(now protocol.Instant, p *payment, made map[origin]*protocol.Verdicts, news *News) {
	if bits.OnesCount64(p.voters) < p.committee.Quorum() {
		return
	}
	waiting := p.leaves[:0]
	for _, o := range p.leaves {
		from, bearer := origin{p.under, o.root, o.member}, Voter{p.committee, o.member}
		if made[from] == nil {
			seal, forgers := ballot.Seal(p.committee, o.root, p.ballots, t.verified)
			for _, member := range forgers {
				news.Forgers = append(news.Forgers, Voter{p.committee, member})
			}
			if seal == nil {
				waiting = append(waiting, o)
				continue
			}
			made[from] = &protocol.Verdicts{Seal: *seal}
			news.Certified = append(news.Certified, Certified{bearer, made[from]})
			t.timeout.Took(now, now.Sub(p.began))
		}
		if root, ok := o.Root(); ok && root == o.root {
			made[from].Leaves = append(made[from].Leaves, o.Leaf)
			p.served = true
		} else {
			news.Forgers = append(news.Forgers, bearer)
		}
	}
	p.leaves = waiting
}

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

	"example.com/relay/internal/flow"
	"example.com/relay/internal/ledger/native/book"
	"example.com/relay/internal/ledger/server/proofs"
	"example.com/relay/internal/node"
	"example.com/relay/internal/node/warm"
	"example.com/relay/internal/notary/ballot"
	"example.com/relay/protocol"
)

const (
	// Once members have spoken of a payment, its certificate is overdue after a time between these.
	leastWait = 100 * time.Millisecond
	mostWait  = 400 * time.Millisecond
	// life is how long what was said of a payment is kept. A question has gone out by then, if it was true, unless that still waits its turn.
	life = 2 * time.Second
	// Every member answers a question with a whole certificate. If votes are overdue only because the members are behind, that keeps them behind.
	// So a question that soon brings a verdict earns two more, and the rest go at this rate.
	vainRate, vainBurst = 50, 256
)

// A Tally is one leader's.
type Tally struct {
	awaiting func(protocol.PaymentID) *book.Held
	checker  *proofs.Checker

	touched []*payment                    // Since the last Ready.
	made    map[origin]*protocol.Verdicts // In this Ready.
	rolled  *ballot.Ballot                // The first of the last roll.
	called  hearing                       // Of the last payment whose roll was taken.
	timers  node.Timers[[]timed]          // Those that were first spoken of together share one.
	fresh   []timed                       // They have yet to have it.
	spare   []*payment
	timeout flow.Timeout
	vain    flow.Limit // Of questions.
}

// A payment is how far the verdict of a held one has come. It is kept in its first escrow's marks.
type payment struct {
	id        protocol.PaymentID
	use       int        // How often its memory has been used before.
	held      *book.Held // Nil once it has settled.
	touched   bool
	charged   string           // The ration that its last question came from, if any,
	asked     protocol.Instant // and when.
	reminders uint64           // The set of members that have sent one of it.
	gathered  protocol.Instant // When a carrier brought every vote. Those that have not come by themselves were no later.
	hearing
	burden
}

// A timed is a payment in a timer, which may outlast it.
type timed struct {
	*payment
	during int // Its use.
}

func (p timed) matters() bool { return p.use == p.during && p.heard() }

// mostSpare bounds the payments that are kept to be used again.
const mostSpare = 2048

// A hearing is what the members have said of a payment. It is zero until they speak, and again once that is forgotten.
type hearing struct {
	committee *protocol.Committee
	began     protocol.Instant
	ballots   []*ballot.Ballot // The latest from each member.
	leaves    []offer          // One from each member at most.
	fast      []fastVote       // By member.
	root      protocol.Hash    // Of the first leaf that came.
	unasked   uint64           // The set of members that have sent a ballot since the committee was last asked.
	rolled    bool
	decided   bool // Its last timer found that more than f members had endorsed a verdict.
	served    bool // It has a certificate, or has been asked about without a wait.
}

func (p *payment) heard() bool { return p.committee != nil }

// awaited returns a payment that a committee's verdict would settle, or nil if there is none or a verdict is queued already.
func (t *Tally) awaited(id protocol.PaymentID, committee protocol.CommitteeID) *payment {
	h := t.awaiting(id)
	if h == nil || h.Terms.Committee != committee {
		return nil
	}
	if h.Progress == nil {
		h.Progress = t.newPayment(id, h)
	}
	if p := h.Progress.(*payment); !p.queued() {
		return p
	}
	return nil
}

func (t *Tally) newPayment(id protocol.PaymentID, h *book.Held) *payment {
	last := len(t.spare) - 1
	if last < 0 {
		return &payment{id: id, held: h}
	}
	p := t.spare[last]
	if t.spare = t.spare[:last]; last > 0 {
		warm.Value(t.spare[last-1])
	}
	*p = payment{id: id, held: h, use: p.use + 1}
	return p
}

// lacksOnlyLeaf reports whether every member has voted for the payment's batch, to no
// effect. The carrier sends its leaves ahead of its vote, so there is nothing more to wait for.
func (p *payment) lacksOnlyLeaf() bool {
	return !p.served && p.heard() && !slices.ContainsFunc(p.fast, func(v fastVote) bool { return v.ballot == nil })
}

// wantsAsking needs more than one member's word, or that could have the ledger ask about all that it holds.
func (p *payment) wantsAsking() bool {
	return bits.OnesCount64(p.unasked) > p.committee.F() && !p.queued()
}

// ration keeps questions that can be answered from waiting behind those that cannot yet. A member that has filed
// a verdict before it has read the Submit tells no ledger, so a ledger may never get the endorsements that it lacks.
func (p *payment) ration() string {
	if p.decided {
		return "decided"
	}
	return "undecided"
}

func (p *payment) endorsements() (n int) {
	for _, b := range p.ballots {
		if b != nil && !b.Votes().Fast {
			n++
		}
	}
	return n
}

// An offer is a leaf, and the root that it is said to lead to.
type offer struct {
	protocol.Leaf
	root   protocol.Hash
	member int
	backed bool // There were votes enough for a seal on that root, when they were last counted.
}

// A Voter is a member of a committee.
type Voter struct {
	Committee *protocol.Committee
	Place     int
}

// Certified is some verdicts whose seal is genuine. Their bearer sent the leaves, and answers for the acceptances in them.
type Certified struct {
	Bearer   Voter
	Root     protocol.Hash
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

// New returns an empty tally. Awaiting is the book's.
func New(awaiting func(protocol.PaymentID) *book.Held, checker *proofs.Checker) *Tally {
	return &Tally{
		awaiting: awaiting, checker: checker, made: map[origin]*protocol.Verdicts{},
		timeout: flow.Timeout{Least: leastWait, Most: mostWait}, vain: flow.Limit{PerSecond: vainRate, Burst: vainBurst},
	}
}

// Answered takes some whole certificates, for verdicts that the votes had not brought.
func (t *Tally) Answered(now protocol.Instant, m *protocol.Verdicts) {
	for _, leaf := range m.Leaves {
		if p := t.awaited(leaf.Payment, m.Seal.Committee); p != nil && p.charged != "" {
			if now.Sub(p.asked) < mostWait {
				t.vain.Refund(now, p.charged, 2)
			}
			p.charged = ""
		}
	}
}

// Strain says how long the process has lately had to wait for a CPU.
func (t *Tally) Strain(wait time.Duration) { t.timeout.Strain(wait) }

// Votes takes a member's.
func (t *Tally) Votes(now protocol.Instant, from Voter, m *protocol.Votes) {
	if !m.Valid() || m.Member != from.Place {
		return
	}
	defer t.time(now)
	b := ballot.New(m)
	for _, id := range m.Payments {
		if p := t.touch(now, id, m.Committee, from.Committee); p != nil {
			p.ballots[from.Place] = b
			if m.Fast && p.fast[from.Place].ballot == nil {
				p.fast[from.Place] = fastVote{b, now}
			}
			if !m.Gathered {
				p.unasked |= 1 << from.Place
			}
		}
	}
}

// Leaves takes a member's.
func (t *Tally) Leaves(now protocol.Instant, from Voter, m *protocol.Leaves) {
	defer t.time(now)
	for i := range m.Leaves {
		leaf := m.Leaves[i]
		if len(leaf.Path) > protocol.MaxPath || leaf.Acceptance != nil && len(leaf.Acceptance.Path) > protocol.MaxAnswerPath {
			continue
		}
		if p := t.touch(now, leaf.Payment, m.Committee, from.Committee); p != nil {
			p.drop(from.Place)
			p.root = cmp.Or(p.root, m.Root)
			if leaf.Execute && leaf.Acceptance == nil && m.Signature != nil && len(leaf.Path) <= protocol.MaxAnswerPath {
				leaf.Acceptance = &protocol.Proof{Path: leaf.Path, Signature: *m.Signature}
			}
			p.leaves = append(p.leaves, offer{leaf, m.Root, from.Place, false})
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
	p := t.awaited(id, under)
	if p == nil {
		return nil
	}
	if !p.heard() {
		p.hearing = hearing{committee: c, began: now, ballots: make([]*ballot.Ballot, len(c.Members)), fast: make([]fastVote, len(c.Members))}
		t.fresh = append(t.fresh, timed{p, p.use})
	}
	if !p.touched {
		p.touched, t.touched = true, append(t.touched, p)
	}
	return p
}

// time sets the timer of the fresh payments.
func (t *Tally) time(now protocol.Instant) {
	if len(t.fresh) > 0 {
		t.timers.Add(now.Add(t.timeout.Value()), slices.Clone(t.fresh))
		t.fresh = t.fresh[:0]
	}
}

// Settled forgets a payment, and returns who voted for its batch, if that is news.
func (t *Tally) Settled(h *book.Held) (roll *Roll) {
	p, ok := h.Progress.(*payment)
	if !ok {
		return nil
	}
	if p.heard() {
		roll = t.roll(p, cmp.Or(p.gathered, math.MaxInt64))
	}
	h.Progress, p.held, p.hearing = nil, nil, hearing{}
	if !p.touched && len(t.spare) < mostSpare {
		t.spare = append(t.spare, p)
	}
	return roll
}

// Heard counts the held payments of which anything has been said since the last Ready.
func (t *Tally) Heard() int { return len(t.touched) }

// Ready makes the certificates that it can, and finds the payments that have waited too long for theirs.
func (t *Tally) Ready(now protocol.Instant) (news News) {
	t.verify()
	clear(t.made)
	for _, p := range t.touched {
		p.touched = false
		t.certify(now, p, &news)
		if p.lacksOnlyLeaf() && !p.queued() {
			p.unasked, p.served, news.Overdue = 0, true, append(news.Overdue, p.id)
		}
	}
	clear(t.touched)
	t.touched = t.touched[:0]
	for due := range t.timers.Due(now) {
		for _, p := range due {
			if p.matters() {
				t.review(now, p.payment, &news)
			}
		}
	}
	t.time(now)
	news.Wake = t.timers.NextThat(func(due []timed) bool { return slices.ContainsFunc(due, timed.matters) })
	return news
}

// review takes a payment whose timer has run out.
func (t *Tally) review(now protocol.Instant, p *payment, news *News) {
	if p.wantsAsking() && t.vain.Allow(now, p.ration(), 1) {
		p.unasked, p.charged, p.asked, news.Overdue = 0, p.ration(), now, append(news.Overdue, p.id)
	}
	p.decided = p.endorsements() > p.committee.F()
	if now.Sub(p.began) >= rollTime {
		if roll := t.roll(p, now); roll != nil {
			news.Rolls = append(news.Rolls, roll)
		}
	}
	if now.Sub(p.began) >= life && !p.wantsAsking() {
		p.hearing = hearing{}
	} else {
		t.fresh = append(t.fresh, timed{p, p.use})
	}
}

// An origin is what the leaves in one Verdicts have in common.
type origin struct {
	committee protocol.CommitteeID
	root      protocol.Hash
	bearer    int
}

// verify finds the leaves that may now have a seal, and checks all the signatures that they need in one batch. The checker remembers those.
func (t *Tally) verify() {
	var checks []protocol.Check
	var last *offer
	var ballots []*ballot.Ballot
	for _, p := range t.touched {
		for i := range p.leaves {
			o := &p.leaves[i]
			if last != nil && o.root == last.root && slices.Equal(p.ballots, ballots) {
				o.backed = last.backed // A batch's payments come one after another.
				continue
			}
			last, ballots = o, p.ballots
			if o.backed = ballot.Doubts(&checks, p.committee, o.root, p.ballots); o.backed && o.Execute {
				if check, ok := t.checker.Acceptance(&o.Leaf, o.root, &p.held.Terms); ok {
					checks = append(checks, check)
				}
			}
		}
	}
	if len(checks) > 0 {
		t.checker.Verified.Each(checks)
	}
}

// certify passes on every leaf of the payment that has a seal, and not only the first: its acceptance may be false.
func (t *Tally) certify(now protocol.Instant, p *payment, news *News) {
	waiting := p.leaves[:0]
	for _, o := range p.leaves {
		switch m := t.seal(now, p, o, news); {
		case m == nil:
			waiting = append(waiting, o)
		case t.checker.Under(&o.Leaf, o.root):
			m.Leaves, p.served = append(m.Leaves, o.Leaf), true
		default:
			news.Forgers = append(news.Forgers, Voter{p.committee, o.member})
		}
	}
	p.leaves = waiting
}

// seal returns the round's Verdicts that a leaf belongs in, or nil if its root has no seal yet.
func (t *Tally) seal(now protocol.Instant, p *payment, o offer, news *News) *protocol.Verdicts {
	from := origin{p.held.Terms.Committee, o.root, o.member}
	if m := t.made[from]; m != nil || !o.backed {
		return m
	}
	seal, forgers := ballot.Seal(p.committee, o.root, p.ballots, &t.checker.Verified)
	for _, member := range forgers {
		news.Forgers = append(news.Forgers, Voter{p.committee, member})
	}
	if seal == nil {
		return nil
	}
	m := &protocol.Verdicts{Seal: *seal}
	t.made[from], news.Certified = m, append(news.Certified, Certified{Voter{p.committee, o.member}, o.root, m})
	t.timeout.Took(now, now.Sub(p.began))
	return m
}

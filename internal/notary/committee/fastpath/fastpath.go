// Package fastpath is one member's votes on receivers' batches, and what it hears of the others'.
//
// If every member has durably made the same observation, f+1 opposite ones can never exist. So all n votes
// are a certificate already, and the log can follow at leisure. This package signs what it is told to, adds
// the votes up, and says how long they are worth waiting for. Whether the member may vote is for its caller.
package fastpath

import (
	"bytes"
	"cmp"
	"maps"
	"math/bits"
	"slices"
	"time"

	"example.com/relay/internal/flow"
	"example.com/relay/internal/node"
	"example.com/relay/internal/notary/ballot"
	"example.com/relay/protocol"
)

const (
	// The others' votes are overdue after a time between these. The longest is a round trip to
	// a member on another continent, and its round. To give up early costs only work for the log.
	leastWait = 100 * time.Millisecond
	MostWait  = 400 * time.Millisecond
	// life is how long a seal is still welcome.
	life = 2 * time.Second
	// calmAfter is how long after a caller's failed batch a sealed one ends its hurry.
	calmAfter = time.Second
	// severalCallers is more than are likely to hide their batches together.
	severalCallers = 5

	// A seal is on time if its last vote comes within lateVote of a quorum's.
	lateVote = 150 * time.Millisecond

	// A member that has missed absentRounds of this one's is passed over as a carrier.
	absentRounds = 12

	// A batch costs the log and every ledger a seal, however small it is. An honest wallet makes under 100 a second.
	batchRate  = 200
	batchBurst = 1024
	// No payment waits for a member's own seal, unless that is a carrier, and signatures cost half as much when many are checked together. So it checks only checkRate times a second.
	checkRate = 40
	// rootsKept bounds one member's votes that are ahead of their batches.
	rootsKept = 1 << 13
)

// A Path is one seat's. B is the caller's own record of a batch.
type Path[B any] struct {
	committee *protocol.Committee
	id        protocol.CommitteeID
	me        int
	key       protocol.PrivateKey
	verified  *protocol.Verified

	heard     []flow.Recent[protocol.Hash, *ballot.Ballot] // By member, and then by root.
	down      uint64                                       // The set of members whose links have ended since they last voted.
	open      map[protocol.Hash]*Batch[B]
	rounds    int                       // In which this member has voted.
	voted     [protocol.MaxNotaries]int // What that was when each member was last heard to.
	unsealed  protocol.Instant          // When it first voted after the last seal that was on time. Zero if it has not.
	touched   []*Batch[B]               // Those that have all their votes, as yet unchecked.
	checking  flow.Limit
	nextCheck protocol.Instant
	checks    []protocol.Check
	timers    node.Timers[*Batch[B]]
	// Each caller has its own, so that one which keeps its batches from some members spoils nothing for the rest.
	callers map[string]*caller
	pace    flow.Limit
	strain  time.Duration
	// Once a vote is forged, or most callers' batches are failing, the fault is a member's, and callers need not each find that out.
	troubled protocol.Instant // When that was last so. Zero once it has passed.
	given    bool             // The batches that were open when a member was found at fault have been given up.
}

type caller struct {
	timeout flow.Timeout
	hurry   bool // Its batches are not being sealed, so nobody should wait for that.
	failed  protocol.Instant
	sealed  protocol.Instant
}

// A Batch is one that the member votes for.
type Batch[B any] struct {
	Of       B
	Root     protocol.Hash
	Caller   string
	Began    protocol.Instant // When the member observed it.
	Quiet    bool             // No seal is made of its votes, since the ledgers are not sent them.
	Awaited  bool             // The ledgers wait for this member to have its seal.
	Seal     []*ballot.Ballot // Of every member, once they have all voted.
	Backing  []*ballot.Ballot // Of f+1 members, for the log.
	Carried  bool             // It is on its way there.
	Offerers uint64           // The set of members that have offered it to the log without a seal.
	Voters   uint64           // The set of members that have been heard to vote for it,
	Quorate  protocol.Instant // and when they became a quorum.

	touched  bool
	complete protocol.Instant // When they became all.
}

// New returns the path of the member with a key.
func New[B any](c *protocol.Committee, me int, key protocol.PrivateKey, verified *protocol.Verified) *Path[B] {
	p := &Path[B]{
		committee: c, id: c.ID(), me: me, key: key, verified: verified,
		heard: make([]flow.Recent[protocol.Hash, *ballot.Ballot], len(c.Members)),
		open:  map[protocol.Hash]*Batch[B]{}, callers: map[string]*caller{},
		pace: flow.Limit{PerSecond: batchRate, Burst: batchBurst}, checking: flow.Limit{PerSecond: checkRate, Burst: checkRate / 4},
	}
	for i := range p.heard {
		p.heard[i].Size = rootsKept
	}
	return p
}

func (p *Path[B]) caller(name string) *caller {
	if p.callers[name] == nil {
		p.callers[name] = &caller{timeout: flow.Timeout{Least: leastWait, Most: MostWait}}
	}
	p.callers[name].timeout.Strain(p.strain)
	return p.callers[name]
}

// Strain says how long the process has lately had to wait for a CPU.
func (p *Path[B]) Strain(wait time.Duration) { p.strain = wait }

// Admit charges a caller for a batch. One that it cannot pay for is left to the log.
func (p *Path[B]) Admit(now protocol.Instant, caller string) bool {
	return p.pace.Allow(now, caller, 1)
}

// Patience is how long the observations of a caller's batch should be kept from the log.
func (p *Path[B]) Patience(name string) time.Duration {
	c := p.caller(name)
	if p.faulty() || c.hurry {
		return 0
	}
	return c.timeout.Value()
}

func (p *Path[B]) faulty() bool { return p.down != 0 || p.troubled != 0 }

// GivenUp returns the open batches, if a member has been found at fault since the last call. They should wait no longer.
func (p *Path[B]) GivenUp() []*Batch[B] {
	was := p.given
	p.given = p.faulty()
	if was || !p.given {
		return nil
	}
	return slices.SortedFunc(maps.Values(p.open), func(a, b *Batch[B]) int { return bytes.Compare(a.Root[:], b.Root[:]) })
}

// Lost is for when a member's link has ended, and its votes will not come. This member still votes: the ledgers may hear them all.
func (p *Path[B]) Lost(member int) { p.down |= 1 << member }

// Vote signs once for up to MaxRoots batches.
func (p *Path[B]) Vote(now protocol.Instant, epoch protocol.Hash, batches []*Batch[B]) *protocol.Votes {
	m := &protocol.Votes{Committee: p.id, Fast: true, Epoch: epoch, Member: p.me}
	for _, b := range batches {
		m.Roots = append(m.Roots, b.Root)
		p.open[b.Root] = b
		for member := range p.heard {
			if p.heard[member].Get(b.Root) != nil {
				p.count(now, b, member)
			}
		}
		wait := life
		if !b.Quiet {
			wait, p.unsealed = max(MostWait, p.caller(b.Caller).timeout.Value()), cmp.Or(p.unsealed, now)
		}
		p.timers.Add(b.Began.Add(wait), b)
	}
	p.rounds++
	p.file(now, m, ballot.Sign(m, p.key, p.verified))
	return m
}

// Hear takes another member's votes.
func (p *Path[B]) Hear(now protocol.Instant, member int, m *protocol.Votes) {
	if m.Fast && m.Valid() && m.Member == member {
		p.down &^= 1 << member
		p.file(now, m, ballot.New(m))
	}
}

func (p *Path[B]) file(now protocol.Instant, m *protocol.Votes, cast *ballot.Ballot) {
	p.voted[m.Member] = p.rounds
	for _, root := range m.Roots {
		p.heard[m.Member].Put(root, cast)
		b := p.open[root]
		if b == nil {
			continue
		}
		// Only a first vote hurries the check, or a forger could have one made for each of its own.
		if first := p.count(now, b, m.Member); !b.touched && !b.Quiet && b.complete != 0 {
			if b.touched, p.touched = true, append(p.touched, b); first && b.Awaited {
				p.nextCheck = 0
			}
		}
	}
}

// count notes a member's vote for a batch, and reports whether that is its first.
func (p *Path[B]) count(now protocol.Instant, b *Batch[B], member int) (first bool) {
	if b.Voters&(1<<member) != 0 {
		return false
	}
	if b.Voters |= 1 << member; bits.OnesCount64(b.Voters) == p.committee.Quorum() {
		b.Quorate = now
	}
	if bits.OnesCount64(b.Voters) == len(p.heard) {
		b.complete = now
	}
	return true
}

// Straggled is for how long every batch has had some vote lacking, false or long after the others.
func (p *Path[B]) Straggled(now protocol.Instant) time.Duration {
	return now.Sub(cmp.Or(p.unsealed, now))
}

// Ready returns the batches that now have their seals, and the members that have sent false signatures.
// It needs no timer but Due: its timeouts matter only when there is another batch.
func (p *Path[B]) Ready(now protocol.Instant) (sealed []*Batch[B], forgers []int) {
	if due := p.Due(); due != 0 && due <= now {
		sealed, forgers = p.gather(now)
	}
	failed := false
	for b := range p.timers.Due(now) {
		switch c := p.caller(b.Caller); {
		case p.open[b.Root] != b:
		case now.Sub(b.Began) >= life:
			p.close(b)
		default:
			c.hurry, c.failed = true, now
			p.timers.Add(b.Began.Add(life), b)
			failed = true
		}
	}
	if len(forgers) > 0 || failed && p.mostFail(now) {
		p.troubled = now
	} else if now.Sub(p.troubled) >= calmAfter {
		p.troubled = 0
	}
	return sealed, forgers
}

// Due is when Ready will next check the votes that it has, or zero if they complete no batch.
func (p *Path[B]) Due() protocol.Instant {
	if len(p.touched) == 0 {
		return 0
	}
	return max(p.nextCheck, 1)
}

func (p *Path[B]) gather(now protocol.Instant) (sealed []*Batch[B], forgers []int) {
	var buffer [protocol.MaxNotaries]*ballot.Ballot
	p.nextCheck, p.checks = now.Add(p.checking.Charge(now, "", 1)), p.checks[:0]
	for _, b := range p.touched {
		if len(p.touched) > 1 {
			ballot.Doubts(&p.checks, p.committee, b.Root, p.ballots(b, buffer[:0]))
		}
	}
	p.verified.Each(p.checks)
	for _, b := range p.touched {
		b.touched = false
		if p.open[b.Root] != b {
			continue
		}
		forgers = append(forgers, p.seal(b)...)
		if b.Seal != nil {
			c := p.caller(b.Caller)
			c.timeout.Took(now, now.Sub(b.Began))
			c.hurry, c.sealed = c.hurry && now.Sub(c.failed) < calmAfter, now
			sealed = append(sealed, b)
			if b.complete.Sub(b.Quorate) <= lateVote {
				p.unsealed = 0
			}
			p.close(b)
		}
	}
	clear(p.touched)
	p.touched = p.touched[:0]
	return sealed, forgers
}

// mostFail reports whether several callers have just had a batch fail, and more than have only had theirs sealed.
func (p *Path[B]) mostFail(now protocol.Instant) bool {
	failing, well := 0, 0
	for _, c := range p.callers {
		switch {
		case c.hurry && now.Sub(c.failed) < calmAfter:
			failing++
		case now.Sub(c.sealed) < calmAfter:
			well++
		}
	}
	return failing >= severalCallers && failing > well
}

// ballots appends every member's for a batch, or returns nil if one is missing.
func (p *Path[B]) ballots(b *Batch[B], ballots []*ballot.Ballot) []*ballot.Ballot {
	for member := range p.heard {
		if ballots = append(ballots, p.heard[member].Get(b.Root)); ballots[member] == nil {
			return nil
		}
	}
	return ballots
}

func (p *Path[B]) seal(b *Batch[B]) (forgers []int) {
	var buffer [protocol.MaxNotaries]*ballot.Ballot
	b.Seal, forgers = ballot.Gather(p.committee, b.Root, p.ballots(b, buffer[:0]), p.verified)
	if b.Seal != nil && b.Backing == nil {
		b.Backing = b.Seal[:p.committee.F()+1]
	}
	return forgers
}

// Open reports whether votes for a batch are still being gathered.
func (p *Path[B]) Open(b *Batch[B]) bool { return p.open[b.Root] == b }

// Back gives an open batch its Backing, and reports whether there are votes enough for that.
func (p *Path[B]) Back(b *Batch[B]) bool {
	own := p.heard[p.me].Get(b.Root)
	for own != nil && b.Backing == nil {
		var buffer [protocol.MaxNotaries]*ballot.Ballot
		chosen := buffer[:0]
		for i := 0; i < len(p.heard) && len(chosen) <= p.committee.F(); i++ {
			if cast := p.heard[(p.me+i)%len(p.heard)].Get(b.Root); cast.Roots() != nil && cast.Agrees(own) {
				chosen = append(chosen, cast)
			}
		}
		if len(chosen) <= p.committee.F() {
			break
		}
		if ballot.Verify(p.committee, chosen, p.verified) == nil {
			b.Backing = slices.Clone(chosen)
		}
	}
	return b.Backing != nil
}

// Carrier is the member that a Submit has named, or the next that is voting. Members may differ on that, which costs only time.
func (p *Path[B]) Carrier(named int) int {
	for named != p.me && (p.down&(1<<named) != 0 || p.rounds-p.voted[named] > absentRounds) {
		named = (named + 1) % len(p.heard)
	}
	return named
}

func (p *Path[B]) close(b *Batch[B]) {
	delete(p.open, b.Root)
	for member := range p.heard {
		p.heard[member].Delete(b.Root)
	}
}

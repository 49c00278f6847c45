package deliver

import (
	"maps"
	"slices"
	"time"

	"example.com/relay/internal/node"
	"example.com/relay/internal/notary/ballot"
	"example.com/relay/protocol"
)

// Under load, a message from every member to every ledger in each beat would be an eighth of a network's packets. So a batch's
// carrier gathers the votes, and sends each ledger one. It could keep that back, so the next f members are its deputies.
// They remind each ledger, seldom, of what it should have had. To a ledger that has missed something they send the seals too.

const (
	// A reminder waits for the others of two carriers' turns, and until the seals have surely been read.
	remindAfter = 750 * time.Millisecond
	// A batch that is undecided after remindWithin is left to its ledgers' own questions.
	remindWithin = 10 * time.Second
	// distrustTime is how long a deputy stands in for a carrier. Each time that it ends, a faulty one can delay a turn's payments by a second.
	distrustTime = 2 * time.Minute
	// mostLeaves keeps a message well within what a link takes.
	mostLeaves = 4096
)

// An Errand is a batch whose votes are gathered for its ledgers.
type Errand interface {
	// Notify adds the batch's verdicts to those of each ledger that is wanted, with their leaves or without.
	Notify(ns *Notices, leaves bool, wanted func(ledger string) bool)
	// Decided reports whether all its payments are.
	Decided() bool
}

// A Relay is one seat's work as a carrier and as a deputy.
type Relay struct {
	committee *protocol.Committee
	id        protocol.CommitteeID
	me        int
	ledgers   *Ledgers
	out       *node.Outbox

	notices    Notices
	seals      map[protocol.Hash][]*ballot.Ballot // Of the batches in those, by root.
	watched    []watched
	distrusted map[post]protocol.Instant // Until when.
}

// A post is one carrier's duty to one ledger.
type post struct {
	carrier int
	ledger  string
}

// A watched is a batch that its ledgers are to be reminded of.
type watched struct {
	Errand
	sheet   *Sheet
	carrier int
	voted   protocol.Instant
	decided bool // As of the last chores.
}

// NewRelay returns that of the member with a place.
func NewRelay(c *protocol.Committee, place int, ledgers *Ledgers, out *node.Outbox) *Relay {
	return &Relay{
		committee: c, id: c.ID(), me: place, ledgers: ledgers, out: out,
		seals: map[protocol.Hash][]*ballot.Ballot{}, distrusted: map[post]protocol.Instant{},
	}
}

// onDuty reports whether this member is a carrier or one of its deputies. One of those is honest.
func (r *Relay) onDuty(carrier int) bool {
	n := len(r.committee.Members)
	return (r.me+n-carrier)%n <= r.committee.F()
}

// Voted takes a batch that this member has voted for.
func (r *Relay) Voted(now protocol.Instant, e Errand, s *Sheet, carrier int) {
	if r.onDuty(carrier) {
		r.watched = append(r.watched, watched{Errand: e, sheet: s, carrier: carrier, voted: now})
	}
}

// Sealed takes one whose sheet has every member's vote. Send follows in the same round.
func (r *Relay) Sealed(e Errand, s *Sheet, carrier int) {
	if carrier == r.me || r.onDuty(carrier) && len(r.distrusted) > 0 {
		r.seals[s.Root()] = s.ballots
		e.Notify(&r.notices, true, func(ledger string) bool { return carrier == r.me || r.distrusted[post{carrier, ledger}] != 0 })
	}
}

// Send gives each ledger its seals.
func (r *Relay) Send() {
	for _, n := range r.notices {
		for rest := n.leaves; len(rest) > 0; {
			m := r.pack(rest)
			rest = rest[len(m.Leaves):]
			r.ledgers.send(r.out, n.ledger, m)
		}
	}
	r.notices = nil
	clear(r.seals)
}

// pack makes a message of the first of some batches, and of as many more as fit.
func (r *Relay) pack(batches []protocol.Leaves) *protocol.Seals {
	epoch := func(i int) protocol.Hash { return r.seals[batches[i].Root][0].Votes().Epoch }
	m, leaves := &protocol.Seals{Committee: r.id, Epoch: epoch(0)}, 0
	var included []*ballot.Ballot
	for i := range min(len(batches), protocol.MaxSealed) {
		if leaves >= mostLeaves || len(included)+len(r.committee.Members) > protocol.MaxSealed || epoch(i) != m.Epoch {
			break
		}
		m.Leaves, leaves = batches[:i+1], leaves+len(batches[i].Leaves)
		for _, b := range r.seals[batches[i].Root] {
			if slices.Contains(included, b) {
				continue
			}
			v := b.Votes()
			at := slices.IndexFunc(m.Rounds, func(round protocol.Round) bool { return slices.Equal(round.Roots, v.Roots) })
			if at < 0 {
				at, m.Rounds = len(m.Rounds), append(m.Rounds, protocol.Round{Roots: v.Roots})
			}
			included, m.Rounds[at].Votes = append(included, b), append(m.Rounds[at].Votes, protocol.Vote{Member: v.Member, Signature: v.Signature})
		}
	}
	return m
}

// Missed takes a replica's answer to a reminder.
func (r *Relay) Missed(now protocol.Instant, ledger string, carrier int) {
	if 0 <= carrier && carrier < len(r.committee.Members) && carrier != r.me && r.onDuty(carrier) {
		r.distrusted[post{carrier, ledger}] = now.Add(distrustTime)
	}
}

// Remind is a chore. It sends the reminders that are due.
func (r *Relay) Remind(now protocol.Instant) {
	maps.DeleteFunc(r.distrusted, func(_ post, until protocol.Instant) bool { return until <= now })
	due := slices.ContainsFunc(r.watched, func(w watched) bool { return w.decided && now.Sub(w.voted) >= remindAfter })
	byCarrier := make([]Notices, len(r.committee.Members))
	kept := r.watched[:0]
	for _, w := range r.watched {
		switch {
		case w.carrier == r.me && w.sheet.ballots != nil, now.Sub(w.voted) > remindWithin:
		case due && w.decided:
			w.Notify(&byCarrier[w.carrier], false, func(string) bool { return true })
		default:
			w.decided = w.decided || w.Decided()
			kept = append(kept, w)
		}
	}
	clear(r.watched[len(kept):])
	r.watched = kept
	for carrier, notices := range byCarrier {
		for _, n := range notices {
			for some := range slices.Chunk(n.payments, mostLeaves) {
				for _, to := range r.ledgers.recipients(n.ledger) {
					r.out.SendLazily(to, &protocol.Reminder{Committee: r.id, Carrier: carrier, Payments: some})
				}
			}
		}
	}
}

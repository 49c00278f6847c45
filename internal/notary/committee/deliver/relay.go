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
	// A batch that is undecided after RemindWithin is left to its ledgers' own questions.
	RemindWithin = 10 * time.Second
	// distrustTime is how long a deputy stands in for a carrier. Each time that it ends, a faulty one can delay a turn's payments by a second.
	distrustTime = 2 * time.Minute
	// mostLines keeps a message well within what a link takes.
	mostLines = 4096
)

// A Relay is one seat's work as a carrier and as a deputy.
type Relay struct {
	desk      *Desk
	committee *protocol.Committee
	id        protocol.CommitteeID
	me        int
	ledgers   *Ledgers
	out       *node.Outbox

	parcels    []*parcel          // In the order that they were begun.
	open       map[string]*parcel // The latest for each ledger.
	watched    []watched
	distrusted map[post]protocol.Instant // Until when.
}

// A parcel is what one ledger is about to be sent.
type parcel struct {
	protocol.Seals
	ledger  string
	ballots []*ballot.Ballot // Those in its rounds.
	lines   int
}

// A post is one carrier's duty to one ledger.
type post struct {
	carrier int
	ledger  string
}

// A watched is a batch that its ledgers are to be reminded of.
type watched struct {
	settled func() bool // All its payments are decided.
	sheet   *Sheet
	carrier int
	since   protocol.Instant
	decided bool // As of the last chores.
}

// NewRelay returns that of a desk's member.
func NewRelay(d *Desk) *Relay {
	return &Relay{
		desk: d, committee: d.member.Committee, id: d.id, me: d.member.Place, ledgers: d.ledgers, out: d.out,
		open: map[string]*parcel{}, distrusted: map[post]protocol.Instant{},
	}
}

// onDuty reports whether this member is a carrier or one of its deputies. One of those is honest.
func (r *Relay) onDuty(carrier int) bool {
	n := len(r.committee.Members)
	return (r.me+n-carrier)%n <= r.committee.F()
}

// Watch takes a batch that this member has checked, and what tells whether all its payments are decided.
func (r *Relay) Watch(now protocol.Instant, s *Sheet, carrier int, settled func() bool) {
	if r.onDuty(carrier) {
		r.watched = append(r.watched, watched{settled: settled, sheet: s, carrier: carrier, since: now})
	}
}

// Paged takes one that the log has decided without a seal, whether this member acts as its carrier, and each line's verdict.
func (r *Relay) Paged(s *Sheet, carrier int, acts bool, verdict func(line int) Place) {
	for _, a := range s.audiences {
		if !acts && r.distrusted[post{carrier, a.Ledger}] == 0 {
			continue
		}
		for _, to := range r.ledgers.recipients(a.Ledger) {
			for _, line := range a.Lines {
				r.desk.Order(verdict(int(line)), to)
			}
		}
	}
	if acts {
		s.paged = verdict(len(s.verdicts) - 1)
	}
}

// sentPaged reports whether those certificates have left, or will in this round.
func (r *Relay) sentPaged(s *Sheet) bool { return s.paged.Known() && r.desk.Certified(s.paged) }

// Sealed takes one whose sheet has every member's vote. Send follows in the same round.
func (r *Relay) Sealed(s *Sheet, carrier int, acts bool) {
	if acts = acts || carrier == r.me; !acts && !r.onDuty(carrier) || r.sentPaged(s) {
		return
	}
	epoch := s.ballots[0].Votes().Epoch
	for _, a := range s.audiences {
		if !acts && r.distrusted[post{carrier, a.Ledger}] == 0 {
			continue
		}
		p := r.open[a.Ledger]
		if p == nil || p.Epoch != epoch || p.lines >= mostLines || max(len(p.Batches)+1, len(p.ballots)+len(s.ballots)) > protocol.MaxSealed {
			p = &parcel{Seals: protocol.Seals{Committee: r.id, Epoch: epoch}, ledger: a.Ledger}
			r.open[a.Ledger], r.parcels = p, append(r.parcels, p)
		}
		p.Batches, p.lines = append(p.Batches, s.tree.Excerpt(s.verdicts, a.Lines, s.batch.Signature)), p.lines+len(a.Lines)
		for _, b := range s.ballots {
			p.include(b)
		}
	}
}

func (p *parcel) include(b *ballot.Ballot) {
	if slices.Contains(p.ballots, b) {
		return
	}
	v := b.Votes()
	at := slices.IndexFunc(p.Rounds, func(round protocol.Round) bool { return slices.Equal(round.Roots, v.Roots) })
	if at < 0 {
		at, p.Rounds = len(p.Rounds), append(p.Rounds, protocol.Round{Roots: v.Roots})
	}
	p.ballots, p.Rounds[at].Votes = append(p.ballots, b), append(p.Rounds[at].Votes, protocol.Vote{Member: v.Member, Signature: v.Signature})
}

// Send gives each ledger its seals.
func (r *Relay) Send() {
	for _, p := range r.parcels {
		r.ledgers.send(r.out, p.ledger, &p.Seals)
	}
	r.parcels = nil
	clear(r.open)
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
	due := slices.ContainsFunc(r.watched, func(w watched) bool { return w.decided && now.Sub(w.since) >= remindAfter })
	byCarrier := make([]Notices, len(r.committee.Members))
	kept := r.watched[:0]
	for _, w := range r.watched {
		switch {
		case w.carrier == r.me && w.sheet.ballots != nil, r.sentPaged(w.sheet), now.Sub(w.since) > RemindWithin:
		case due && w.decided:
			byCarrier[w.carrier].AddBatch(w.sheet, false)
		default:
			w.decided = w.decided || w.settled()
			kept = append(kept, w)
		}
	}
	clear(r.watched[len(kept):])
	r.watched = kept
	for carrier, notices := range byCarrier {
		for _, n := range notices {
			for some := range slices.Chunk(n.payments, mostLines) {
				for _, to := range r.ledgers.recipients(n.ledger) {
					r.out.SendLazily(to, &protocol.Reminder{Committee: r.id, Carrier: carrier, Payments: some})
				}
			}
		}
	}
}

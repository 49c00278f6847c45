package notary

import (
	"slices"

	"example.com/relay/internal/flow"
	"example.com/relay/internal/node"
	"example.com/relay/internal/notary/archive"
	"example.com/relay/internal/notary/deliver"
	"example.com/relay/internal/notary/fastpath"
	"example.com/relay/internal/notary/publish"
	"example.com/relay/internal/notary/statesync"
	"example.com/relay/internal/notary/tally"
	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

// A seat is this notary's part in one committee.
type seat struct {
	*Notary
	id        protocol.CommitteeID
	within    Within
	committee *protocol.Committee
	names     []string // Of the members.
	me        int
	key       protocol.PrivateKey
	charter   protocol.Charter
	renewals  []Renewal // The latest from each member.

	log       Log
	count     *tally.Count
	archive   archive.Archive
	desk      *deliver.Desk
	publisher *publish.Publisher
	snapshots *statesync.Sync
	restored  protocol.Instant // When a snapshot last changed the archive.
	fork      fork
	verified  protocol.Verified
	owed      int // Payments that it has observed, and has no verdict on.

	executed, aborted uint64 // Verdicts counted in this life.

	payments  map[protocol.PaymentID]*payment
	undecided flow.Room             // Those without a verdict, by the caller that started them.
	unsaved   []*payment            // Observed, but not yet written.
	deadlines node.Timers[*payment] // On the wall clock.
	lingering node.Timers[*payment]
	showings  []showing // In order.

	rejoining
	checking
	voting
}

// votes holds at most one signature for each member of a committee.
type votes []*protocol.Signature

func (v votes) list() (list []protocol.Vote) {
	for member, signature := range v {
		if signature != nil {
			list = append(list, protocol.Vote{Member: member, Signature: *signature})
		}
	}
	return list
}

func openSeat(n *Notary, charter protocol.Charter) *seat {
	id := charter.Committee.ID()
	s := &seat{
		Notary: n, id: id, within: Within{id}, charter: charter, committee: &charter.Committee,
		archive: archive.Open(n.disk, id), payments: map[protocol.PaymentID]*payment{},
	}
	s.names = make([]string, len(s.committee.Members))
	s.learnNames()
	s.me = s.committee.Place(n.config.Self().Identity())
	s.key, _ = keyOn(s.committee, n.config)
	s.renewals = make([]Renewal, len(s.names))
	s.undecided = flow.Room{Size: undecidedRoom, Reserve: true}
	s.timely = map[protocol.PaymentID][]*submission{}
	member := deliver.Member{Committee: s.committee, Names: s.names, Place: s.me, Key: s.key, Endorses: s.endorses}
	s.desk = deliver.New(member, s.archive, &n.ledgers, &n.limits.loads, &n.out)
	s.rounds = flow.Batcher{Longest: longestRound, Busy: busyRate, Strained: strainedRound}
	s.fast = fastpath.New[*batch](s.committee, s.me, s.key, &s.verified)
	s.loadCheckpoint()
	s.publisher = publish.New(publish.Member{
		Committee: s.committee, Names: s.names, Place: s.me, Name: n.name, Credit: &n.credit, Undecided: s.undecided.Held,
	}, s.count)
	s.recall()
	for _, t := range s.count.Tallies() {
		s.notice(t)
	}
	s.log = n.openLog(*s.committee, s.key, s.count.Height)
	return s
}

// learnNames gives no name to a member that has left the directory. It is simply never heard from.
func (s *seat) learnNames() {
	clear(s.names)
	for i, m := range s.committee.Members {
		if member := s.network.Identified(m.Identity); member != nil {
			s.names[i] = member.Name
		}
	}
}

func (s *seat) step(from string, input any) {
	if from == "" {
		s.local(input)
		return
	}
	member := slices.Index(s.names, from)
	if member < 0 || member == s.me {
		return
	}
	switch m := input.(type) {
	case *Stranger:
		if s.allow(from, foundingCost) {
			s.out.Send(from, &Founding{*s.committee, s.charter.Grants, s.charter.Founders})
		}
	case *Renewal:
		if s.allow(from, foundingCost) {
			s.renewal(member, m)
		}
	case *Packet:
		s.log.Receive(member, m.Data)
	case *tally.Entry:
		s.compare(member, m.Seen, m.History)
		// One that we will not propose waits for its author's turn.
		if s.limits.entries.Allow(s.clock, from, entryCost(m)) && s.limits.unheard.Allow(s.clock, from, s.unheard(m)) {
			s.log.Offer(member, wire.Encode(m))
		}
	case *deliver.Endorsement:
		s.compare(member, m.Height, m.History)
		s.desk.Hear(s.clock, member, m, s.count.Pages)
	case *protocol.Votes:
		if s.limits.votes.Allow(s.clock, from, 1) {
			s.fast.Hear(member, m)
		}
	case *Shown:
		s.shown(from, m)
	case *statesync.Fetch:
		s.snapshots.Fetched(member, m)
	case *statesync.Piece:
		s.piece(member, m)
	}
}

// local takes an input from the log, or from a job.
func (s *seat) local(input any) {
	switch m := input.(type) {
	case *Outgoing:
		s.out.Send(s.names[m.To], &m.Packet)
	case *Block:
		if m.Height == s.count.Height+1 && !s.fork.halted {
			s.apply(m.Entries)
		}
	case *Pruned:
		if !s.fork.halted {
			s.snapshots.Start(s.clock)
		}
	case *checked:
		s.beside.valid = m.valid
	}
}

// ready does the round's batched work. Submissions come before deadlines, since
// they were stamped when they arrived.
func (s *seat) ready(chores bool) {
	s.vote()
	s.gatherSeals()
	batches := s.checkSubmissions()
	s.fireDeadlines()
	batches = slices.DeleteFunc(batches, func(b *batch) bool { return !s.promise(b) })
	s.saveObservations()
	s.voteWhenSynced(batches)
	s.forgetFiled()
	s.publisher.Tick(s.clock)
	if s.joined() {
		s.flushObservations(chores)
		s.catchUp(chores)
		s.signCharter(chores)
		s.publish(chores)
		s.logSeals()
	} else if !s.fork.halted {
		s.askToJoin(chores)
	}
	s.desk.Ready(s.clock)
	if chores {
		s.show()
		s.desk.Tidy(s.clock, s.count.Pages)
	}
	s.wakeAt(s.snapshots.Ready(s.clock, s.count.Position()))
	s.out.WakeAt(s.deadlines.Next())
	s.wakeAt(s.lingering.Next())
	s.wakeAt(s.publisher.Next())
}

// flushObservations helps another member to come back (rejoin.go).
func (s *seat) flushObservations(chores bool) {
	payments := func() (all []publish.Payment) {
		for _, p := range s.sortedPayments() {
			all = append(all, p)
		}
		return all
	}
	if e := s.publisher.Flush(s.clock, chores, payments); e != nil {
		s.enter(e)
	}
}

// publish sends the log what is due.
func (s *seat) publish(chores bool) {
	if chores && s.wish() != 0 {
		s.enter(&tally.Entry{Renew: s.wish()})
	}
	entries, again := s.publisher.Ready(s.clock)
	for _, e := range entries {
		s.enter(e)
	}
	s.wakeAt(again)
}

// apply counts the next block, and acts on what it decided.
func (s *seat) apply(entries [][]byte) {
	result := s.count.Apply(entries, s)
	if slices.ContainsFunc(result.Pages, s.archive.Contradicts) {
		s.halt("a block")
		return
	}
	for _, pg := range result.Pages {
		s.archive.File(pg)
		s.decided(pg)
	}
	for _, t := range result.Open {
		s.notice(t)
	}
	s.publisher.Carried(s.clock, result)
	if s.count.Height%statesync.Every == 0 {
		s.saveCheckpoint()
	}
}

// enter signs an entry and sends it on its way into the log.
func (s *seat) enter(e *tally.Entry) {
	e.Committee, e.Member = s.id, s.me
	e.Seen, e.History = s.count.Height, s.count.History(s.count.Height)
	e.Life = s.count.Members[s.me].Life
	if e.Nonce == s.nonce {
		e.Life++
	}
	e.Signature = s.key.Sign(e.Digest())
	if s.disk.Err() == nil {
		s.log.Offer(s.me, wire.Encode(e))
		s.broadcast(e)
	}
}

func (s *seat) broadcast(m wire.Value) {
	for member, name := range s.names {
		if member != s.me {
			s.out.Send(name, m)
		}
	}
}

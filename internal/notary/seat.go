package notary

import (
	"slices"
	"time"

	"example.com/relay/internal/notary/committee/archive"
	"example.com/relay/internal/notary/committee/batch"
	"example.com/relay/internal/notary/committee/deliver"
	"example.com/relay/internal/notary/committee/fastpath"
	"example.com/relay/internal/notary/committee/observe"
	"example.com/relay/internal/notary/committee/publish"
	"example.com/relay/internal/notary/committee/tally"
	"example.com/relay/internal/notary/committee/windup"
	"example.com/relay/internal/notary/rejoin/quorumread"
	"example.com/relay/internal/notary/rejoin/statesync"
	"example.com/relay/internal/notary/store"
	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

// batchesKept is the least time for which a batch is remembered, so that it is not hashed again when the log brings it.
const batchesKept = 2 * time.Second

// A seat is this notary's part in one committee.
type seat struct {
	*host
	id        protocol.CommitteeID
	within    Within
	committee *protocol.Committee
	names     []string // Of the members.
	me        int
	key       protocol.PrivateKey
	charter   protocol.Charter
	renewals  []Renewal // The latest from each member.

	successorRefused bool // For want of room, since the last reload.

	log       Log
	count     *tally.Count
	archive   archive.Archive
	desk      *deliver.Desk
	observer  *observe.Observer
	publisher *publish.Publisher
	snapshots *statesync.Sync
	fork      fork
	frozen    bool            // Its operator has wound the committee up.
	quitters  uint64          // The set of other members that say so of theirs.
	winding   *windup.Winding // Nil until that is durable.
	rulings   observe.Ration  // Of its winding.
	polled    uint64          // Its height when it last asked whether it may stop.
	verified  protocol.Verified
	batches   batch.Cache
	aged      protocol.Instant // When that was last aged.

	executed, aborted uint64 // Verdicts counted in this life.
	answers           pace   // From wallets whose ledgers vouch for them.
	executions        pace
	drops             drops

	filling
	rejoining
	stranding
	voting
	carrying
	closer
	retirement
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

func openSeat(h *host, charter protocol.Charter) *seat {
	id := charter.Committee.ID()
	s := &seat{
		host: h, id: id, within: Within{id}, charter: charter, committee: &charter.Committee,
	}
	s.names = make([]string, len(s.committee.Members))
	s.learnNames()
	s.me = s.committee.Place(h.config.Self().Identity())
	s.key, _ = keyOn(s.committee, h.config)
	s.renewals, s.signatures = make([]Renewal, len(s.names)), make(votes, len(s.names))
	s.loadCheckpoint()
	s.archive = s.snapshots.Archive()
	member := deliver.Member{Committee: s.committee, Names: s.names, Place: s.me, Key: s.key, Endorses: s.endorses, Missing: s.missing}
	s.desk = deliver.New(member, s.archive, &h.ledgers, &h.limits.loads, &h.out)
	s.fast = fastpath.New[*observe.Batch](s.committee, s.me, s.key, &s.verified)
	s.relay = deliver.NewRelay(s.desk)
	s.muster, s.opened = quorumread.New(s.committee), h.clock
	s.unfilled = h.disk.Get(store.Unfilled.Key(id)) != nil
	s.observer = observe.New(observe.Member{
		Committee: id, Place: s.me, Name: h.name, Reach: reach,
		Count: s.count, Archive: s.archive, Disk: h.disk, Desk: s.desk, Ledgers: &h.ledgers,
		Credit: &h.credit, Ration: &h.ration, Unread: h.unread, Verified: &s.verified, Batches: &s.batches, Rounds: &h.rounds, Pushes: &h.limits.pushes, Out: &h.out,
	})
	s.publisher = publish.New(publish.Member{
		Committee: s.committee, Names: s.names, Place: s.me, Name: h.name, Credit: &h.credit, Undecided: s.observer.Undecided, Part: s.observer.Part,
	}, s.count)
	s.recall()
	if h.disk.Get(store.Deserted.Key(id)) != nil {
		s.quitters = ^uint64(0)
	}
	if h.disk.Get(store.Frozen.Key(id)) != nil {
		s.freeze()
	}
	s.log = h.openLog(*s.committee, s.key, s.count.Height)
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
	case *Renewal:
		if s.allow(from, foundingCost) {
			s.renewal(member, m)
		}
	case *Packet:
		s.log.Receive(member, m.Data)
	case *tally.Entry:
		s.compare(member, m.Seen, m.History)
		// One that we will not propose waits for its author's turn.
		if s.mayOffer(from, m) {
			s.log.Offer(member, m.Logged())
			s.offered(member, m)
		}
	case *deliver.Endorsement:
		s.compare(member, m.Height, m.History)
		s.desk.Hear(s.clock, member, m, max(s.count.Pages, s.mustered))
	case *quorumread.Call:
		s.answerMuster(from, m)
	case *quorumread.Reply:
		s.hearMuster(member, m)
	case *WoundUp:
		s.hearWoundUp(member)
	case *windup.Inquiry:
		if s.winding != nil {
			s.winding.Inquire(s.clock, member, m)
		}
	case *windup.Exhibit:
		if s.winding != nil {
			s.winding.Examine(s.clock, member, m)
		}
	case *windup.Testimony:
		if s.winding != nil {
			s.winding.Hear(s.clock, member, m)
		}
	case *protocol.Votes:
		if s.limits.votes.Allow(s.clock, from, 1) {
			s.fast.Hear(s.clock, member, m)
		}
	case *Shown:
		s.shown(from, m)
	case *ClosingVote:
		s.signatures[member] = &m.Signature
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
	case *Parted:
		if !s.fork.halted {
			s.halt("a quorum's votes", s.count.Position())
		}
	case *checked:
		s.observer.Checked(m.valid)
	}
}

// ready does the round's batched work.
func (s *seat) ready(chores bool) {
	s.vote()
	s.gatherSeals()
	batches := slices.DeleteFunc(s.check(), func(b *observe.Batch) bool { return !s.promise(b) })
	s.saveObservations()
	s.voteWhenSynced(batches)
	s.observer.Tidy(s.time())
	s.route()
	s.publisher.Tick(s.clock)
	if s.joined() {
		if !s.deserted() {
			s.flushObservations(chores)
			s.catchUp(chores)
		}
		s.signCharter(chores)
		s.publish(chores)
		s.logUnsealed()
		s.carryGathered()
		s.logSealed()
	} else if !s.fork.halted {
		s.askToJoin(chores)
	}
	s.remember()
	s.desk.Ready(s.clock)
	if chores {
		if s.clock.Sub(s.aged) >= batchesKept {
			s.aged = s.clock
			s.batches.Age()
		}
		s.dropSealed()
		s.relay.Remind(s.clock)
		s.show()
		s.callMuster()
		s.closePast()
		if s.winding != nil {
			s.winding.Chores(s.clock, s.now)
			s.tellWoundUp()
		}
		s.desk.Tidy(s.clock, s.count.Pages)
	}
	s.wakeAt(s.snapshots.Ready(s.clock, s.count.Position()))
	s.wakeAt(s.publisher.Next())
}

// flushObservations helps another member to come back (rejoin.go).
func (s *seat) flushObservations(chores bool) {
	if e := s.publisher.Flush(s.clock, chores, s.observer.Payments); e != nil {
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
	before := s.count.Position()
	result := s.count.Apply(entries, s.observer)
	if slices.ContainsFunc(result.Pages, s.archive.Contradicts) {
		s.halt("a block", before)
		return
	}
	for _, pg := range result.Pages {
		s.archive.File(pg)
		s.decided(pg)
	}
	if s.archive.SetFloor(s.count.Floor); s.count.Closed > before.Closed {
		s.observer.Closed()
		s.route()
	}
	s.notice(result.Open)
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
		s.log.Offer(s.me, e.Logged())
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

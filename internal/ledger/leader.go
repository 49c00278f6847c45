package ledger

import (
	"maps"
	"slices"
	"time"

	"example.com/relay/internal/config"
	"example.com/relay/internal/ledger/native/book"
	"example.com/relay/internal/ledger/server/callers"
	"example.com/relay/internal/ledger/server/intake"
	"example.com/relay/internal/ledger/server/listing"
	"example.com/relay/internal/ledger/server/proofs"
	"example.com/relay/internal/ledger/server/questions"
	"example.com/relay/internal/ledger/server/verdicts"
	"example.com/relay/internal/node"
	"example.com/relay/protocol"
)

// A leader is what a replica has in hand for one term of leading.
type leader struct {
	*Replica
	term  uint64
	reign uint64
	ticks int
	now   protocol.Instant // Of the latest input or round, by our own clock.

	callers  *callers.Set
	intake   *intake.Queue
	checker  *proofs.Checker
	verdicts *verdicts.Desk
	asker    *questions.Asker
	lister   *listing.Lister

	refusals  refusals
	proposals []proposal       // In the log and not yet applied, in order.
	paced     protocol.Instant // The entries so far are paid for, at one per entryGap, by then.
	entered   protocol.Instant // When the last was made.
	writer    book.Writer

	claimableAt uint64 // The index of the last entry with a universal escrow.

	concludeAt int // The tick before which it proposes no further Conclude.

	beating

	reads     reads
	lookups   lookups
	service   service
	heads     heads
	witnesses witnesses
	lastSpace lastSpace
	keySearch keySearch

	lodgings  map[string]*lodging // By registrar.
	lodgeTick int                 // When the next head is due.

	absent map[string]int // The tick at which the link ended with each connector that has an account.
}

type caller = callers.Caller

func newLeader(r *Replica) *leader {
	l := &leader{Replica: r, term: r.group.Term()}
	_, l.reign = draw(r.seed, l.term)
	l.absent, l.asked = map[string]int{}, map[string]time.Duration{}
	l.callers = callers.New(callers.Options{
		Book: r.book, Store: r.store, Out: &r.out, Chunk: r.chunk, TickEvery: TickEvery,
		WantBarrier: func(c *caller) { l.reads.waiting = append(l.reads.waiting, read{caller: c}) },
	})
	l.callers.Reload(r.directory, r.key)
	l.heads.told, l.witnesses = map[string]uint64{}, l.newWitnesses()
	l.lodgings = map[string]*lodging{}
	l.askRegistrars()
	r.book.ClearMarks()
	l.intake, l.checker = intake.New(r.book, r.group, r.chunk), proofs.New(r.book)
	l.intake.Undatable = l.between
	l.lookups.room.Size = intake.LaneRoom
	l.asker = questions.New(r.book, &r.out, &r.shortages, r.directory, l.term)
	l.verdicts = verdicts.NewDesk(r.book, l.checker, l.intake, l.asker, r.directory)
	l.verdicts.Queued = func(deadline protocol.Instant) { l.awaitEntry(&l.settlements, deadline) }
	l.lister = listing.New(r.clock, r.key, protocol.Digest("ledger echoes", &r.seed, &l.term), &r.out)
	for _, charter := range r.book.Charters() {
		l.lister.Meet(r.clock, r.directory, charter.Committee.Identities())
	}
	r.book.OnChange, r.book.OnCharter = l.changed, l.adopted
	l.beat.Phase, r.group.Beat = phaseOf(r.ledger.ID), 0
	l.setBeat()
	return l
}

func (l *leader) step(now protocol.Instant, from string, input any) {
	l.now = now
	l.callers.SetNow(now, l.strain.Lag())
	if _, ok := input.(node.Tick); ok {
		l.ticks++
		l.callers.Tick()
		l.tickHeads()
		l.tickBeat()
		l.reads.first.tick(l.ticks)
		l.asker.Tick()
		l.callAbsent()
		l.tickReconciling()
		l.soundCallers(now)
		l.reassureWaiting()
	}
	if _, ok := input.(node.Reload); ok {
		l.review()
		l.setBeat()
		l.lister.Reload(l.key)
	}
	if l.stepRegistrars(from, input) {
		return
	}
	member := l.directory.Member(from)
	if member == nil || member.Role == config.Replica { // Another ledger would have a turn for each of its replicas.
		return
	}
	switch _, down := input.(node.Down); {
	case from == l.ledger.Operator: // That mostly runs on a replica's own machine.
	case member.For != "":
	case !down:
		l.service.hear(now, from, input)
	case l.callers.Has(member):
		l.service.linked = false
	}
	if !l.mayServe(member, input) {
		return
	}
	switch m := input.(type) {
	case node.Down:
		l.forget(l.callers.Lose(member))
		l.asker.Lose(from)
		l.loseBeat(from)
		if l.hasConnector(from) {
			l.absent[from] = l.ticks
		}
	case *protocol.GetEras:
		l.out.Send(l.caller(member).Name, &protocol.Eras{Eras: l.book.Eras()})
		l.sendSignedHead(from)
	case *protocol.Watch:
		l.callers.Watch(l.caller(member), m)
		if c := l.caller(member); c.Wallet || c.Connector {
			l.lister.Watched(now, c.Name, c.Wallet)
		}
		if c := l.caller(member); c.Wallet {
			l.tellBeat(c)
		}
	case *protocol.Beat:
		l.hearBeat(member, m.Every)
	case *protocol.Echo:
		l.lister.Meter.Hear(now, from, m)
	case *protocol.Listing:
		l.lister.Hear(now, l.directory, from, m)
	case *protocol.Taken:
		l.callers.Taken(l.caller(member), m)
	case *protocol.Narrow:
		l.caller(member).SetNarrow(m.Limit())
	case *protocol.Verdicts:
		l.verdicts.Verdicts(now, member, m)
	case *protocol.Votes:
		l.verdicts.Votes(now, member, m)
	case *protocol.Unarchived:
		l.asker.Unarchived(member, m)
	case *protocol.Seals:
		l.verdicts.Seals(now, member, m)
	case *protocol.Reminder:
		l.verdicts.Reminder(now, member, m)
	case *protocol.Leaves:
		l.verdicts.Leaves(now, member, m)
	case *protocol.Request:
		switch c := l.caller(member); m.Body.(type) {
		case *protocol.GetBalance, *protocol.Find, *protocol.Probe, *protocol.History, *protocol.Executions, *protocol.GetTenure, *protocol.List,
			*protocol.ReadHops, *protocol.GetBreaks, *protocol.ListAccounts:
			l.queueRead(c, m)
		case *protocol.Prepare:
			l.awaitEntry(&l.escrows, m.Body.(*protocol.Prepare).Terms.Deadline)
			l.takeCommand(c, m)
		default:
			l.takeCommand(c, m)
		}
	}
}

// callAfter gives a connector time to dial us first. If we cannot reach it, our dial would end its link too.
const callAfter = int(time.Second / TickEvery)

// callAbsent greets the connectors that have not come back. One may have started with a file and a disk that do not name this ledger.
func (l *leader) callAbsent() {
	for _, name := range slices.Sorted(maps.Keys(l.absent)) {
		if l.greeted[name] {
			delete(l.absent, name)
		} else if l.ticks >= l.absent[name]+callAfter {
			l.greeted[name] = true
			l.announce(name)
		}
	}
}

func (l *leader) caller(m *config.Member) *caller {
	c, isNew := l.callers.Of(m)
	if isNew {
		l.heads.told[m.Name] = 0
	}
	return c
}

// forget is for a caller that has gone, or nil.
func (l *leader) forget(c *caller) {
	if c != nil {
		l.witnesses.forget(c.Name)
		delete(l.heads.told, c.Name)
		l.lister.Meter.Forget(c.Name)
		l.reads.queue.Drop(c.Name)
		l.reads.queue.Drop(pages, c.Name)
	}
}

// review brings what the leader knows of members into line with a new directory.
func (l *leader) review() {
	for _, c := range l.callers.Reload(l.directory, l.key) {
		l.forget(c)
	}
	l.asker.Reload(l.directory)
	l.verdicts.Reload(l.directory)
}

func (l *leader) ready(now protocol.Instant) {
	logTime := max(l.lagTime(l.group.Time(now)), l.book.Now())
	l.now = now
	l.callers.SetNow(now, l.strain.Lag())
	l.intake.SetChunk(max(l.portion.of(l.chunk), min(l.chunk, leastEntry)))
	if !l.judgeHeads(now) {
		return
	}
	l.lodge()
	l.searchForLostKeys(now)
	l.noteBreak(now, logTime)
	l.serveLookups()
	l.answer(l.intake.Enter(logTime))
	// Votes wait for the next entry, since to count them sooner would settle nothing sooner, and signatures are cheaper by the batch.
	if l.verdicts.Heard() == 0 || l.mayPropose(now) {
		l.countVotes()
		l.answer(l.intake.Enter(logTime))
	}
	if !l.awaitingWitnesses() {
		l.queueExpired(now, logTime)
	}
	l.propose(now, max(logTime, l.intake.Earliest()))
	l.markTime(now, logTime)
	l.serveReads(logTime)
	if !l.awaitingWitnesses() {
		l.asker.Ask(now, l.group.Time(now))
	}
	l.callers.Ready(l.portion.of(maxScan))
	l.lister.Ready(now, l.strain)
	l.callers.Flush()
	l.wakeForLookups()
	l.wakeToTick(now)
	l.lull(now)
}

func (l *leader) countVotes() {
	rolls, wake := l.verdicts.Count(l.now, time.Duration(l.strain))
	for _, roll := range rolls {
		if h := l.book.Awaiting(roll.Payment); h != nil {
			l.lister.Voted(l.now, l.directory, roll, h.Terms.Receiver)
		}
	}
	l.out.WakeAt(wake)
}

func (l *leader) queueExpired(now, logTime protocol.Instant) {
	l.intake.Expire(logTime)
	if next := l.book.NextExpiry(); next != 0 {
		l.out.WakeAt(now.Add(max(next.Sub(logTime), time.Microsecond)))
	}
}

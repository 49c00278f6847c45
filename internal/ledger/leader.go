package ledger

import (
	"maps"
	"slices"
	"time"

	"example.com/relay/internal/config"
	"example.com/relay/internal/ledger/native/book"
	"example.com/relay/internal/ledger/server/intake"
	"example.com/relay/internal/ledger/server/listing"
	"example.com/relay/internal/ledger/server/proofs"
	"example.com/relay/internal/ledger/server/questions"
	"example.com/relay/internal/ledger/server/verdicts"
	"example.com/relay/internal/node"
	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

// A leader is what a replica has in hand for one term of leading.
type leader struct {
	*Replica
	term  uint64
	reign uint64
	ticks int
	now   protocol.Instant // Of the latest input or round, by our own clock.

	callers map[protocol.PublicKey]*caller   // By seatOf.
	waiting map[protocol.PublicKey][]*caller // Those of them that are waiting nodes, by identity.
	owed    []*caller                        // Those with something to be sent.

	intake   *intake.Queue
	checker  *proofs.Checker
	verdicts *verdicts.Desk
	asker    *questions.Asker
	lister   *listing.Lister

	refusals  refusals
	proposals []proposal       // In the log and not yet applied, in order.
	paced     protocol.Instant // The entries so far are paid for, at one per entryGap, by then.
	entered   protocol.Instant // When the last was made.
	applying  *caller          // Whose command is being applied.
	keptTag   uint64           // That command's tag, if it is a Prepare that the caller has Kept.
	writer    book.Writer

	concludeAt int // The tick before which it proposes no further Conclude.

	beat  protocol.Beat
	asked map[string]time.Duration // The beats that notaries have asked for.

	reads     reads
	watchers  watchers
	service   service
	heads     heads
	witnesses witnesses
	lastSpace lastSpace
	keySearch keySearch

	absent map[string]int // The tick at which the link ended with each connector that has an account.
}

// A caller is a member on one link. Tags mean nothing on the next, so a caller
// that is gone gets no more replies.
type caller struct {
	name      string
	key       protocol.PublicKey // Its firm's identity, which is what owns accounts.
	link      protocol.PublicKey
	operator  bool
	connector bool
	wallet    bool // This ledger's own.
	origin    bool // Another ledger's wallet.
	waits     bool // For a wallet or a connector. It may read as that does, and claim.
	gone      bool
	narrow    int // What its last Narrow asked for.

	stream  *stream
	replies []reply
	asPayee []reply // Those that wait for the stream to be complete.
	isOwed  bool
}

type reply struct {
	protocol.Reply
	lazy bool
	// asPayee says that it speaks of escrows that pay the caller, and so must follow all that the stream has yet to catch up with.
	asPayee bool
}

func newLeader(r *Replica) *leader {
	l := &leader{Replica: r, term: r.group.Term(), callers: map[protocol.PublicKey]*caller{}, watchers: newWatchers()}
	_, l.reign = draw(r.seed, l.term)
	l.absent, l.asked = map[string]int{}, map[string]time.Duration{}
	l.waiting = map[protocol.PublicKey][]*caller{}
	l.heads.told, l.witnesses = map[string]uint64{}, l.newWitnesses()
	r.book.ClearMarks()
	l.intake, l.checker = intake.New(r.book, r.group, r.chunk), proofs.New(r.book)
	l.intake.Undatable = l.between
	l.asker = questions.New(r.book, &r.out, &r.shortages, r.directory, l.term)
	l.verdicts = verdicts.NewDesk(r.book, l.checker, l.intake, l.asker, r.directory)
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
	if _, ok := input.(node.Tick); ok {
		l.ticks++
		l.tickStreams()
		l.tickHeads()
		l.tickBeat()
		l.reads.first.tick(l.ticks)
		l.asker.Tick()
		l.callAbsent()
		l.tickReconciling()
		l.soundCallers(now)
	}
	if _, ok := input.(node.Reload); ok {
		l.review()
		l.setBeat()
		l.lister.Reload(l.key)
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
	case l.callers[member.Identity()] != nil:
		l.service.linked = false
	}
	if !l.mayServe(member, input) {
		return
	}
	switch m := input.(type) {
	case node.Down:
		l.forget(seatOf(member))
		l.asker.Lose(from)
		l.loseBeat(from)
		if l.hasConnector(from) {
			l.absent[from] = l.ticks
		}
	case *protocol.GetEras:
		l.out.Send(l.caller(member).name, &protocol.Eras{Eras: l.book.Eras()})
		l.sendSignedHead(from)
	case *protocol.Watch:
		l.watch(l.caller(member), m)
		if c := l.caller(member); c.wallet || c.connector {
			l.lister.Watched(now, c.name, c.wallet)
		}
		if c := l.caller(member); c.wallet {
			l.tellBeat(c)
		}
	case *protocol.Beat:
		l.hearBeat(member, m.Every)
	case *protocol.Echo:
		l.lister.Meter.Hear(now, from, m)
	case *protocol.Listing:
		l.lister.Hear(now, l.directory, from, m)
	case *protocol.Taken:
		l.taken(l.caller(member), m)
	case *protocol.Narrow:
		l.caller(member).setNarrow(m.Limit())
	case *protocol.Verdicts:
		l.verdicts.Verdicts(now, member, m)
	case *protocol.Votes:
		l.verdicts.Votes(now, member, m)
	case *protocol.Unarchived:
		l.asker.Unarchived(member, m)
	case *protocol.Leaves:
		l.verdicts.Leaves(now, member, m)
	case *protocol.Request:
		switch c := l.caller(member); m.Body.(type) {
		case *protocol.GetBalance, *protocol.Find, *protocol.Probe, *protocol.History, *protocol.Executions, *protocol.GetTenure, *protocol.List,
			*protocol.ReadHops, *protocol.GetBreaks, *protocol.ListAccounts:
			l.queueRead(c, m)
		default:
			l.queueCommand(c, m)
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

// seatOf is a member's identity, unless it is a waiting node, which shares that with its partner.
func seatOf(m *config.Member) protocol.PublicKey {
	if m.For != "" {
		return m.Key
	}
	return m.Identity()
}

func (l *leader) caller(m *config.Member) *caller {
	c := l.callers[seatOf(m)]
	if c == nil {
		c = &caller{name: m.Name, key: m.Identity(), link: m.Key, operator: m.Name == l.ledger.Operator, connector: m.Role == config.Connector}
		c.wallet = m.Role == config.Wallet && m.Ledger == l.ledger.ID
		c.origin = m.Role == config.Wallet && !c.wallet
		l.callers[seatOf(m)], l.heads.told[m.Name] = c, 0
		if c.waits = m.For != ""; c.waits {
			l.waiting[c.key] = append(l.waiting[c.key], c)
		}
	}
	return c
}

func (l *leader) forget(identity protocol.PublicKey) {
	if c := l.callers[identity]; c != nil {
		c.gone, c.replies, c.asPayee = true, nil, nil
		l.unwatch(c)
		l.witnesses.forget(c.name)
		delete(l.heads.told, c.name)
		l.lister.Meter.Forget(c.name)
		l.reads.queue.Drop(c.name)
		l.reads.queue.Drop(pages, c.name)
		delete(l.callers, identity)
		if c.waits {
			l.waiting[c.key] = slices.DeleteFunc(l.waiting[c.key], func(other *caller) bool { return other == c })
		}
	}
}

// review brings what the leader knows of members into line with a new directory.
func (l *leader) review() {
	for identity, c := range l.callers {
		if m := l.directory.Holder(c.link); m == nil || m.Name != c.name {
			l.forget(identity)
		}
	}
	l.asker.Reload(l.directory)
	l.verdicts.Reload(l.directory)
}

func (l *leader) ready(now protocol.Instant) {
	logTime := max(l.lagTime(l.group.Time(now)), l.book.Now())
	l.now = now
	l.intake.SetChunk(max(l.portion.of(l.chunk), min(l.chunk, leastEntry)))
	if !l.judgeHeads(now) {
		return
	}
	l.searchForLostKeys(now)
	l.noteBreak(now, logTime)
	l.answer(l.intake.Enter(logTime))
	// Votes wait for the next entry, since to count them sooner would settle nothing sooner, and signatures are cheaper by the batch.
	if !l.verdicts.Heard() || l.mayPropose(now) {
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
	l.catchUp(now)
	l.drainBacklogs()
	l.giveNotices()
	l.lister.Ready(now, l.strain)
	for _, c := range l.owed {
		c.isOwed = false
		l.flush(c)
	}
	l.owed = l.owed[:0]
	l.wakeToTick(now)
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

// reply answers a request, after any changes so far.
func (l *leader) reply(c *caller, r reply) {
	if !c.gone {
		c.replies = append(c.replies, r)
		l.owe(c)
	}
}

// refuse answers at once a request that has not been looked into.
func (l *leader) refuse(c *caller, tag uint64, refusal protocol.Refusal) {
	l.out.Send(c.name, &protocol.Reply{Tag: tag, Refusal: refusal})
}

func (l *leader) owe(c *caller) {
	if !c.isOwed {
		c.isOwed, l.owed = true, append(l.owed, c)
	}
}

func (l *leader) flush(c *caller) {
	if c.foldReplies(); l.mayWait(c) {
		return
	}
	l.sendChanges(c)
	if c.stream != nil && c.stream.catchingUp() {
		return // The changes that the replies must follow are still to come.
	}
	if c.stream == nil || !c.stream.incomplete() {
		c.replies, c.asPayee = append(c.replies, c.asPayee...), nil
	}
	for _, r := range c.replies {
		if r.asPayee && c.stream != nil && c.stream.incomplete() {
			c.asPayee = append(c.asPayee, r)
		} else {
			l.send(c, new(r.Reply), r.lazy)
		}
	}
	clear(c.replies)
	c.replies = c.replies[:0]
}

func (l *leader) send(c *caller, m wire.Value, lazy bool) {
	if lazy {
		l.out.SendLazily(c.name, m)
	} else {
		l.out.Send(c.name, m)
	}
}

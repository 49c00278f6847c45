package ledger

import (
	"maps"
	"slices"
	"time"

	"example.com/relay/internal/config"
	"example.com/relay/internal/delay"
	"example.com/relay/internal/ledger/book"
	"example.com/relay/internal/ledger/raftlog"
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

	callers map[protocol.PublicKey]*caller // By identity.
	owed    []*caller                      // Those with something to be sent.

	intake    intake
	reserved  reserved
	refusals  refusals
	proposals []proposal       // In the log and not yet applied, in order.
	paced     protocol.Instant // The entries so far are paid for, at one per entryGap, by then.
	applying  *caller          // Whose command is being applied.
	scratch   []byte
	earliest  protocol.Instant // No entry may be dated before this, the latest expiry that has been queued.

	concludeAt int // The tick before which it proposes no further Conclude.

	reads        reads
	watchers     watchers
	certificates certificates
	lister       lister
	service      service
	heads        heads
	witnesses    witnesses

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
	gone      bool
	narrow    int // What its last Narrow asked for.

	stream  *stream
	replies []reply
	asPayee []reply // Those that wait for the stream to be complete.
	isOwed  bool
}

type reply struct {
	*protocol.Reply
	lazy bool
	// asPayee says that it speaks of escrows that pay the caller, and so must follow all that the stream has yet to catch up with.
	asPayee bool
}

type proposal struct {
	index    uint64
	began    protocol.Instant // By our own clock.
	entry    *book.Entry      // Without its commands.
	commands []*command
}

func newLeader(r *Replica) *leader {
	l := &leader{Replica: r, term: r.group.Term(), callers: map[protocol.PublicKey]*caller{}, intake: newIntake(), watchers: newWatchers()}
	_, l.reign = draw(r.seed, l.term)
	l.absent = map[string]int{}
	l.reserved.used = map[protocol.EscrowID]bool{}
	l.heads.told, l.witnesses = map[string]told{}, l.newWitnesses()
	r.book.ResetExpired()
	r.book.OnChange, r.book.OnCharter = l.publish, l.adopted
	l.startVerdicts()
	l.lister = lister{key: r.key, out: &r.out, meter: delay.NewMeter(protocol.Digest("ledger echoes", &r.seed, &l.term), &r.out), issued: r.clock}
	l.lister.attendance = map[string]*delay.Attendance{}
	return l
}

func (l *leader) step(now protocol.Instant, from string, input any) {
	l.now = now
	if _, ok := input.(node.Tick); ok {
		l.ticks++
		l.tickStreams()
		l.tickHeads()
		l.reads.first.tick(l.ticks)
		l.tickVerdicts()
		l.callAbsent()
		l.tickReconciling()
		l.soundCallers(now)
	}
	if _, ok := input.(node.Reload); ok {
		l.review()
		l.lister.key = l.key
		l.lister.meet(now, l.directory)
	}
	member := l.directory.Member(from)
	if member == nil || member.Role == config.Replica { // Another ledger would have a turn for each of its replicas.
		return
	}
	switch _, down := input.(node.Down); {
	case from == l.ledger.Operator: // That mostly runs on a replica's own machine.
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
		l.forget(member.Identity())
		l.loseNotary(from)
		if l.hasConnector(from) {
			l.absent[from] = l.ticks
		}
	case *protocol.GetEras:
		l.out.Send(l.caller(member).name, &protocol.Eras{Eras: l.book.Eras()})
		l.sendSignedHead(from)
	case *protocol.Watch:
		l.watch(l.caller(member), m)
		l.lister.watched(now, l.caller(member), l.directory)
	case *protocol.Echo:
		l.lister.meter.Hear(now, from, m)
	case *protocol.Taken:
		l.taken(l.caller(member), m)
	case *protocol.Narrow:
		l.caller(member).setNarrow(m.Limit())
	case *protocol.Verdicts:
		l.hearVerdicts(l.bearer(member), m)
	case *protocol.Votes:
		l.hearVotes(member, m)
	case *protocol.Leaves:
		l.hearLeaves(member, m)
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

func (l *leader) caller(m *config.Member) *caller {
	c := l.callers[m.Identity()]
	if c == nil {
		c = &caller{name: m.Name, key: m.Identity(), link: m.Key, operator: m.Name == l.ledger.Operator, connector: m.Role == config.Connector}
		c.wallet = m.Role == config.Wallet && m.Ledger == l.ledger.ID
		c.origin = m.Role == config.Wallet && !c.wallet
		l.callers[m.Identity()], l.heads.told[m.Name] = c, told{}
	}
	return c
}

func (l *leader) forget(identity protocol.PublicKey) {
	if c := l.callers[identity]; c != nil {
		c.gone, c.replies, c.asPayee = true, nil, nil
		l.unwatch(c)
		l.witnesses.forget(c.name)
		delete(l.heads.told, c.name)
		l.lister.meter.Forget(c.name)
		l.reads.queue.Drop(c.name)
		l.reads.queue.Drop(pages, c.name)
		delete(l.callers, identity)
	}
}

// review brings what the leader knows of members into line with a new directory.
func (l *leader) review() {
	for identity, c := range l.callers {
		if m := l.directory.Holder(c.link); m == nil || m.Name != c.name {
			l.forget(identity)
		}
	}
	for _, charter := range l.book.Charters() {
		l.meet(&charter.Committee)
	}
}

func (l *leader) ready(now protocol.Instant) {
	logTime := max(l.group.Time(now), l.book.Now())
	l.now = now
	if !l.judgeHeads(now) {
		return
	}
	l.noteBreak(now, logTime)
	// Votes wait for the next entry, since to count them sooner would settle nothing sooner, and signatures are cheaper by the batch.
	if !l.certificates.tally.Heard() || l.mayPropose(now) {
		l.countVotes()
	}
	l.enterQueue()
	if !l.awaitingWitnesses() {
		l.queueExpired(now, logTime)
	}
	l.propose(now, max(logTime, l.earliest))
	l.serveReads(logTime)
	if !l.awaitingWitnesses() {
		l.ask(now)
	}
	l.catchUp(now)
	l.drainBacklogs()
	l.giveNotices()
	l.lister.ready(now, l.strain)
	for _, c := range l.owed {
		c.isOwed = false
		l.flush(c)
	}
	l.owed = l.owed[:0]
}

func (l *leader) entryGap() time.Duration { return max(entryGap, roundsPerEntry*l.strain.Period()) }

// mayPropose reports whether the log would take an entry now. If not, another round comes when it may.
func (l *leader) mayPropose(now protocol.Instant) bool {
	if l.group.Syncing() {
		return false // Its end brings the round.
	}
	gap := l.entryGap()
	l.paced = min(max(l.paced, now), now.Add(entryBurst*gap))
	at := l.paced.Add(-(entryBurst - 1) * gap)
	if at > now {
		l.out.WakeAt(at)
	}
	return at <= now
}

// propose puts the next commands in one entry.
func (l *leader) propose(now, logTime protocol.Instant) {
	if l.intake.queue.Len() == 0 || !l.mayPropose(now) {
		return
	}
	commands := l.takeCommands()
	commands = l.verify(commands)
	if len(commands) == 0 {
		l.out.WakeAt(now.Add(time.Microsecond))
		return
	}
	e, level := l.newEntry(logTime), l.spaceLevel()
	e.Wallet, e.Commands = l.walletToName(), make([]book.Command, 0, len(commands))
	for _, c := range commands {
		c.turnedAway = !l.hasSpaceFor(c, level)
		if !c.turnedAway {
			e.Commands = append(e.Commands, c.Logged())
		}
	}
	l.enter(now, e, commands)
}

// walletToName is the wallet's identity, if the book lacks it.
func (l *leader) walletToName() *protocol.PublicKey {
	if wallet := l.directory.Member(l.ledger.Wallet); wallet != nil && !l.book.Named() {
		return new(wallet.Identity())
	}
	return nil
}

// apply carries out an entry, and answers its commands, if this leader proposed it.
func (l *leader) apply(at raftlog.Position, data []byte) bool {
	if len(l.proposals) == 0 || at != (raftlog.Position{Index: l.proposals[0].index, Term: l.term}) {
		return false
	}
	p := l.proposals[0]
	l.proposals[0], l.proposals = proposal{}, l.proposals[1:]
	if !onlyRows(p.commands) {
		l.lister.committed(l.clock, l.clock.Sub(p.began))
	}
	l.book.Enter(p.entry)
	for _, c := range p.commands {
		l.applying = c.caller
		if c.turnedAway {
			l.finish(c, l.book.TurnAway(&c.Command))
		} else {
			l.finish(c, l.book.Apply(&c.Command))
		}
	}
	l.applying = nil
	l.book.Leave(at.Index, p.entry, data)
	return true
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
			l.send(c, r.Reply, r.lazy)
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

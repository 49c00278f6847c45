// Package replication keeps a ledger's replicas in step: etcd raft, the rule for
// coming back with a disk that cannot be trusted, who votes, checkpoints, and the time in
// the log. It is a part for a core, and knows nothing of money.
package replication

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"time"

	"go.etcd.io/raft/v3"

	"example.com/relay/internal/ledger/native/era"
	"example.com/relay/internal/ledger/native/store"
	"example.com/relay/internal/ledger/replication/raftlog"
	"example.com/relay/internal/ledger/replication/roster"
	"example.com/relay/internal/ledger/replication/superblock"
	"example.com/relay/internal/node"
	"example.com/relay/protocol"
)

// TickEvery is how often a group needs a node.Tick.
const TickEvery = 100 * time.Millisecond

// A Machine is the state that the log's entries change.
type Machine interface {
	// Apply carries out a committed entry. A new leader's first has no data, and some are records of the roster.
	// The offset is that of the data in the log's file, if the store is Borrowing.
	Apply(at raftlog.Position, offset uint64, data []byte)
	// MayKeepLog reports whether the history may refer to the log, whose evidence is then dear to shed.
	MayKeepLog() bool
	// Save returns the cursor, and the changes to live state since the last Save or Load.
	Save() (cursor uint64, changes func() []store.Pair)
	// Passing is about how many bytes a checkpoint would now write of state that will soon be gone,
	// and how much log the disk has space for if the checkpoint is put off.
	Passing() (bytes, room int)
	// Accounts is about how many a snapshot has.
	Accounts() int
	// Forgotten is a cursor up to which no command needs the history, as of the last durable checkpoint.
	Forgotten() uint64
	// History names the entries that have been applied.
	History() *era.History
	// Load replaces the state with the store's checkpoint.
	Load()
}

// Options are a group's parts and settings.
type Options struct {
	Self    string
	Listed  roster.Listing
	Genesis protocol.Hash
	Keys    protocol.Hash // A digest of the replicas' keys and duties.
	Place   uint32        // A digest of the machine and the folder. It is not zero.
	Started protocol.Instant
	// DoubtListing says why a listing with no other voter may be out of date, or is nil. Call Reconsider when that may have changed.
	DoubtListing func() error
	// WeighVouch says whether a log that ends at some index has all that is known outside the ledger. Call Reconsider likewise.
	WeighVouch func(end uint64) Weight
	// Registrars returns those for a new proviso, or none.
	Registrars func() (names []string, quorum int)

	Block     superblock.Block
	SaveBlock func(*superblock.Block) error // It runs in a job.
	Remains   []Remains                     // While the disk is unfilled.
	Log       *raftlog.Log
	Store     *store.Store
	Machine   Machine
	Out       *node.Outbox
	Random    *rand.Rand

	FirstStart      bool                 // The disk is marked for the ledger's founding.
	Vouched         bool                 // The disk has all that this replica ever synced.
	OldMachinesOff  bool                 // No earlier process is left of the replicas whose disks are new or moved.
	CheckpointBytes int                  // How much log to apply between checkpoints.
	IdleCheckpoint  func() time.Duration // The longest between checkpoints, if that is less than usual.
	MostUnsaved     int                  // And how much at most, if checkpoints that often would be wasteful.
	ChunkBytes      int                  // How much of a log or snapshot to send at once.
	ClockSlack      time.Duration        // How far a good clock can seem to be ahead of another.
	CommitBound     time.Duration        // The longest that a commit should take.
	FailoverBound   time.Duration        // And the replacing of a leader.
}

// A Group is one replica's part in replication. At any time it is either in
// raft, or out of it and catching up.
type Group struct {
	Options

	id    uint64
	life  uint64
	peers []*peer // The other replicas that the directory or the roster has, in order of name.
	now   protocol.Instant
	ticks int
	slack int // Ticks added to the waits for others, on a machine that is short of CPU.
	// stalled says that the peers' reports of the time may be from before a pause.
	stalled  bool
	agreed   clock // The last time on which a majority of the clocks agreed.
	compared comparison

	// Beat is the time that a leader leaves between its entries, if it keeps to one.
	Beat time.Duration
	// Witnessed says that members outside the ledger have been heard on whether it has gone back, since all its replicas last started.
	// A leader's core sets it, and it spreads among the replicas.
	Witnessed bool

	raft *raft.RawNode // Nil while catching up.
	election
	handover
	laggard
	races
	quorums  quorums
	leading  bool
	commit   uint64
	applied  raftlog.Position
	joinedAt raftlog.Position // The end of the log on first joining raft.
	barriers barriers

	block      superblock.Block // As it will be after the next sync.
	blockDirty bool
	view       roster.View
	flow       flowing
	overruled  bool     // Only demoted replicas can make a majority with this one, and the operator or the registrars have let it count them.
	without    []string // If it was the registrars: the voters that were silent.
	enquiry    enquiry
	trial      trial

	survey       *survey // Nil once the restart rule is satisfied.
	waking       *waking // Nil unless the process was paused, and may have been replaced.
	surveyTick   int     // When this start, or its last copy's failure, began to ask.
	copy         *copying
	progress     *progress // Never nil during a copy.
	lineage      Lineage
	keptKeys     protocol.Hash // Keys, as a restart would find them.
	founding     bool          // The founders are not yet durable.
	doubt        error
	complainTick int  // When a doubt may next be logged.
	onlyWarned   bool // The last was a mere warning, which puts off no error.

	syncing            bool
	savingBlock        bool
	syncTick           int      // When the sync under way began.
	thisSync, nextSync []func() // What waits for the sync under way, and for the one after.
	storing            bool     // A job is writing to the store.
	unsaved            int      // Bytes of log applied since the last checkpoint began.
	spilled            int      // What that was when the history was last written.
	rewritten          int      // Bytes of log that came during the last checkpoint, and so were written twice.
	checkpointTick     int
	keeping            keeping
	owed, saving       bool // A checkpoint that Save asked for has yet to begin, or to end.
}

type peer struct {
	name string
	id   uint64
	clock
	pulse
	spokeTick      int    // When a message of raft's last came from it.
	callTick       int    // When it last surveyed or fetched.
	spokeAs        uint64 // The incarnation that sent it.
	answerTick     int    // When it last showed this leader that it would answer a survey.
	withheld       withheld
	appended       uint64           // The last entry of the last append that it was sent, or is to be.
	emptyTick      int              // When it was last sent an append with no entries.
	counted        uint64           // The last entry that it acknowledged before that was committed.
	acked          raftlog.Position // The last entry that it acknowledged, and the term in which it did.
	owed           uint64           // The commit index,
	levelTick      int              // when it had last acknowledged all that it owed before.
	levelTook      int              // How many ticks that took it.
	reads, readsAs uint64           // The revision that it said it reads, and the incarnation that said so.
	fed            bool             // It has no vote, and this leader sends it the log.
	lost           bool             // Its link has ended since it last spoke.
	foreign        bool             // Its last answer to a survey was from another history.
	preVote        *Raft            // What it asked while we were loyal to the leader.
	standing       *Standing
	oldest         *Oldest // Until it has been compared.
	lending        *lending
	fetchTick      int // When it last fetched.
	startingTick   int // When it last told this leader that it was out of raft.
}

// finished is a job's result: what the core does next.
type finished func()

// New starts a replica's part. The machine must be as of the store's checkpoint.
func New(o Options) *Group {
	mark := o.Store.Mark()
	g := &Group{Options: o, applied: position(mark), commit: mark.Index, life: o.Random.Uint64(), keptKeys: o.Keys}
	g.block, g.view = o.Block, roster.View{Settled: o.Block.Roster}
	g.id = roster.ID(o.Self)
	if len(g.view.Settled.Roster.Members) == 0 {
		g.view.Settled = roster.Record{Roster: o.Listed.First(), Guessed: true}
	}
	for i := g.Log.Base().Index + 1; i <= g.Log.End().Index; i++ {
		e := g.Log.Entry(i)
		g.readRecord(raftlog.Position{Index: i, Term: e.Term}, e.Data)
	}
	if g.Alone() && !g.view.Has(g.id) && len(g.view.Latest().Roster.Members) == 1 && !g.view.Settled.Guessed && !g.Log.End().Behind(g.view.Settled.At) {
		g.commit = g.Log.End().Index // A lone voter sends only what it has synced. If it goes back, it must not take this copy with it.
	}
	g.findPeers()
	g.lineage = Lineage{Confirmed: g.block.Confirmed, Previous: g.incarnation()}
	g.supersede(g.incarnation())
	g.arrive(0)
	g.startSurvey()
	return g
}

func position(m store.Mark) raftlog.Position { return raftlog.Position{Index: m.Index, Term: m.Term} }

// Serving reports whether the machine has all that was committed before this replica started.
func (g *Group) Serving() bool {
	return g.raft != nil && g.waking == nil && g.applied.Index > 0 && !g.applied.Behind(g.joinedAt)
}

// Unfilled reports whether the disk began empty, and has not yet caught up.
func (g *Group) Unfilled() bool { return g.block.Past.Unfilled }

// Term is the current term.
func (g *Group) Term() uint64 {
	term, _ := g.Log.Vote()
	return term
}

// Leading reports whether this replica leads, and has applied every earlier leader's entries.
// One that is handing over takes no more work.
func (g *Group) Leading() bool {
	return g.leading && g.applied.Term == g.Term() && g.heir == nil && g.applied.Index >= g.handedAt
}

// Step takes a Tick, the result of one of the group's jobs, or an input from a
// replica. It ignores anything else.
func (g *Group) Step(now protocol.Instant, from string, input any) {
	g.setNow(now)
	if i := slices.IndexFunc(g.peers, func(p *peer) bool { return p.name == from }); i >= 0 {
		g.hear(g.peers[i], input)
		return
	}
	switch m := input.(type) {
	case node.Tick:
		g.ticks++
		if g.ticks%easeTicks == 0 {
			g.slack = max(g.slack-1, 0)
		}
		g.tickRaft(m.Passed)
		g.tickWaking()
		g.tickSurvey()
		g.tickCopies()
		g.tickHandover()
		g.tickLaggard()
		g.recallIfStranded()
		g.tickRoster()
		g.tickWitness()
	case *protocol.Attested:
		g.hearRegistrar(from, m)
	case node.Crowding:
		g.crowding = m
	case node.Strain:
		g.strained(time.Duration(m))
	case finished:
		m()
	}
}

// tickWitness takes no chances on a disk that is the only one.
func (g *Group) tickWitness() {
	tick := g.Log.TickWitness
	if g.SoleCopy() {
		tick = g.Log.SyncWitness
	}
	if sync := tick(); sync != nil {
		g.Out.Do(func() (any, error) { return nil, sync() }) // Its end needs no round.
	}
}

func (g *Group) hear(p *peer, input any) {
	g.watchSource(p, input)
	switch m := input.(type) {
	case node.Down:
		g.lose(p)
	case *Raft:
		g.stepRaft(p, m)
	case *Survey:
		p.callTick, p.oldest = g.ticks, cmp.Or(m.Oldest, p.oldest)
		g.answerSurvey(p, m)
	case *Standing:
		p.oldest = m.Oldest
		g.hearStanding(p, m)
	case *Pulse:
		g.hearPulse(p, m)
	case *Fetch:
		p.callTick = g.ticks
		g.lend(p, m)
	case *Piece:
		g.hearPiece(p, m)
	}
}

func (g *Group) lose(p *peer) {
	p.lost = true
	if g.copy != nil && g.progress.source == p {
		g.abandonCopy()
	} else if g.survey != nil && g.copy == nil && p.standing == nil && !g.view.Skips(p.id) && slices.Contains(g.Listed.All, p.name) {
		g.ask(p)
	}
	if g.raft != nil {
		g.raft.ReportUnreachable(p.id)
		g.suspectLeader(p)
	}
}

// Advance does what raft asks for, and applies what is committed.
func (g *Group) Advance(now protocol.Instant) {
	g.setNow(now)
	g.drainRaft()
	for g.raft != nil && g.Store.Err() == nil && g.applied.Index < min(g.commit, g.Log.Synced()) {
		e := g.Log.Entry(g.applied.Index + 1)
		g.applied = raftlog.Position{Index: g.applied.Index + 1, Term: e.Term}
		g.unsaved += raftlog.Size(e.Data)
		g.Machine.Apply(g.applied, g.place(g.applied.Index), e.Data)
	}
	g.keepRoster()
	if g.block.Past.Restored && g.applied.Index >= g.block.Roster.At.Index {
		g.block.Past.Restored, g.blockDirty = false, true
	}
	g.askTime()
}

// Flush ends a round, by starting the round's sync and any checkpoint that is due.
func (g *Group) Flush() {
	g.compareOldest()
	g.timeCommits()
	g.watchSpares()
	if g.dirty() && !g.syncing {
		g.syncing, g.thisSync, g.nextSync = true, g.nextSync, nil
		g.syncTick, g.syncRace = g.ticks, g.endRace
		g.keeping.syncs++
		g.beginSync()
		g.do(g.sync(), func() {
			g.Log.Done()
			g.endSync()
			waiting := g.thisSync
			g.syncing, g.savingBlock, g.thisSync = false, false, nil
			for _, then := range waiting {
				then()
			}
		})
	}
	g.checkpoint()
}

func (g *Group) dirty() bool { return g.Log.Dirty() || g.blockDirty }

// sync returns a job that makes the log durable, and then the superblock.
func (g *Group) sync() func() error {
	syncLog := func() error { return nil }
	if g.Log.Dirty() {
		syncLog = g.Log.Sync()
	}
	if !g.blockDirty {
		return syncLog
	}
	block := g.block
	g.blockDirty, g.savingBlock = false, true
	return func() error {
		if err := syncLog(); err != nil {
			return err
		}
		return g.SaveBlock(&block)
	}
}

// Syncing reports whether an entry proposed now would have to wait for another's sync.
func (g *Group) Syncing() bool { return g.syncing }

// hungTicks is far longer than any sync on a disk that is fit for a ledger.
const hungTicks = 50

// Hung reports whether the disk has stopped answering.
func (g *Group) Hung() bool { return g.syncing && g.ticks-g.syncTick >= hungTicks }

// afterSync calls then once the log and the superblock, as they are now, are durable.
func (g *Group) afterSync(then func()) {
	switch {
	case g.dirty():
		g.nextSync = append(g.nextSync, then)
	case g.syncing:
		g.thisSync = append(g.thisSync, then)
	default:
		then()
	}
}

func (g *Group) do(job func() error, then finished) {
	g.Out.Do(func() (any, error) { return then, job() })
}

// idleCheckpointTicks lets a quiet ledger give back its memory in the end.
const idleCheckpointTicks = int(2 * time.Minute / TickEvery)

// logPerWaste is how many bytes of log there should be for each that a checkpoint writes again.
const logPerWaste = 16

// Save asks for a checkpoint of the machine as it is now.
func (g *Group) Save() { g.owed = true }

// Saving reports whether that is not yet durable.
func (g *Group) Saving() bool { return g.owed || g.saving }

// spill writes the history as it comes. The log that comes during a checkpoint is written twice, and commits wait for that. So if a
// checkpoint had all the history to write, a disk that fell behind would be given more to do. It reports whether only a checkpoint can go on.
func (g *Group) spill() (stuck bool) {
	if g.unsaved-g.spilled < g.thrift()*g.CheckpointBytes/2 {
		return false
	}
	g.spilled = g.unsaved
	write, closes := g.Store.Spill()
	if write != nil {
		g.storing = true
		g.do(func() error {
			node.BorrowThread()
			defer node.ReturnThread()
			return write()
		}, func() {
			g.storing = false
			g.fetch()
		})
	}
	return closes && g.unsaved >= g.CheckpointBytes
}

func (g *Group) checkpoint() {
	// A checkpoint saves the payments under way, and rewrites the log that follows it. When the rate is
	// high or commits are slow that is much, and checkpoints must be rarer for the cost to stay in proportion.
	passing, room := g.Machine.Passing()
	enough := min(logPerWaste*(g.rewritten+g.thrift()*passing), room, g.MostUnsaved)
	// Replicas apply the same log. With one threshold they would all be slow at once, and so would every commit.
	place, _ := slices.BinarySearch(g.Listed.All, g.Self)
	enough = max(g.CheckpointBytes, enough-enough/4*place/len(g.Listed.All))
	due := g.owed || g.unsaved >= enough && g.unsaved >= g.Log.Size()/3 ||
		g.unsaved > 0 && g.ticks-g.checkpointTick >= min(idleCheckpointTicks, 1+int(g.IdleCheckpoint()/TickEvery))
	if g.storing || g.blockDirty || g.savingBlock || g.raft == nil || g.Store.Err() != nil || !due && !g.wantsFile() && !g.spill() {
		return
	}
	early := !due && g.unsaved < g.CheckpointBytes
	cursor, changes := g.Machine.Save()
	mark := store.Mark{Genesis: g.Genesis, Index: g.applied.Index, Term: g.applied.Term, Cursor: cursor}
	save, saved := g.Store.Checkpoint(mark), g.unsaved
	tryLink, turnLog := g.chooseFile()
	g.storing, g.unsaved, g.spilled, g.checkpointTick = true, 0, 0, g.ticks
	g.saving, g.owed = g.owed, false
	g.do(func() error {
		node.BorrowThread()
		defer node.ReturnThread()
		tryLink()
		return save(changes())
	}, func() {
		g.storing, g.saving = false, false
		g.Store.Saved(mark)
		turnLog(position(mark))
		if !early { // Or a follower that lags by little would need a snapshot.
			g.Log.Trim(g.retain(saved))
		}
		g.fetch()
	})
}

package ledger

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/relay/internal/config"
	"example.com/relay/internal/ledger/firms/failover"
	"example.com/relay/internal/ledger/native/archive"
	"example.com/relay/internal/ledger/native/book"
	"example.com/relay/internal/ledger/native/era"
	"example.com/relay/internal/ledger/native/store"
	"example.com/relay/internal/ledger/replication"
	"example.com/relay/internal/ledger/replication/raftlog"
	"example.com/relay/internal/ledger/replication/roster"
	"example.com/relay/internal/ledger/replication/superblock"
	"example.com/relay/internal/node"
	"example.com/relay/internal/node/maystop"
	"example.com/relay/internal/storage/space"
	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

// A Replica is a node.Core. It reads its disk as it goes, and writes it only in jobs.
type Replica struct {
	disk
	name      string
	ledger    *config.Ledger
	genesis   *config.LedgerSettings
	directory *config.Directory
	chunk     int
	key       protocol.PrivateKey
	held      []protocol.PrivateKey // All that are in its key file, the oldest first.
	seed      protocol.Hash
	// expulsions are those of the directory, as of the last time that they were needed.
	expulsions expulsions
	// diskSerial is that of the ledger's entry, as of the last roster that its disk had when it started.
	diskSerial uint64

	clock     protocol.Instant // Of the latest input or round.
	out       node.Outbox
	book      *book.Book
	group     *replication.Group
	greeted   map[string]bool
	announced uint64          // The term in which the greeted were last told.
	founding  uint64          // The term in which it proposed the first era.
	dating    uint64          // And that in which it first gave a restored log a time.
	fragile   bool            // What it last said of that, as a leader.
	lone      bool            // And of being the only voter.
	markUsed  bool            // It has looked for the mark of a first start, since the ledger had an era.
	founded   bool            // And it found one.
	informed  map[string]bool // The members whose firms its directory has all been found to have.
	// appliedTicks counts from this process's first entry, and so says for how long the ledger has surely had a leader.
	appliedTicks int
	toldHalt     bool
	revokedHeads uint64  // How many it has been shown, and lacked.
	leader       *leader // Nil unless this replica leads.
	umpire       *failover.Umpire
	favoured     []node.Favour
	strain       node.Strain
	leisure      node.Leisure
	setsBeat     time.Duration // Zero unless its operator has set one.
	portion      portion
	leap         leapGuard
	slew         slewGuard
	lag          lag
	timekeepers  timekeepers
	registrars   registrars
	vouch        *vouch // Nil unless it was started with one.
	referees     referees
	vacancy      *vacancy // Nil as a rule.
	poll         maystop.Poll
	polled       protocol.Instant // The time in its log when it began that.
	archives     archivePoll
	gauge        space.Gauge
	shortages    space.Shortages // Of the other replicas, and of notaries.
	tightPeers   map[string]tightPeer
	ageing       ageing
	archive      *archive.Keeper
	stopped      bool
}

// Open reads a replica's disk, and returns it ready for its first round.
func Open(c *config.Node, fs vfs.FS, o Options) (*Replica, error) {
	r := new(Replica)
	if err := r.start(c, fs, o); err != nil {
		return nil, err
	}
	return r, nil
}

func (r *Replica) start(c *config.Node, fs vfs.FS, o Options) error {
	if err := checkSettings(c); err != nil {
		return err
	}
	*r = Replica{
		disk: disk{fs: fs, root: c.Resolve(c.Data)}, name: c.Name, ledger: c.Network.Ledger(c.Self().Ledger), genesis: c.Ledger,
		directory: c.Network, chunk: cmp.Or(o.ChunkBytes, defaultChunkBytes), greeted: map[string]bool{},
		key: c.Key, held: c.Held(), seed: o.Seed, leap: leapGuard{vouched: o.ClockIsRight}, slew: slewGuard{excused: o.ClockIsRight},
		timekeepers: timekeepersOf(c), registrars: registrarsOf(c, c.Self().Ledger),
		informed: map[string]bool{}, tightPeers: map[string]tightPeer{}, referees: referees{serials: map[string]uint64{}, awaited: map[string]bool{}},
	}
	r.umpire = failover.New(&r.out, TickEvery)
	listed := roster.Listed(c.Network, r.ledger.ID)
	if o.ClockIsRight && len(listed.Voters) > 1 {
		return errors.New("--clock-is-right is for a ledger of one replica: this one goes by most of its replicas' clocks")
	}
	genesis := book.DigestGenesis(r.ledger.ID, r.genesis)
	var remains []replication.Remains
	var first bool
	block, err := r.load(genesis)
	if errors.Is(err, ErrNeverFounded) && r.directory.Signed != nil {
		block, err = r.openVacant(genesis, o)
	}
	if err == nil && block.Past.Unfilled {
		remains, err = r.readSetAside()
	}
	if err == nil {
		first, err = r.firstStart()
	}
	if err != nil {
		_ = r.Close() // The first error is the one that matters.
		return fmt.Errorf("opening %s: %w", r.root, err)
	}
	r.leap.boot = r.recallBoot(o.Boot)
	r.store.Retention, r.setsBeat = c.Retention.Duration, c.Beat.Duration
	r.startAgeing(c, o)
	if o.Vouched && block.Past.Unfilled {
		slog.Warn("a disk that began empty cannot be vouched for until it has caught up")
		o.Vouched = false
	}
	if o.Vouched {
		r.vouch = &vouch{heads: map[string]protocol.Head{}}
		r.askAboutVouch()
	}
	bounds := r.ledger.Bounds()
	r.group = replication.New(replication.Options{
		Self: c.Name, Started: o.Now, Listed: listed, Genesis: genesis,
		Keys: r.digestKeys(c.Network), Place: digestPlace(o.Place), Block: block, SaveBlock: new(r.disk).successiveSaves(block), Remains: remains,
		Log: r.log, Store: r.store, Machine: machine{r}, Out: &r.out, Random: rand.New(rand.NewChaCha8(o.Seed)),
		FirstStart: first, Vouched: o.Vouched, OldMachinesOff: o.OldMachinesOff, DoubtListing: r.entryDoubt,
		WeighVouch: r.weighVouch, Registrars: r.answeringRegistrars,
		CheckpointBytes: cmp.Or(o.CheckpointBytes, defaultCheckpointBytes), ChunkBytes: r.chunk,
		IdleCheckpoint: func() time.Duration { return r.ageing.horizon / checkpointsPerHorizon },
		MostUnsaved:    cmp.Or(o.CheckpointBytes, mostUnsavedBytes),
		ClockSlack:     bounds.Message + 2*bounds.Skew, CommitBound: bounds.Commit, FailoverBound: bounds.Failover,
	})
	r.diskSerial = max(block.Roster.Roster.Serial, r.group.Serial())
	if r.group.StartsAlone() && r.entryDoubt() != nil {
		r.askReferees()
	}
	return nil
}

// digestKeys says which machines a directory takes for this ledger's replicas, and what for.
func (r *Replica) digestKeys(d *config.Directory) protocol.Hash {
	var keys []any
	for _, name := range slices.Sorted(slices.Values(d.Ledger(r.ledger.ID).Replicas)) {
		keys = append(keys, &d.Member(name).Key, (*string)(&d.Member(name).Duty))
	}
	return protocol.Digest("replicas' keys", keys...)
}

// load opens the disk, or an empty one in its place if it is corrupt.
func (r *Replica) load(genesis protocol.Hash) (b superblock.Block, err error) {
	if err := r.acquire(); err != nil {
		return b, err
	}
	lone := len(r.ledger.Replicas) == 1
	if lone {
		if err := r.checkFounded(); err != nil {
			return b, err
		}
	}
	if marked, err := r.has(currentDir, restoredFile); err != nil {
		return b, err
	} else if marked {
		return b, errors.New(`the file "restored" no longer restores a ledger: run "relay ledger restore", as the ledger's guide says`)
	}
	err = r.loadBook(genesis)
	if lone && err == nil {
		err = r.checkFounded() // Its log may have been made only now.
	}
	if err == nil {
		b, err = r.recall(r.name, lone)
	}
	switch {
	case !errors.Is(err, store.ErrCorrupt):
	case lone:
		// It has nobody to copy from or compare with, and must not start again from genesis.
		err = pastMending(err)
	default:
		b, err = r.startAfresh(genesis, err)
	}
	if err != nil {
		return b, err
	}
	b.Genesis = genesis
	return b, r.saveBlock(&b)
}

// startAfresh sets a corrupt disk aside. The empty one keeps only where the replicas ran.
func (r *Replica) startAfresh(genesis protocol.Hash, cause error) (b superblock.Block, err error) {
	old, _ := r.readBlock() // If that is the damage, the peers will say.
	b.Stays, b.Past = old.Stays, superblock.Past{Unfilled: true}
	if err := r.setAside(cause); err != nil {
		return b, err
	}
	return b, r.loadBook(genesis)
}

func (r *Replica) loadBook(genesis protocol.Hash) (err error) {
	block, err := r.readBlock()
	if errors.Is(err, wire.ErrTooNew) {
		return err // Or a later format would pass for damage.
	}
	if err := r.open(); err != nil {
		return err
	}
	mark := r.store.Mark()
	// Nothing rests on the settings until the log has an entry, so till then an operator may correct them.
	other := mark.Genesis != genesis
	if mark == (store.Mark{}) { // The store is new, or gone.
		other = block.Genesis != genesis && block.Genesis != (protocol.Hash{})
	}
	if other && r.log.End().Index > 0 {
		return errOtherSettings
	}
	if r.book, err = book.New(r.ledger.ID, r.genesis, r.store); err != nil {
		return err
	}
	if mark.Genesis == genesis {
		return nil
	}
	mark.Genesis = genesis
	defer r.store.Saved(mark)
	return r.store.Checkpoint(mark)(nil)
}

// Step implements node.Core.
func (r *Replica) Step(now protocol.Instant, from string, input any) {
	if r.stopped {
		return
	}
	if m, ok := input.(node.Reload); ok && r.vacancy != nil && len(m.Config.Network.Ledger(r.ledger.ID).Replicas) > 1 {
		r.fillVacancy(m.Config)
		return
	}
	if r.umpire.HearLink(r.directory, from, input) {
		return
	}
	r.clock = now
	if tick, ok := input.(node.Tick); ok {
		r.tickLeap(tick.Passed) // Before the clock is judged, since it may account for a stall.
	}
	r.group.Step(now, from, input)
	r.hearReferee(from, input)
	r.stepVouch(from, input)
	if r.stepSlew(from, input) {
		return
	}
	r.checkLeading()
	r.age(from, input)
	switch m := input.(type) {
	case node.Reload:
		r.directory, r.ledger = m.Config.Network, m.Config.Network.Ledger(r.ledger.ID)
		r.key, r.held, r.timekeepers = m.Config.Key, m.Config.Held(), timekeepersOf(m.Config)
		r.registrars = registrarsOf(m.Config, r.ledger.ID)
		r.store.Retention, r.setsBeat = m.Config.Retention.Duration, m.Config.Beat.Duration
		r.setHorizon(m.Config)
		r.group.SetListed(roster.Listed(r.directory, r.ledger.ID), r.digestKeys(r.directory))
		if r.directory.Signed == nil { // It can have come only from the operator's file.
			r.group.KeptKeys(r.digestKeys(r.directory))
		}
	case node.Remembered:
		r.group.KeptKeys(r.digestKeys(m.Network))
	case node.Covered:
		r.informed[from] = true
	case node.Strain:
		r.strain = m
	case node.Leisure:
		r.leisure = m
	case node.Crowding:
		r.umpire.Crowding(m)
	case node.Tick:
		r.appliedTicks += min(r.appliedTicks, 1)
		r.tellHalt()
		r.favourPayees()
		r.tickPresumption()
		if r.leader == nil {
			r.umpire.Follow(r.group.MissesLeader())
		} else {
			r.umpire.Behind = r.group.Time(now).Sub(now)
		}
		r.umpire.Tick(now, r.ledger.Bounds(), r.strain.Lag())
	case space.Reading:
		r.readSpace(m)
	case *Tight:
		if slices.Contains(r.ledger.Replicas, from) {
			r.tightPeers[from] = tightPeer{m.Reading, now}
		}
	case *protocol.Shortage:
		if slices.Contains(r.ledger.Replicas, from) || r.directory.Is(from, config.Notary) {
			r.hearShortage(from, m)
		}
	case *protocol.Echo:
		if m.Clock == 0 && r.directory.Is(from, config.Client) {
			return // A standby's sounding answers nothing, so it shows neither its clock nor that it hears us.
		}
		r.shortages.Answered(from)
		r.hearClock(from, m)
	case node.Down:
		delete(r.greeted, from)
		r.forgetClock(from)
	case *maystop.Question:
		r.answerStanding(from, m)
	case *archive.Holdings:
		r.hearHoldings(from, m)
	case *maystop.Answer:
		r.hearStanding(from, *m)
	case *protocol.Witness, *protocol.SignedHead:
		r.hearOfSigner(from, input)
	case *protocol.Hello:
		r.greeted[from] = true
		r.announce(from)
	case *protocol.Request:
		if r.exportArchive(from, m) {
			return
		}
		if reply := r.inspect(from, m.Body); reply != nil {
			reply.Tag = m.Tag
			r.out.Send(from, reply)
			return
		}
	}
	if member := r.directory.Member(from); member != nil {
		r.umpire.Step(now, member, input)
	}
	if r.leader != nil {
		r.leader.step(now, from, input)
	}
}

// Ready implements node.Core.
func (r *Replica) Ready(now protocol.Instant) node.Effects {
	if r.stopped {
		return node.Effects{}
	}
	r.clock = now
	r.portion.endRound(now, r.strain.Lag())
	r.group.Advance(now)
	r.useUpMark()
	r.checkLeading()
	if r.leader != nil {
		r.announceFragile()
		r.leader.ready(now)
	}
	r.group.Flush()
	r.favour()
	effects := r.out.Take()
	if r.leader != nil {
		effects.Send = r.leader.withHeads(effects.Send)
	}
	if err := r.store.Err(); err != nil {
		// Some answer in this round may rest on a read that failed.
		r.stopped = true
		stop := func() (any, error) {
			// Not only in Close: that waits for other jobs, and the process may be killed first.
			return nil, errors.Join(fmt.Errorf("the store in %s: %w", r.root, err), r.markIfCorrupt())
		}
		return node.Effects{Jobs: []node.Job{stop}}
	}
	return effects
}

func (r *Replica) checkLeading() {
	if !r.group.Alone() { // It may have been, and may be again.
		r.leap, r.lag = leapGuard{boot: r.leap.boot}, lag{}
	}
	leading := r.group.Leading() && r.inEra() && r.trustsClock() && r.datesEra()
	// A follower announces each new term too: its callers' links to the winner may be dead.
	if leading == (r.leader != nil) && r.announced == r.group.Term() {
		return
	}
	r.announced = r.group.Term()
	// All that a leader has in hand ends with its term. Its callers will ask again.
	r.leader, r.book.OnChange, r.book.OnCharter = nil, nil, nil
	if r.umpire.Begin(leading); leading {
		r.presumeRations()
		r.leader, r.fragile, r.lone = newLeader(r), r.group.Fragile(), r.group.Size() == 1
		r.greetListeners()
	}
	for _, name := range slices.Sorted(maps.Keys(r.greeted)) {
		r.announce(name)
	}
}

// announceFragile tells the callers when the ledger's failover grows, or shrinks again. Connectors set their gaps by it.
func (r *Replica) announceFragile() {
	if fragile, lone := r.group.Fragile(), r.group.Size() == 1; fragile != r.fragile || lone != r.lone {
		r.fragile, r.lone = fragile, lone
		for _, name := range slices.Sorted(maps.Keys(r.greeted)) {
			m := r.leading()
			m.GoesOn = true
			r.out.Send(name, m)
		}
	}
}

func (r *Replica) hasConnector(name string) bool {
	return r.directory.Is(name, config.Connector) && r.book.Holders(name) != nil
}

// listeners names the connectors that have accounts here, and the wallet.
func (r *Replica) listeners() (names []string) {
	for _, name := range r.connectors() {
		if r.book.Holders(name) != nil {
			names = append(names, name)
		}
	}
	if r.ledger.Wallet != "" {
		names = append(names, r.ledger.Wallet)
	}
	return names
}

// greetListeners has a new leader announce itself to the wallet and the connectors, though they have not asked. If all the replicas
// have lost power, those who only listen do not know it, and none is left to tell them.
func (r *Replica) greetListeners() {
	for _, name := range r.listeners() {
		r.greeted[name] = true
	}
}

func (r *Replica) announce(to string) { r.out.Send(to, r.leading()) }

func (r *Replica) leading() *protocol.Leading {
	m := new(protocol.Leading)
	if r.leader != nil {
		m.Term, m.Era = r.leader.term, r.book.History().Head().Era
		m.Fragile, m.Lone = r.fragile, r.lone
	}
	return m
}

// machine is the replica as its group sees it.
type machine struct{ *Replica }

func (m machine) Apply(at raftlog.Position, offset uint64, data []byte) {
	m.book.Locate(offset, data)
	m.appliedTicks = max(m.appliedTicks, 1)
	if m.leader == nil || !m.leader.apply(at, data) {
		m.applyEntry(at.Index, data)
	}
	m.tellHalt()
}

// tellHalt logs one once, whether it came in an entry, a checkpoint or a copy.
func (r *Replica) tellHalt() {
	halt := r.book.History().Halted()
	if halt != nil && !r.toldHalt {
		slog.Error(errHalted(halt).Error())
	}
	r.toldHalt = halt != nil
}

// applyEntry returns the entry, or nil if it is not one of the book's own.
func (r *Replica) applyEntry(index uint64, data []byte) *book.Entry {
	if len(data) == 0 {
		return nil
	}
	if roster.IsEntry(data) {
		next, err := roster.Decode(data)
		if err != nil {
			r.store.Fail(err)
		}
		r.book.Revise(next.Revision)
		return nil
	}
	return r.book.Replay(index, data)
}

func (m machine) Save() (uint64, func() []store.Pair) {
	m.ageing.floors = [2]uint64{m.ageing.floors[1], m.book.Floor().Cursor}
	m.book.Revision = m.group.Revision()
	return m.book.Cursor(), m.book.Save()
}

// Passing allows for both of the log's files, and the history that waits for the checkpoint.
func (m machine) Passing() (bytes, room int) {
	disk := m.gauge.Last
	return m.book.UnsavedHeldBytes(), int(disk.Free-min(2*disk.Floor(), disk.Free)) / 3
}

// MayKeepLog is false on a disk that is short of space, where only files that are written over can be relied on.
func (m machine) MayKeepLog() bool {
	return m.store.Retention == 0 && m.gauge.Level == space.Ample && m.group.Revision() >= roster.KeptLog
}

func (m machine) Forgotten() uint64 { return m.ageing.floors[0] }

func (m machine) History() *era.History { return m.book.History() }

func (m machine) Accounts() int { return m.book.AccountCount() }

func (m machine) Load() {
	// Genesis passed at start, so any error is the store's, and Ready will find it.
	m.book, _ = book.New(m.ledger.ID, m.genesis, m.store)
}

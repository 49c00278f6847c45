// Package comet is a committee's log: CometBFT's consensus state machine, with
// none of the node that usually surrounds it. Members push their own votes to
// each other once, pass on each quorum, and repeat only when a height stalls.
// An idle log costs one message a second to each member, and a slow one a few empty blocks a minute.
//
// Entries are opaque here. Every honest member is given the same blocks, in order.
package comet

import (
	"context"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"example.com/relay/internal/flow"
	"example.com/relay/internal/notary/store"
	"example.com/relay/protocol"
)

// Config is one member's view of a log. Its functions are called from several
// goroutines, and may block.
type Config struct {
	Committee protocol.Committee
	Key       protocol.PrivateKey
	Store     store.Store
	Applied   uint64 // Blocks are delivered from the one after this.

	Send    func(member int, packet []byte)
	Deliver func(height uint64, entries [][]byte)
	Pruned  func() // A member says that it no longer has the next block.
	Parted  func() // A quorum has voted for a block that does not follow this member's last. The log has stopped.
	Failed  func(error)
}

const (
	busyTick  = 50 * time.Millisecond
	heartbeat = time.Second
)

// A Log is one member's copy. Its methods never block.
type Log struct {
	Config
	id      protocol.CommitteeID
	me      int
	chain   *chain
	pool    *pool
	spoke   []atomic.Int64 // The last height at which each member was heard to vote, since its link was last lost.
	conduct *conduct
	tempo   tempo
	space   space
	inbox   *inbox
	poked   chan struct{}
	parted  atomic.Bool

	mu      sync.Mutex
	applied uint64
	keep    uint64

	// The rest belongs to Run.
	engine    *engine // Nil while catching up.
	started   bool    // An engine has run.
	unfilled  bool    // None has, and the store says that this member has yet to copy a log that exists.
	warned    bool    // Of too many such members.
	peers     []peer
	delivered uint64
	position  position  // Where the engine was when last looked at,
	since     time.Time // and from when.
	answers   flow.Limit
	repeated  time.Time
	lacked    time.Time
	announced time.Time
	fetched   time.Time
	source    int       // Who was last asked for blocks,
	lender    int       // and for the one being voted on, counting on from this member.
	behind    time.Time // Since when another has claimed to have the next block. Zero if none does.
	reminded  int64     // The last height whose proposer was reminded.
	decided   search
	missed    missed
}

// New returns a log, which does nothing until it is Run.
func New(c Config) *Log {
	n := len(c.Committee.Members)
	l := &Log{
		Config: c, id: c.Committee.ID(), pool: newPool(n), conduct: newConduct(n),
		spoke: make([]atomic.Int64, n), poked: make(chan struct{}, 1), inbox: newInbox(), space: newSpace(n), peers: make([]peer, n),
		applied: c.Applied, answers: flow.Limit{PerSecond: answerRate, Burst: 2 * maxFetchBytes},
	}
	l.tempo.voting = make([]time.Duration, n)
	l.me = slices.IndexFunc(c.Committee.Members, func(m protocol.Member) bool { return m.Key == c.Key.Public() })
	l.chain = openChain(&c.Committee, c.Store)
	return l
}

// Offer puts a member's entry in line for a block, unless that member has too many waiting.
func (l *Log) Offer(member int, entry []byte) {
	if l.pool.add(member, entry) {
		l.poke()
	}
}

// Receive takes a packet that a member's log sent to this one.
func (l *Log) Receive(member int, packet []byte) {
	if l.inbox.add(time.Now(), member, packet) {
		l.poke()
	}
}

// Lost says that the link to a member has ended.
func (l *Log) Lost(member int) { l.spoke[member].Store(0) }

// Checkpoint says that the caller has stored the effect of all blocks up to
// applied, and that those below keep may be dropped.
func (l *Log) Checkpoint(applied, keep uint64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.applied, l.keep = applied, keep
	l.poke()
}

// Kept returns the heights of the first and last blocks in the store.
func (l *Log) Kept() (first, last uint64) {
	l.chain.mu.Lock()
	defer l.chain.mu.Unlock()
	return l.chain.first, l.chain.last
}

// Entries returns those of a block, if the store can read it.
func (l *Log) Entries(height uint64) [][]byte {
	entries, _ := entriesIn(l.chain.read(l.Store.Try, height))
	return entries
}

func (l *Log) poke() {
	select {
	case l.poked <- struct{}{}:
	default:
	}
}

// Run takes part in the log until ctx ends, or it has parted from a quorum. A member that has wound the committee up takes none.
func (l *Log) Run(ctx context.Context) {
	if l.Store.Get(store.Frozen.Key(l.id)) != nil {
		return
	}
	defer l.stopEngine()
	alarm := time.NewTimer(0)
	for {
		select {
		case <-l.poked:
		case <-alarm.C:
		case <-ctx.Done():
			return
		}
		if l.parted.Load() {
			l.Parted()
			return
		}
		l.mu.Lock()
		applied, keep := l.applied, l.keep
		l.mu.Unlock()

		now := time.Now()
		l.delivered = max(l.delivered, applied)
		l.unfilled = !l.started && l.Store.Get(store.Unfilled.Key(l.id)) != nil
		l.follow(now)
		l.read(now)
		l.deliver()
		l.chain.prune(keep)
		l.confirmTempo(now)
		l.startEngine()
		l.follow(now)
		if l.chase(now) {
			alarm.Reset(busyTick)
		} else {
			alarm.Reset(heartbeat)
		}
	}
}

// read takes a packet for each member, or fewer if the engine has enough to do. Its
// own queue is first come, first served, so packets must wait their turn here.
func (l *Log) read(now time.Time) {
	for range l.peers {
		if l.engine != nil && l.engine.queued.Load() >= window {
			return
		}
		a, ok := l.inbox.next()
		if !ok {
			return
		}
		l.receive(now, a.from, a.data)
	}
	l.poke()
}

func (l *Log) deliver() {
	for l.delivered < l.chain.height() {
		entries, ok := l.chain.entries(l.delivered + 1)
		if !ok {
			l.Pruned()
			return
		}
		l.delivered++
		l.Deliver(l.delivered, entries)
	}
}

// startEngine lets the member vote, once it is level with enough others to make
// a quorum. Its disk may be old or empty, and one lagging peer proves nothing.
//
// More than f of that quorum must not be unfilled. At most f members missed any one block, so
// one of those has the last, however many disks are lost. Unfilled members would otherwise be
// level with each other at height 0, or with one that lags, and decide the same heights again.
func (l *Log) startEngine() {
	if l.engine != nil || l.chain.height() < l.delivered {
		return
	}
	var level, witnesses, unfilled int
	l.peers[l.me] = peer{heard: true, unfilled: l.unfilled}
	for i := range l.peers {
		p := &l.peers[i]
		reached := p.heard && p.height <= l.chain.height()
		p.level, p.witness = p.level || reached, p.witness || reached && !p.unfilled
		if p.level {
			level++
		}
		if p.witness {
			witnesses++
		}
		if p.unfilled {
			unfilled++
		}
	}
	if unfilled >= l.Committee.Quorum() && !l.warned {
		l.warned = true
		slog.Error(`too many members have lost the committee's log, so it decides nothing: wipe nothing, and see "Put corrupt stores back" in the notary's guide`,
			"committee", l.id, "lost", unfilled)
	}
	if level < l.Committee.Quorum() || witnesses <= l.Committee.F() {
		return
	}
	l.started, l.unfilled = true, false
	var err error
	if l.engine, err = startEngine(l); err != nil {
		l.Failed(err)
	}
	l.position = position{}
}

func (l *Log) stopEngine() {
	if l.engine != nil {
		l.engine.stop()
		l.engine = nil
	}
}

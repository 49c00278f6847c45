package comet

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"flag"
	"fmt"
	"hash"
	"log/slog"
	"math/rand/v2"
	"runtime/debug"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"example.com/relay/internal/notary/store"
	"example.com/relay/lab/testkit/firms"
	"example.com/relay/lab/testkit/memstore"
	"example.com/relay/lab/testkit/slow"
	"example.com/relay/protocol"
)

var (
	schedules = flag.Uint64("schedules", 24, "how many schedules TestAdversary runs")
	firstSeed = flag.Uint64("seed", 1, "the seed of the first")
	tracing   = flag.Bool("trace", false, "print every packet and fault")
)

// recovery is how long the log may take to deliver an entry once the network has healed.
// The faults may have stretched each failed round to maxProposeTimeout and more.
const recovery = time.Minute

// TestAdversary runs real logs on a simulated clock, against f members that do
// anything with their keys, and a network and power supply that help them.
// README.md says what a seed chooses and what is checked.
func TestAdversary(t *testing.T) {
	slow.Test(t)
	level := slog.SetLogLoggerLevel(slog.LevelError) // Rounds do keep failing.
	t.Cleanup(func() { slog.SetLogLoggerLevel(level) })
	oneThreadIfRacing(t)
	for seed := *firstSeed; seed < *firstSeed+*schedules; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) { newSchedule(t, seed).play() })
		})
	}
}

// dice make every choice. Only the schedule's own goroutine rolls them.
type dice struct{ *rand.Rand }

func (d dice) chance(p float64) bool { return d.Float64() < p }
func (d dice) upTo(limit time.Duration) time.Duration {
	return time.Duration(1 + d.Int64N(int64(limit)))
}
func pick[T any](d dice, from ...T) T { return from[d.IntN(len(from))] }

// A climate is how often each fault happens in one schedule. Many are left out of
// each, since one fault tends to hide another (Groce et al., Swarm Testing).
type climate struct {
	delay           time.Duration // The most that a packet ordinarily takes.
	loss, straggle  float64       // For each packet.
	gap             time.Duration // The most between faults that come by the clock.
	trigger         float64       // That a fault follows at once on an honest member's signature.
	split, powerCut float64       // That a fault includes a new partition, or a power cut.
	prune           float64       // That a member takes a checkpoint at a block, and drops all but the one before.
	hold            bool          // A partition delays packets, instead of losing them.
}

// A schedule is one run. It does one thing at a time, and waits for every goroutine to come to rest in between.
type schedule struct {
	dice
	climate
	t         *testing.T
	committee protocol.Committee
	machines  []*machine
	forger    *forger
	referee   *referee
	began     time.Time
	agenda    []event
	held      []func()
	history   hash.Hash // Of every packet, to tell whether two runs of a seed were the same.
	stirred   chan struct{}
	healed    bool
	offered   [][]byte
	keeper    *timekeeper // Nil before the timed phase.
	pardon    bool        // Of the faulty members, at every height.
	deaf      *machine    // It loses every packet that is larger than a vote, and some that are not.
}

type event struct {
	at time.Time
	do func()
}

// A machine runs one member's log. A faulty member may have two, or none.
type machine struct {
	member int
	key    protocol.PrivateKey
	honest bool
	side   int
	log    *Log // Nil while it is down.
	life   *life
	stop   func()
}

// A life is a machine's disk and its output, from a start until the power fails.
type life struct {
	store.Store
	stir func()

	mu     sync.Mutex
	writes [][]store.Change
	synced int // How many of those.
	fuse   int // If positive, the power fails at this many more writes and syncs.
	dead   bool
	output []output
}

// An output is a packet, a delivered block, a call for a snapshot or a failure.
type output struct {
	to      int
	packet  []byte
	height  uint64
	entries [][]byte
	pruned  bool
	failure any
}

// while does something that shows outside the machine, if the power lasts until then.
func (l *life) while(burn int, do func()) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.dead = l.dead || l.fuse > 0 && l.fuse == burn
	l.fuse -= burn
	if !l.dead {
		do()
	}
	l.stir()
}

func (l *life) Write(changes ...store.Change) {
	l.Store.Write(changes...)
	l.while(1, func() { l.writes = append(l.writes, changes) })
}

func (l *life) Sync() error {
	l.while(1, func() { l.synced = len(l.writes) })
	return nil
}

func (l *life) emit(o output) { l.while(0, func() { l.output = append(l.output, o) }) }

var appliedRow = store.Checkpoints.Key(protocol.CommitteeID{})

// applied is the height of the machine's last checkpoint.
func (l *life) applied() uint64 {
	height, _ := binary.Uvarint(l.Get(appliedRow))
	return height
}

func newSchedule(t *testing.T, seed uint64) *schedule {
	d := dice{rand.New(rand.NewPCG(seed, 0))}
	s := &schedule{dice: d, t: t, began: time.Now(), history: sha256.New(), stirred: make(chan struct{}, 1)}
	s.climate = climate{
		delay: pick[time.Duration](d, 2, 2, 20, 150) * time.Millisecond, loss: pick(d, 0, 0, 0, 0.05, 0.3), straggle: pick(d, 0, 0, 0.02, 0.2),
		gap: pick[time.Duration](d, 300, 2000, 5000) * time.Millisecond, trigger: pick(d, 0, 0.05, 0.1, 0.2),
		split: pick(d, 0, 0.5, 1, 1), powerCut: pick(d, 0, 0.5, 1, 1), hold: d.chance(0.3), prune: pick(d, 0, 0, 0, 0.5),
	}
	keys := make([]protocol.PrivateKey, pick(d, 4, 4, 4, 4, 4, 4, 4, 7))
	for i := range keys {
		keys[i] = protocol.KeyFromSeed(sha256.Sum256([]byte{byte(i)}))
	}
	slices.SortFunc(keys, func(a, b protocol.PrivateKey) int { return a.Public().Compare(b.Public()) })
	for _, key := range keys {
		s.committee.Members = append(s.committee.Members, firms.Member(key.Public()))
	}
	faulty := d.Perm(len(keys))[:s.committee.F()]
	for member, key := range keys {
		honest, copies := !slices.Contains(faulty, member), 1
		if !honest {
			copies = pick(d, 0, 1, 2, 2)
		}
		for range copies {
			s.machines = append(s.machines, &machine{member: member, key: key, honest: honest, life: new(life)})
		}
	}
	chain := openChain(&s.committee, memstore.New())
	s.forger, s.referee = newForger(d, chain, keys, faulty), newReferee(t, chain, faulty)
	s.trace("%+v, faulty %v, %d machines", s.climate, faulty, len(s.machines))
	return s
}

func (s *schedule) play() {
	defer func() {
		for _, m := range s.machines {
			m.stop()
		}
	}()
	for _, m := range s.machines {
		s.start(m)
	}
	s.every(s.gap, func() { s.fault(pick(s.dice, s.machines...)) })
	s.every(pick(s.dice, 100*time.Millisecond, time.Second), s.offer)
	s.every(500*time.Millisecond, func() { s.forge(pick(s.dice, s.machines...).member) })
	s.partition()
	signatures := len(s.committee.Members) * (10 + s.IntN(30))
	s.run(20*time.Second, func() bool { return len(s.referee.signed) >= signatures })

	healed := time.Now()
	s.heal()
	for _, m := range s.machines {
		if m.log != nil {
			m.log.Offer(0, []byte(lastEntry))
		}
	}
	if !s.run(recovery, s.referee.finished) {
		s.t.Errorf("no progress: only members %v had the last entry %v after the network healed", s.referee.done, recovery)
	}
	s.t.Logf("heights=%d signatures=%d recovery=%.3f history=%.6x",
		len(s.referee.delivered), len(s.referee.signed), time.Since(healed).Seconds(), s.history.Sum(nil))
	if !s.t.Failed() {
		longest := s.playTimed()
		s.t.Logf("members=%d delay=%v longest=%.3f", len(s.committee.Members), s.delay, longest.Seconds())
	}
}

// heal ends the faults of the network and the power. Faulty members either stop, so that every honest one is needed, or carry on.
func (s *schedule) heal() {
	s.trace("heal")
	s.healed, s.climate = true, climate{delay: s.delay}
	s.forger.silent = s.chance(0.7)
	for _, m := range s.machines {
		m.side = 0
		m.life.while(0, func() { m.life.fuse = 0 })
		if !m.honest && s.forger.silent {
			s.cut(m)
		} else {
			s.start(m)
		}
	}
	s.release()
}

// run reports whether something came about in time.
func (s *schedule) run(limit time.Duration, done func() bool) bool {
	for end := time.Now().Add(limit); ; {
		synctest.Wait()
		if s.collect() {
			continue
		}
		if done() || !time.Now().Before(end) {
			return done()
		}
		next := end
		if len(s.agenda) > 0 && s.agenda[0].at.Before(end) {
			next = s.agenda[0].at
		}
		if time.Now().Before(next) {
			select {
			case <-s.stirred:
			case <-time.After(time.Until(next)):
			}
			continue
		}
		e := s.agenda[0]
		s.agenda = s.agenda[1:]
		e.do()
	}
}

func (s *schedule) after(wait time.Duration, do func()) {
	e := event{time.Now().Add(wait), do}
	i, _ := slices.BinarySearchFunc(s.agenda, e, func(a, b event) int { return cmp.Or(a.at.Compare(b.at), -1) })
	s.agenda = slices.Insert(s.agenda, i, e)
}

// every does something now and then, until the network heals.
func (s *schedule) every(gap time.Duration, do func()) {
	s.after(s.upTo(gap), func() {
		if !s.healed {
			do()
			s.every(gap, do)
		}
	})
}

// collect acts on what the machines have done, and reports whether that was anything.
func (s *schedule) collect() (busy bool) {
	for _, m := range s.machines {
		m.life.mu.Lock()
		outputs, dead := m.life.output, m.life.dead
		m.life.output = nil
		m.life.mu.Unlock()
		lived, signed := m.life, false
		for _, o := range outputs {
			busy = true
			fresh := m.honest && s.referee.see(m.member, o)
			if m.honest && s.keeper != nil {
				s.watch(m, o)
			}
			switch {
			case o.packet != nil:
				s.forger.overhear(o.packet)
				if m.log != nil { // So that it knows its turns.
					s.forger.chain.opening = m.log.chain.opening
				}
				s.transmit(m, o.to, o.packet)
			case o.pruned:
				s.after(s.upTo(s.delay), func() { s.snapshot(m) })
			case o.height > 0 && s.chance(s.prune):
				s.after(0, func() { s.checkpoint(m, lived, o.height) })
			}
			if fresh || o.packet != nil && s.chance(0.05) {
				s.forge(m.member)
			}
			signed = signed || fresh
		}
		if dead {
			s.cut(m)
		}
		if signed && s.chance(s.trigger) {
			s.fault(m)
		}
	}
	return busy
}

func (s *schedule) transmit(from *machine, member int, data []byte) {
	for _, to := range s.machines {
		if to.member != member || s.chance(s.loss) || to == s.deaf && (len(data) > 256 || s.chance(0.3)) {
			continue
		}
		// Packets that leave together keep their order, as the parts of a block must, unless one straggles.
		wait := s.delay/2 + time.Duration(rand.NewPCG(uint64(time.Since(s.began)), uint64(member)).Uint64()%uint64(s.delay/2))
		if s.chance(s.straggle) {
			wait += s.upTo(time.Second)
		}
		var send func()
		send = func() {
			if from.side == to.side {
				s.after(wait, func() { s.arrive(from.member, to, data) })
			} else if s.hold {
				s.held = append(s.held, send)
			}
		}
		send()
	}
}

func (s *schedule) arrive(from int, to *machine, data []byte) {
	if to.log == nil {
		return
	}
	fmt.Fprint(s.history, time.Since(s.began), from, to.member, len(data))
	s.history.Write(data)
	if *tracing {
		s.trace("%d > %d %s", from, to.member, describe(data))
	}
	to.log.Receive(from, data)
}

// forge lets the faulty members answer a member, or speak to others. No partition stops them.
func (s *schedule) forge(member int) {
	for _, to := range s.machines {
		if from, packets := s.forger.say(to.member == member); to.honest {
			s.after(s.upTo(s.delay), func() {
				for _, data := range packets {
					s.arrive(from, to, data)
					synctest.Wait()
				}
			})
		}
	}
}

// offer gives some of the logs an entry. Now and then it makes a block of several parts.
func (s *schedule) offer() {
	entry := fmt.Append(nil, s.Uint32())
	if s.chance(0.01) {
		entry = append(entry, make([]byte, 100<<10)...)
	}
	s.offered = append(s.offered, entry)
	for _, m := range s.machines {
		if m.log != nil && s.chance(0.7) {
			m.log.Offer(m.member, entry)
		}
	}
}

// checkpoint does as a notary would, unless the machine has lost power since it began on it.
func (s *schedule) checkpoint(m *machine, during *life, height uint64) {
	if m.log == nil || m.life != during || height <= during.applied() {
		return
	}
	s.trace("member %d has a checkpoint at %d", m.member, height)
	during.Write(store.Change{Key: appliedRow, Value: binary.AppendUvarint(nil, height)})
	m.log.Checkpoint(height, height-1)
	if m.honest {
		s.referee.reach(m.member, height)
	}
}

// snapshot gives a machine the latest checkpoint that an honest member has on its disk.
func (s *schedule) snapshot(m *machine) {
	latest := uint64(0)
	for _, other := range s.machines {
		if l := other.life; other.honest {
			l.while(0, func() { latest, l.synced = max(latest, l.applied()), len(l.writes) })
		}
	}
	s.checkpoint(m, m.life, latest)
}

func (s *schedule) fault(m *machine) {
	if s.chance(s.split) {
		s.partition()
	}
	if !s.chance(s.powerCut) {
		return
	}
	victims := []*machine{m}
	if s.chance(0.15) {
		victims = s.machines
	}
	for _, m := range victims {
		if fuse := pick(s.dice, 0, 0, 0, 1+s.IntN(2), 1+s.IntN(8)); fuse > 0 {
			m.life.while(0, func() { m.life.fuse = fuse })
		} else {
			s.cut(m)
		}
	}
}

// partition cuts off one machine, or divides them all at random, or none.
func (s *schedule) partition() {
	alone, sides := pick(s.dice, s.machines...), pick(s.dice, 1, 1, 1, 2, 2, 3)
	for i, m := range s.machines {
		m.side = s.IntN(sides)
		if m == alone && sides == 1 && s.chance(0.8*s.split) {
			m.side = 1
		}
		s.trace("machine %d, of member %d, is on side %d", i, m.member, m.side)
	}
	s.release()
}

func (s *schedule) release() {
	held := s.held
	s.held = nil
	for _, send := range held {
		send()
	}
}

// cut takes a machine's power. Its disk keeps what was synced, and perhaps some of the writes since.
func (s *schedule) cut(m *machine) {
	if m.log == nil {
		return
	}
	l := m.life
	l.while(0, func() { l.dead = true })
	m.stop()
	m.log, l.writes = nil, l.writes[:l.synced+pick(s.dice, 0, s.IntN(1+len(l.writes)-l.synced))]
	s.trace("member %d loses power", m.member)
	for _, other := range s.machines {
		if other.log != nil && s.chance(0.5) {
			other.log.Lost(m.member)
		}
	}
	s.after(s.upTo(pick(s.dice, 50*time.Millisecond, time.Second)), func() {
		if !s.healed {
			s.start(m)
		}
	})
}

func (s *schedule) start(m *machine) {
	if m.log != nil {
		return
	}
	s.trace("member %d starts", m.member)
	l := &life{Store: memstore.New(), writes: m.life.writes, synced: len(m.life.writes), output: m.life.output}
	l.stir = func() {
		select {
		case s.stirred <- struct{}{}:
		default:
		}
	}
	for _, changes := range l.writes {
		l.Store.Write(changes...)
	}
	log := New(Config{
		Committee: s.committee, Key: m.key, Store: l, Applied: l.applied(),
		Pruned:  func() { l.emit(output{pruned: true}) },
		Send:    func(to int, packet []byte) { l.emit(output{to: to, packet: packet}) },
		Deliver: func(height uint64, entries [][]byte) { l.emit(output{height: height, entries: entries}) },
		Failed:  func(err error) { l.emit(output{failure: err}) },
	})
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	running.Go(func() {
		defer func() {
			if failure := recover(); failure != nil {
				l.emit(output{failure: fmt.Sprintf("%v\n%s", failure, debug.Stack())})
			}
		}()
		log.Run(ctx)
	})
	m.log, m.life, m.stop = log, l, func() { cancel(); running.Wait() }
}

func (s *schedule) trace(format string, values ...any) {
	if *tracing {
		fmt.Printf("%9.4f %s\n", time.Since(s.began).Seconds(), fmt.Sprintf(format, values...))
	}
}

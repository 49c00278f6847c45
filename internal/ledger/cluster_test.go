package ledger

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"hash"
	"log/slog"
	"math/rand/v2"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/relay/internal/config"
	"example.com/relay/internal/ledger/native/archive"
	"example.com/relay/internal/ledger/replication"
	"example.com/relay/internal/node"
	"example.com/relay/internal/storage/segment"
	"example.com/relay/lab/testkit/memdisk"
	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

// This file is a small world for real replicas: a clock, links that keep the
// mesh's promises, and disks that can crash. A seed decides all that happens in it.

func TestMain(m *testing.M) {
	slog.SetDefault(slog.New(slog.DiscardHandler))
	os.Exit(m.Run())
}

const (
	epoch   protocol.Instant = 1_800_000_000_000_000
	ms                       = time.Millisecond
	opening protocol.Amount  = 1_000_000
)

type cluster struct {
	trust     *config.Trust // The replicas'.
	t         testing.TB
	random    *rand.Rand
	now       protocol.Instant
	events    node.Timers[func()]
	directory *config.Directory
	genesis   config.LedgerSettings
	options   Options
	horizon   time.Duration
	hosts     map[string]*host
	replicas  []*host
	links     map[[2]string]*wireLink
	trace     hash.Hash
	editView  func(*archive.View) // If set, it changes what every archive is told of its replica.

	trip, sync time.Duration // The most that a message, or a job, takes.
	apart      time.Duration // What each message between replicas takes besides.
	ackDelay   time.Duration
	leaders    map[uint64]string
}

// A host is one member's machine.
type host struct {
	crowding node.Crowding

	held []protocol.PrivateKey // Its key file, if the key has been changed.

	name   string
	key    protocol.PrivateKey
	core   node.Core // Nil while it is down.
	life   int
	alarm  protocol.Instant
	skew   time.Duration
	paused protocol.Instant // Until when.
	deaf   bool             // Its links hold what replicas send to it.
	cut    bool             // Its links hold all that is sent on them.
	err    error            // What stopped it.

	directory *config.Directory // If it has yet to hear of the latest.
	replica   *Replica
	disk      *memdisk.Disk
	wrap      func(vfs.FS) vfs.FS
	data      string
	slowDisk  time.Duration
	far       time.Duration
	aloof     time.Duration // What each message between it and another replica takes besides.
	lateAcks  time.Duration // What each acknowledgement to it takes besides.
	line      int           // If set, each link to it carries so many bytes a second.
	carried   int           // How many bytes those links have carried.
	mute      bool          // As a notary, it tells no time.
	place     string        // Its machine and folder.
	registrar *registrar    // As a notary, once it has been asked.
}

// A wireLink is one direction of a link.
type wireLink struct {
	queue         []parcel
	dialing, held bool
	busy          protocol.Instant // Until when its line is taken.
}

type parcel struct {
	due   protocol.Instant
	input any
}

func keyOf(name string) protocol.PrivateKey {
	return protocol.KeyFromSeed(sha256.Sum256([]byte(name)))
}

func pub(name string) protocol.PublicKey { return keyOf(name).Public() }

// newCluster makes a ledger whose customers 0 to 99 belong to "wallet". The
// connector "carol" has an account, which "standby" watches. Nothing is started.
func newCluster(t testing.TB, replicas int, seed uint64) *cluster {
	c := &cluster{
		t: t, random: rand.New(rand.NewPCG(seed, 0)), now: epoch, trip: ms, sync: ms, trace: sha256.New(),
		hosts: map[string]*host{}, links: map[[2]string]*wireLink{}, leaders: map[uint64]string{},
		options:   Options{CheckpointBytes: 16 << 10, ChunkBytes: 4 << 10, Segments: segment.Limits{Bytes: 24 << 10, Span: time.Minute}},
		directory: &config.Directory{Format: config.Format},
		genesis: config.LedgerSettings{Customers: 100, CustomerBalance: opening, CustomerOwner: pub("wallet"),
			Accounts: []config.Account{{Name: "carol", Owner: pub("carol"), Watcher: new(pub("standby")), Balance: opening}}},
	}
	c.directory.Ledgers = []config.Ledger{{ID: "L", Operator: "operator", MessageMS: 100, SkewMS: 50, FailoverMS: 1500}}
	add := func(role config.Role, names ...string) {
		for _, name := range names {
			c.hosts[name] = &host{name: name, key: keyOf(name)}
			c.directory.Members = append(c.directory.Members, config.Member{Name: name, Role: role, Key: pub(name), Ledger: "L"})
		}
	}
	for i := range replicas {
		name := fmt.Sprint("L/", i)
		add(config.Replica, name)
		c.hosts[name].disk, c.hosts[name].data = memdisk.New(), "/data"
		must(t, MarkFirstStart(c.hosts[name].disk, "/data"))
		c.replicas = append(c.replicas, c.hosts[name])
	}
	add(config.Wallet, "wallet")
	add(config.Connector, "carol")
	add(config.Client, "operator", "standby", "mallory")
	add(config.Notary, "n0", "n1", "n2", "n3", "n4")
	for _, name := range colluders {
		add(config.Connector, name)
	}
	must(t, c.directory.Index())
	t.Cleanup(func() {
		for _, h := range c.replicas {
			c.kill(h)
		}
	})
	return c
}

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func (c *cluster) upTo(d time.Duration) time.Duration {
	return d/2 + time.Duration(c.random.Int64N(int64(d/2)+1))
}

func (c *cluster) after(d time.Duration, f func()) { c.events.Add(c.now.Add(d), f) }

// until runs the world until done, and reports false if that takes longer than limit.
func (c *cluster) until(limit time.Duration, done func() bool) bool {
	end := c.now.Add(limit)
	for !done() {
		next := c.events.Next()
		if next == 0 || next > end {
			c.now = end
			return false
		}
		c.now = max(c.now, next)
		for event := range c.events.Due(c.now) {
			event()
			break
		}
	}
	return true
}

func (c *cluster) pass(d time.Duration) { c.until(d, func() bool { return false }) }

func (c *cluster) await(what string, limit time.Duration, done func() bool) {
	c.t.Helper()
	if !c.until(limit, done) {
		c.t.Fatalf("waited %v for %s", limit, what)
	}
}

func (c *cluster) open(h *host, o Options) (*Replica, error) {
	for i := range o.Seed {
		o.Seed[i] = byte(c.random.Uint32())
	}
	o.Place, o.Now = h.place, c.now.Add(h.skew)
	disk := vfs.FS(h.disk)
	if h.wrap != nil {
		disk = h.wrap(disk)
	}
	file := config.File{Name: h.name, Data: h.data, Ledger: new(c.genesis), Trust: c.trust, Horizon: config.Duration{Duration: c.horizon}}
	return Open(&config.Node{File: file, Key: h.key, Keys: h.held, Network: cmp.Or(h.directory, c.directory)}, disk, o)
}

func (c *cluster) start(h *host) { c.startWith(h, c.options) }

func (c *cluster) startWith(h *host, o Options) {
	c.t.Helper()
	replica, err := c.open(h, o)
	must(c.t, err)
	c.run(h, replica)
}

func (c *cluster) run(h *host, replica *Replica) {
	h.replica, h.err = replica, nil
	replica.archive.View = func() archive.View {
		v := replica.archiveView()
		if c.editView != nil {
			c.editView(&v)
		}
		return v
	}
	c.boot(h, replica)
	life := h.life
	var tick func()
	tick = func() {
		if h.life == life {
			if c.after(TickEvery, tick); c.now >= h.paused {
				c.round(h, "", node.Tick{})
			}
		}
	}
	c.after(c.upTo(TickEvery), tick)
}

// up starts every replica, and waits for them to serve.
func (c *cluster) up() *cluster {
	c.t.Helper()
	for _, h := range c.replicas {
		if h.core == nil {
			c.start(h)
		}
	}
	c.await("every replica to serve", 30*time.Second, func() bool {
		return c.leader() != nil && !slices.ContainsFunc(c.replicas, func(h *host) bool { return !h.serving() })
	})
	return c
}

func (h *host) serving() bool { return h.core != nil && h.replica.serving() }

func (c *cluster) leader() (leader *host) {
	for _, h := range c.replicas {
		if h.core != nil && h.replica.leader != nil && (leader == nil || h.replica.leader.term > leader.replica.leader.term) {
			leader = h
		}
	}
	return leader
}

func (c *cluster) follower() *host {
	return c.replicas[slices.IndexFunc(c.replicas, func(h *host) bool { return h.core != nil && h != c.leader() })]
}

func (c *cluster) boot(h *host, core node.Core) {
	h.core, h.alarm, h.paused = core, 0, 0
	c.round(h, "", nil)
}

// kill stops a member's process. Its disk keeps all that was written.
func (c *cluster) kill(h *host) {
	if h.core == nil {
		return
	}
	h.core, h.life = nil, h.life+1
	if h.replica != nil {
		_ = h.replica.Close() // Some tests break its disk.
	}
	for _, m := range c.directory.Members {
		c.hangUp(h, c.hosts[m.Name])
	}
}

// powerOff is kill, but the disk keeps only a part of what was not synced.
func (c *cluster) powerOff(h *host, percent int) {
	disk := h.disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: percent, RNG: rand.New(rand.NewPCG(c.random.Uint64(), 0))})
	c.kill(h)
	h.disk = disk
}

// hangUp ends a link. What was on its way may or may not arrive before the Down.
func (c *cluster) hangUp(a, b *host) {
	if c.links[[2]string{a.name, b.name}] == nil {
		return
	}
	for _, ends := range [][2]*host{{a, b}, {b, a}} {
		l := c.link(ends[0], ends[1])
		if l.queue = l.queue[:c.random.IntN(len(l.queue)+1)]; ends[1].core == nil {
			l.queue = nil
		} else {
			c.post(ends[0], ends[1], c.upTo(c.trip), node.Down{})
		}
	}
}

func (c *cluster) link(from, to *host) *wireLink {
	if c.links[[2]string{from.name, to.name}] == nil {
		c.links[[2]string{from.name, to.name}], c.links[[2]string{to.name, from.name}] = new(wireLink), new(wireLink)
	}
	return c.links[[2]string{from.name, to.name}]
}

func (c *cluster) send(from, to *host, m wire.Value) {
	if c.tellTime(from, to, m) || c.register(from, to, m) {
		return
	}
	if to.core == nil {
		if l := c.link(from, to); !l.dialing {
			l.dialing = true
			c.after(2*c.trip+20*ms, func() {
				if l.dialing = false; to.core != nil {
					c.hangUp(from, to)
				} else if from.core != nil {
					c.post(to, from, 0, node.Down{})
				}
			})
		}
		return
	}
	if c.link(from, to).dialing {
		return
	}
	data := wire.EncodeMessage(m)
	if c.trace != nil {
		fmt.Fprintf(c.trace, "%d %s %s %s", c.now, from.name, to.name, data)
	}
	copied, err := wire.DecodeMessage(data)
	must(c.t, err)
	delay := c.upTo(c.trip)
	if from.disk != nil && to.disk != nil {
		delay += c.apart + from.aloof + to.aloof
	}
	if l := c.link(from, to); to.line > 0 {
		to.carried += len(data)
		l.busy = max(l.busy, c.now).Add(time.Duration(len(data)) * time.Second / time.Duration(to.line))
		delay += l.busy.Sub(c.now)
	}
	c.post(from, to, delay, copied)
}

func (c *cluster) post(from, to *host, delay time.Duration, input any) {
	l := c.link(from, to)
	l.queue = append(l.queue, parcel{c.now.Add(delay), input})
	if len(l.queue) > 1 {
		return
	}
	var deliver func()
	deliver = func() {
		for len(l.queue) > 0 {
			wait := max(l.queue[0].due, to.paused).Sub(c.now)
			if l.held || from.cut && to.replica != nil || (to.cut || to.deaf) && from.replica != nil {
				wait = 50 * ms
			}
			if wait > 0 {
				c.after(wait, deliver)
				return
			}
			input := l.queue[0].input
			l.queue = l.queue[1:]
			c.round(to, from.name, input)
		}
	}
	c.after(delay, deliver)
}

// later runs f after a delay, unless the process has ended by then.
func (c *cluster) later(h *host, d time.Duration, f func()) {
	life := h.life
	c.after(d, func() {
		if h.life == life && c.now < h.paused {
			c.later(h, h.paused.Sub(c.now), f)
		} else if h.life == life {
			f()
		}
	})
}

func (c *cluster) round(h *host, from string, input any) {
	if h.core == nil {
		return
	}
	now := c.now.Add(h.skew)
	if input != nil {
		h.core.Step(now, from, input)
	}
	effects := h.core.Ready(now)
	if h.replica != nil && h.replica.leader != nil {
		if term := h.replica.leader.term; c.leaders[term] != "" && c.leaders[term] != h.name {
			c.t.Fatalf("%s and %s both led term %d", c.leaders[term], h.name, term)
		}
		c.leaders[h.replica.leader.term] = h.name
	}
	for _, e := range effects.Send {
		if replication.IsAcknowledgement(e.Message) && c.ackDelay+c.hosts[e.To].lateAcks > 0 {
			c.later(h, c.ackDelay+c.hosts[e.To].lateAcks, func() { c.send(h, c.hosts[e.To], e.Message) })
		} else {
			c.send(h, c.hosts[e.To], e.Message)
		}
	}
	for _, job := range effects.Jobs {
		c.later(h, c.upTo(c.sync)+h.slowDisk, func() {
			result, err := job()
			if h.err = err; err != nil {
				c.kill(h)
			} else {
				c.later(h, c.upTo(c.sync/4), func() { c.round(h, "", result) })
			}
		})
	}
	if at := max(effects.Wake.Add(-h.skew), c.now); effects.Wake != 0 && (h.alarm == 0 || at < h.alarm) {
		h.alarm = at
		c.later(h, at.Sub(c.now), func() {
			if h.alarm == at {
				h.alarm = 0
				c.round(h, "", nil)
			}
		})
	}
}

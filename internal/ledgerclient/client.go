// Package ledgerclient is an account holder's end of the conversation with a
// ledger. It is a part for cores, with no I/O of its own. It follows the leader
// and repeats requests, so that each is answered once and no change is missed.
package ledgerclient

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"example.com/relay/internal/config"
	"example.com/relay/internal/flow"
	"example.com/relay/internal/node"
	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

// busyPause is how long to wait before repeating a request that found a queue full.
const busyPause = 50 * time.Millisecond

// minSoundPeriod is for a ledger that publishes little or no time for a failover.
const minSoundPeriod = 100 * time.Millisecond

// maxUnsure is how many claims on another ledger's word are repeated in a busyPause, which is as many as can fall due in one.
// A liar can have far more refused as Busy, and to repeat them all would put seconds of them ahead of every other request.
const maxUnsure = 512

// maxAdopted bounds the charters that we remember. Any others are sent with each escrow that needs them.
const maxAdopted = 1 << 16

// A Client talks to one ledger.
type Client struct {
	Ledger *config.Ledger
	// Holds, if set, reports whether the ledger is known to hold an escrow. Only a claim for such a one overtakes other requests.
	Holds func(protocol.EscrowID) bool
	// OnEra, if set, is called when the client first learns the ledger's eras, and at each new one, before any change or reply of that era.
	// If the era has changed, escrows that were shown as settled may be held again, others may be gone, and no change will say so.
	// The stream then shows every held escrow once more, and every change since the last that is surely kept. Pending requests are repeated after it returns.
	OnEra func(eras protocol.Lineage, changed bool)
	// OnBounds, if set, is called when the ledger's own word changes Bounds.
	OnBounds func()

	out    *node.Outbox
	now    protocol.Instant // Of the latest call.
	leader string           // Empty while none is known.
	term   uint64           // The leader's.
	rival  string           // The last to claim an earlier term. It is asked again when the leader is lost.
	// turn counts changes of leader, and is the low byte of each tag as sent. A
	// reply from an earlier turn is dropped: the Changes before it may have been.
	turn uint64

	tag     uint64
	lanes   [lanes]lane
	pending map[uint64]*request // Those in their lanes' windows.
	oldest  uint64              // No pending request has a lower tag.
	again   node.Delays[uint64]
	unsure  flow.Queue[uint64] // Such claims, by member, once their pause is over.
	resumed protocol.Instant   // When some of those were last repeated.
	line    line
	gauge   gauge
	fence   fence
	// unsent says that a new leader is owed all that is pending. That waits for the
	// round's end, or each few bytes from a hostile ledger would cost us all of it.
	unsent bool

	watch     *protocol.Watch
	onChanges func(*protocol.Changes)
	live      bool
	ahead     ahead
	history   history
	fragility fragility
	sounding  bool // See KeepSounding.
	sounded   protocol.Instant

	adopted map[protocol.CommitteeID]protocol.Instant // How far the ledger's charters reach.
	late    protocol.Instant                          // When the ledger last answered beyond its bounds, if that was lately.

	dormant bool // It has dialled nobody yet.
}

type request struct {
	protocol.Request
	member     string // Of its party.
	lane, cost int
	sent       protocol.Instant // When it entered the window.
	done       func(*protocol.Reply)
	withdrawn  func() bool    // See PrepareFor.
	era        protocol.EraID // In which a Prepare was made.

	place    uint64 // In the line's window, when it was last sent. Zero if it went past that.
	held     bool   // It waits for room in the line.
	pressing bool   // It need not: see overtakes.
}

// New greets a ledger's replicas.
func New(ledger *config.Ledger, out *node.Outbox) *Client {
	c := newDormant(ledger, out)
	c.Wake()
	return c
}

func newDormant(ledger *config.Ledger, out *node.Outbox) *Client {
	c := &Client{Ledger: ledger, out: out, dormant: true, pending: map[uint64]*request{}, adopted: map[protocol.CommitteeID]protocol.Instant{}}
	c.again.Wait = busyPause
	return c
}

// Wake has a dormant client greet its replicas.
func (c *Client) Wake() {
	if c.dormant {
		c.dormant = false
		for _, replica := range c.Ledger.Replicas {
			c.out.Send(replica, &protocol.Hello{})
		}
	}
}

// Watch starts the one stream of changes, which then outlasts every failover.
func (c *Client) Watch(w protocol.Watch, onChanges func(*protocol.Changes)) {
	c.watch, c.onChanges = &w, onChanges
	c.resume()
}

// ShowHeldAgain has the stream show every held escrow once more. It keeps its place, so no change is missed.
func (c *Client) ShowHeldAgain() {
	c.watch.Held, c.live, c.ahead = true, false, ahead{}
	c.resume()
}

// Live reports whether the stream is connected and has caught up.
func (c *Client) Live() bool { return c.live }

// Complete reports whether the stream has shown every escrow that was held when it began.
func (c *Client) Complete() bool { return !c.watch.Held }

// Shown reports whether a balance says that the present stream has shown every such escrow that pays its account.
func (c *Client) Shown(b *protocol.Balance) bool { return b.Shown != 0 && b.Shown == c.watch.Stream }

// Leader names the replica that leads, or is empty.
func (c *Client) Leader() string { return c.leader }

// Session changes whenever our link to the leader ends, or another leads.
func (c *Client) Session() uint64 { return c.turn }

// Cursor is how far the stream has come, with no change missing.
func (c *Client) Cursor() uint64 { return c.watch.After }

// Do sends a request until it is answered, and then calls done, unless that is nil.
// If it must queue, it does so as the account that it names. Use DoFor for a request
// that names none, such as a Claim, or that somebody else has caused.
func (c *Client) Do(now protocol.Instant, body wire.Value, done func(*protocol.Reply)) {
	c.DoFor(now, Party{Account: accountIn(body)}, body, done)
}

// DoFor is Do on a party's behalf. However many requests a party has, it delays others only by its turn.
func (c *Client) DoFor(now protocol.Instant, party Party, body wire.Value, done func(*protocol.Reply)) {
	c.enqueue(now, party, &request{Request: protocol.Request{Body: body}, done: done})
}

func (c *Client) enqueue(now protocol.Instant, party Party, r *request) {
	c.now, r.member = now, party.Member
	r.lane, r.cost = classify(r.Body)
	r.pressing = r.lane == executions // A claim waits for its answer.
	if l := &c.lanes[r.lane]; l.waiting.Len() > 0 || l.sent >= window || !r.pressing && !c.lineHasRoom() {
		l.waiting.Push(r, r.cost, party.Member, party.Account)
	} else {
		c.start(now, r)
	}
}

// ClaimNow sends a claim past the window. A ledger serves a connector's claims by
// expiry, so it must have all that are pressing. The caller bounds their number, and says when each becomes so.
func (c *Client) ClaimNow(now protocol.Instant, member string, claim *protocol.Claim, pressing protocol.Instant, done func(*protocol.Reply)) {
	r := &request{Request: protocol.Request{Body: claim}, member: member, lane: claims, done: done}
	c.now, r.pressing = now, pressing <= now.Add(reviewEvery)
	c.start(now, r)
	if !c.overtakes(r) {
		c.line.later = append(c.line.later, laterClaim{r.Tag, pressing})
	}
}

// Abandon forgets the requests made for a party's Member. They are not repeated or answered, but may yet be carried out.
func (c *Client) Abandon(member string) {
	for i := range c.lanes {
		c.lanes[i].waiting.Drop(member)
	}
	c.line.held.Drop(member)
	for tag, r := range c.pending {
		if r.member == member {
			delete(c.pending, tag)
			c.lanes[r.lane].sent -= r.cost
			c.lanes[r.lane].pending--
		}
	}
}

// start puts a request in its lane's window.
func (c *Client) start(now protocol.Instant, r *request) {
	c.tag++
	r.Tag, r.sent = c.tag, now
	c.pending[r.Tag] = r
	c.lanes[r.lane].sent += r.cost
	c.lanes[r.lane].pending++
	c.sendWhenClear(r)
}

// startWaiting starts a lane's next request, if it has one and room for it.
func (c *Client) startWaiting(now protocol.Instant, l *lane) bool {
	if l.sent >= window || l.waiting.Len() == 0 {
		return false
	}
	r, _ := l.waiting.Pop()
	c.start(now, r)
	return true
}

// Prepare is Do for a Prepare whose deadline must be within some time of the ledger's.
// It first has the ledger adopt the charter, if the escrow needs that. In a new era it is not repeated, and its slot is only read.
func (c *Client) Prepare(now protocol.Instant, p *protocol.Prepare, within time.Duration, charter *protocol.Charter, done func(*protocol.Reply)) {
	c.prepare(now, Party{Account: p.Payer}, p, within, charter, nil, done)
}

// PrepareFor is Prepare on behalf of a party, which has chosen the deadline.
// If it has been withdrawn when it is to be sent or repeated, a Void of its slot goes in its place.
func (c *Client) PrepareFor(now protocol.Instant, party Party, p *protocol.Prepare, charter *protocol.Charter, withdrawn func() bool, done func(*protocol.Reply)) {
	c.prepare(now, party, p, 0, charter, withdrawn, done)
}

func (c *Client) prepare(now protocol.Instant, party Party, p *protocol.Prepare, within time.Duration, charter *protocol.Charter, withdrawn func() bool, done func(*protocol.Reply)) {
	r := &request{Request: protocol.Request{Body: p, Within: within}, withdrawn: withdrawn, era: c.Era(), done: done}
	if charter == nil {
		c.enqueue(now, party, r)
		return
	}
	turn := c.turn
	r.done = func(reply *protocol.Reply) {
		if reply.Refusal == protocol.NoCharter && c.turn != turn { // It was repeated to a ledger that has lost the charter in a restore.
			c.prepare(c.now, party, p, within, charter, withdrawn, done)
		} else if done != nil {
			done(reply)
		}
	}
	if c.adopted[p.Terms.Committee] >= p.Terms.Deadline {
		c.enqueue(now, party, r)
		return
	}
	c.DoFor(now, party, charter, func(*protocol.Reply) { c.enqueue(c.now, party, r) })
}

// Slow reports whether the ledger is out of reach, is close to breaking its
// published bounds, or broke them a moment ago.
func (c *Client) Slow(now protocol.Instant) bool {
	b := c.Ledger.Bounds()
	if now < c.late || now.Sub(c.late) >= b.Worst() { // The first means that our clock was ahead, and the ledger was not late.
		c.late = 0
	}
	return !c.live || c.late != 0 || c.Delay(now) > b.Worst()-b.Failover/2
}

// Pending is the number of requests not yet answered.
func (c *Client) Pending() int { return len(c.pending) + c.Queued() }

// Queued is the number of requests that wait for room in a window: all of them,
// those of a party's Member, or those of a Member and an Account.
func (c *Client) Queued(party ...string) (n int) {
	for i := range c.lanes {
		n += c.lanes[i].waiting.Len(party...)
	}
	return n
}

// Delay is how long the ledger has had the oldest request that it has not answered.
// Time in our own queue does not count, nor do requests that junk causes, or one party's flood would make the ledger slow for all.
func (c *Client) Delay(now protocol.Instant) time.Duration {
	for ; c.oldest <= c.tag; c.oldest++ {
		if r := c.pending[c.oldest]; r != nil && r.timed() {
			r.sent = min(r.sent, now) // If our clock was ahead, this one would hide the wait of all that follow.
			return now.Sub(r.sent)
		}
	}
	return 0
}

// Step takes an input from one of the ledger's replicas.
func (c *Client) Step(now protocol.Instant, from string, input any) {
	c.now = now
	if c.dormant {
		c.Wake() // The leader will say again who it is.
		return
	}
	switch m := input.(type) {
	case node.Down:
		if from == c.leader {
			c.sound(from)
		}
		c.lose(from)
		c.out.Send(from, &protocol.Hello{})
	case *protocol.Leading:
		if m.Term == 0 {
			c.sound(from)
			c.lose(from)
		} else {
			if m.Term >= c.term || m.Fragile {
				c.hearFragile(m.Fragile)
			}
			c.hearLeader(from, m)
		}
	case *protocol.Head:
		c.hearHead(from, *m, nil)
	case *protocol.SignedHead:
		c.hearHead(from, m.Head, m)
	case *protocol.Lacking:
		c.hearLacking(from)
	case *protocol.Eras:
		c.hearEras(from, m.Eras)
	case *protocol.Reply:
		c.reply(now, m)
	case *protocol.Changes:
		if c.watch == nil || from != c.leader || m.Stream != c.watch.Stream {
			return
		}
		c.live, c.watch.Held = m.Live, c.watch.Held && !m.Complete()
		// Even before that, the watcher must hear what becomes of the escrows that it has been shown.
		c.watch.After = m.Cursor
		for _, charter := range m.Charters {
			if len(c.adopted) < maxAdopted {
				c.adopted[charter.Committee.ID()] = charter.Until
			}
		}
		c.onChanges(c.ahead.sift(m))
	case *protocol.Echo:
		if from == c.leader {
			c.line.window.Read(now, m.Number)
			c.gauge.hear(now, m, &c.line.window)
		}
	case *protocol.Taken:
		if from == c.leader {
			c.out.Send(from, m)
		}
	}
}

// Ready repeats the requests that a new leader lacks, claims first, and those
// refused as Busy. Then it fills the windows.
func (c *Client) Ready(now protocol.Instant) {
	c.now = now
	c.askForEra(now)
	c.reviewFragility(now)
	if c.unsent {
		c.unsent = false
		byLane := func(a, b *request) int { return cmp.Or(cmp.Compare(a.lane, b.lane), cmp.Compare(a.Tag, b.Tag)) }
		for _, r := range slices.SortedFunc(maps.Values(c.pending), byLane) {
			c.sendWhenClear(r)
		}
	}
	c.repeatBusy(now)
	c.reviewClaims(now)
	c.fill(now)
	c.measureIfDue(now)
	c.soundIfDue(now)
}

func (c *Client) repeatBusy(now protocol.Instant) {
	for tag := range c.again.Due(now) {
		switch r := c.pending[tag]; {
		case r == nil:
		case r.unsure():
			c.unsure.Push(tag, 1, r.member)
		default:
			c.sendWhenClear(r)
		}
	}
	if c.unsure.Len() > 0 && now.Sub(c.resumed).Abs() >= busyPause {
		c.resumed = now
		for range min(c.unsure.Len(), maxUnsure) {
			if tag, _ := c.unsure.Pop(); c.pending[tag] != nil {
				c.sendWhenClear(c.pending[tag])
			}
		}
	}
	c.out.WakeAt(c.again.Next())
	if c.unsure.Len() > 0 {
		c.out.WakeAt(c.resumed.Add(busyPause))
	}
}

func (c *Client) reply(now protocol.Instant, m *protocol.Reply) {
	tag := m.Tag >> 8
	r := c.pending[tag]
	if r == nil || r.held || uint8(m.Tag) != uint8(c.turn) {
		return
	}
	c.line.window.Read(now, r.place)
	if m.Refusal == protocol.Busy {
		c.again.Add(now, tag)
		return
	}
	if c.fence.refuses(r, m) {
		return
	}
	delete(c.pending, tag)
	c.lanes[r.lane].sent -= r.cost
	c.lanes[r.lane].pending--
	if r.timed() && now.Sub(r.sent) > c.Ledger.Bounds().Worst() {
		c.late = now
	}
	if r.done != nil {
		r.done(m)
	}
}

// KeepSounding is for a member that has no address. After a power cut no replica can tell it that
// its links are dead, so it writes to them all several times in each failover.
func (c *Client) KeepSounding() { c.sounding = true }

func (c *Client) soundIfDue(now protocol.Instant) {
	if !c.sounding {
		return
	}
	period := max(c.Ledger.Bounds().Failover/3, minSoundPeriod)
	if now < c.sounded || now.Sub(c.sounded) >= period {
		c.sounded = now
		for _, replica := range c.Ledger.Replicas {
			c.out.Send(replica, &protocol.Echo{})
		}
	}
	c.out.WakeAt(c.sounded.Add(period))
}

// sound writes to the other replicas at any sign of an election. One that lost
// power and came back may win it, and a link on which we only listen would look
// alive for longer than a failover may take. Written to, it ends at once.
func (c *Client) sound(except string) {
	for _, replica := range c.Ledger.Replicas {
		if replica != except {
			c.out.Send(replica, &protocol.Request{Body: &protocol.GetStatus{}})
		}
	}
}

// lose forgets a leader's term too, since a ledger that has gone back must be heard if it is to be refused.
// To follow a deposed leader costs only time: it can confirm nothing, and its successor's term is higher.
func (c *Client) lose(replica string) {
	if o := c.history.offer; o != nil && o.from == replica {
		c.history.offer = nil
	}
	if replica != c.leader {
		return
	}
	c.leader, c.term, c.live, c.turn = "", 0, false, c.turn+1
	c.restartLine()
	if c.rival != "" {
		c.out.Send(c.rival, &protocol.Hello{})
		c.rival = ""
	}
}

func (c *Client) follow(leader string, term uint64) {
	c.leader, c.term, c.live, c.turn = leader, term, false, c.turn+1
	c.unsure = flow.Queue[uint64]{}
	clear(c.adopted) // The stream begins with those that the ledger has, which after a restore are fewer.
	c.restartLine()
	c.resume()
	c.unsent = true
}

func (c *Client) resume() {
	if c.watch != nil && c.leader != "" {
		c.watch.Stream++
		w := *c.watch
		c.out.Send(c.leader, &w)
		c.out.Send(c.leader, &protocol.Taken{Stream: w.Stream})
	}
}

func (c *Client) send(r *request) {
	if p, ok := r.Body.(*protocol.Prepare); ok && r.withdrawn != nil && r.withdrawn() {
		r.Body = &protocol.Void{Slot: p.Slot}
	} else if ok && r.era != c.Era() && r.era != (protocol.EraID{}) {
		r.Body = p.Find() // It may have been carried out and lost, and its verdict would then settle it with no other hop.
	}
	c.transmit(r, &protocol.Request{Tag: r.Tag<<8 | c.turn&0xff, Body: r.Body, Within: r.Within, Term: c.fence.termFor(r)})
}

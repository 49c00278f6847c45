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
)

// SoundPeriod is how often a leader writes to a waiting node, or else that node to every replica.
func SoundPeriod(b protocol.Bounds) time.Duration { return max(b.Failover/3, 100*time.Millisecond) }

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
	queued  int                 // Those that wait for room there.
	oldest  uint64              // No pending request has a lower tag.
	again   node.Delays[uint64]
	unsure  flow.Queue[uint64] // Such claims, by member, once their pause is over.
	resumed protocol.Instant   // When some of those were last repeated.
	line    line
	beat    protocol.Beat // The leader's, if it has told us.
	hurry   flow.Hurry
	gauge   gauge
	fence   fence
	// unsent says that a new leader is owed all that is pending. That waits for the
	// round's end, or each few bytes from a hostile ledger would cost us all of it.
	unsent bool

	stream
	history   history
	fragility weakness // It has no replica to spare.
	solitude  weakness // It has one voter, though the directory lists more replicas.
	absence   absence
	sounding  bool // See KeepSounding.
	sounded   protocol.Instant
	heard     protocol.Instant // From the leader.

	adopted  map[protocol.CommitteeID]protocol.Instant // How far the ledger's charters reach.
	late     protocol.Instant                          // When the ledger last answered beyond its bounds, if that was lately.
	lapsed   protocol.Instant                          // When its latest spell of late answers began.
	relapsed bool                                      // That was soon after the one before.

	dormant bool // It has dialled nobody yet.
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

// Leader names the replica that leads, or is empty.
func (c *Client) Leader() string { return c.leader }

// Session changes whenever our link to the leader ends, or another leads.
func (c *Client) Session() uint64 { return c.turn }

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
		c.redial(from)
		return
	case *protocol.Leading:
		if m.Term == 0 {
			c.sound(from)
			c.lose(from)
		} else {
			if m.Term >= c.term || m.Fragile {
				c.hearWeakness(&c.fragility, m.Fragile)
			}
			if m.Term >= c.term || m.Lone {
				c.hearWeakness(&c.solitude, m.Lone && len(c.Ledger.Replicas) > 1)
			}
			if !m.GoesOn || from != c.leader || m.Term != c.term {
				c.hearLeader(from, m)
			}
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
		c.reply(m.Tag, m)
	case *protocol.Changes:
		c.hearChanges(from, m)
	case *protocol.Echo:
		if from == c.leader {
			c.line.window.Read(now, m.Number)
			c.gauge.hear(now, m, &c.line.window)
		}
	case *protocol.Beat:
		if from == c.leader {
			c.beat = *m
		}
	case *protocol.Taken:
		if from == c.leader {
			c.out.Send(from, m)
		}
	}
	if from == c.leader {
		c.heard = now
	}
	if from == c.absence.replica {
		c.endAbsence()
	}
}

// Ready repeats the requests that a new leader lacks, claims first, and those
// refused as Busy. Then it fills the windows.
func (c *Client) Ready(now protocol.Instant) {
	if c.now = now; c.idle() {
		return
	}
	c.askForEra(now)
	c.reviewWeakness(now, &c.fragility)
	c.reviewWeakness(now, &c.solitude)
	c.reviewAbsence(now)
	if c.unsent {
		c.unsent = false
		byLane := func(a, b *request) int { return cmp.Or(cmp.Compare(a.lane, b.lane), cmp.Compare(a.tag, b.tag)) }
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

// idle reports whether a round has nothing to do. A member has a client for each of dozens of ledgers, and uses few at once.
func (c *Client) idle() bool {
	return c.Pending() == 0 && !c.unsent && !c.sounding && c.history.offer == nil && c.fragility.until == 0 && c.solitude.until == 0 && c.gauge.wanted == 0 &&
		c.line.told == c.line.window.Most && len(c.line.later) == 0 && c.absence.until == 0
}

// KeepSounding is for a member that has no address. After a power cut no replica can tell it that
// its links are dead, so it writes to them all several times in each failover, unless it is hearing from the leader.
func (c *Client) KeepSounding() { c.sounding = true }

// unasked is an answer to no echo, and so gets none. It is the kernel that shows whether a link is alive.
var unasked = &protocol.Echo{Answer: true}

func (c *Client) soundIfDue(now protocol.Instant) {
	if !c.sounding {
		return
	}
	period := SoundPeriod(c.Ledger.Bounds())
	if doubt := c.heard.Add(period * 3 / 2); c.leader != "" && c.heard <= now && now < doubt {
		c.out.WakeAt(doubt)
		return
	}
	if now < c.sounded || now.Sub(c.sounded) >= period {
		c.sounded = now
		for _, replica := range c.Ledger.Replicas {
			if !c.absence.rests(replica) {
				c.out.Send(replica, unasked)
			}
		}
	}
	c.out.WakeAt(c.sounded.Add(period))
}

// sound writes to the other replicas at any sign of an election. One that lost
// power and came back may win it, and a link on which we only listen would look
// alive for longer than a failover may take. Written to, it ends at once.
func (c *Client) sound(except string) {
	c.endAbsence()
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

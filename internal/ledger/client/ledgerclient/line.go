package ledgerclient

import (
	"slices"
	"time"

	"example.com/relay/internal/flow"
	"example.com/relay/internal/node"
	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

// A claim that is late is money lost, and two things can hold one up. A slow line must first carry all that is in it, by whatever
// link or detour. So only a window of requests is in the line, and the rest wait here. And a leader that is flooded may have
// stopped reading a window that was sent a moment before. So a pressing claim goes past that, by the link's second connection.

const (
	// leastRequest is what even the shortest request counts for. A flooded leader reads one message in each round, whatever its size.
	leastRequest = 256
	// shortQueue is how much a pressing request waits behind rather than ask for the second connection: at most 32 requests.
	shortQueue = 32 * leastRequest
	// reviewEvery is how often the unanswered claims are looked through, for those that have become pressing.
	reviewEvery = 250 * time.Millisecond
)

// A line keeps count of the requests on their way to the leader.
type line struct {
	kept   bool        // See KeepClear.
	window flow.Window // Of the requests that are not pressing. If those counted, a steady stream of claims would keep all else out.
	told   int         // The bound on that which the leader has been asked to keep to.

	held flow.Queue[*request] // Those that are pending, and wait for the window, by member.
	next int                  // Whose turn that is: a lane's, or after the last lane, that of the held.

	later    []laterClaim // Those that are not yet pressing, in the order made.
	reviewAt protocol.Instant
}

type laterClaim struct {
	tag      uint64
	pressing protocol.Instant
}

// KeepClear is for a member that loses money if its claim is late. It has the client keep to a window.
func (c *Client) KeepClear() { c.line.kept = true }

// Narrow bounds the bytes in the line each way, however fast that has been. Zero lifts the bound.
func (c *Client) Narrow(bytes int) { c.line.window.Most = bytes }

// lineHasRoom reports whether one more request may be put ahead of the next claim.
func (c *Client) lineHasRoom() bool { return !c.line.kept || c.line.window.Open(c.now) }

// sendWhenClear sends a pending request, or holds it until the line has room.
func (c *Client) sendWhenClear(r *request) {
	switch {
	case c.leader == "" || c.unsent || r.held || c.fence.holds(r):
	case c.overtakes(r) || c.lineHasRoom():
		c.send(r)
	default:
		r.held = true
		c.line.held.Push(r, r.cost, r.party.Member)
	}
}

// overtakes is false for a claim that would earn us no time at the ledger, and so be in the way of those that do.
func (c *Client) overtakes(r *request) bool {
	claim, ok := r.body.(*protocol.Claim)
	return r.pressing && (!ok || c.Holds == nil || c.Holds(claim.Escrow))
}

// transmit puts a request in the line.
func (c *Client) transmit(r *request, m *protocol.Request) {
	r.place, r.held = 0, false
	switch w := &c.line.window; {
	case !c.line.kept:
	case !c.overtakes(r):
		r.place = w.Send(c.now, sizeOf(r.body))
	case w.Unread() > shortQueue:
		c.out.SendAhead(c.leader, m)
		return
	}
	c.out.Post(node.Envelope{To: c.leader, Message: m, Wait: c.mayWait(r.body)})
}

// sizeOf is about the bytes of a request. To encode each one twice would cost more than an exact count is worth.
func sizeOf(body wire.Value) int {
	switch m := body.(type) {
	case *protocol.Prepare:
		return leastRequest + len(m.Note) + m.Route.Size()
	case *protocol.Receive:
		return leastRequest + m.Size()
	case *protocol.Claim, *protocol.Void, *protocol.HandBack, *protocol.Find:
		return leastRequest
	}
	return max(leastRequest, len(wire.Encode(body)))
}

// reviewClaims has those that have become pressing overtake whatever they still wait behind.
func (c *Client) reviewClaims(now protocol.Instant) {
	l := &c.line
	for len(l.later) > 0 && c.pending[l.later[0].tag] == nil {
		l.later = l.later[1:]
	}
	if len(l.later) == 0 {
		return
	}
	if wait := l.reviewAt.Sub(now); wait <= 0 || wait > reviewEvery {
		l.reviewAt = now.Add(reviewEvery)
		l.later = slices.DeleteFunc(l.later, func(u laterClaim) bool {
			r := c.pending[u.tag]
			return r == nil || u.pressing <= now.Add(reviewEvery) && c.press(r)
		})
	}
	c.out.WakeAt(l.reviewAt)
}

// press makes a claim pressing, and reports whether it may now overtake. One that may be unread behind much else is sent again.
func (c *Client) press(r *request) bool {
	r.pressing = true
	if !c.overtakes(r) {
		return false
	}
	if w := &c.line.window; r.held || !w.HasRead(r.place) && w.Unread() > shortQueue {
		c.send(r)
	}
	return true
}

// fill has the lanes and the held requests take turns, until the line or the lanes' windows are full.
func (c *Client) fill(now protocol.Instant) {
	l := &c.line
	if l.told != l.window.Most && c.live {
		l.told = l.window.Most
		c.out.Send(c.leader, &protocol.Narrow{Bytes: uint64(l.told)})
	}
	for idle := 0; idle <= lanes && c.queued+l.held.Len() > 0 && c.lineHasRoom(); l.next = (l.next + 1) % (lanes + 1) {
		idle++
		if l.next == lanes && c.sendHeld() || l.next < lanes && c.startWaiting(now, &c.lanes[l.next]) {
			idle = 0
		}
	}
	// A reply shows what has been read too, but only after a commit, and some wait for the stream.
	if place, due := l.window.Mark(now); due {
		c.out.Send(c.leader, &protocol.Echo{Number: place})
	}
}

func (c *Client) sendHeld() bool {
	for c.line.held.Len() > 0 {
		r, _ := c.line.held.Pop()
		if r.held { // Otherwise it has become pressing, and left.
			c.send(r)
			return true
		}
	}
	return false
}

// restartLine forgets a link, a route or a term that has ended. The next leader is sent all that is pending, from a small window.
// If the old bytes share its line, they have left that by the time that it answers our Hello.
func (c *Client) restartLine() {
	l := &c.line
	for l.held.Len() > 0 {
		r, _ := l.held.Pop()
		r.held = false
	}
	l.told, c.beat = 0, protocol.Beat{}
	l.window.Restart()
	l.window.Trip = 2 * c.Ledger.Bounds().Message
	c.gauge.awaited, c.gauge.padding = false, 0
}

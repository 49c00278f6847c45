package ledgerclient

import (
	"example.com/relay/internal/flow"
	"example.com/relay/protocol"
)

// A claim waits in its link behind all that we have sent, and the leader reads that link only in its turn among everybody's.
// A ledger of one replica has no follower to pass the claim on. So there the requests wait on our side, where a claim can overtake them.
// That is needless while the ledger holds nothing that we might have to claim, so long as we take on no claim until the link is clear again.

// maxUnread is how many requests may be in the link when a pressing claim enters it. However many others are
// sending, a replica reads at least one message in each round from a payee whose escrow is about to expire.
const maxUnread = 32

// narrows keeps count of what is in the link to a lone replica.
type narrows struct {
	wanted bool // See KeepClear.
	// In requests that are not pressing: all that have been sent, those that an Echo has followed, and those that an answer shows to have been read.
	sent, marked, read uint64
	line               line
	held               flow.Queue[*request] // Those that are pending, and wait for room in the link, by member.
	next               int                  // Whose turn that is: a lane's, or after the last lane, that of the held.
}

// KeepClear is for a member that loses money if its claim is late. It costs a lone replica's throughput,
// which falls to maxUnread requests in each round trip, except while there is NothingToClaim.
func (c *Client) KeepClear() { c.narrows.wanted = true }

func (c *Client) narrow() bool { return c.narrows.wanted && len(c.Ledger.Replicas) == 1 }

// linkHasRoom reports whether one more request may be put ahead of the next claim.
func (c *Client) linkHasRoom() bool {
	n := &c.narrows
	return !c.narrow() || n.sent-n.read < maxUnread && n.line.unread < maxOnLine || c.noClaimInSight()
}

// noClaimInSight reports whether we are making no claim, and a stream that has shown every held escrow has shown none that could need one.
func (c *Client) noClaimInSight() bool {
	current := c.live && c.Complete() && !c.setback.seen.due && !c.setback.suspected.due
	return current && c.lanes[claims].pending == 0 && c.NothingToClaim != nil && c.NothingToClaim()
}

// Clear reports whether a pressing claim would find few enough requests ahead of it in the link.
// If not, that is so within a round trip of when there is something to claim, unless the replica is slow to read.
func (c *Client) Clear() bool {
	n := &c.narrows
	return !c.narrow() || n.sent-n.read <= maxUnread && n.line.unread <= maxOnLine+lastRequest
}

// sendWhenClear sends a pending request, or holds it until the link has room.
func (c *Client) sendWhenClear(r *request) {
	r.pressing = r.pressing && c.mayOvertake(r)
	switch {
	case c.leader == "" || c.unsent || r.held || r.revise != nil && !c.informed || c.fence.holds(r):
	case r.pressing || c.linkHasRoom():
		c.send(r)
	default:
		r.held = true
		c.narrows.held.Push(r, r.cost, r.member)
	}
}

// mayOvertake is false for a claim that would earn us no time at the ledger, and so be in the way of those that do.
func (c *Client) mayOvertake(r *request) bool {
	claim, ok := r.Body.(*protocol.Claim)
	return !ok || c.Holds == nil || c.Holds(claim.Escrow)
}

// press lets a claim overtake all that is not yet in the link.
func (c *Client) press(r *request) {
	r.pressing = true
	if r.held {
		c.send(r)
	}
}

// fill has the lanes and the held requests take turns, until the link or the windows are full.
func (c *Client) fill(now protocol.Instant) {
	n := &c.narrows
	for idle := 0; idle <= lanes && c.linkHasRoom(); n.next = (n.next + 1) % (lanes + 1) {
		idle++
		if n.next == lanes && c.sendHeld() || n.next < lanes && c.startWaiting(now, &c.lanes[n.next]) {
			idle = 0
		}
	}
	// A reply shows what has been read too, but only after a commit, and some wait for the stream.
	if c.narrow() && (n.sent-max(n.marked, n.read) >= maxUnread/2 || n.line.unmarked >= maxOnLine/2) {
		n.marked, n.line.unmarked = n.sent, 0
		c.out.Send(c.leader, &protocol.Echo{Number: n.marked})
	}
}

func (c *Client) sendHeld() bool {
	for c.narrows.held.Len() > 0 {
		r, _ := c.narrows.held.Pop()
		if r.held { // Otherwise it has become pressing, and left.
			c.send(r)
			return true
		}
	}
	return false
}

// passed takes note that the replica has read so many requests.
func (n *narrows) passed(place uint64) {
	if place <= n.sent {
		n.read = max(n.read, place)
		n.line.keep(n.sent - n.read)
	}
}

// clear forgets a link, or a term, that has ended. The next leader is sent all that is pending.
func (n *narrows) clear() {
	for n.held.Len() > 0 {
		r, _ := n.held.Pop()
		r.held = false
	}
	n.passed(n.sent)
}

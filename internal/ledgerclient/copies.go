package ledgerclient

import (
	"slices"
	"time"

	"example.com/relay/protocol"
)

// copyAfter is how long a pressing claim may go unanswered before we copy it to the followers.
// It may be behind our other requests, in a link that the leader reads only in its turn among everybody's.
const copyAfter = 250 * time.Millisecond

// A copier has the claims that may yet need copying, in the order sent.
type copier struct {
	claims []uncopied
	next   protocol.Instant // When they are next looked through.
}

type uncopied struct {
	tag uint64
	due protocol.Instant
}

func (c *Client) copyClaims(now protocol.Instant) {
	k := &c.copier
	for len(k.claims) > 0 && c.pending[k.claims[0].tag] == nil {
		k.claims = k.claims[1:]
	}
	if len(k.claims) == 0 {
		return
	}
	if wait := k.next.Sub(now); wait <= 0 || wait > copyAfter {
		k.next = now.Add(copyAfter)
		k.claims = slices.DeleteFunc(k.claims, func(u uncopied) bool { return c.pending[u.tag] == nil || u.due <= now && c.sendCopies(u.tag) })
	}
	c.out.WakeAt(k.next)
}

// sendCopies takes a claim past our other requests, by the followers or in the narrows.
// It reports false if the claim may not overtake yet, or if there is no leader, since the next one is sent claims first.
func (c *Client) sendCopies(tag uint64) bool {
	if !c.mayOvertake(c.pending[tag]) {
		return false
	}
	c.press(c.pending[tag])
	for _, replica := range c.Ledger.Replicas {
		if c.leader != "" && replica != c.leader {
			c.out.Send(replica, &protocol.Request{Body: c.pending[tag].Body})
		}
	}
	return c.leader != ""
}

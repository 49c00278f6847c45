package link

import (
	"time"

	"example.com/relay/protocol"
)

// Serving peers in turn keeps a flood from delaying the others, but would still let it take all the time
// that they leave, from the node and from whatever shares its machine. So no peer is read faster than this.
const (
	threadRate = 8 << 20 // Bytes a second for each of the node's threads. A wallet needs that for some 5,000 payments.
	peerBurst  = 2 * MaxMessage
	// These are added to the bytes: for answering even the smallest message, for holding
	// even an empty item of a list, and for ending a link that the peer will only dial again.
	messageCost   = 256
	itemCost      = 32
	malformedCost = MaxMessage
)

// peerRate is in bytes a second. On a crowded machine, where a node has one thread or two, it is the same for all.
// Any other node allows what eight threads would, so that a busy sender can count on that.
func peerRate(threads int) int {
	if threads <= 2 {
		return 2 * threadRate
	}
	return threadRate * max(threads, 8)
}

// charge returns how long the peer will take to pay for all that it has sent, over any connection.
func (c *conn) charge(cost int) time.Duration { return c.chargeAt(time.Now(), cost) }

func (c *conn) chargeAt(now time.Time, cost int) time.Duration {
	if !c.paced {
		return 0
	}
	c.mesh.rateMu.Lock()
	defer c.mesh.rateMu.Unlock()
	return c.mesh.rate.Charge(protocol.InstantOf(now), c.peer, cost)
}

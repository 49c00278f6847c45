package link

import (
	"time"

	"example.com/relay/internal/protocol"
)

// Serving peers in turn keeps a flood from delaying the others, but would still let it take all the time
// that they leave, from the node and from whatever shares its machine. So no peer is read faster than this.
// A wallet would reach it at some 10,000 payments a second, which is more than one can send.
const (
	peerRate  = 16 << 20 // Bytes a second.
	peerBurst = 2 * MaxMessage
	// messageCost is added to each message's bytes, for the work of answering even the smallest.
	messageCost = 256
)

// pace charges a peer, over all its connections, and waits until it has paid.
func (c *conn) pace(cost int) error {
	if !c.paced {
		return nil
	}
	c.mesh.rateMu.Lock()
	debt := c.mesh.rate.Charge(protocol.InstantOf(time.Now()), c.peer, cost)
	c.mesh.rateMu.Unlock()
	if debt == 0 {
		return nil
	}
	select {
	case <-time.After(debt):
	case <-c.ctx.Done():
	}
	return c.ctx.Err()
}

package ledgerclient

import (
	"time"

	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

// earlyShare is the part of a beat by which what was held for it leaves early, so as to be in time.
const earlyShare = 6

// Beat is the time between the ledger's entries, or zero if it makes them at once or has not said. It tells only its wallet.
func (c *Client) Beat() time.Duration { return protocol.BeatWithin(c.beat.Every) }

// mayWait is how long a request may wait for company here, since it would wait as long at the ledger.
func (c *Client) mayWait(body wire.Value) time.Duration {
	switch body.(type) {
	case *protocol.Prepare, *protocol.Receive, *protocol.Write:
		return max(c.beat.Next(c.now).Sub(c.now)-c.Beat()/earlyShare, 0)
	}
	return 0
}

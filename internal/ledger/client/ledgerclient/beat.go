package ledgerclient

import (
	"time"

	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

// earlyShare is the part of a beat by which what was held for it leaves early, so as to be in time.
const earlyShare = 6

// Beat is the time between the ledger's entries, or zero if it makes them at once or has not said. It tells only its wallet.
func (c *Client) Beat() time.Duration { return c.beat.OfEntries(c.Ledger.Bounds()).Every }

// AnswerBeat is the time for which notaries want answers gathered, as the ledger has passed that on.
func (c *Client) AnswerBeat() time.Duration { return protocol.BeatWithin(c.beat.Every) }

// Departures are when what is held for the ledger's entries leaves.
type Departures protocol.Beat

// Departures returns the present ones.
func (c *Client) Departures() Departures { return Departures(c.beat.OfEntries(c.Ledger.Bounds())) }

// Wait is the time to the next. It is zero from then until the entry is made.
func (d Departures) Wait(now protocol.Instant) time.Duration {
	return max(protocol.Beat(d).Next(now).Sub(now)-d.Every/earlyShare, 0)
}

// mayWait is how long a request may wait for company here, since it would wait as long at the ledger. That makes an entry for one that is overdue.
func (c *Client) mayWait(body wire.Value) time.Duration {
	switch m := body.(type) {
	case *protocol.Prepare:
		if c.beat.Every > 0 && c.hurry.Due(c.now, m.Terms.Deadline) == protocol.Never {
			return c.Departures().Wait(c.now)
		}
	case *protocol.Receive, *protocol.Write:
		return c.Departures().Wait(c.now)
	}
	return 0
}

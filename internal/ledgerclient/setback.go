package ledgerclient

import (
	"time"

	"example.com/relay/protocol"
)

const (
	// maxStride is far more changes than one stretch of a stream passes over. A ledger that may have lost some skips further.
	maxStride = 1 << 24
	// setbackEvery keeps a ledger that lies from having its watcher start afresh at every message.
	setbackEvery = 10 * time.Second
)

type setback struct {
	due  bool
	told protocol.Instant
}

func (c *Client) noteSetback(cursor uint64) {
	after := c.watch.After
	if after != protocol.Present && (cursor < after || cursor-after > maxStride) {
		c.setback.due = true
	}
}

// TakeSetback reports, once, that the stream has gone back or skipped, as when its ledger is restored from a backup.
// Escrows that it showed as settled may then be held again, and others may be gone, and no change will say so.
func (c *Client) TakeSetback() bool {
	s := &c.setback
	if !s.due || s.told != 0 && c.now.Sub(s.told).Abs() < setbackEvery {
		return false
	}
	*s = setback{told: c.now}
	return true
}

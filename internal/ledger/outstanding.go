package ledger

import (
	"errors"
	"iter"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/relay/internal/config"
	"example.com/relay/internal/ledger/native/store"
	"example.com/relay/protocol"
)

const (
	// longestGap is how much later than its payout a connector's incoming hop may expire, on a route that the default lock allows.
	longestGap = config.DefaultMaxLock / (config.MaxRoute - 1)
	// longestHold is how long before its expiry a hop can have executed: a deadline an hour ahead, and the longest lock beyond it.
	longestHold = time.Hour + config.LongestLock
)

// Outstanding is what one ledger can see of the universal payments that may still be under way.
type Outstanding struct {
	Held int // Escrows that have yet to expire.
	// Executed counts connectors' escrows that have. Only another ledger knows whether the hop before has been claimed,
	// and the connector needs this one's signature until that expires.
	Executed int
	Until    protocol.Instant // When the last of them ends by itself. Zero if there are none.
}

// OutstandingIn opens a copy of a data folder as a restore would. Like that, it writes to the copy.
func OutstandingIn(c *config.Node, fs vfs.FS, folder string, now protocol.Instant) (o Outstanding, err error) {
	if err := checkSettings(c); err != nil {
		return o, err
	}
	b, err := openBackup(c, fs, folder)
	if err != nil {
		return o, err
	}
	for e := range b.book.Held(0) {
		if e.Terms.Mode == protocol.Universal && e.Expiry > now {
			o.Held, o.Until = o.Held+1, max(o.Until, e.Expiry)
		}
	}
	executed := func(e *protocol.Escrow) {
		if until := e.Expiry.Add(longestGap); until > now {
			o.Executed, o.Until = o.Executed+1, max(o.Until, until)
		}
	}
	for _, member := range c.Network.All() {
		if member.Role == config.Connector {
			b.walkBack(func(before uint64) iter.Seq[*store.Record] { return b.store.Executions(member.Name, before) }, now.Add(-longestHold), executed)
		}
	}
	// A first hop that has executed is at no risk. But its ledger should refuse with the others of a busy route, so that all can go back.
	b.walkBack(func(before uint64) iter.Seq[*store.Record] { return b.store.History("", before, true) }, now.Add(-config.DefaultMaxLock), func(e *protocol.Escrow) {
		if e.Terms.Mode == protocol.Universal && e.State == protocol.Executed && c.Network.Is(e.Payee, config.Connector) && !c.Network.Is(e.Payer, config.Connector) {
			executed(e)
		}
	})
	return o, errors.Join(b.store.Err(), b.Close())
}

// walkBack visits some settled escrows, the latest first, as far as the replica's own store has them.
func (b *backup) walkBack(records func(before uint64) iter.Seq[*store.Record], since protocol.Instant, visit func(*protocol.Escrow)) {
	for before, more := protocol.Present, true; more; {
		more = false
		for r := range records(before) {
			if r.Pause {
				before, more = r.Cursor, r.Cursor-1 > b.store.From()
				break
			}
			if r.SettledAt < since {
				return
			}
			visit(&r.Escrow)
		}
	}
}

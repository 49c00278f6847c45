package notary

import (
	"example.com/relay/internal/config"
	"example.com/relay/internal/node"
	"example.com/relay/internal/notary/closings"
	"example.com/relay/internal/notary/committee/deliver"
	"example.com/relay/internal/notary/committee/observe"
	"example.com/relay/internal/notary/store"
	"example.com/relay/internal/storage/space"
	"example.com/relay/protocol"
)

// A host is what a notary lends its seats: its clocks, its disk, its outbox and its limits. It knows of no
// seat, so a seat can reach neither another, nor the founding and seating that are the notary's own.
type host struct {
	name     string
	config   *config.Node
	network  *config.Directory
	draining bool
	disk     store.Store
	openLog  OpenLog
	nonce    protocol.Hash
	out      node.Outbox
	keeper   *closings.Keeper // Nil for a core with no folder, which closes nothing.
	// keepCharter, if set, puts a charter where it outlasts the store. It is called from jobs.
	keepCharter func(*protocol.Charter) error
	// stopped, unless nil, is closed when the node is to stop. It is for jobs.
	stopped <-chan struct{}

	// now is the wall clock, and is only for deadlines and charters. Every wait
	// is measured on clock, which follows it but never goes back.
	now, clock protocol.Instant

	// Seats share these.
	ledgers deliver.Ledgers
	credit  observe.Credit
	unread  observe.Unread
	rounds  observe.Rounds
	ration  observe.Ration
	limits  limits

	// Seats only read these.
	roll        rollCall
	lost        map[string]bool  // The notaries whose links have ended, and that have shown no charters since.
	behindUntil protocol.Instant // Zero unless it is behind.
	inUse       bool             // Some committee of the notary's was, at the last chores.
	gauge       space.Gauge

	charterNews bool // A seat has something to tell those who watch the charters.

	// What must wait for the sync under way, and for the one after it.
	syncing, unsynced []func()
}

func (h *host) advance(now protocol.Instant) {
	if h.now != 0 && now > h.now {
		h.clock += now - h.now
	}
	h.now = now
}

func (h *host) time() observe.Time { return observe.Time{Wall: h.now, Steady: h.clock} }

// due reports whether clock has reached t, and if not asks for a round then.
func (h *host) due(t protocol.Instant) bool {
	if t > h.clock {
		h.wakeAt(t)
	}
	return t <= h.clock
}

func (h *host) wakeAt(t protocol.Instant) {
	if t != 0 {
		h.out.WakeAt(h.now + t - h.clock)
	}
}

// afterSync runs then once all that has been written is durable.
func (h *host) afterSync(then func()) { h.unsynced = append(h.unsynced, then) }

package market

import (
	"cmp"
	"log/slog"
	"time"

	"example.com/relay/internal/config"
	"example.com/relay/internal/migrate/oldlistings"
	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

// A changed listing is written so long after the last write at the latest. Prices and delays change all
// the time and can wait. A new key cannot, since other wallets take no hearsay under the old one.
const (
	keepRoutes = time.Second
	keepRest   = time.Minute
	// One write has every listing, which in a large network is megabytes. So the rest also wait for a lull in the payments, for up to awaitLull.
	longLull, awaitLull = 5 * time.Second, 10 * time.Minute
)

// The keeper has connectors' listings outlast a restart. While one is down, only its listing says that a route
// could be atomic. If every wallet forgot that, as in a power cut, the outage would make auto payments universal.
type keeper struct {
	write   func([]byte) error // Nil if nothing is kept.
	gap     time.Duration      // From the last write to the next. Zero if nothing has changed.
	writing bool
	wrote   protocol.Instant
	since   protocol.Instant // When the oldest change that is unwritten was found to be.
	size    int              // Of the last write.
}

type keptListings struct {
	All    []protocol.Hearsay
	Limits []keptLimits
}

func (k *keptListings) Code(c *wire.Coder) { c.Fields(wire.List(&k.All), wire.List(&k.Limits)) }

type keptLimits struct {
	Lister string
	heardLimits
}

func (k *keptLimits) Code(c *wire.Coder) { c.Fields(&k.Lister, &k.Limits, &k.At) }

func init() { wire.Stored[keptListings]("wallet listings", 2) }

// ListingsKept is the input that follows a write of the listings.
type ListingsKept struct {
	failed bool
	size   int
}

// RecallListings takes what an earlier run saved, as hearsay, and has write called in a job with each change from now on.
func (m *Market) RecallListings(saved []byte, write func([]byte) error) {
	var kept keptListings
	unsaved := m.keeper.gap
	if err := wire.Decode(oldlistings.Upgrade(saved), &kept); err != nil && len(saved) > 0 {
		slog.Warn("carrying on without connectors' saved listings", "cause", err)
		kept = keptListings{}
	}
	for i := range kept.All {
		if p := m.peers[kept.All[i].Lister]; p != nil && p.Role == config.Connector && p.listing == nil {
			// Its key was current when we took it. Had we stayed up, we would keep it whatever has become of that key.
			m.adoptUnder(p, &kept.All[i].Listing, "", func(protocol.Key) bool { return true })
		}
	}
	for i := range kept.Limits {
		if p := m.peers[kept.Limits[i].Lister]; p != nil && p.listing != nil && !p.firstHand {
			p.limits = &kept.Limits[i].heardLimits
		}
	}
	m.keeper = keeper{write: write, gap: unsaved}
	m.deferRecalled()
}

// relisted notes that a listing is about to replace a peer's last, and whether it has other routes or another key.
func (k *keeper) relisted(p *Peer, pressing bool) {
	switch {
	case p.Role != config.Connector:
	case pressing:
		k.gap = keepRoutes
	case k.gap == 0:
		k.gap = keepRest
	}
}

// Kept takes the outcome of a write.
func (m *Market) Kept(outcome ListingsKept) {
	m.keeper.writing, m.keeper.size = false, outcome.size
	if outcome.failed && m.keeper.gap == 0 {
		m.keeper.gap = keepRest
	}
}

func (m *Market) keepListings() {
	k := &m.keeper
	if k.write == nil || k.gap == 0 || k.writing {
		return
	}
	if k.since = cmp.Or(k.since, m.now); m.now.Sub(k.wrote).Abs() < k.gap {
		m.out.WakeAt(k.wrote.Add(k.gap))
		return
	}
	// The first payment of a load may itself be what has woken a connector, and then none has passed yet.
	if last := max(k.since, m.ahead.busy); k.gap == keepRest && m.now.Sub(last).Abs() < longLull && m.now.Sub(k.since).Abs() < awaitLull {
		m.out.WakeAt(last.Add(longLull))
		return
	}
	k.gap, k.writing, k.wrote, k.since = 0, true, m.now, 0
	kept, write, size := &keptListings{All: make([]protocol.Hearsay, 0, len(m.listers))}, k.write, k.size
	for _, p := range m.listers {
		if p.Role == config.Connector && p.listing != nil {
			kept.All = append(kept.All, protocol.Hearsay{Lister: p.Name, Listing: *p.listing})
		}
		if p.limits != nil {
			kept.Limits = append(kept.Limits, keptLimits{p.Name, *p.limits})
		}
	}
	m.out.Do(func() (any, error) {
		data := wire.Append(make([]byte, 0, size+size/8), kept)
		err := write(data)
		if err != nil {
			slog.Warn("could not save connectors' listings", "error", err)
		}
		return ListingsKept{err != nil, len(data)}, nil
	})
}

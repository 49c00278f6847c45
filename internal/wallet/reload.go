package wallet

import (
	"maps"
	"slices"
	"time"

	"example.com/relay/internal/config"
	"example.com/relay/internal/wallet/route"
	"example.com/relay/protocol"
)

// trustGrace is how long after a change of trust we still take an escrow under
// the old one: we may have agreed to it a moment before.
const trustGrace = 5 * time.Second

// reload adopts a new directory and trust. Payments under way keep the route
// and the committee that they have.
func (w *Wallet) reload(c *config.Node) {
	w.config = c
	w.ledgers.SetDirectory(c.Network)
	trust, old := c.Trust.Keys(), w.listing.Trust
	changed := !trust.Equal(old)
	if changed {
		w.formerTrust, w.formerUntil = old, w.now.Add(trustGrace)
		w.listing = &protocol.Listing{Issued: w.now, Trust: trust}
		w.listing.Signature = c.Key.Sign(w.listing.Statement())
	}
	known := w.market.peers
	w.survey()
	for _, p := range w.market.listers {
		if p.listing != nil {
			p.club = route.ClubOf(p.listing.Trust, trust.Notaries)
		}
	}
	for _, name := range slices.Sorted(maps.Keys(known)) {
		switch p := known[name]; {
		case w.market.peers[name] == nil:
			p.linked = false
			w.unanswered(p)
		case changed && p.Role == config.Wallet:
			w.out.Send(name, w.listing)
		case changed && p.Role == config.Notary:
			w.watch(p) // For the charters that we would not keep before.
		}
	}
	w.out.Notify(c.Network)
}

// Quiesce stops taking customers' calls, and reports whether every payment under way has ended.
func (w *Wallet) Quiesce() bool {
	w.stopping = true
	return len(w.payments) == 0 && w.chores.Len() == 0 && w.home.Pending() == 0 && !slices.ContainsFunc(slices.Collect(maps.Values(w.offers)), (*offer).answering)
}

func (o *offer) answering() bool { return o.escrow != nil && o.answer != nil }

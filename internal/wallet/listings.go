package wallet

import (
	"slices"
	"time"

	"example.com/relay/internal/config"
	"example.com/relay/internal/flow"
	"example.com/relay/internal/wallet/route"
	"example.com/relay/protocol"
)

// A new listing costs a signature check and a new graph, so a peer may have only so many read.
const (
	listingRate  = 10
	listingBurst = 32
)

// listings are those that have come too fast. Only a peer's latest waits, and it is never
// dropped. The latest is the last to come on its link, whatever its clock says.
type listings struct {
	limit   flow.Limit // By their lister.
	hearsay flow.Limit // By the wallet that passes them on.
	waiting []*peer
}

func newListings() listings {
	return listings{
		limit: flow.Limit{PerSecond: listingRate, Burst: listingBurst}, hearsay: flow.Limit{PerSecond: listingRate, Burst: maxInquiry},
	}
}

func wellFormed(l *protocol.Listing) bool {
	return len(l.Pairs) <= protocol.MaxPairs && len(l.Trust.Notaries) <= protocol.MaxNotaries
}

func (w *Wallet) listed(p *peer, l *protocol.Listing) {
	if p.Role == config.Notary || !wellFormed(l) {
		return
	}
	w.market.setLinked(p, true)
	waiting := p.unread != nil
	p.unread = l
	if !waiting && !w.readListing(p) {
		w.market.listings.waiting = append(w.market.listings.waiting, p)
	}
}

// readListings reads those whose turn has come.
func (w *Wallet) readListings() {
	all := &w.market.listings
	all.waiting = slices.DeleteFunc(all.waiting, w.readListing)
	for _, p := range all.waiting {
		w.out.WakeAt(w.now.Add(all.limit.Wait(w.now, p.Name, 1) + time.Millisecond))
	}
}

// readListing reads a peer's latest listing, and reports false if that must wait.
func (w *Wallet) readListing(p *peer) bool {
	l := p.unread
	repeated := p.listing != nil && p.listing.Signature == l.Signature // We asked again.
	if !repeated && !w.market.listings.limit.Allow(w.now, p.Name, 1) {
		return false
	}
	p.unread = nil
	if repeated || w.adopt(p, l) {
		p.firstHand = true
		clear(p.shown) // It may have dropped a charter that it now trusts.
	}
	return true
}

// adopt takes a listing if its lister signed it.
func (w *Wallet) adopt(p *peer, l *protocol.Listing) bool {
	if !p.Key.Signed(l.Statement(), l.Signature) {
		return false
	}
	p.listing, p.club, w.market.graph = l, route.ClubOf(l.Trust, w.listing.Trust.Notaries), nil
	return true
}

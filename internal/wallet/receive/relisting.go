package receive

import "slices"

// A restarted wallet serves before it has read the escrows that pay it, since anyone can park those by the hundred
// thousand. An offer that it showed in its last life is listed again only when it has read the escrow, its record and
// its receiver's choice, and has verified the consents that it left with the ledger. Until then the list is not whole.

// relisting has what was held when we started, and may yet be listed.
type relisting struct {
	offers  []*offer
	reading int // Escrows that may become offers: see recollect.
}

// Relisted reports whether Offers has every open offer that an earlier process showed.
func (r *Receiver) Relisted() bool {
	return r.seenAll && r.relisting.reading == 0 && len(r.relisting.offers) == 0
}

// checkOlderConsents takes up the offers whose consents had to wait for SeenAll.
func (r *Receiver) checkOlderConsents() {
	for _, o := range r.relisting.offers {
		if o.gathering != nil && r.waits(o) {
			r.checkConsents(o)
		}
	}
}

// pruneRelisting must come after a round's offers have been shown.
func (r *Receiver) pruneRelisting() {
	if !r.seenAll { // An escrow may yet be shown again, with consents that a deposed leader lacked.
		return
	}
	if i := slices.IndexFunc(r.relisting.offers, r.returning); i >= 0 {
		r.relisting.offers = r.relisting.offers[i:]
	} else {
		r.relisting.offers = nil
	}
}

// returning reports whether an offer is on its way back to the list. Only we and our ledger can hold that up:
// one whose consents the ledger lacks was never shown.
func (r *Receiver) returning(o *offer) bool {
	switch {
	case !r.waits(o) || o.withdrawn:
		return false
	case o.gathering != nil:
		return o.kept && !o.gathering.forged
	}
	return !o.choiceRead || o.record == nil
}

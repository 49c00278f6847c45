package receive

import (
	"slices"

	"example.com/relay/protocol"
)

// A restarted wallet serves before it has read the escrows that pay it, since anyone can park those by the hundred
// thousand. An offer that it showed in its last life is listed again only when it has read the escrow, its record and
// its receiver's choice, and has verified the consents that it left with the ledger. Until then the list is not whole.

// start is how far a receiver has caught up with its ledger.
type start struct {
	fenced    bool   // See Fenced.
	rebuilt   bool   // The stream has been live,
	seenAll   bool   // and has shown every escrow that was held when we started.
	inherited uint64 // Once seenAll: no earlier process can have seen an escrow beyond this cursor.
	recalling int    // Counts the escrows that came before the stream was live, and wait for their records.
	relisting relisting

	unread   map[protocol.PaymentID][]*unread
	reloaded bool // In this round, so some unread letters may now open.
}

// Fenced says that the stream begins after our term did. So it shows each escrow with any bar that an earlier process put on it.
func (r *Receiver) Fenced() { r.fenced = true }

// CaughtUp says that Changed now has new escrows as they come. Older ones may follow.
func (r *Receiver) CaughtUp() {
	if !r.rebuilt {
		r.rebuilt, r.choosing.from = true, r.next()
	}
}

// SeenAll says that Changed has had every escrow that was held when we started.
func (r *Receiver) SeenAll() {
	if !r.seenAll {
		r.seenAll, r.inherited = true, r.home.Cursor()
		r.checkOlderConsents(r.relisting.offers)
	}
}

// mayBeInherited reports whether an earlier process can have seen an escrow. None has, on a new ledger.
func (r *Receiver) mayBeInherited(e *protocol.Escrow) bool {
	return !r.seenAll || r.inherited != 0 && e.Cursor <= r.inherited
}

// Recalled reports whether no escrow that came before CaughtUp still waits for its record.
func (r *Receiver) Recalled() bool { return r.recalling == 0 }

func (r *Receiver) releaseStart(o *offer) {
	if o.holdsStart {
		o.holdsStart = false
		r.recalling--
	}
}

// relisting has what was held when we started, and may yet be listed.
type relisting struct {
	offers  []*offer
	reading int // Escrows that may become offers: see recollect.
	payees  map[string]*payeesPart
}

// A payeesPart is the same for one account, whose list must not wait for dust to others.
type payeesPart struct {
	offers  []*offer
	reading int
	seen    bool // The stream has shown all its older escrows.
	asking  bool // Whether it has.
}

func (l *relisting) of(account string) *payeesPart {
	if l.payees == nil {
		l.payees = map[string]*payeesPart{}
	}
	if l.payees[account] == nil {
		l.payees[account] = new(payeesPart)
	}
	return l.payees[account]
}

// seenAllTo is seenAll for the escrows that pay one account.
func (r *Receiver) seenAllTo(account string) bool {
	p := r.relisting.payees[account]
	return r.seenAll || p != nil && p.seen
}

// awaitOffer has the lists wait for an offer, if an earlier process may have shown it.
func (r *Receiver) awaitOffer(o *offer) {
	if o.holdsStart = !r.rebuilt; o.holdsStart {
		r.recalling++
	}
	if r.mayBeInherited(&o.escrow) {
		r.file(o)
	}
	l, payee := &r.relisting, o.escrow.Payee
	if !r.seenAll || l.reading > 0 && r.mayBeInherited(&o.escrow) {
		l.offers = append(l.offers, o)
		if p := l.of(payee); !r.seenAllTo(payee) || p.reading > 0 {
			p.offers = append(p.offers, o)
		}
	}
}

// RelistedFor is Relisted for the offers to one address. It asks the ledger what it must, so call it until it is true.
func (r *Receiver) RelistedFor(address string) bool {
	account, refusal := r.home.Account(address)
	if r.Relisted() || refusal != nil {
		return r.Relisted()
	}
	p := r.relisting.of(account)
	if !r.seenAllTo(account) {
		r.askIfShown(account, p)
		return false
	}
	p.offers = r.fromFirstReturning(p.offers)
	return p.reading == 0 && len(p.offers) == 0
}

func (r *Receiver) askIfShown(account string, p *payeesPart) {
	if p.asking {
		return
	}
	p.asking = true
	r.home.Do(r.now, &protocol.GetBalance{Account: account, Stale: true}, func(reply *protocol.Reply) {
		p.asking = false
		if b, ok := reply.Body.(*protocol.Balance); ok && r.home.Shown(b) {
			p.seen = true
			r.checkOlderConsents(p.offers)
		}
	})
}

// Relisted reports whether Offers has every open offer that an earlier process showed.
func (r *Receiver) Relisted() bool {
	return r.seenAll && r.relisting.reading == 0 && len(r.relisting.offers) == 0
}

// checkOlderConsents takes up the offers whose consents had to wait for SeenAll.
func (r *Receiver) checkOlderConsents(offers []*offer) {
	for _, o := range offers {
		r.checkConsents(o)
	}
}

// pruneRelisting must come after a round's offers have been shown.
func (r *Receiver) pruneRelisting() {
	if !r.seenAll { // An escrow may yet be shown again, with consents that a deposed leader lacked.
		return
	}
	r.relisting.offers = r.fromFirstReturning(r.relisting.offers)
	if r.Relisted() {
		r.relisting.payees = nil
	}
}

func (r *Receiver) fromFirstReturning(offers []*offer) []*offer {
	if i := slices.IndexFunc(offers, r.returning); i >= 0 {
		return offers[i:]
	}
	return nil
}

// returning reports whether an offer is on its way back to the list. Only we, our ledger and our bank's core can hold that up:
// one whose consents the ledger lacks was never shown.
func (r *Receiver) returning(o *offer) bool {
	return o.in(incomplete) && o.kept || o.stage == complete || o.in(answerable) && !o.recorded
}

package market

import (
	"time"

	"example.com/relay/internal/wallet/market/route"
	"example.com/relay/protocol"
)

// A Locking is a way to lock a route's hops.
type Locking int

const (
	HopByHop    Locking = iota // Each connector waits for its incoming escrow.
	SenderFirst                // The sender's hop, and then the rest at once.
	AtOnce                     // Every hop at once.
)

// Worthwhile is the least saving that pays for consents, or for another committee. So a network in one machine room has neither.
const Worthwhile = 20 * time.Millisecond

// A Delay is how long a plan should take from its first command, by distance and commits alone.
type Delay struct {
	Escrow []time.Duration           // Until each hop's escrow has committed, hop by hop.
	Locked [AtOnce + 1]time.Duration // Until the receiver's wallet can make the offer.
	// From then until the sender's wallet has the receipt, and until every hop has settled too.
	Receipt, Settled time.Duration

	load time.Duration // What that has lately added. Consents add to it, so they must then save more.
}

// Total is the time for the whole payment.
func (d *Delay) Total(how Locking) time.Duration { return d.Locked[how] + d.Settled }

// Quickest returns the way to lock, of those up to the one allowed.
func (d *Delay) Quickest(allowed Locking) Locking {
	if d.Locked[allowed]+Worthwhile+d.load/4 > d.Locked[HopByHop] {
		return HopByHop
	}
	return allowed
}

// estimate adds up the delays on a plan's critical path. An atomic plan's verdict is left to seat.
func (m *Market) estimate(p *Plan, mode protocol.Mode) {
	home, d := p.sites[0], &p.Delay
	d.load = m.timings.load
	d.Escrow = append(d.Escrow, home.toWallet+home.commit)
	for i, e := range p.Edges {
		d.Escrow = append(d.Escrow, d.Escrow[i]+m.drawn(e).crossing)
	}
	locked := d.Escrow[len(p.Edges)] + p.last().toWallet
	d.Locked = [...]time.Duration{locked, locked, locked}
	if mode == protocol.Universal {
		d.Receipt, d.Settled = locked, locked // The claims come back the way that the escrows went.
	} else if locked >= Worthwhile {
		d.Locked[SenderFirst], d.Locked[AtOnce] = m.inParallel(p, 1, d.Escrow[0]+home.toWallet), m.inParallel(p, 0, 0)
	}
}

// inParallel is the time to lock if the connectors from the first given on are sent a Lock at some moment.
// Each acts on that or on its incoming escrow, whichever comes first, and consents when it has seen the escrow.
func (m *Market) inParallel(p *Plan, first int, sent time.Duration) (locked time.Duration) {
	escrow := p.Delay.Escrow[0]
	for i, e := range p.Edges {
		name, in, out := e.Connector.Name, p.sites[i], p.sites[i+1]
		acts := escrow + in.ledger.to(name)
		if i >= first {
			locked = max(locked, acts+m.between(p.last(), name, &e.Pair))
			acts = min(acts, sent+m.between(p.sites[0], name, &e.Pair))
		}
		escrow = acts + out.ledger.to(name) + out.commit
	}
	return max(locked, escrow+p.last().toWallet)
}

func (p *Plan) last() *site { return p.sites[len(p.sites)-1] }

// vote is the time from the receiver's answer until every hop could settle, if it waited for one notary alone.
func (p *Plan) vote(notary int) (d time.Duration) {
	for _, s := range p.sites {
		d = max(d, s.ledger.notaries[notary]+s.commit)
	}
	return p.last().wallet.notaries[notary] + d
}

// score is what a plan is worth to the sender: its cost, and the price that its urgency puts on the wait.
func (p *Plan) score(urgency int) float64 {
	return route.Score(p.Cost(), p.Delay.Total(p.Delay.Quickest(AtOnce))+p.charge, urgency)
}

// Beats reports whether a plan is worth more to an order's sender than another that would start later.
func (p *Plan) Beats(other *Plan, later time.Duration, o *Order) bool {
	delayed := *other
	delayed.charge += later
	return p.score(o.Urgency) < delayed.score(o.Urgency)
}

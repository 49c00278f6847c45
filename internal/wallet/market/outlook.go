package market

import (
	"slices"
	"time"

	"example.com/relay/internal/config"
	"example.com/relay/protocol"
)

// An outlook is what we know of whether a peer would agree to a payment that it was not asked about.
// A no that comes after money was locked costs a bar, a verdict and a refund, so we want to be fairly sure.
type outlook struct {
	accounts   []*account      // A connector's. It has few.
	pledge     protocol.Pledge // The one that came with the listing that we have read,
	nextPledge protocol.Pledge // and the latest.
	tags       []protocol.TaggedPrice
	limits     *heardLimits     // Those of its listing, unless that is hearsay,
	nextLimits *heardLimits     // and those whose listing is yet to come.
	doubted    protocol.Instant // Until then we ask it first,
	firmly     protocol.Instant // and until then however often it says yes.
	lagged     protocol.Instant // A wallet is asked until then, or until it next says yes.
	noStanding bool             // A wallet has said that none of its accounts accepts automatically.
	lateNos    int              // In a row, each soon after we had stopped asking.
	goodwill   int              // Payments that it has carried, and that have yet to excuse a refusal.
	rests      []rest
	withheld   map[string]penalty // It is not asked to lock early for payments to these ledgers.
}

// An account is a connector's on one ledger of the directory.
type account struct {
	protocol.Room
	told    bool            // It has sent that Room on this link.
	heeded  room            // What its latest answer said.
	peak    room            // The most that it has lately had before that.
	spent   protocol.Amount // In our attempts that are under way. It counts against the lines in Room.
	carried Carriage        // The latest.
}

// account returns nil if we know nothing of it.
func (o *outlook) account(ledger string) *account {
	for _, a := range o.accounts {
		if a.Ledger == ledger {
			return a
		}
	}
	return nil
}

func (o *outlook) open(ledger string) *account {
	a := o.account(ledger)
	if a == nil {
		a = &account{Room: protocol.Room{Ledger: ledger}}
		o.accounts = append(o.accounts, a)
	}
	return a
}

// forgetRooms follows the end of a link. The limits stay, since the listing does.
func (o *outlook) forgetRooms() {
	o.noStanding = false
	for _, a := range o.accounts {
		a.told = false
	}
}

const (
	doubtTime = 10 * time.Second
	// Each yes takes assurance off that, down to leastDoubt. A busy network would otherwise ask about every payment, just when it has a backlog.
	assurance  = 100 * time.Millisecond
	leastDoubt = time.Second
	// Lines overlap, so an honest connector now and then refuses what fitted ours. It may, once in so many payments, and so many times at once.
	paymentsForOverrun, mostOverruns = 32, 32
	// witnesses is how many destinations must lack a connector's consents at once, before none is asked of it.
	witnesses = 3
)

func (m *Market) roomed(p *Peer, msg *protocol.Room) {
	if p.Role != config.Connector || !p.watched || m.config.Network.Ledger(msg.Ledger) == nil {
		return
	}
	a := p.open(msg.Ledger)
	if a.told && (a.Room.Room >= a.peak.amount || m.now >= a.peak.until) {
		a.peak = room{a.Room.Room, m.now.Add(peakTime)}
	}
	a.Room, a.told = *msg, true
}

// pledged takes a renewal at once. Other prices wait for their listing to be read.
func (p *Peer) pledged(msg *protocol.Pledge) {
	overlong := func(f protocol.SealedPrice) bool {
		return max(len(f.Pair.From), len(f.Pair.To)) > protocol.MaxName || len(f.Seal) > protocol.TagSize
	}
	if p.Role == config.Connector && p.watched && len(msg.Prices) <= protocol.MaxPairs && !slices.ContainsFunc(msg.Prices, overlong) {
		p.nextPledge = *msg
		if p.listing != nil && !slices.ContainsFunc(msg.Prices, func(f protocol.SealedPrice) bool { return !slices.Contains(p.listing.Pairs, f.Pair) }) {
			p.pledge = *msg
		}
	}
}

// Pledged returns an edge's price as its connector has sealed it, if it has.
func Pledged(e *Edge) (protocol.SealedPrice, bool) {
	for _, price := range e.Connector.pledge.Prices {
		if price.Pair == e.Pair {
			return price, true
		}
	}
	return protocol.SealedPrice{}, false
}

// peakTime is how long we take a connector's money to be only in other payments, and so about to come free.
const peakTime = 30 * time.Second

// MayHold reports whether an edge's connector may have an amount to pay out. It tells its room rounded down to a power of two.
func MayHold(now protocol.Instant, e *Edge, amount protocol.Amount) bool {
	a := courseOf(e).out
	return !a.told || a.Paused || amount/2 < a.Room.Room || now < a.peak.until && amount/2 < a.peak.amount
}

// WithinLimits reports whether an edge may pay out an amount, by its pair's largest payment and by what its connector has said of its ceiling.
func WithinLimits(e *Edge, out protocol.Amount) bool {
	if a := courseOf(e).in; a.told && a.Excess != 0 {
		if in, _ := e.Pair.Price(out); in >= a.Excess {
			return false
		}
	}
	return out <= largest(e)
}

// HasRoom reports whether an edge can take a payment now, however its connector has rounded what it says. WithinLimits and MayHold give it the benefit of that doubt.
func HasRoom(e *Edge, out protocol.Amount) bool {
	in, _ := e.Pair.Price(out)
	from, to := courseOf(e).in, courseOf(e).out
	return (!from.told || from.Excess == 0 || in <= from.Excess/2) && (!to.told || to.fits(out, false))
}

// WithinCap is HasRoom for what a connector will risk in a mode.
func WithinCap(e *Edge, mode protocol.Mode, out protocol.Amount) bool {
	to := courseOf(e).out
	return mode != protocol.Universal || !to.told || to.Capped == 0 || out <= to.Capped/2
}

// SurelyFits reports whether a connector has told us of the room for a payment in a mode.
func SurelyFits(e *Edge, mode protocol.Mode, out protocol.Amount) bool {
	to := courseOf(e).out
	return to.told && HasRoom(e, out) && WithinCap(e, mode, out)
}

// A Spending is the part of our line at a connector that an attempt takes.
type Spending struct {
	account *account
	amount  protocol.Amount
}

// Spend begins those of a route, one for each connector. The plan may be nil, or that of other hops.
func (m *Market) Spend(plan *Plan, hops []protocol.Hop, into []Spending) {
	for i := range min(len(hops)-1, len(into)) {
		if c, _, a := m.carrier(plan, hops, i); c != nil {
			c.try(m.now)
			into[i] = Spending{a, min(hops[i+1].Amount, mostSpent-a.spent)}
			a.spent += into[i].amount
		}
	}
}

// carrier returns the connector that a hop pays and its two accounts, or nils if it or either ledger has left the directory.
func (m *Market) carrier(plan *Plan, hops []protocol.Hop, i int) (c *Peer, in, out *account) {
	pair := protocol.Pair{From: hops[i].Ledger, To: hops[i+1].Ledger}
	if plan != nil && i < len(plan.Edges) {
		if e := plan.Edges[i]; e.Connector.Name == hops[i].Payee && e.Pair.From == pair.From && e.Pair.To == pair.To {
			return e.Connector, courseOf(e).in, courseOf(e).out
		}
	}
	if c = m.peers[hops[i].Payee]; c == nil || !m.joins(&pair) {
		return nil, nil, nil
	}
	return c, c.open(pair.From), c.open(pair.To)
}

// mostSpent is beyond any line, and leaves room to add a payment.
const mostSpent = 2 * protocol.MaxAmount

// End follows the attempt's. It does nothing the second time.
func (s *Spending) End() {
	if s.account != nil {
		s.account.spent -= s.amount
		*s = Spending{}
	}
}

// Sure reports whether we can expect an edge's connector to pay out an amount without being asked first.
func Sure(now protocol.Instant, e *Edge, amount protocol.Amount, prompt bool) bool {
	a := courseOf(e).out
	return !e.Connector.Doubted(now) && a.told && a.fits(amount, prompt)
}

// Fits reports whether we could, if it were taken at its word.
func (o *outlook) Fits(ledger string, amount protocol.Amount, prompt bool) bool {
	a := o.account(ledger)
	return a != nil && a.told && a.fits(amount, prompt)
}

// Crowds reports whether an ordinary payment would take us near the end of our line at a connector. One that is large is worth a question.
func Crowds(e *Edge, amount protocol.Amount, prompt bool) bool {
	a := courseOf(e).out
	return a.told && a.small(amount) && amount+a.spent > a.line(amount, prompt)/3*2
}

func (a *account) small(amount protocol.Amount) bool { return amount <= a.Room.Room/protocol.Lightness }

func (a *account) fits(amount protocol.Amount, prompt bool) bool {
	return amount+a.spent <= a.line(amount, prompt)
}

// line is the one that bounds a payment.
func (a *account) line(amount protocol.Amount, prompt bool) protocol.Amount {
	line := a.Share
	if a.small(amount) {
		line = max(line, a.Small)
	}
	if prompt {
		line = max(line, a.Prompt)
	}
	return line
}

// Doubted reports whether the peer has lately refused us, or let us down.
func (o *outlook) Doubted(now protocol.Instant) bool { return now < o.doubted }

// Doubt has us ask the peer first for a while.
func (o *outlook) Doubt(now protocol.Instant) {
	o.doubted, o.firmly = max(o.doubted, now.Add(doubtTime)), max(o.firmly, now.Add(leastDoubt))
}

// MayLag is Doubt for a wallet that was late, or whose ledger was. That is the same for every payment, so one yes ends it.
func (o *outlook) MayLag(now protocol.Instant) { o.lagged = now.Add(doubtTime) }

// Agreed notes a yes.
func (o *outlook) Agreed(now protocol.Instant) {
	if o.lagged = 0; o.Doubted(now) {
		o.doubted = max(o.doubted.Add(-assurance), o.firmly)
	}
}

// DoubtAfterLateNo is Doubt for twice as long each time, if a connector turns payments away as soon as we stop asking it.
// No yes shortens that, unless this is the first, and its reason is one that passes.
func (o *outlook) DoubtAfterLateNo(now protocol.Instant, passing bool) {
	if o.Doubted(now) {
		return // This one was already on its way.
	}
	if now.Sub(o.doubted) > doubtTime {
		o.lateNos = 0
	}
	if o.Doubt(now); o.lateNos > 0 || !passing {
		o.doubted = now.Add(min(doubtTime<<o.lateNos, maxPenalty))
		o.firmly = o.doubted
	}
	o.lateNos = min(o.lateNos+1, 10)
}

// Overrun reports whether a refusal for want of room or of time is one of the few that put nobody in doubt, and counts it if so.
func (o *outlook) Overrun(why protocol.Refusal) bool {
	if why != protocol.OverLimit && why != protocol.NoLiquidity && why != protocol.LedgerSlow || o.goodwill < paymentsForOverrun {
		return false
	}
	o.goodwill -= paymentsForOverrun
	return true
}

// A Service is payments of one mode between two ledgers. A wallet's only one is the zero Service.
type Service struct {
	From, To string
	Mode     protocol.Mode
}

// A rest is a peer's word that it cannot give one just now.
type rest struct {
	Service
	said protocol.Instant
}

// respite is how long that spares it the same question from our other payments. A connector that has told us of a pause will tell us of its end.
const respite, pausedRespite = 250 * time.Millisecond, 2 * time.Second

func (o *outlook) over(now protocol.Instant, r rest) bool {
	since := now.Sub(r.said).Abs()
	return since >= pausedRespite || since >= respite && !o.Paused(r.From) && !o.Paused(r.To)
}

// Paused reports whether a connector has said that it offers nothing on a ledger for a while.
func (o *outlook) Paused(ledger string) bool {
	a := o.account(ledger)
	return a != nil && a.told && a.Paused
}

// Rest takes such a word.
func (o *outlook) Rest(now protocol.Instant, from Service) {
	o.rests = slices.DeleteFunc(o.rests, func(r rest) bool { return o.over(now, r) || r.Service == from })
	o.rests = append(o.rests, rest{from, now})
}

// Resting reports whether one is in force.
func (o *outlook) Resting(now protocol.Instant, from Service) bool {
	return slices.ContainsFunc(o.rests, func(r rest) bool { return r.Service == from && !o.over(now, r) })
}

// Consents reports whether a connector may be asked to lock early, which makes the payment wait for its consent.
// A receiver's wallet can make any connector seem to withhold, so it takes several destinations to speak for the rest.
func (o *outlook) Consents(now protocol.Instant, destination string) bool {
	struck := 0
	for _, p := range o.withheld {
		if now < p.until {
			struck++
		}
	}
	return struck < witnesses && now >= o.withheld[destination].until
}

// MayHaveWithheld notes that a payment which needed the connector's consent was never offered.
func (o *outlook) MayHaveWithheld(now protocol.Instant, destination string) {
	if o.withheld == nil {
		o.withheld = map[string]penalty{}
	}
	p := o.withheld[destination]
	p.strike(now)
	o.withheld[destination] = p
}

// WantsInvite reports whether a wallet must be asked before money is locked for its customers.
func (p *Peer) WantsInvite(now protocol.Instant) bool {
	return !p.linked || p.Doubted(now) || now < p.lagged
}

// MayHaveStanding reports whether a wallet can be asked at once if an account accepts automatically, and might say yes.
func (p *Peer) MayHaveStanding() bool { return p.linked && !p.noStanding }

// WantsConfirm reports whether a wallet, which may be nil, has asked to hear of each order first.
func (p *Peer) WantsConfirm() bool { return p != nil && p.listing != nil && p.listing.Invite }

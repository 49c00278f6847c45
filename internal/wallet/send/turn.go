package send

import (
	"slices"
	"time"

	"example.com/relay/internal/wallet/market"
	"example.com/relay/internal/wallet/quote"
	"example.com/relay/protocol"
)

// A payment that has no route left, only because connectors' money is in other payments, waits its turn at
// one of them. It holds nothing meanwhile: no money, no other connector's promise and no place in the admission
// window. Another connector may come free first, so it waits for a while and then looks at all of them again.
const (
	firstTurn   = 500 * time.Millisecond
	longestTurn = 4 * time.Second
	maxTurns    = 64 // Some four minutes. The ledger does not have the order until it has stopped waiting.
)

// A turn is what a payment knows of where it could wait.
type turn struct {
	waits     int
	at        fullHop
	until     protocol.Instant
	elsewhere bool         // It could have waited at another connector.
	granted   *market.Plan // Whose connector has said yes, until it is proposed to the others.
}

// A fullHop is a plan, and the hop whose payee gave it a passing refusal.
type fullHop struct {
	plan *market.Plan
	hop  int
}

func (f fullHop) edge() *market.Edge { return f.plan.Edges[f.hop] }

// noteRefusal takes a connector's refusal that no pause would mend. A turn may.
func (p *payment) noteRefusal(from *market.Peer, hop int, m *protocol.Answer) {
	o := obstacle{connector: from, nature: lasting, why: failure{m.Refusal, from.Name}, at: fullHop{p.plan, hop}}
	switch {
	case m.Refusal != protocol.OverLimit && m.Refusal != protocol.NoLiquidity:
	case m.Passing:
		o.nature = full
	case quote.Occurrences(p.obstacles.connectors(unfit), from) < quote.MisfitsOfOne:
		o.nature = unfit
	}
	p.obstacles = append(p.obstacles, o)
}

// worthWaiting reports whether an obstacle is a full connector, on a route that nobody has refused for good.
func (p *payment) worthWaiting(o obstacle) bool {
	return o.nature == full && !p.obstacles.on(o.at.plan, forGood)
}

// stranded reports whether a prompt payment has met full connectors only on routes that are of no use, and so must ask them again on
// others. Each time there is one connector fewer. A griefer's orders get those further rounds only after a pause.
func (p *payment) stranded() bool {
	return p.prompt && p.obstacles.latest(full) != nil && !slices.ContainsFunc(p.obstacles, p.worthWaiting)
}

// worthAsking reports whether a connector might have room. Once one has been full, we do not ask those that
// we know to be far too full as well, or each of a griefer's orders would cost the network dozens of proposals.
// So would each payment by way of a slow ledger, where all connectors say that they have no room.
func (s *Sender) worthAsking(p *payment, e *market.Edge, out protocol.Amount) bool {
	wereFull := p.obstacles.count(full)
	hopeful := wereFull == 0 && (p.obstacles.latest(away) == nil || p.rounds < fewRounds)
	if wereFull < fewRounds {
		out /= 4 // What it has told us is rounded down, and may be less than this payment's parties can have.
	}
	return hopeful || market.Promising(s.now, e, p.lane(e.Pair.To), out)
}

// places lists the hops at which a payment's turn would be of use now.
func (s *Sender) places(p *payment) (places []fullHop) {
	for _, o := range p.obstacles {
		if p.worthWaiting(o) && s.market.Allowed(o.at.plan, limits(&p.note), p.Mode) && market.Unreachable(o.at.plan) == nil {
			places = append(places, o.at)
		}
	}
	return places
}

// awaitTurn has a payment that has run out of routes wait at a connector, if that may help and we can afford it.
func (s *Sender) awaitTurn(p *payment) bool {
	places := s.places(p)
	if len(places) == 0 {
		return false
	}
	s.gate.Siege.Full(s.now, p.Order.Receiver.Ledger)
	if !p.prompt && s.gate.SuspectsWait(s.now) || !s.shares.waiting[p.prompt].Fits(p.Order.Sender, 1) || p.turn.waits >= maxTurns {
		return false
	}
	t := &p.turn
	t.at = places[(int(p.slot.Key[0])+t.waits)%len(places)] // So that waiters spread over the connectors.
	t.elsewhere = slices.ContainsFunc(places, func(f fullHop) bool { return f.edge().Connector != t.at.edge().Connector })
	latest := p.Deadline.Add(-minRetryTime - 2*t.at.plan.Delay.Total(market.HopByHop))
	// If its last turn came early and another hop was full, it rests for half of what was left. Otherwise
	// money that came free on one hop would pass from waiter to waiter as fast as they could be refused on the other.
	rest := max(t.until.Sub(s.now), 0) / 2
	if s.now.Add(rest) >= latest {
		return false
	}
	t.until = min(latest, s.now.Add(rest+min(firstTurn<<min(t.waits, 8), longestTurn)))
	t.waits++
	p.Failure = p.obstacles.latest(full).why
	p.forget(full | away)

	s.doubt(p)
	s.enter(p, waiting)
	s.shares.waiting[p.prompt].Take(p.Order.Sender, 1)
	p.cover(0)
	s.gate.Park(&p.place)
	if rest > 0 {
		s.after(rest, p)
	} else {
		s.joinQueue(p)
	}
	return true
}

func (s *Sender) joinQueue(p *payment) {
	at, until := p.turn.at, p.turn.until
	_, terms := s.draft(p, at.plan)
	p.setHops(s.market.Hops(at.plan, limits(&p.note), p.Mode, p.Deadline))
	connector := at.edge().Connector
	s.out.Send(connector.Name, &protocol.Propose{Tag: s.ask(p, connector, at.hop), Terms: terms, In: p.Hops[at.hop], Leg: s.scribe.Leg(&p.note, at.hop), Until: until})
	s.after(until.Sub(s.now)+answerTime, p)
}

// turnDue ends a payment's rest, or its wait for a connector that has not answered.
func (s *Sender) turnDue(p *payment) {
	if p.open == 0 && s.now < p.turn.until && s.market.Allowed(p.turn.at.plan, limits(&p.note), p.Mode) {
		s.joinQueue(p)
	} else {
		s.readmit(p)
	}
}

// turnCame takes the answer that a payment was waiting for.
func (s *Sender) turnCame(p *payment, m *protocol.Answer) {
	switch m.Refusal {
	case protocol.OK:
		p.turn.granted = p.turn.at.plan
	case protocol.Busy:
		if !p.turn.elsewhere {
			s.close(p, p.Failure) // Its queue is full, so the payment is refused now and not at its deadline.
			return
		}
		p.obstacles.add(p.turn.at.edge().Connector, away, p.Failure) // Any connector can say that, so it does not speak for the others.
	}
	s.readmit(p)
}

// readmit has a payment that has waited admitted like any other, since thousands may get their turns at once.
// If it cannot be admitted now, it must not keep the money.
func (s *Sender) readmit(p *payment) {
	s.rejoin(p)
	if p.stage == queued {
		s.giveUpTurn(p)
	}
}

// giveUpTurn frees the money that a connector has kept for a payment whose turn came, if there is any.
func (s *Sender) giveUpTurn(p *payment) {
	if p.turn.granted != nil {
		e, details := p.turn.at.edge(), s.details(&p.note)
		s.out.SendLazily(e.Connector.Name, &protocol.Release{Details: details.Digest(), Ledger: e.Pair.From})
		p.turn.granted = nil
	}
}

// standDown frees all that connectors keep aside for a payment.
func (s *Sender) standDown(p *payment) {
	s.release(p, nil)
	s.giveUpTurn(p)
}

package send

import (
	"cmp"
	"maps"
	"math/bits"
	"slices"
	"time"

	"example.com/relay/internal/config"
	"example.com/relay/internal/wallet/accounts/holders"
	"example.com/relay/internal/wallet/customer"
	"example.com/relay/internal/wallet/inquiry"
	"example.com/relay/internal/wallet/market"
	"example.com/relay/protocol"
)

const (
	answerTime = inquiry.AnswerTime
	// longestQueue is how long a peer may take while it is answering earlier questions.
	longestQueue = 3 * answerTime
	// A connector's Room says nothing of how long it will hold money, so a later deadline than this is always proposed.
	longestUnasked = time.Minute

	// crowdedTime is what it is taken to cost to use the last of our line at a connector: questions, and now and then a no.
	crowdedTime = 100 * time.Millisecond

	invitedShare = 8 // One proposal in so many goes to the receiver for no other reason.

	maxRounds = 32
	fewRounds = 3 // For a sender that is spurned.
)

// A proposal is one attempt's search for a route that everybody agrees to.
type proposal struct {
	plan     *market.Plan
	asked    []*market.Edge // Those of its connectors that may be keeping money aside for it.
	rounds   int
	patience int // The logarithm of the time that it had at the start.
	began    protocol.Instant
	giveUp   protocol.Instant // When it stops waiting for a passing obstacle.
	reminded protocol.Instant // Since when its connectors have had their pledges.
	tags     []uint64         // Of this round's questions.
	open     int
	drawn    bool // The attempt has its nonce.
	failed   bool // Somebody has refused in this round.
	prompt   bool // The next terms will be.
	limited  bool // Some connector had the money, but not for this payment.
	crowded  bool // Our ledger has refused a first hop as over its limits.

	proposed protocol.Instant     // When this round began.
	welcome  bool                 // The receiver has said yes in some round.
	inviting bool                 // It is asked in this one,
	invited  protocol.Instant     // and has answered then.
	suspects map[*market.Peer]int // Connectors that may have made others refuse, and in which round.
}

// A question is a Propose, or an Invite if it is about the last hop.
type question struct {
	ticket
	to      *market.Peer
	hop     int
	listing *protocol.Listing // The peer's, when we asked.
	hearsay bool              // It had yet to confirm that.
}

func (p *payment) lane(ledger string) market.Lane {
	return market.Lane{Ledger: ledger, Destination: p.Order.Receiver.Ledger, Patience: p.patience, Prompt: p.prompt}
}

// begin starts an attempt.
func (s *Sender) begin(p *payment) {
	s.hangUp(p)
	p.check = noCheck // Its slot may have turned out to have an earlier attempt.
	p.proposal = proposal{began: s.now, giveUp: s.lastChance(p)}
	p.patience = bits.Len64(uint64(max(p.Deadline.Sub(s.now), 0) / time.Second))
	p.prompt = s.mayBePrompt(p)
	s.drawNonce(p)
	if connector := s.market.Peer(p.Failure.By); connector != nil {
		p.setSuspect(connector) // It turned the last attempt away, so another is tried first.
	}
	for _, connector := range p.hindered {
		p.setSuspect(connector)
	}
	s.propose(p)
}

// drawNonce gives an attempt a fresh one, so that a lost attempt's verdict or signature can settle no other.
// It bears the mark of the account's holder, so it must wait for the rows.
func (s *Sender) drawNonce(p *payment) {
	if p.drawn || !s.rows.Serving() {
		return
	}
	fresh := s.config.Key.Secret("nonce", &p.slot, &s.now, &s.era)
	p.Nonce, p.drawn = holders.Mark(s.rows.Peek(), p.slot.Payer, customer.Tagged(fresh, s.tagOf(p))), true
}

// propose takes the best remaining route. It asks all at once those on it whose yes is in doubt, or if there are none, goes ahead.
func (s *Sender) propose(p *payment) {
	if s.awaitWord(p) || s.askBeforeAttempt(p) || s.identifyLate(p) {
		return
	}
	s.drawNonce(p)
	reminding := s.remind(p)
	plan, why := s.choose(p)
	if plan == nil && p.stranded() {
		p.forget(full)
		plan, why = s.choose(p)
	}
	if plan == nil {
		s.release(p, nil)
		if p.limited {
			s.shares.spurned.add(s.now, p.Order.Sender)
		}
		switch explained := cmp.Or(why, p.lastRefusal()); {
		case reminding && explained.By == "":
			s.await(p, explained)
		case why == failure{}:
			s.outOfRoutes(p)
		default:
			s.hesitate(p, why)
		}
		return
	}
	if s.screenLate(p, plan.Receiver) {
		return
	}
	s.market.Use(plan) // Even if a surer one is taken, or the cheapest would sleep for ever.
	s.market.Sound(plan, p.Mode)
	if plan = s.surer(p, plan); s.screenRoute(p, plan) {
		return
	}
	s.market.Use(plan)
	details, terms := s.draft(p, plan)
	doubtful := s.doubtful(p, plan)
	if len(doubtful) > 0 && s.needsCover(p, plan) {
		s.release(p, nil)
		s.checkFunds(p, p.Cost(plan.Cost()))
		return
	}
	if terms.Details != p.terms.Details { // Another route may deliver another amount.
		s.release(p, nil)
	}
	s.release(p, doubtful)
	p.plan, p.asked, p.failed = plan, doubtful, false
	p.setHops(s.market.Hops(plan, limits(&p.note), p.Mode, p.Deadline))
	p.rounds++
	p.invited, p.turn.granted = 0, nil
	for _, e := range plan.Edges {
		s.market.Show(e.Connector, terms.Committee, plan.Charter)
	}
	s.market.Show(plan.Receiver, terms.Committee, plan.Charter)
	// Our own customer's account is ours to check, so a payment that stays on our ledger is always proposed.
	if len(doubtful) == 0 && len(plan.Edges) > 0 && !plan.Receiver.WantsInvite(s.now) {
		s.prepare(p, terms)
		return
	}
	s.enter(p, proposing)
	s.setTerms(p, &terms, protocol.PaymentID{})
	farthest := s.market.AnswerTime(plan.Receiver)
	for i, e := range plan.Edges {
		if slices.Contains(doubtful, e) {
			farthest = max(farthest, s.market.AnswerTime(e.Connector))
			s.out.Send(e.Connector.Name, &protocol.Propose{Tag: s.ask(p, e.Connector, i), Terms: terms, In: p.Hops[i], Leg: s.scribe.Leg(&p.note, i)})
		}
	}
	p.inviting, p.proposed = false, s.now
	if len(doubtful) == 0 || s.worthInviting(p) {
		s.invite(p, details)
	}
	s.after(answerTime+farthest, p)
}

func (s *Sender) invite(p *payment, details protocol.Details) {
	receiver, last := p.plan.Receiver, len(p.plan.Edges)
	p.inviting = true
	s.out.Send(receiver.Name, &protocol.Invite{Tag: s.ask(p, receiver, last), Terms: p.terms, Details: details, Expiry: p.Hops[last].Expiry})
}

// worthInviting reports whether the receiver is asked along with some connectors. Its answer is seldom a no, but tells
// of standing consent, and connectors' answers are timed against it. So a sample of payments ask, which no connector can foresee.
func (s *Sender) worthInviting(p *payment) bool {
	lagging := func(e *market.Edge) bool { return e.Connector.Lagging() }
	switch {
	case p.plan.Receiver.WantsInvite(s.now), slices.ContainsFunc(p.asked, lagging):
		return true
	case p.welcome:
		return false
	}
	return s.wary(p) || s.gate.Siege.Besieged(s.now, p.Order.Receiver.Ledger) || p.Nonce[0]%invitedShare == 0
}

// draft works out the details and terms of an attempt on a plan.
func (s *Sender) draft(p *payment, plan *market.Plan) (protocol.Details, protocol.Terms) {
	details := s.details(&p.note)
	details.Amount = plan.Delivers()
	p.Grant = plan.Receiver.SigningGrant(p.Deadline)
	terms := protocol.Terms{Mode: p.Mode, Committee: s.market.Committee(plan), Deadline: p.Deadline, Receiver: p.Grant.Key, Details: details.Digest(), Prompt: p.prompt}
	if annex, _ := s.scribe.Annex(&p.note); annex != nil {
		terms.Parties = annex.Parties.Digest()
	}
	return details, terms
}

// wary reports whether a payment asks every connector first, whatever they have said of their room.
// It does once anything has gone wrong with it, or lately with its sender. That a busy connector had no room says nothing of the others.
func (s *Sender) wary(p *payment) bool {
	crowdedOut := (p.Failure.Refusal == protocol.OverLimit || p.Failure.Refusal == protocol.NoLiquidity) && p.rounds < fewRounds && p.turn.waits == 0
	return p.Failure.Refusal != protocol.OK && !crowdedOut || p.slot.Attempt > 0 || p.Deadline.Sub(s.now) > longestUnasked || s.shares.doubted.has(s.now, p.Order.Sender)
}

// sure reports whether we can expect a yes on an edge without asking.
func (s *Sender) sure(p *payment, e *market.Edge, out protocol.Amount) bool {
	c := e.Connector
	return market.Sure(s.now, e, out, p.prompt) && market.Promising(s.now, e, p.lane(e.Pair.To), out) && market.WithinLimits(e, out) &&
		c.Reachable() && s.market.Lively(c, p.Mode) && !c.Relisting() && !s.market.Avoids(e, p.Order.Sender)
}

// doubtful lists the edges of a plan whose connectors must be asked.
func (s *Sender) doubtful(p *payment, plan *market.Plan) (edges []*market.Edge) {
	wary := s.wary(p)
	for i, e := range plan.Edges {
		if wary || !s.sure(p, e, plan.Amounts[i+1]) || e.Connector.Name == p.Failure.By {
			edges = append(edges, e)
		}
	}
	return edges
}

// toll is what it is taken to cost to pay an amount out by an edge: for the last of our line there, and for a question.
func (s *Sender) toll(p *payment, e *market.Edge, out protocol.Amount) (crowding, asking time.Duration) {
	if market.Crowds(e, out, p.prompt) {
		crowding = crowdedTime
	}
	if s.sure(p, e, out) {
		return crowding, 0
	}
	// Nearby, one that sleeps or is silent is as good as any, or we would never hear from it again.
	if asking = s.market.RoundTrip(e.Connector); asking < market.Worthwhile && e.Connector.Asleep() {
		return crowding, 0
	}
	if !market.Sure(s.now, e, out, p.prompt) { // On a busy network a question misses a beat, and is worse than the last of a line.
		crowding = max(crowding, s.home.Beat()) + s.home.Beat()
	}
	return crowding, max(asking, 1)
}

// tolls are those of a plan, whose questions are all asked at once.
func (s *Sender) tolls(p *payment, plan *market.Plan) time.Duration {
	var sum, longest time.Duration
	for i, e := range plan.Edges {
		crowding, asking := s.toll(p, e, plan.Amounts[i+1])
		if sum += crowding; asking > 0 {
			longest = max(longest, asking, s.market.RoundTrip(plan.Receiver))
		}
	}
	return sum + longest
}

// surer returns a plan with lower tolls, if the time that it saves is worth its price to the sender.
// Otherwise it returns the plan given. The cheapest connector is often the one that is short of money.
func (s *Sender) surer(p *payment, plan *market.Plan) *market.Plan {
	tolls := s.tolls(p, plan)
	if tolls < market.Worthwhile || p.Order.Urgency == 0 || s.wary(p) || p.turn.granted != nil || p.Order.Exact() || plan.Receiver.WantsInvite(s.now) {
		return plan
	}
	o := limits(&p.note)
	o.Toll = func(e *market.Edge, out protocol.Amount) time.Duration {
		crowding, asking := s.toll(p, e, out)
		return crowding + asking
	}
	other := s.market.Search(o, p.Mode, p.Deadline, s.filter(p, promising))
	if other != nil && (p.Mode == protocol.Universal || other.Charter != nil) && other.Beats(plan, tolls-s.tolls(p, other), o) {
		return other
	}
	return plan
}

// ask returns the tag for a question.
func (s *Sender) ask(p *payment, to *market.Peer, hop int) uint64 {
	tag := s.inquiries.Tag()
	s.questions[tag] = question{p.ticket(), to, hop, to.Listing(), !to.Linked()}
	p.tags = append(p.tags, tag)
	p.open++
	return tag
}

// hangUp stops waiting for answers.
func (s *Sender) hangUp(p *payment) {
	for _, tag := range p.tags {
		delete(s.questions, tag)
	}
	p.tags, p.open = p.tags[:0], 0
}

func (s *Sender) hear(from *market.Peer, m *protocol.Answer) {
	s.inquiries.Hear(from, m)
	if m.Tag == 0 && m.Refusal == protocol.Unavailable && from.Role == config.Wallet {
		from.Doubt(s.now) // It is nearly full of our offers, and wants to be asked first.
	}
	if q, ok := s.questions[m.Tag]; ok && q.to == from {
		delete(s.questions, m.Tag)
		if from.Answered(s.now, m.Tag); !q.stale() {
			s.answered(q.payment, q, m)
		}
	}
}

func (s *Sender) answered(p *payment, q question, m *protocol.Answer) {
	from := q.to
	p.open--
	m.Refusal = customer.Known(m.Refusal)
	if p.stage == approving {
		p.screened = m.Refusal == protocol.OK
		s.afterCheck(q.ticket, failure{m.Refusal, from.Name})
		return
	}
	if m.Refusal == protocol.Unavailable && from.Linked() && from.Role == config.Wallet {
		m.Refusal = protocol.Busy // It has answered, so it can be reached. It says this while verdicts are overdue.
	}
	switch p.stage {
	case queued:
		s.standingHeard(p, m)
		return
	case waiting:
		s.turnCame(p, m)
		return
	}
	isReceiver := q.hop == len(p.Hops)-1
	if s.disputesTime(p, q.hop, m.Refusal) {
		m.Refusal = customer.ClocksDiffer
	}
	// There was time by our clock. If the peer's is right after all, the payment will end for the same reason.
	passes := passing(m.Refusal) || m.Refusal == protocol.TooLittleTime
	if isReceiver {
		p.invited, p.welcome = s.now, m.Refusal == protocol.OK
		s.noteStanding(p, m)
	} else {
		s.timeAnswer(p, from)
	}
	if m.Refusal == protocol.LedgerSlow && isReceiver {
		from.Rest(s.now, market.Service{})
	} else if m.Refusal == protocol.LedgerSlow {
		from.Rest(s.now, market.Service{From: p.Hops[q.hop].Ledger, To: p.Hops[q.hop+1].Ledger, Mode: p.Mode})
	}
	suspect := p.suspect(q.hop, m.Refusal)
	if !isReceiver && !passing(m.Refusal) && suspect == nil {
		from.Heed(s.now, p.lane(p.Hops[q.hop+1].Ledger), m)
	}
	p.limited = p.limited || m.Refusal == protocol.OverLimit && suspect == nil
	if m.Refusal != protocol.OK {
		p.failed, p.Failure = true, failure{m.Refusal, from.Name}
	}
	if isReceiver && m.Refusal == protocol.LedgerSlow {
		from.MayLag(s.now)
	} else if m.Refusal != protocol.OK && !customer.AboutAccount(m.Refusal) && suspect == nil && (isReceiver || !s.foretold(p, q, m.Refusal) && !from.Overrun(m.Refusal)) {
		from.Doubt(s.now)
	}
	switch {
	case m.Refusal == protocol.OK:
		from.Agreed(s.now)
		p.failed = p.failed || q.hearsay && !isReceiver && q.listing != from.Listing() // Its own price may be lower.
	case q.listing != from.Listing() && (p.rounds <= 2 || q.hearsay && p.rounds <= protocol.MaxHops):
		// Its new terms crossed our question, so plan again by them. It cannot keep that up.
	case isReceiver && passes:
		s.release(p, nil)
		s.await(p, p.Failure)
		return
	case isReceiver:
		s.release(p, nil)
		s.hesitate(p, p.Failure)
		return
	case passes && suspect == nil, from.Relisting():
		p.obstacles.add(from, away, p.Failure)
	case suspect != nil:
		p.setSuspect(suspect)
	default:
		p.noteRefusal(from, q.hop, m)
		if m.Passing && !p.prompt && !p.welcome && !p.inviting {
			s.invite(p, s.details(&p.note)) // There may be room for a prompt payment.
			s.after(answerTime+s.market.RoundTrip(p.plan.Receiver), p)
		}
	}
	if p.open == 0 && p.failed {
		s.becomePrompt(p)
		s.propose(p)
	} else if p.open == 0 {
		s.prepare(p, p.terms)
	}
}

// foretold reports whether a connector's own word on its room explains its refusal. That is then no reason to ask it about
// payments that do fit. A busy connector refuses some large one every few seconds, and would be asked about them all for ever.
func (s *Sender) foretold(p *payment, q question, why protocol.Refusal) bool {
	out := p.Hops[q.hop+1]
	short := why == protocol.OverLimit || why == protocol.NoLiquidity || why == protocol.LedgerSlow
	return short && !q.to.Fits(out.Ledger, out.Amount, p.prompt)
}

// onlyQueued reports whether a proposal's answers are all on their way, behind earlier ones. To give up on such a peer would
// make every payment to it pause, and then ask again, behind the same queue.
func (s *Sender) onlyQueued(p *payment) bool {
	return s.now.Sub(p.proposed).Abs() < longestQueue && s.now.Add(answerTime) < p.giveUp && !slices.ContainsFunc(p.tags, func(tag uint64) bool {
		q, open := s.questions[tag]
		return open && !q.to.Nearing(tag, s.now.Add(-answerTime*2/3))
	})
}

func (s *Sender) unanswered(p *payment) {
	if s.onlyQueued(p) {
		s.after(answerTime/3, p)
		return
	}
	for _, tag := range p.tags {
		if q, ok := s.questions[tag]; ok {
			s.market.TimedOut(q.to)
			s.timeAnswer(p, q.to)
			p.Failure = failure{protocol.Unavailable, q.to.Name}
		}
	}
	s.propose(p)
}

// Lost refuses, in a peer's name, the questions that were lost with its link.
func (s *Sender) Lost(from *market.Peer) {
	for _, tag := range slices.Sorted(maps.Keys(s.questions)) {
		s.hear(from, &protocol.Answer{Tag: tag, Refusal: protocol.Unavailable})
	}
}

// release frees the money that connectors keep aside for the last plan, except where they will be asked again.
func (s *Sender) release(p *payment, again []*market.Edge) {
	for _, e := range p.asked {
		if !slices.Contains(again, e) {
			s.out.SendLazily(e.Connector.Name, &protocol.Release{Details: p.terms.Details, Ledger: e.Pair.From})
		}
	}
	p.asked = nil
}

// suspect returns a later connector that may have made the one at a hop refuse, or nil. It can
// do that with a long gap or, if it also comes earlier, by passing a huge amount between its own
// two hops. The next round then does without the suspect. Only a second refusal counts against the refuser.
func (p *payment) suspect(hop int, refusal protocol.Refusal) *market.Peer {
	if refusal == protocol.OK || passing(refusal) || hop >= len(p.plan.Edges) {
		return nil
	}
	edges := p.plan.Edges
	timed := p.Mode == protocol.Universal && (refusal == protocol.TooMuchTime || refusal == protocol.OverLimit)
	for _, e := range edges[hop+1:] {
		twice := slices.ContainsFunc(edges[:hop], func(earlier *market.Edge) bool { return earlier.Connector == e.Connector })
		round, known := p.suspects[e.Connector]
		if (twice || timed && e.Pair.Gap > edges[hop].Pair.Gap) && e.Connector != edges[hop].Connector && (!known || round == p.rounds) {
			return e.Connector
		}
	}
	return nil
}

func (p *payment) setSuspect(connector *market.Peer) {
	if p.suspects == nil {
		p.suspects = map[*market.Peer]int{}
	}
	p.suspects[connector] = p.rounds
}

// unquote is for a payment that has run out of routes. If a dearer one would have served, its
// max_cost may have come from a quote by the connectors that then refused it.
func (s *Sender) unquote(p *payment, possible market.Filter) {
	if p.obstacles.latest(blocking) == nil {
		return
	}
	anyCost := limits(&p.note)
	anyCost.MaxCost = protocol.MaxAmount
	if s.market.Search(anyCost, p.Mode, p.Deadline, possible) == nil {
		return
	}
	s.market.Unquote(p.obstacles.connectors(blocking), p.Order.Sender)
}

func (s *Sender) timeAnswer(p *payment, connector *market.Peer) {
	if !p.inviting {
		connector.Untimed(s.now.Sub(p.proposed) - s.market.RoundTrip(connector))
		return
	}
	var lag time.Duration
	if p.invited != 0 {
		lag = max(s.now.Sub(p.invited), 0)
	}
	s.market.TimeAnswer(connector, lag)
}

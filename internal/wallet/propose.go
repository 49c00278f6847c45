package wallet

import (
	"encoding/binary"
	"maps"
	"math/bits"
	"slices"
	"time"

	"example.com/relay/protocol"
)

const (
	answerTime = 750 * time.Millisecond
	maxRounds  = 32
	fewRounds  = 3 // For a sender that is spurned.

	// While a party is briefly away, or a committee is being founded, an
	// attempt looks again every pause, for up to waitTime or half its time.
	pause    = 100 * time.Millisecond
	waitTime = 5 * time.Second
)

// A proposal is one attempt's search for a route that everybody agrees to.
type proposal struct {
	plan     *plan
	rounds   int
	patience int // The logarithm of the time that it had at the start.
	giveUp   protocol.Instant
	tags     []uint64 // Of this round's questions.
	open     int
	failed   bool    // Somebody has refused in this round.
	limited  bool    // Some connector had the money, but not for this payment.
	crowded  bool    // Our ledger has refused a first hop as over its limits.
	away     []*peer // Connectors that refused for a passing reason.

	invited  protocol.Instant // When the receiver answered in this round, if it has.
	suspects map[*peer]int    // Connectors that may have made others refuse, and in which round.
}

// A question is a Propose, or an Invite if it is about the last hop.
type question struct {
	payment *payment
	to      *peer
	hop     int
	listing *protocol.Listing // The peer's, when we asked.
}

func (p *payment) lane(ledger string) lane { return lane{ledger, p.Order.Receiver.Ledger, p.patience} }

// begin starts an attempt.
func (w *Wallet) begin(p *payment) {
	p.proposal = proposal{giveUp: w.now.Add(min(waitTime, p.Deadline.Sub(w.now)/2))}
	p.patience = bits.Len64(uint64(max(p.Deadline.Sub(w.now), 0) / time.Second))
	p.Nonce = w.config.Key.Secret("nonce", &p.slot, &p.Order, &p.Deadline)
	w.propose(p)
}

// propose asks the receiver and every connector of the best remaining route, all at once.
func (w *Wallet) propose(p *payment) {
	w.enter(p, proposing)
	plan, why := w.choose(p)
	if plan != nil && w.needsCover(p, plan) {
		w.release(p, nil)
		w.checkFunds(p, plan.Cost())
		return
	}
	w.release(p, plan)
	if plan == nil {
		if p.limited {
			w.shares.spurned.add(w.now, p.Order.Sender)
		}
		w.hesitate(p, why)
		return
	}
	p.plan, p.Hops, p.failed = plan, w.hops(plan, &p.Order, p.Mode, p.Deadline), false
	p.rounds++
	p.invited = 0
	details := w.details(&p.note)
	terms := protocol.Terms{Mode: p.Mode, Deadline: p.Deadline, Receiver: plan.receiver.Key, Details: details.Digest()}
	if plan.charter != nil {
		terms.Committee = plan.charter.Committee.ID()
	}
	w.setTerms(p, terms)
	for i, e := range plan.Edges {
		tag := w.ask(p, e.Connector, i)
		w.out.Send(e.Connector.Name, &protocol.Propose{Tag: tag, Terms: terms, In: p.Hops[i], Leg: *w.leg(p, i)})
	}
	last := len(plan.Edges)
	tag := w.ask(p, plan.receiver, last)
	w.out.Send(plan.receiver.Name, &protocol.Invite{Tag: tag, Terms: terms, Details: details, Expiry: p.Hops[last].Expiry})
	w.after(answerTime, p, w.timedOut)
}

// choose returns a plan that can be proposed now, or why there is none.
func (w *Wallet) choose(p *payment) (*plan, failure) {
	o := p.limits()
	if p.Deadline <= w.now {
		return nil, failure{Refusal: protocol.TooLittleTime}
	}
	if p.limited && p.rounds >= fewRounds && w.shares.spurned.has(w.now, o.Sender) {
		return nil, failure{protocol.OverLimit, p.Failure.By}
	}
	var listed *plan
	if p.Mode == protocol.Plain {
		var refusal protocol.Refusal
		if p.Mode, listed, refusal = w.price(o, p.Deadline); listed == nil {
			return nil, failure{Refusal: refusal}
		}
	}
	if receiver := w.walletOf(o.Receiver.Ledger); receiver == nil {
		return nil, failure{Refusal: protocol.UnknownLedger} // It has left since the order was priced.
	} else if !receiver.reachable() {
		return nil, failure{protocol.Unavailable, receiver.Name}
	}
	possible := func(e *edge, _ protocol.Amount) bool {
		return e.Connector.reachable() && !slices.Contains(p.refused, e.Connector) && !slices.Contains(p.away, e.Connector)
	}
	reliable := func(e *edge, out protocol.Amount) bool {
		_, suspect := p.suspects[e.Connector]
		return possible(e, out) && !suspect && !e.Connector.avoided(w.now, o.Sender)
	}
	promising := func(e *edge, out protocol.Amount) bool {
		return reliable(e, out) && e.Connector.promising(w.now, p.lane(e.Pair.To), out)
	}
	if listed != nil && w.stands(listed, p.Mode, promising) {
		return listed, failure{}
	}
	for _, usable := range []filter{promising, reliable, possible} {
		if plan := w.search(o, p.Mode, p.Deadline, usable); plan == nil || p.rounds >= maxRounds {
			continue
		} else if p.Mode == protocol.Universal || plan.charter != nil {
			return plan, failure{}
		} else {
			if !w.awaitsQuorum() {
				w.found(plan.Club)
			}
			return nil, failure{Refusal: protocol.NoCharter}
		}
	}
	w.unquote(p, possible)
	if p.Failure.Refusal == protocol.OK {
		return nil, failure{Refusal: protocol.Unavailable}
	}
	return nil, p.Failure
}

// stands reports whether a plan made from prices alone can be used as it is,
// which nearly always saves a second search.
func (w *Wallet) stands(p *plan, mode protocol.Mode, usable filter) bool {
	for i, e := range p.Edges {
		if !usable(e, p.Amounts[i+1]) {
			return false
		}
	}
	up, _ := w.market.notariesUp()
	return mode == protocol.Universal || p.charter != nil && p.Club.Notaries&(^up|w.market.notariesLeaving()) == 0
}

// passing reports whether the same question may get another answer in a moment.
func passing(r protocol.Refusal) bool {
	return r == protocol.Unavailable || r == protocol.LedgerSlow || r == protocol.NoCharter
}

// hesitate waits for a passing obstacle, and otherwise ends the payment.
func (w *Wallet) hesitate(p *payment, why failure) {
	w.doubt(p)
	for sender := range w.hesitations.Due(w.now) {
		w.shares.hesitating.Free(sender, 1)
	}
	if !passing(why.Refusal) && len(p.away) == 0 || w.now >= p.giveUp || !w.shares.hesitating.Fits(p.Order.Sender, 1) {
		w.close(p, why)
		return
	}
	w.enter(p, proposing)
	p.away, p.rounds = nil, 0
	// The longer it has waited, the less often it asks.
	w.after(max(pause, (waitTime-p.giveUp.Sub(w.now))/4), p, w.propose)
	w.hesitations.Add(p.wake, p.Order.Sender)
	w.shares.hesitating.Take(p.Order.Sender, 1)
}

// leg is the part of the connector that is paid by the i-th hop.
func (w *Wallet) leg(p *payment, i int) *protocol.Leg {
	pseudonym := func(a protocol.Address) uint64 {
		h := w.config.Key.Secret("pseudonym", &a, &p.Hops[i].Payee)
		return binary.BigEndian.Uint64(h[:])
	}
	return &protocol.Leg{
		Out: p.Hops[i+1], Destination: p.Order.Receiver.Ledger,
		Sender: pseudonym(w.address(p.Order.Sender)), Receiver: pseudonym(p.Order.Receiver),
	}
}

// ask returns the tag for a question, after sending any charter that it needs.
func (w *Wallet) ask(p *payment, to *peer, hop int) uint64 {
	if c := p.plan.charter; c != nil && to.shown[p.terms.Committee] < c.Until {
		to.shown[p.terms.Committee] = c.Until
		w.out.Send(to.Name, c)
	}
	w.tag++
	w.questions[w.tag] = question{p, to, hop, to.listing}
	p.tags = append(p.tags, w.tag)
	p.open++
	return w.tag
}

// hangUp stops waiting for answers.
func (w *Wallet) hangUp(p *payment) {
	for _, tag := range p.tags {
		delete(w.questions, tag)
	}
	p.tags, p.open = p.tags[:0], 0
}

func (w *Wallet) answered(from *peer, m *protocol.Answer) {
	q, ok := w.questions[m.Tag]
	if !ok || q.to != from {
		return
	}
	delete(w.questions, m.Tag)
	p := q.payment
	p.open--
	if _, known := explanations[m.Refusal]; !known && m.Refusal != protocol.OK {
		m.Refusal = protocol.Malformed // Not a stranger's words in our customer's record.
	}
	isReceiver := q.hop == len(p.Hops)-1
	if isReceiver {
		p.invited = w.now
	} else {
		w.timeAnswer(p, from)
	}
	suspect := p.suspect(q.hop, m.Refusal)
	if !isReceiver && !passing(m.Refusal) && suspect == nil {
		from.heed(w.now, p.lane(p.Hops[q.hop+1].Ledger), m)
	}
	p.limited = p.limited || m.Refusal == protocol.OverLimit && suspect == nil
	if m.Refusal != protocol.OK {
		p.failed, p.Failure = true, failure{m.Refusal, from.Name}
	}
	switch {
	case m.Refusal == protocol.OK:
	case q.listing != from.listing && p.rounds <= 2:
		// Its new terms crossed our question, so plan again by them. It cannot keep that up.
	case isReceiver:
		w.release(p, nil)
		p.away = nil
		w.hesitate(p, p.Failure)
		return
	case passing(m.Refusal), from.unread != nil:
		p.away = append(p.away, from)
	case suspect != nil:
		p.setSuspect(suspect)
	default:
		p.refused = append(p.refused, from)
	}
	if p.open == 0 && p.failed {
		w.propose(p)
	} else if p.open == 0 {
		w.prepare(p)
	}
}

func (w *Wallet) timedOut(p *payment) {
	for _, tag := range p.tags {
		if q, ok := w.questions[tag]; ok {
			q.to.silent = true
			q.to.resting = w.now.Add(restTime)
			w.timeAnswer(p, q.to)
			p.Failure = failure{protocol.Unavailable, q.to.Name}
			w.watch(q.to) // Gives it something to say when it is back.
		}
	}
	w.propose(p)
}

// unanswered refuses, in a peer's name, the questions that were lost with its link.
func (w *Wallet) unanswered(from *peer) {
	for _, tag := range slices.Sorted(maps.Keys(w.questions)) {
		w.answered(from, &protocol.Answer{Tag: tag, Refusal: protocol.Unavailable})
	}
}

// release frees the money that connectors keep aside for the last plan, except
// where the next plan will ask again.
func (w *Wallet) release(p *payment, next *plan) {
	if p.plan == nil {
		return
	}
	for _, e := range p.plan.Edges {
		if next == nil || !slices.Contains(next.Edges, e) {
			w.out.SendLazily(e.Connector.Name, &protocol.Release{Details: p.terms.Details, Ledger: e.Pair.From})
		}
	}
	p.plan = nil
}

package audit

import (
	"math/big"
	"slices"

	"example.com/relay/client"
	"example.com/relay/internal/local"
	"example.com/relay/lab/workload"
	"example.com/relay/protocol"
)

// checkTerms checks that an attempt is what the sender asked for.
func (p *payment) checkTerms(first *step) {
	terms, told := first.terms, p.toldAtomic
	if terms.Mode == protocol.Universal {
		told = p.toldUniversal
	}
	switch {
	case terms.Deadline != p.deadline:
		p.breach(WrongTerms, "the deadline was moved by %v", terms.Deadline.Sub(p.deadline))
	case terms.Signer() != p.a.walletKey(p.Receiver):
		p.breach(WrongTerms, "the terms name a key that is not the receiver's")
	case p.Mode != client.Auto && p.Mode != modeOf(first):
		p.breach(WrongTerms, "it was to be %s, and was %s", p.Mode, terms.Mode)
	case p.Mode == client.Auto && (told == 0 || told > first.seen):
		p.breach(ModeUntold, "money was locked before the sender was told that the mode is %s", terms.Mode)
	case p.asked == 0 || p.asked > first.seen:
		p.breach(StrayEscrow, "money was locked before the sender asked")
	}
	if p.MinHops == 0 {
		p.breach(BadRoute, "it has no valid route, and was not refused")
	}
}

// checkAtomic is rule 2.
func (p *payment) checkAtomic(first *step) {
	terms := first.terms
	parties := [][2]string{{"the sender", p.a.Ledger(p.Sender).Trust}, {"the receiver", p.a.Ledger(p.Receiver).Trust}}
	for _, s := range p.steps {
		if connector := p.a.connectors[s.payee]; connector != nil && s.terms == terms {
			parties = append(parties, [2]string{connector.ID, connector.Trust})
		}
	}
	for _, party := range parties {
		if !p.a.accepts(p.a.Network.Trust[party[1]], p.a.committees[terms.Committee]) {
			p.breach(InvalidCommittee, "%s does not accept the committee %.16s", party[0], terms.Committee)
			break
		}
	}
	if terms.executed && terms.refunded {
		p.breach(MixedOutcome, "some of its escrows executed and some refunded")
	}
	switch delivered, held := p.delivery(terms.id) != nil, p.receipt(first) != never; {
	case delivered && !held && !p.unheard(first):
		p.breach(ReceiptMissing, "the receiver was paid, and the sender has no receipt")
	case held && !delivered && !p.undecided(first):
		p.breach(ReceiptUnearned, "the sender has a receipt, and the receiver was not paid")
	}
	// No honest notary can have counted a signature that left after its own clock had passed the deadline.
	limit := workload.Millis(p.a.Network.Bounds.SkewMS).After(p.deadline)
	if signed := p.signed(terms); terms.executed && signed != never && signed > limit && !p.excused() {
		p.breach(ExecutedLate, "it executed on a signature made %v after the deadline", signed.Sub(p.deadline))
	}
}

// accepts judges a committee by the network's description, not by any node's configuration.
func (a *auditor) accepts(trust local.TrustSpec, c *protocol.Committee) bool {
	stranger := func(key protocol.PublicKey) bool {
		member := a.directory.Identified(key)
		return member == nil || !slices.Contains(trust.Notaries, member.Name)
	}
	return c != nil && c.Valid() && len(c.Members) >= 3*trust.F+1 && !slices.ContainsFunc(c.Identities(), stranger)
}

// checkStep checks one escrow, and its payee if that is a connector.
func (p *payment) checkStep(s *step) {
	if s.executed() && (s.signature == nil || !s.signature.genuine) {
		p.breach(BadSignature, "%s executed without the receiver's signature", s)
	}
	if overdue := p.a.Overdue(p.Row, modeOf(s)).After(p.a.Zero); s.seenSettled == never {
		p.breach(HeldTooLong, "%s was not seen to settle", s)
	} else if s.seenSettled > overdue {
		p.overdue = max(p.overdue, s.seenSettled.Sub(overdue))
		p.breach(HeldTooLong, "%s was seen %s %v too late, %v after its ledger's date for that", s, s.state, s.seenSettled.Sub(overdue), s.seenSettled.Sub(s.settledAt))
	}
	if s.unbacked {
		p.checkUnbacked(s)
	}
	// What a cheat prepares is its own affair, until somebody honest relies on it.
	if s.before == nil && !p.a.dishonest(s.payer, p.start, s.seen) || s.before != nil && p.honest(s.before) {
		// An early escrow has the sender's terms, whatever a cheat then made of the one before it.
		early := s.terms.NeedsConsents() && s.terms == s.first.terms && !s.executed()
		switch {
		case s.before != nil && s.terms != s.before.terms && !early:
			p.breach(WrongTerms, "%s changed the terms", s.payer)
		case p.a.connectors[s.payee] == nil && !p.delivers(s):
			p.breach(BadRoute, "%s is for %s, who is neither a connector nor the receiver", s, s.payee)
		case p.delivers(s) && s.terms.Mode == protocol.Universal && s.expiry < p.deadline:
			p.breach(ShortExpiry, "the last hop expires %v before the deadline", p.deadline.Sub(s.expiry))
		}
	}
	if len(s.onward) > 0 && p.honest(s) {
		p.checkConnector(s)
		p.checkGaps(s)
	}
}

// checkConnector is rule 3 for the honest payee of an escrow.
func (p *payment) checkConnector(in *step) {
	connector := p.a.connectors[in.payee]
	owed, paid := new(big.Int), new(big.Int)
	for _, out := range in.onward {
		if !out.executed() {
			continue
		}
		i := slices.IndexFunc(connector.Pairs, func(pair local.PairSpec) bool {
			return pair.From == in.ledger.ID && pair.To == out.ledger.ID
		})
		if i < 0 {
			p.breach(BadRoute, "%s has no price from %s to %s", connector.ID, in.ledger.ID, out.ledger.ID)
			return
		}
		owed.Add(owed, price(connector.Pairs[i], out.amount))
	}
	// One that is still held breaches rule 5, and is not lost while it may yet execute.
	if in.executed() || p.a.mayExecute(in.hop) {
		paid.SetInt64(int64(in.amount))
	}
	if paid.Cmp(owed) < 0 {
		p.loss(in, ConnectorLost, "%s paid out for a price of %v, and got %v", connector.ID, owed, paid)
	}
}

// price shares no arithmetic with the connectors that it judges.
func price(pair local.PairSpec, out protocol.Amount) *big.Int {
	numerator, denominator := new(big.Int).SetUint64(pair.Rate[0]), new(big.Int).SetUint64(pair.Rate[1])
	n := big.NewInt(int64(out))
	n.Mul(n, numerator).Add(n, denominator).Sub(n, big.NewInt(1)).Div(n, denominator)
	return n.Add(n, big.NewInt(int64(pair.Fee)))
}

// checkCharges is rule 3 for the sender.
func (p *payment) checkCharges() {
	var charged protocol.Amount
	for _, first := range p.attempts {
		if !first.executed() {
			continue
		}
		charged += first.amount
		if charged > p.MaxCost {
			p.loss(first, OverMaxCost, "the sender was charged %d, and allowed %d", charged, p.MaxCost)
		}
		if p.receipt(first) == never && !p.unheard(first) {
			p.loss(first, ChargedWithoutReceipt, "the sender was charged, and has no receipt")
		}
		signed := p.signed(first.terms)
		tooLate := first.terms.Mode == protocol.Universal && signed != never && signed > p.deadline
		if p.delivery(first.terms.id) == nil && !tooLate && !p.undecided(first) {
			p.loss(first, ChargedForNothing, "the sender was charged, and the receiver was not paid")
		}
	}
}

// checkDeliveries is rule 4.
func (p *payment) checkDeliveries() {
	deliveries := 0
	for _, last := range p.steps {
		if !last.executed() || !p.delivers(last) {
			continue
		}
		deliveries++
		if deliveries == 2 {
			p.breach(PaidTwice, "the receiver was paid more than once")
		}
		if last.amount != p.Amount {
			p.breach(WrongAmount, "the receiver got %d, not %d", last.amount, p.Amount)
		}
		var route []*ledger
		signed := p.signed(last.terms)
		for s := last; s != nil; s = s.before {
			if slices.Contains(route, s.ledger) {
				p.breach(BadRoute, "its route crosses %s twice", s.ledger.ID)
			}
			route = append(route, s.ledger)
			if s.executed() {
				p.checkSignedFirst(s, last, signed)
			}
		}
		if len(route) < p.MinHops {
			p.breach(BadRoute, "it took %d hops, and the fewest possible is %d", len(route), p.MinHops)
		}
	}
}

// checkSignedFirst holds an executed hop to the time at which the receiver's driver accepted. That driver also watches
// the last hop, so only an earlier one can have been dated by another clock.
func (p *payment) checkSignedFirst(s, last *step, signed protocol.Instant) {
	switch {
	case signed == never:
		p.breach(PaidUnsigned, "%s executed, and the receiver never signed", s)
	case signed <= s.seenSettled || s.unwatched:
	case s.ledger.driver != last.ledger.driver && signed <= workload.Millis(p.a.Network.Bounds.SkewMS).After(s.seenSettled):
		p.warn(PaidUnsigned, "%s executed %v before the receiver signed, by two drivers' clocks", s, signed.Sub(s.seenSettled))
	default:
		p.breach(PaidUnsigned, "%s executed %v before the receiver signed", s, signed.Sub(s.seenSettled))
	}
}

// checkNews compares what the two ends were told with what the ledgers did.
func (p *payment) checkNews() {
	charged := slices.ContainsFunc(p.attempts, func(s *step) bool { return s.executed() })
	switch {
	case charged && (p.toldRefused != 0 || p.toldRefunded != 0):
		p.breach(ToldWrong, "the sender was told that it had failed, and was charged")
	case p.toldPaid != 0 && !charged && !p.delivered():
		p.breach(ToldWrong, "the sender was told that it was paid, and it was not")
	}
	for _, r := range p.receipts {
		if !r.signature.genuine {
			p.breach(BadReceipt, "the receipt's signature is not the receiver's")
		}
	}
	for _, o := range p.a.receivers[p.number] {
		escrowed := func(s *step) bool {
			return p.delivers(s) && s.terms.id == o.payment && s.funded() && s.amount == p.Amount
		}
		if o.at != 0 && !slices.ContainsFunc(p.steps, escrowed) {
			p.breach(FalseOffer, "the receiver was shown an offer with no such escrow behind it")
		}
		if paid := p.delivery(o.payment) != nil; o.toldPaid && !paid || o.toldRefunded && paid {
			p.breach(ToldWrong, "the receiver was told the opposite of what its ledger did")
		}
	}
}

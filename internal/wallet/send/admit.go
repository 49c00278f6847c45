package send

import (
	"example.com/relay/client"
	"example.com/relay/internal/wallet/admission"
	"example.com/relay/internal/wallet/market"
	"example.com/relay/protocol"
)

// Load returns what any goroutine may know of the gate.
func (s *Sender) Load() *admission.Load { return &s.gate.Load }

// laneTo names the gate's lane for a ledger. Those that are not in the directory share one, so that inventing them gains nothing.
func (s *Sender) laneTo(ledger string) string {
	if s.config.Network.Ledger(ledger) == nil {
		return ""
	}
	return ledger
}

// admit has a payment wait at the gate, which as a rule lets it through at once.
func (s *Sender) admit(p *payment) {
	suspect := s.gate.Siege.Besieged(s.now, p.Order.Receiver.Ledger) && !s.mayBePrompt(p)
	if suspect {
		s.besiege(p)
	} else {
		s.gate.Join(s.now, &p.place)
	}
	s.letIn()
	if suspect && p.stage == queued && p.turn.waits == 0 {
		s.askStanding(p)
	}
	if p.stage == queued && p.wake == 0 {
		s.waitUntil(s.lastChance(p), p)
	}
}

func (s *Sender) letIn() {
	for p := range s.gate.Stuck(s.now) {
		if p.plan != nil {
			p.plan.Receiver.MayLag(s.now) // It may know that its ledger or the committee is behind.
		}
	}
	for p, ok := s.gate.Next(s.now); ok; p, ok = s.gate.Next(s.now) {
		s.admitted(p)
	}
	s.out.WakeAt(s.gate.Wake())
}

// shed refuses orders that were taken just before an overload was found. Nothing has been written or said of them, so their keys stay free.
func (s *Sender) shed() {
	for p := range s.gate.Excess() {
		if p.began != 0 || p.keeping != unkept || p.unattended || p.saved != nil || len(p.waiters) == 0 || !p.waiters[0].first || p.waiters[0].call == nil {
			continue
		}
		wt := p.waiters[0]
		e := &wt.call.orders[wt.index]
		e.payment, p.waiters = nil, p.waiters[1:]
		if s.appeals.Wait(s.now, "", s.appeals.Burst/2) == 0 { // Some have lately won, and so many at once must not use up the others' chance.
			s.appeals.Refund(s.now, "", 1)
		}
		if s.dropWith(p, s.busy); e.favoured || !s.appeal(e, wt) {
			wt.tell(client.Payment{}, s.busy)
		}
	}
}

func (s *Sender) admitted(p *payment) {
	if p.giveUp == 0 {
		s.begin(p)
	} else {
		s.propose(p) // It gave up its place while it paused.
	}
}

func (s *Sender) turnAway(p *payment) {
	if s.now < p.queuedUntil {
		s.waitUntil(p.queuedUntil, p)
	} else {
		s.noteLate(p)
		s.close(p, s.whyLate())
	}
}

// whyLate is the failure of a payment that has waited too long behind others. They may only have been waiting for our ledger.
func (s *Sender) whyLate() failure {
	if s.home.Slow(s.now) {
		return failure{protocol.LedgerSlow, s.home.Ledger.ID}
	}
	return failure{Refusal: protocol.Busy}
}

// waitUntil sets only short timers. A timer keeps its payment in memory until it falls due, even if that has ended.
func (s *Sender) waitUntil(at protocol.Instant, p *payment) {
	p.queuedUntil = at
	s.after(min(at.Sub(s.now), waitTime), p)
}

// besiege has a payment wait as a suspect, and turns away any that it displaces.
func (s *Sender) besiege(p *payment) {
	for oldest := range s.gate.Evict(func(p *payment) bool { return p.open > 0 && !s.mayBePrompt(p) }) {
		if s.mayBePrompt(oldest) {
			s.gate.Join(s.now, &oldest.place)
		} else {
			s.waitUntil(s.now, oldest)
		}
	}
	s.gate.Suspect(s.now, &p.place)
}

// askStanding asks about the receiver of a suspect.
func (s *Sender) askStanding(p *payment) {
	if wallet := s.market.WalletOf(p.Order.Receiver.Ledger); wallet != nil && !wallet.Lost() {
		s.sendStandingQuestion(wallet, s.ask(p, wallet, 0), s.details(&p.note), p.Deadline)
	}
}

// sendStandingQuestion invites the receiver of an order that has no route yet. Universal terms need no committee, and an invitation binds nobody.
func (s *Sender) sendStandingQuestion(wallet *market.Peer, tag uint64, details protocol.Details, deadline protocol.Instant) {
	s.market.Wake(wallet)
	terms := protocol.Terms{Mode: protocol.Universal, Deadline: deadline, Receiver: wallet.SigningGrant(deadline).Key, Details: details.Digest()}
	expiry := deadline.Add(s.config.Network.Ledger(details.Receiver.Ledger).Bounds().Worst())
	s.out.Send(wallet.Name, &protocol.Invite{Tag: tag, Terms: terms, Details: details, Expiry: expiry})
}

func (s *Sender) standingHeard(p *payment, m *protocol.Answer) {
	s.noteStanding(p, m)
	if s.mayBePrompt(p) {
		s.gate.Clear(&p.place)
	}
}

package send

import (
	"cmp"
	"log/slog"

	"example.com/relay/internal/ledger/client/ledgerclient"
	"example.com/relay/internal/wallet/customer"
	"example.com/relay/internal/wallet/market"
	"example.com/relay/internal/wallet/send/blame"
	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

// This file is for an attempt that is late, or that somebody has refused. It asks the ledgers, has package blame weigh their answers, and calls the attempt off.

// A pursuit is what we have learned of such an attempt.
type pursuit struct {
	blame.Case
	looks     int
	lastLook  *blame.Look
	refusal   failure // The first no from one that had promised nothing.
	unoffered bool    // Every hop is there, and the receiver's wallet has long made no offer.
	culprit   string
	// outcome is the receiver's word that it will never sign: Withdrawn at our
	// request, or Declined by its own wish. It is UnknownAccount if there is no such receiver.
	outcome protocol.Refusal
	// postedBy is the receiver's wallet, if that declined because its bank has credited the order before.
	postedBy string
	// shownSignature says that the receiver's wallet has sent us one for it.
	shownSignature bool
	// fetching says that the last ledger has our question about that, or has answered it with one.
	fetching bool
	// lookBeforeSpare was the last look when the spare came.
	lookBeforeSpare *blame.Look
	aftermath
}

// pursue opens the present attempt's pursuit, unless it has one.
func (p *payment) pursue() {
	if p.pursuit != nil {
		return
	}
	p.pursuit = &pursuit{Case: blame.Case{Terms: p.terms, Hops: p.Hops}}
	for _, e := range p.agreed {
		p.Agreed = append(p.Agreed, e.Connector.Name)
	}
}

// refusedBy takes the word of a connector or the receiver's wallet that an attempt will go no further.
func (s *Sender) refusedBy(p *payment, from *market.Peer, why protocol.Refusal) {
	switch p.pursue(); {
	case from != s.market.WalletOf(p.Order.Receiver.Ledger):
		s.quit(p, from, cmp.Or(customer.Known(why), protocol.Malformed))
	case p.outcome != protocol.OK:
	case why == protocol.TooLittleTime: // That is no promise never to sign, which only a withdrawal brings.
		from.Doubt(s.now)
		p.refusal = cmp.Or(p.refusal, failure{why, from.Name})
		s.callOff(p)
	case why == protocol.Withdrawn && !p.calledOff() && p.Early == 0:
		// If we asked for that before a restart, the last ledger will show it.
	default:
		s.declined(p, from, why)
	}
}

func (s *Sender) quit(p *payment, connector *market.Peer, why protocol.Refusal) {
	if !p.Quit(connector.Name, why) {
		return
	}
	if ownReason(why) && !p.Promised(connector.Name) {
		s.refusedLate(p, connector, why)
	}
	if p.Squatted(connector.Name) {
		p.refusal = cmp.Or(p.refusal, failure{Refusal: protocol.Withdrawn})
		s.withheld(p)
	}
	s.investigate(p)
}

func (s *Sender) declined(p *payment, receiver *market.Peer, why protocol.Refusal) {
	p.outcome = protocol.Declined
	switch {
	case why == protocol.UnknownAccount, why == protocol.NoMatch, why == customer.HolderInDoubt: // No ledger shows that a pooled account is gone, or whose an account is.
		p.outcome, p.refusal = protocol.UnknownAccount, failure{why, receiver.Name}
	case why == customer.AlreadyPosted:
		p.postedBy = receiver.Name
	case why == protocol.NeedsApproval && p.terms.Prompt:
		s.askApproval(p)
	case why == protocol.Withdrawn:
		if p.outcome = why; !p.calledOff() {
			s.withheld(p) // It was sent a forged consent.
		}
	}
	if p.stage == refunded {
		s.reconsider(p)
	}
}

// ownReason reports whether a refusal is the connector's own affair. Any other may be the
// doing of its payer or its payee, so the ledgers are asked before the attempt is withdrawn.
func ownReason(r protocol.Refusal) bool {
	return passing(r) || r == protocol.NoLiquidity || r == protocol.OverLimit || r == protocol.TooMuchTime
}

// calledOff reports whether we have a reason to withdraw the attempt.
func (p *pursuit) calledOff() bool {
	return p.culprit != "" || p.Barred || p.unoffered || p.refusal.Refusal != protocol.OK
}

// refusedLate takes a no from a connector that was never asked. It has broken no promise, so it is
// not penalized, but the attempt is over.
func (s *Sender) refusedLate(p *payment, connector *market.Peer, why protocol.Refusal) {
	if !connector.Overrun(why) {
		connector.DoubtAfterLateNo(s.now, passing(why))
		if why == protocol.OverLimit {
			s.doubt(p)
		}
	}
	if p.refusal.Refusal == protocol.OK {
		p.refusal = failure{why, connector.Name}
	}
}

// probe asks a hop's ledger a question, and reports whether the sender had room for one more there. That ledger may never answer.
func (s *Sender) probe(sender, ledger string, question wire.Value, done func(*protocol.Reply)) bool {
	probes := s.shares.probesOf(ledger)
	if s.config.Network.Ledger(ledger) == nil || !probes.Fits(sender, 1) {
		return false
	}
	probes.Take(sender, 1)
	s.ledgers.Of(ledger).DoFor(s.now, ledgerclient.Party{Account: sender}, question, func(r *protocol.Reply) {
		probes.Free(sender, 1)
		done(r)
	})
	return true
}

func (s *Sender) investigate(p *payment) {
	if p.pursue(); p.stage == held {
		if p.spare != nil { // A ledger may go silent at any time, and the spare must then be used before a hop expires.
			p.looks = 0
		}
		s.after(s.patience(p)<<min(p.looks, 4), p)
		p.looks++
	}
	s.useSpare(p)
	if !p.calledOff() && s.revoked(p) {
		p.refusal = failure{protocol.Revoked, s.config.Name} // Another attempt will name the new keys.
	}
	unexplained := p.stage == held && !p.calledOff() && p.outcome == protocol.OK
	if unexplained && p.Lost(s.now) {
		s.lostTrail(p)
		return
	}
	if unexplained && p.Unoffered(s.judge(), s.now) {
		s.neverOffered(p)
	}
	if p.calledOff() {
		s.callOff(p)
	}
	if p.spare == nil && (p.culprit != "" || p.outcome == protocol.UnknownAccount || unexplained && !s.mayLook(p)) {
		return
	}
	l := &blame.Look{Asked: s.now, Sightings: make([]*protocol.Sighting, len(p.Hops))}
	p.lastLook = l
	for i, id := range p.escrows() {
		s.probe(p.Order.Sender, p.Hops[i].Ledger, &protocol.Probe{Escrow: id, Payment: p.id, Deadline: p.Deadline},
			p.attemptTicket().reply(func(p *payment, r *protocol.Reply) { s.sighted(p, l, i, r) }))
	}
}

// mayLook reports whether we may link to a late attempt's ledgers now. When a whole network stalls, every wallet would dial every replica, and its
// handshakes would keep it stalled. An atomic attempt loses only time by a later look.
func (s *Sender) mayLook(p *payment) bool {
	strange := 0
	for _, hop := range p.Hops {
		if p.Excuse(hop.Payee) != protocol.OK {
			return true // It is not merely late.
		} else if !s.ledgers.Awake(hop.Ledger) {
			strange++
		}
	}
	if p.Mode == protocol.Atomic && s.gate.Jammed() && s.now < p.Deadline {
		return false // All are late, and the questions would be several times the work of the payments.
	}
	// While the network settles, most payments are late. One that has had under a quarter of its time can well wait.
	early := s.market.Settling() && s.now.Sub(p.began) < p.Deadline.Sub(p.began)/4
	return p.Mode != protocol.Atomic || (strange == 0 || !early) && s.shares.dials.Allow(s.now, "", strange)
}

// neverOffered gives up on an attempt that the receiver's wallet ignores. The next one will ask it first.
func (s *Sender) neverOffered(p *payment) {
	p.unoffered = true
	s.withheld(p)
	if receiver := s.market.WalletOf(p.Order.Receiver.Ledger); receiver != nil {
		receiver.Doubt(s.now)
	}
}

func (s *Sender) sighted(p *payment, l *blame.Look, hop int, r *protocol.Reply) {
	l.Sightings[hop], _ = r.Body.(*protocol.Sighting)
	if p.pursue(); p.culprit != "" {
		return
	}
	last := l.Sightings[len(p.Hops)-1]
	if last != nil && last.State == protocol.Executed && p.Mode == protocol.Universal {
		p.paid = true
	}
	if last != nil && last.State == protocol.Voided && !p.Barred {
		p.Barred = true
		s.callOff(p)
	}
	if why, ok := p.CrowdedOut(hop, l.Sightings[hop]); ok {
		s.goRound(p, hop, failure(why))
	}
	p.NoteHindrances(s.judge(), l.Sightings)
	wrong := s.wrongHop(p, l.Sightings)
	p.ExtendTrail(s.judge(), s.now, l, wrong)
	if wrong > 0 && l.Sightings[wrong].Found {
		s.convict(p, s.market.Peer(p.Hops[wrong-1].Payee))
	} else if wrong > 0 {
		out, handedBack := p.Hops[wrong], blame.HandedBack(l.Sightings[wrong-1])
		s.probe(p.Order.Sender, out.Ledger, &protocol.GetBalance{Account: out.Payee},
			p.attemptTicket().reply(func(p *payment, r *protocol.Reply) { s.accused(p, wrong, handedBack, r) }))
	}
}

// wrongHop is the first whose payer has not done its part, or zero while that is in doubt.
func (s *Sender) wrongHop(p *payment, sightings []*protocol.Sighting) int {
	// A payee's key may have changed since we wrote its letter, and then we cannot write the same again.
	route := protocol.Route{Letters: make([][]byte, len(p.Hops))}
	if a := s.attempt(p, p.terms); a != nil {
		route = a.Route
	}
	p.pursue()
	return p.Wrong(s.judge(), sightings, route, p.refusal.Refusal != protocol.OK)
}

// missed ends an attempt whose hop is overdue, and blames its payer unless that may have been hindered.
func (s *Sender) missed(p *payment, hop int) {
	if why, ok := p.Hindered(hop); ok {
		s.goRound(p, hop, failure(why))
	} else {
		s.convict(p, s.market.Peer(p.Hops[hop-1].Payee))
	}
}

// goRound ends an attempt for a fault that we can lay on nobody. Unless that is a single break, routes avoid the hop
// all the same, so a connector gains no payments by having a ledger make its excuses.
func (s *Sender) goRound(p *payment, hop int, why failure) {
	payer, payee := s.market.Peer(p.Hops[hop-1].Payee), s.market.Peer(p.Hops[hop].Payee)
	if hop == len(p.Hops)-1 {
		payee = s.market.WalletOf(p.Hops[hop].Ledger)
	}
	if p.refusal == why || payer == nil || payee == nil {
		return
	}
	if why.Refusal == protocol.LedgerSlow && p.Hurried[hop] && payer.Excuse(s.now) {
		p.hindered = append(p.hindered, payer)
	} else {
		s.market.Crowded(payer, payee, p.Order.Sender)
	}
	p.refusal = why
	s.callOff(p)
}

// lostTrail ends an attempt whose next hop has not been shown in time. If that hop's ledger is
// silent, we avoid the connector's way onto it, and have no evidence on which to name the connector.
func (s *Sender) lostTrail(p *payment) {
	hop := p.Trail.Hops
	payer := s.market.Peer(p.Hops[hop-1].Payee)
	if p.Trail.Answered || payer == nil {
		s.missed(p, hop)
		return
	}
	s.avoid(p, payer)
	p.refusal = failure{protocol.LedgerSlow, p.Hops[hop].Ledger}
	s.callOff(p)
}

// accused lays a missing hop at the door of its payer, unless the ledger
// has no such payee. That would be a way for a payee to frame whoever pays it.
func (s *Sender) accused(p *payment, wrong int, handedBack bool, payee *protocol.Reply) {
	hop, payer := p.Hops[wrong], s.market.Peer(p.Hops[wrong-1].Payee)
	switch {
	case p.culprit != "", p.outcome == protocol.UnknownAccount:
	case payee.Refusal == protocol.UnknownAccount && wrong == len(p.Hops)-1:
		s.noReceiver(p)
	case payee.Refusal == protocol.UnknownAccount:
		s.convict(p, s.market.Peer(hop.Payee))
	case payer != nil && p.GaveUp(payer.Name, handedBack):
		s.refusedLate(p, payer, cmp.Or(p.Excuse(payer.Name), protocol.Unavailable)) // Its reason may have been lost.
		s.callOff(p)
	default:
		s.missed(p, wrong)
	}
}

// noReceiver ends an attempt to an account that does not exist. Unless the receiver's wallet had said that it
// does, that is the sender's mistake, and nobody is blamed. The next payments to that ledger only ask first.
func (s *Sender) noReceiver(p *payment) {
	receiver := s.market.WalletOf(p.Order.Receiver.Ledger)
	p.outcome, p.refusal = protocol.UnknownAccount, failure{Refusal: protocol.UnknownAccount}
	s.doubt(p)
	if receiver == nil {
		return
	}
	p.refusal.By = receiver.Name
	receiver.Doubt(s.now)
	if p.welcome {
		s.convict(p, receiver)
	} else {
		s.callOff(p)
	}
}

// revoked reports whether an attempt rests on a key that has been revoked since it was made.
func (s *Sender) revoked(p *payment) bool {
	return s.config.Self().Firm.Revoked(p.writer) || s.config.Network.Revoked(&p.terms, p.Order.Receiver.Ledger, s.market.Charter(p.terms.Committee))
}

// convict avoids a party and calls the attempt off, unless the party has left the directory.
func (s *Sender) convict(p *payment, culprit *market.Peer) {
	if culprit == nil {
		return
	}
	if !culprit.Shunned(s.now) {
		slog.Warn("a party did not do its part, and will be avoided", "party", culprit.Name, "payment", p.id)
	}
	p.culprit = culprit.Name
	if s.avoid(p, culprit) {
		p.stalledBy(culprit)
	}
	s.callOff(p)
}

// avoid has routes pass over a party while there is another way, and reports whether it has.
func (s *Sender) avoid(p *payment, party *market.Peer) bool {
	party.Doubt(s.now)
	// A connector is right to refuse a revoked key, or a receiver could have it avoided by revoking its own.
	if s.revoked(p) {
		return false
	}
	s.market.Blame(party, p.Order.Sender, p.Hops)
	return true
}

// callOff withdraws an attempt that is in the sender's slot.
func (s *Sender) callOff(p *payment) {
	if p.stage == held || p.stage == refunded {
		s.release(p, nil)
		s.withdraw(p)
	}
}

// withdraw asks the receiver to decline, which brings the money back early.
func (s *Sender) withdraw(p *payment) {
	if receiver := s.market.WalletOf(p.Order.Receiver.Ledger); receiver != nil {
		s.out.Send(receiver.Name, &protocol.Withdraw{Terms: p.terms, Invitation: *s.invitation(p)})
	}
}

func (s *Sender) invitation(p *payment) *protocol.Invitation {
	in := &protocol.Invitation{Details: s.details(&p.note), Ledgers: make([]string, len(p.Hops))}
	for i, hop := range p.Hops {
		in.Ledgers[i] = hop.Ledger
	}
	return in
}

// escrows lists the IDs that the current attempt's escrows must have.
func (p *payment) escrows() []protocol.EscrowID { return p.terms.Escrows(p.slot, p.Hops) }

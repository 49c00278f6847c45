package send

import (
	"example.com/relay/internal/node"
	"example.com/relay/internal/wallet/market"
	"example.com/relay/internal/wallet/send/letters"
	"example.com/relay/protocol"
)

// An attempt's letters are a fifth of a sender's work, so they are written on a belt while the next orders are planned.

// sealing has the attempts that are preparing, and have yet to be submitted.
type sealing struct {
	belt     node.Belt[draft]
	scribe   *letters.Scribe // The belt's own.
	unsealed []*preparation
}

// A draft is all that the belt reads of a payment.
type draft struct {
	now   protocol.Instant
	note  note
	slot  protocol.Slot
	terms protocol.Terms
	into  *preparation
}

func (l *sealing) init(scribe *letters.Scribe) {
	l.scribe, l.belt.Load = scribe, 12
	l.belt.Do = func(d *draft) { d.into.attempt = scribe.Attempt(d.now, &d.note, d.slot, &d.terms) }
}

func (s *Sender) seal(p *payment, terms *protocol.Terms) {
	if p.Prices = nil; len(p.Dealt().Sealed)+len(p.Dealt().Pledged) < protocol.MaxNote/2 { // Otherwise its note may have no room for them.
		p.Prices = s.market.TaggedPrices(p.Hops)
	}
	request := &preparation{sender: s, ticket: p.ticket()}
	s.sealing.unsealed = append(s.sealing.unsealed, request)
	s.sealing.belt.Put(&draft{s.now, p.note, p.slot, *terms, request})
}

// Submit gives our ledger the attempts that have been planned. Only calls and Answers may come in between, so each is
// submitted in the era, under the term and with the keys that it was planned for.
func (s *Sender) Submit() {
	l := &s.sealing
	for i := 0; i < len(l.unsealed); i++ { // One may be planned again.
		if l.belt.Wait(); !l.unsealed[i].ticket.stale() {
			s.sealed(l.unsealed[i])
		}
	}
	clear(l.unsealed)
	l.unsealed = l.unsealed[:0]
}

func (s *Sender) sealed(request *preparation) {
	p, a := request.ticket.payment, request.attempt
	if request.attempt = nil; a != nil && p.Early != 0 && !a.Route.Valid() { // The requirements make the receiver's letter too long.
		p.how, p.Early = market.HopByHop, 0
		a = s.attempt(p, a.Terms)
	}
	if a == nil || !s.mayLock(p) { // Somebody has left the directory since it agreed, or the provider has changed a rule.
		p.freeLines()
		p.cover(0)
		s.propose(p)
		return
	}
	s.lock(p, a, request)
}

// mayLock is the last word before money leaves. It has every rule of the provider's that may have changed while an order waited,
// and propose has the remedy for each. Our ledger itself judges an account's standing.
func (s *Sender) mayLock(p *payment) bool {
	return s.rows.Serving() && !s.Restores.Halted() && s.market.Permits(p.plan) && !s.misidentified(p)
}

// ExpectToPay prepares for payments by way of a peer, or to it.
func (s *Sender) ExpectToPay(p *market.Peer) {
	s.sealing.belt.Wait()
	s.sealing.scribe.Expect(s.now, p.Member)
}

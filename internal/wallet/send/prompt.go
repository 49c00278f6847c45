package send

import (
	"time"

	"example.com/relay/protocol"
)

// A payment is prompt if its receiver accepts automatically. Connectors keep money for such payments,
// since no customer can hold them up. We must not try it on a guess, or a griefer's orders would be prompt too.

const (
	maxStanding = 1 << 14
	// A prompt attempt that is held to its deadline, for at least this long, has been stalled.
	stallTime = 2 * time.Second
)

// mayBePrompt reports whether the receiver's wallet has said that this account accepts automatically, or that all do.
func (s *Sender) mayBePrompt(p *payment) bool {
	return !p.needsApproval && s.automatic(p.Order.Receiver)
}

func (s *Sender) automatic(receiver protocol.Address) bool {
	wallet := s.market.WalletOf(receiver.Ledger)
	all := wallet != nil && wallet.Listing() != nil && wallet.Listing().Standing
	return (all || s.standing.Get(receiver)) && !s.shares.stalling.has(s.now, receiver.Ledger)
}

// noteStanding takes the answer to an invitation.
func (s *Sender) noteStanding(p *payment, m *protocol.Answer) {
	if m.Standing {
		s.standing.Put(p.Order.Receiver, true)
	} else {
		s.standing.Delete(p.Order.Receiver)
	}
}

// becomePrompt follows a round that failed. If the payment can now be prompt, connectors that were full for it may have room.
func (s *Sender) becomePrompt(p *payment) {
	if !p.prompt && s.mayBePrompt(p) {
		p.prompt = true
		p.forget(full)
	}
}

// askApproval takes the word of a receiver's wallet that it will not sign for a prompt attempt. That
// is not its customer's decline, so another attempt may follow as it would a withdrawal.
func (s *Sender) askApproval(p *payment) {
	p.needsApproval, p.outcome = true, protocol.Withdrawn
	s.standing.Delete(p.Order.Receiver)
}

// checkPrompt follows a refund. We stop believing a wallet that has stalled a prompt attempt, or
// a griefer's orders to it would keep our own places for prompt payments taken.
func (s *Sender) checkPrompt(p *payment, e *protocol.Escrow) {
	stalled := e.SettledAt >= p.Deadline && p.Deadline.Sub(e.PreparedAt) >= stallTime
	if p.terms.Prompt && stalled && p.culprit == "" && p.outcome == protocol.OK {
		s.shares.stalling.add(s.now, p.Order.Receiver.Ledger)
	}
}

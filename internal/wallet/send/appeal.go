package send

import (
	"example.com/relay/client"
	"example.com/relay/internal/flow"
	"example.com/relay/protocol"
)

// An order that overload has left no room for may still have a place if it is prompt, and as a rule only its receiver's wallet knows that.
// So its refusal waits for one question. The order has not been taken meanwhile: nothing is written, and its key is free.

// newAppeals limits those questions from the last yes on. A surge in which nobody accepts automatically soon costs hardly any.
func newAppeals() flow.Limit { return flow.Limit{PerSecond: 16, Burst: 1024} }

// appeal reports whether it has taken over an order that is about to be refused as busy, and will answer its waiter.
func (s *Sender) appeal(e *entry, wt waiter) bool {
	wallet := s.market.WalletOf(e.Receiver.Ledger)
	switch {
	case wallet == nil, !wallet.Reachable(), s.shares.stalling.has(s.now, e.Receiver.Ledger), !s.gate.Favours(e.Sender, e.Receiver.Ledger):
		return false
	case s.automatic(e.Receiver):
		s.favour(e, wt)
		return true
	case !wallet.MayHaveStanding(), !s.appeals.Allow(s.now, "", 1):
		return false
	}
	loads := s.loads
	tag := s.inquiries.Open(wallet, s.now.Add(answerTime+s.market.RoundTrip(wallet)), func(_ protocol.Refusal, standing bool) {
		if standing {
			s.appeals = newAppeals()
			s.standing.Put(e.Receiver, true)
		}
		current := s.serving && s.loads == loads && (wt.gone == nil || !wt.gone())
		if standing && current && s.gate.Favours(e.Sender, e.Receiver.Ledger) {
			s.favour(e, wt)
		} else {
			wt.tell(client.Payment{}, s.busy)
		}
	})
	// Its provider has yet to approve the order, so the question gives no amount or memo.
	s.sendStandingQuestion(wallet, tag, protocol.Details{Sender: s.home.Address(e.Sender), Receiver: e.Receiver, Amount: 1}, s.now.Add(defaultDeadline))
	return true
}

func (s *Sender) favour(e *entry, wt waiter) {
	e.favoured = true
	if refusal := s.order(e, wt); refusal != nil {
		wt.tell(client.Payment{}, refusal)
	}
}

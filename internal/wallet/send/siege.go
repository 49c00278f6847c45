package send

import (
	"example.com/relay/internal/flow"
	"example.com/relay/protocol"
)

// A siege is the part of the admission gate that deals with a griefer. Its accounts are new each time, so
// sharing by account does not slow it, and in overload its orders would crowd out everybody's. But they go
// where connectors are full, and cannot be prompt. Such orders go last, and into half of the window. While one
// waits we ask whether its receiver accepts automatically, and if so it joins the others.
type siege struct {
	queue []*payment // Oldest first.
	full  flow.Limit // Of the payments to each ledger that find every route full.
}

// A destination is besieged while more payments than this find it full each second, and for two seconds after.
const besiegers = 8

func (s *siege) limit() *flow.Limit {
	s.full.PerSecond, s.full.Burst = besiegers, 4*besiegers
	return &s.full
}

func (s *siege) note(now protocol.Instant, destination string) { s.limit().Allow(now, destination, 1) }

func (s *siege) besieged(now protocol.Instant, destination string) bool {
	return s.limit().Wait(now, destination, 2*besiegers) > 0
}

// askStanding invites the receiver of a payment that has no route yet. Universal terms need no committee, and an invitation binds nobody.
func (s *Sender) askStanding(p *payment) {
	ledger, wallet := s.config.Network.Ledger(p.Order.Receiver.Ledger), s.market.WalletOf(p.Order.Receiver.Ledger)
	if wallet == nil || !wallet.Reachable() {
		return
	}
	details := s.details(&p.note)
	terms := protocol.Terms{Mode: protocol.Universal, Deadline: p.Deadline, Receiver: wallet.SigningGrant(p.Deadline).Key, Details: details.Digest()}
	s.out.Send(wallet.Name, &protocol.Invite{Tag: s.ask(p, wallet, 0), Terms: terms, Details: details, Expiry: p.Deadline.Add(ledger.Bounds().Worst())})
}

func (s *Sender) standingHeard(p *payment, m *protocol.Answer) {
	s.noteStanding(p, m)
	if s.mayBePrompt(p) {
		s.queue = append(s.queue, p)
	}
}

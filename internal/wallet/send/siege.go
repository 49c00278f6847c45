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

	// Most of them fail before they count against the window, so they have a rate of their own.
	admitted, most int // Since the window was last adjusted. There is no most while it is zero.
}

// spare is how busy a wallet may be and still take on more of a siege. It is well short of swamped, or everybody would wait.
const spare = swamped * 2 / 3

// ration halves the rate while the wallet is too busy, and lets it grow otherwise.
func (s *siege) ration(busy float64) {
	const least = 8
	switch {
	case busy > spare:
		s.most = max(s.admitted/2, least)
	case s.most < maxBesieging:
		s.most += s.most / 4
	default:
		s.most = 0
	}
	s.admitted = 0
}

func (s *Sender) nextBesieging() *payment {
	if s.siege.most != 0 && s.siege.admitted >= s.siege.most {
		return nil
	}
	p := s.newest(&s.siege.queue, int(s.window)/2, false)
	if p != nil {
		s.siege.admitted++
	}
	return p
}

// A destination is besieged while more payments than this find it full each second, and for two seconds after.
const besiegers = 8

// maxBesieging bounds the queue. Those in it are among the starting ones, and must leave room for new orders.
const maxBesieging = maxStarting / 4

// besiege adds a payment to the queue. If that is full the oldest, which would go last, is turned away.
// While we are still asking about its receiver, the queue may grow to twice its size first.
func (s *Sender) besiege(p *payment) {
	q := &s.siege.queue
	for len(*q) >= maxBesieging {
		oldest := (*q)[0]
		waits := oldest != p && oldest.stage == queued && !s.mayBePrompt(oldest)
		if waits && oldest.open > 0 && len(*q) < 2*maxBesieging {
			break
		}
		if waits {
			s.waitUntil(s.now, oldest)
		}
		(*q)[0], *q = nil, (*q)[1:]
	}
	*q = append(*q, p)
}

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
	if wallet == nil || !wallet.Linked() {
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

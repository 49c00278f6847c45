package send

import (
	"cmp"

	"example.com/relay/internal/wallet/notes"
	"example.com/relay/protocol"
)

// A firm quote's ID has its connectors' sealed prices, and its order takes them back. So nobody need have remembered anything.

// remind sends an order's connectors their pledges, and reports whether one may yet list a pair because of that.
func (s *Sender) remind(p *payment) bool {
	if p.Order.Plain() {
		return false
	}
	q, prices := notes.ReadQuote(p.Dealt().Pledged)
	if q == nil || s.now > q.FirmUntil || len(prices) != len(q.Hops)-1 {
		return false
	}
	p.reminded = cmp.Or(p.reminded, s.now)
	wait := answerTime
	for i, price := range prices {
		if c := s.market.Peer(q.Hops[i].Payee); c != nil && price.Run != 0 {
			price.Pair.From, price.Pair.To = q.Hops[i].Ledger, q.Hops[i+1].Ledger
			s.market.Wake(c)
			s.out.Send(c.Name, &protocol.Pledge{Prices: []protocol.SealedPrice{price}})
			if wait = max(wait, answerTime+s.market.RoundTrip(c)); !c.Linked() {
				p.reminded = 0
			}
		}
	}
	return p.reminded == 0 || s.now.Sub(p.reminded).Abs() < wait
}

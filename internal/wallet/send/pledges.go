package send

import (
	"cmp"
	"encoding/base64"
	"strings"

	"example.com/relay/internal/wallet/market"
	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

// A firm quote's ID ends with its connectors' sealed prices, and its order takes them back. So nobody need have remembered anything.

// pledged has one for each connector, without its ledgers' names. That is empty if the connector gave none.
type pledged struct{ Prices []protocol.SealedPrice }

func init() { wire.Stored[pledged]("pledges of a quote", 1) }

func (p *pledged) Code(c *wire.Coder) { c.Fields(wire.List(&p.Prices)) }

const beforePledges = "."

// pledgesFor returns the end of a firm quote's ID.
func pledgesFor(plan *market.Plan) string {
	all, some := new(pledged), false
	for _, e := range plan.Edges {
		price, ok := market.Pledged(e)
		price.Pair.From, price.Pair.To = "", ""
		all.Prices, some = append(all.Prices, price), some || ok
	}
	if !some {
		return ""
	}
	return beforePledges + base64.RawURLEncoding.EncodeToString(wire.Encode(all))
}

// remind sends an order's connectors their pledges, and reports whether one may yet list a pair because of that.
func (s *Sender) remind(p *payment) bool {
	if p.Order.Plain() {
		return false
	}
	id := p.Order.Options().Quote
	_, text, _ := strings.Cut(id, beforePledges)
	q, all := readQuote(id), new(pledged)
	data, err := base64.RawURLEncoding.DecodeString(text)
	if q == nil || s.now > q.FirmUntil || err != nil || wire.Decode(data, all) != nil || len(all.Prices) != len(q.Hops)-1 {
		return false
	}
	p.reminded = cmp.Or(p.reminded, s.now)
	wait := answerTime
	for i, price := range all.Prices {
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

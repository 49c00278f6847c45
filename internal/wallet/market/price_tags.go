package market

import (
	"slices"

	"example.com/relay/internal/config"
	"example.com/relay/protocol"
)

func (p *Peer) tagged(msg *protocol.PriceTags) {
	overlong := func(t protocol.TaggedPrice) bool { return max(len(t.Pair.From), len(t.Pair.To)) > protocol.MaxName }
	if p.Role == config.Connector && len(msg.Prices) <= protocol.MaxTaggedPrices && !slices.ContainsFunc(msg.Prices, overlong) {
		p.tags = msg.Prices
	}
}

// TaggedPrices is what a route's stub keeps of its connectors' prices. With only one connector, no hop outlasts both its ledgers.
func (m *Market) TaggedPrices(route []protocol.Hop) (all []byte) {
	if len(route) < 3 {
		return nil
	}
	all = make([]byte, 0, 16*(len(route)-1))
	for i, in := range route[:len(route)-1] {
		found, out := new(protocol.TaggedPrice), &route[i+1]
		if c := m.peers[in.Payee]; c != nil {
			for j := range c.tags {
				if t := &c.tags[j]; t.Pair.From == in.Ledger && t.Pair.To == out.Ledger && t.Pair.Den != 0 && t.Pair.Fee >= 0 {
					if price, ok := t.Pair.Price(out.Amount); ok && price <= in.Amount {
						found = t
						break
					}
				}
			}
		}
		all = found.Append(all)
	}
	return all
}

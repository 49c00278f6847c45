package market

import (
	"slices"

	"example.com/relay/protocol"
)

// Joining names the connectors whose latest listings have a pair from one ledger to another.
func (m *Market) Joining(from, to string) (connectors []string) {
	joins := func(pair protocol.Pair) bool { return pair.From == from && pair.To == to }
	for _, p := range m.listers {
		if p.listing != nil && slices.ContainsFunc(p.listing.Pairs, joins) {
			connectors = append(connectors, p.Name)
		}
	}
	return connectors
}

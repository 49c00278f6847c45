package market

import (
	"example.com/relay/internal/wallet/market/route"
	"example.com/relay/protocol"
)

const (
	ListingBurst = listingBurst
	FirstPenalty = firstPenalty
	FoundingTime = foundingTime
)

func (m *Market) Charters() protocol.Chartered { return m.charters }

// Drawn is the graph as it stands, or nil.
func (m *Market) Drawn() *route.Graph[*Peer] { return m.edges }

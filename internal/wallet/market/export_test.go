package market

import (
	"example.com/relay/protocol"
)

const (
	ListingBurst = listingBurst
	FirstPenalty = firstPenalty
	FoundingTime = foundingTime
)

func (m *Market) Charters() protocol.Chartered { return m.charters }

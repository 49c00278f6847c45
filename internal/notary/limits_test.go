package notary

import (
	"testing"

	"example.com/relay/internal/notary/committee/observe"
	"example.com/relay/internal/wallet/receive"
	"example.com/relay/internal/wallet/receive/submit"
	"example.com/relay/protocol"
)

// An acceptance passes these limits in order, and none may be tighter than the one before.
func TestEachLimitOnAcceptancesHoldsWhatTheOneBeforeAdmits(t *testing.T) {
	const inFlight = 50_000
	consents := func(n, path int) (list []protocol.Consent) {
		for range n {
			list = append(list, protocol.Consent{Proof: protocol.Proof{Path: make([]protocol.Hash, path)}})
		}
		return list
	}
	calls := newLimits().calls
	for _, limit := range []struct {
		what        string
		least, most int
	}{
		{"a wallet admits the payments in flight from one origin", inFlight, receive.OfferRoom / 2},
		{"it can accept all that it admits, with the reserve", receive.OfferRoom + receive.OfferRoom/4, protocol.MaxAccepted},
		{"an acceptance through six busy connectors has the least weight", protocol.WeightOfAcceptance(consents(6, 10)), 1},
		{"none is heavier than the heaviest", protocol.WeightOfAcceptance(consents(protocol.MaxConsents, protocol.MaxPath)), protocol.HeaviestAcceptance},
		{"the payments in flight can be accepted at any weight", inFlight * protocol.HeaviestAcceptance, protocol.MaxAccepted},
		{"it sends them at once, since they may share a deadline", inFlight, submit.Burst},
		{"a notary takes answers as fast as a wallet sends them", submit.Rate, int(calls.PerSecond) * creditedPerToken},
		{"it takes a wallet's burst even without the ledger's word", submit.Burst, int(calls.Burst)},
		{"it keeps all that is unsettled, and all that has settled on its votes", protocol.MaxAccepted + observe.MaxVoted, observe.AcceptanceRoom},
	} {
		if limit.least > limit.most {
			t.Errorf("it is not so that %s: %d is over %d", limit.what, limit.least, limit.most)
		}
	}
}

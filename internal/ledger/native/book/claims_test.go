package book

import (
	"testing"

	"example.com/relay/protocol"
)

// A leader cannot judge a claim that shares an entry with its escrow's Prepare.
func TestAStrangerCannotClaimAnEarlierHopAsItIsPrepared(t *testing.T) {
	receiver := protocol.KeyFromSeed([32]byte{1})
	for caller, want := range map[protocol.PublicKey]protocol.Refusal{receiver.Public(): protocol.NotAuthorized, connectorKey: protocol.OK} {
		hop := lostHop("rent", 0, 30).Prepare
		hop.Terms.Receiver, hop.Route.Letters = receiver.Public().Key(), [][]byte{{1}, {2}}
		claim := &protocol.Claim{Escrow: hop.On("L"), Signature: receiver.Sign(hop.Terms.ID().Acceptance())}
		if got := newRuin(t).enter(new(Entry), Command{Caller: walletKey, Body: &hop}, Command{Caller: caller, Body: claim}); got != want {
			t.Errorf("a claim gets %q, and should %q", got, want)
		}
	}
}

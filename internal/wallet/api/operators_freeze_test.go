package api_test

import (
	"strings"
	"testing"

	"example.com/relay/client"
	"example.com/relay/internal/local"
	"example.com/relay/lab/testkit/pocket"
	"example.com/relay/protocol"
)

func TestUnfreezeSaysThatTheFreezeIsTheOperators(t *testing.T) {
	n := pocket.New(t, local.Options{})
	if reply := n.Operate("A", &protocol.Administer{Slot: protocol.SlotOf(protocol.Mint, "order"), Account: "1", Act: protocol.Freeze}); reply.Refusal != protocol.OK {
		t.Fatal(reply.Refusal)
	}
	result, err := n.Wallet("A").ChangeAccounts(t.Context(), client.AccountChange{Action: client.Unfreeze, Accounts: []string{"A:1"}, Reason: "cleared"})
	n.Check(err)
	if why := result.Refused[0]; why == nil || why.Code != string(protocol.AccountFrozen) || !strings.Contains(why.Message, "only the operator") {
		t.Errorf("it gets %v", why)
	}
}

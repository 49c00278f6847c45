package cli

import (
	"strings"
	"testing"

	"example.com/relay/client"
)

func TestAReceiverWhoHasSignedIsNotSaidToBeAwaited(t *testing.T) {
	for _, c := range []struct {
		mode       client.Mode
		last, want string
		signed     bool
	}{
		{client.Atomic, "prepared", "If it has signed, the notaries", false},
		{client.Universal, "prepared", "If it has signed, a connector or a ledger", false},
		{client.Atomic, "executed", "B:2 has signed", true},
		{client.Universal, "executed", "B:2 has signed", true},
	} {
		var said strings.Builder
		s := session{out: &said}
		s.printOutcome(client.Payment{State: client.Pending, Mode: c.mode, Sender: "A:1", Receiver: "B:2", Hops: []client.Hop{{State: "prepared"}, {State: c.last}}})
		if !strings.Contains(said.String(), c.want) || strings.Contains(said.String(), "to sign") == c.signed {
			t.Errorf("with an %s last hop in %s mode: %s", c.last, c.mode, &said)
		}
	}
}

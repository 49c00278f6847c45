package sim

import (
	"fmt"
	"strings"
	"testing"

	"example.com/relay/client"
	"example.com/relay/lab/testkit/slow"
)

// A link with a node that hangs looks sound, so a wallet goes on using it until the successor calls. That must not take longer in a larger network.
func TestEveryWalletReachesTheSuccessorOfAHungNodeInTime(t *testing.T) {
	slow.Medium(t)
	const wallets = 15
	var network, on, first, second strings.Builder
	for i := range wallets {
		fmt.Fprintf(&network, "ledger L%d replicas=1\n", i)
		fmt.Fprintf(&on, ",L%d", i)
		fmt.Fprintf(&first, "pay first%d from=L%[1]d:0 to=A:0 mode=universal\n", i)
		fmt.Fprintf(&second, "pay second%d from=L%[1]d:0 to=A:0 mode=universal\n", i)
	}
	s := newStory(t, lines(t, network.String()+"ledger A\nconnector c0 on=(A"+on.String()+")\npaired c0"))
	defer s.close()
	play := func(script string) {
		for _, l := range lines(t, script) {
			s.step(l)
		}
	}
	play("wait 1s\n" + first.String() + "wait 2s")
	s.freeze(s.named["c0"].active())
	play("wait 1s\n" + second.String() + "wait 1s")
	for key, o := range s.byKey {
		if o.answer == nil || o.answer.State != client.Paid {
			t.Errorf("%s is not paid", key)
		}
	}
}

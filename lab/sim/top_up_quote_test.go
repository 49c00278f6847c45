package sim

import (
	"testing"
	"time"

	"example.com/relay/client"
	"example.com/relay/internal/wallet"
	"example.com/relay/lab/bugs"
)

func TestAQuoteCountsMoneyThatAConnectorHasJustBeenGiven(t *testing.T) {
	bugs.Open(t, 5290, bugs.Always)
	s := newStory(t, lines(t, "ledger A replicas=1\nledger B replicas=1\nledger C replicas=1\nledger D replicas=1\nconnector c on=(A,B,C,D) money=1000 unlimited"))
	t.Cleanup(s.close)
	play := func(text string) {
		for _, l := range lines(t, text) {
			s.step(l)
		}
	}
	quote := func() (code string) {
		code = "no answer"
		s.walletFor("A:0").call(func(_ *process, core *wallet.Wallet) {
			core.CheckedQuote(client.Order{Sender: "A:0", Receiver: "B:1", Amount: 1400}, func(_ client.Quote, why *client.Error) {
				if code = ""; why != nil {
					code = why.Code
				}
			})
		})
		s.await(5*time.Second, func() bool { return code != "no answer" })
		return code
	}
	play("pay open from=C:0 to=B:1 amount=10 deadline=100s receiver=never\nwait 22s")
	play("pay in from=B:0 to=C:1 amount=900\npay more from=B:1 to=D:1 amount=900\nwait 2s") // They top up its account on B.
	soon := quote()
	if play("wait 40s"); quote() != "" {
		t.Fatalf("set-up: even later, the quote gets %s", quote())
	}
	if soon != "" {
		t.Errorf("two seconds after the top-up, the quote gets %s", soon)
	}
}

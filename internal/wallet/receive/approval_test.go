package receive

import (
	"testing"

	"example.com/relay/internal/wallet/customer"
	"example.com/relay/protocol"
)

func TestAnOfferToAPooledAccountIsNeitherShownNorAcceptedUntilItsCoreAgrees(t *testing.T) {
	for _, automatic := range []bool{true, false} {
		for _, refusal := range []protocol.Refusal{protocol.OK, protocol.AccountFrozen} {
			c, e := newCounter(t), universal(5)
			c.Home.Pooled = func(account string) bool { return account == e.Payee }
			c.SetAutoAccept(e.Payee, automatic)
			c.Counter.Show(e)
			c.recorded(c.offers[e.Terms.ID()], &record{Escrow: e.ID, written: clock})
			var asked []customer.Approval
			for _, news := range c.Counter.Ready(clock).Notify {
				if a, ok := news.(customer.Approval); ok {
					asked = append(asked, a)
				}
			}
			if len(asked) != 1 || asked[0].Escrow != e.ID || asked[0].Offer.Amount != int64(e.Amount) {
				t.Fatalf("the core is asked %+v", asked)
			}
			if c.Decide(e.Terms.ID(), "", true) == nil || c.hasAccepted(e) || len(c.Offers("")) > 0 {
				t.Fatal("it does not wait for the core")
			}
			asked[0].Decide(refusal)
			c.settle()
			agreed := refusal == protocol.OK
			if c.hasAccepted(e) != (agreed && automatic) || len(c.Offers("")) > 0 != (agreed && !automatic) {
				t.Errorf("automatic: %v, the core says %q, accepted: %v, listed: %d", automatic, refusal, c.hasAccepted(e), len(c.Offers("")))
			}
		}
	}
}

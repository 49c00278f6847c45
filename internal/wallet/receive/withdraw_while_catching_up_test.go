package receive

import (
	"fmt"
	"testing"

	"example.com/relay/protocol"
)

// A restarted wallet's stream is live, but older held escrows are still to come, as they are whenever it holds more
// than a window of them. Among them is one that it offered in its last life: the ledger has the offer's consents.
func TestASenderCannotWithdrawAnOfferFromAWalletThatIsCatchingUp(t *testing.T) {
	for _, withdrawFirst := range []bool{false, true} {
		t.Run(fmt.Sprint("the Withdraw comes before the escrow is shown: ", withdrawFirst), func(t *testing.T) {
			p := newParallel(t)
			p.seenAll = false
			p.escrow.Consents = []protocol.Consent{p.consents["honest"].Consent, p.consents["cheap"].Consent}

			declined := false
			withdraw := func() {
				p.Round("B/wallet", p.withdraw)
				p.escrow.Barred = len(requests[*protocol.Bar](p.counter)) > 0
				p.answerBars(protocol.OK)
				declined = len(submitted(p.counter)) > 0
			}
			if withdrawFirst {
				withdraw()
			}
			p.Show(p.escrow)
			p.SeenAll()
			p.Round("")
			if !withdrawFirst {
				withdraw()
			}

			if refusal := p.Decide(p.escrow.Terms.ID(), "", true); declined || refusal != nil {
				t.Errorf("the wallet signed a decline for a standing offer: %v. Its customer's accept gets: %v", declined, refusal)
			}
		})
	}
}

// A deposed leader may show an escrow without the consents that its successor has.
func TestAnEscrowFromBeforeTheStreamWasLiveIsNotBarredYet(t *testing.T) {
	p := newParallel(t)
	p.rebuilt, p.seenAll = false, false
	p.Show(p.escrow)
	p.CaughtUp()
	if p.Round("B/wallet", p.withdraw); len(requests[*protocol.Bar](p.counter)) > 0 {
		t.Error("it bars what it may have offered")
	}
	p.SeenAll()
	if p.Round("B/wallet", p.withdraw); len(requests[*protocol.Bar](p.counter)) != 1 {
		t.Error("it does not bar what it has never offered")
	}
}

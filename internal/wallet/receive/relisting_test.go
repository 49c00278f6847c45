package receive

import (
	"testing"

	"example.com/relay/protocol"
)

func TestTheListIsWholeOnlyWithEveryOfferThatWasShownBefore(t *testing.T) {
	for _, stale := range []bool{false, true} {
		p := newParallel(t)
		p.rebuilt, p.seenAll = !stale, false
		p.escrow.Consents = []protocol.Consent{p.consents["honest"].Consent, p.consents["cheap"].Consent}
		p.Counter.Show(p.escrow)
		unanswered := p.Sent
		p.CaughtUp()
		if p.Relisted() {
			t.Error("it is whole while older escrows may come")
		}
		p.SeenAll()
		if p.Round(""); p.Relisted() {
			t.Error("it is whole before the offer's record has been read")
		}
		p.Sent = unanswered
		if p.keepRecords(); !p.Relisted() || len(p.Offers("")) != 1 {
			t.Errorf("in the end it has %d offers, and is whole: %v", len(p.Offers("")), p.Relisted())
		}
	}
}

func TestAStrangerCannotKeepTheListFromBeingWhole(t *testing.T) {
	for name, consents := range map[string][]protocol.Consent{"withheld": nil, "forged": make([]protocol.Consent, 2)} {
		p := newParallel(t)
		p.seenAll, p.escrow.Consents = false, consents
		p.Show(p.escrow)
		p.SeenAll()
		if p.Round(""); !p.Relisted() {
			t.Errorf("it waits for an offer whose consents are %s", name)
		}
	}
}

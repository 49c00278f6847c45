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

func TestACustomersListWaitsOnlyForItsOwnEscrows(t *testing.T) {
	p := newParallel(t)
	p.rebuilt, p.seenAll = false, false
	const stream = 1
	p.escrow.Consents = []protocol.Consent{p.consents["honest"].Consent, p.consents["cheap"].Consent}
	p.Counter.Show(p.escrow)
	unanswered := p.Sent
	p.CaughtUp()
	payee := p.home.Address(p.escrow.Payee).String()
	for _, shown := range []uint64{0, stream + 1, stream} {
		if p.Sent = nil; p.RelistedFor(payee) {
			t.Fatal("it is whole while the customer's escrows may come")
		}
		p.Round("")
		for _, m := range p.Sent {
			if r, ok := m.(*protocol.Request); ok {
				if _, ok := r.Body.(*protocol.GetBalance); ok {
					p.Round("A/0", &protocol.Reply{Tag: r.Tag, Body: &protocol.Balance{Shown: shown}})
				}
			}
		}
	}
	if p.RelistedFor(payee) {
		t.Error("it is whole before the offer's record has been read")
	}
	p.Sent = append(unanswered, p.Sent...)
	if p.keepRecords(); !p.RelistedFor(payee) || len(p.Offers(payee)) != 1 || p.RelistedFor("") {
		t.Errorf("it has %d offers, and is whole: %v; for all: %v", len(p.Offers(payee)), p.RelistedFor(payee), p.RelistedFor(""))
	}
}

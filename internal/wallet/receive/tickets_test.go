package receive

import (
	"testing"
	"time"

	"example.com/relay/internal/wallet/wallettest"
	"example.com/relay/protocol"
)

// shownEarly returns a wallet that has just given out a ticket, and whose ledger has yet to answer its filing.
func shownEarly(t *testing.T) (p *parallel, ticket string) {
	p = newParallel(t)
	p.Gauge.TicketHolders.Add(1)
	p.settle()
	p.consent("honest", "cheap")
	p.Step(clock, "A/0", &protocol.Changes{Stream: 1, Live: true, Escrows: []protocol.Escrow{p.escrow}})
	effects := p.Counter.Ready(clock)
	if len(effects.Notify) != 1 || len(effects.Send) != 1 || len(p.Offers("")) > 0 {
		t.Fatalf("it tells %v, sends %v and lists %v", effects.Notify, effects.Send, p.Offers(""))
	}
	p.Sent = append(p.Sent[:0], effects.Send[0].Message)
	return p, string(effects.Notify[0].(*Early).Ticket.Append(nil))
}

func TestATicketStandsThoughNoOneElseHasItsConsents(t *testing.T) {
	p, ticket := shownEarly(t)
	id := p.escrow.Terms.ID()
	p.counter = p.restarted()
	p.Round("B/wallet", wallettest.Charter(clock.Add(time.Hour)))
	p.Show(p.escrow)
	p.SeenAll()
	if p.Round("B/wallet", p.withdraw); len(p.Sent) > 0 {
		t.Fatalf("its sender withdraws it, and the wallet sends %+v", p.Sent[0])
	}
	p.consents["cheap"].Consent.Proof.Signature[0]++
	if p.consent("honest", "cheap"); len(p.Sent) > 0 {
		t.Fatalf("a connector spoils its consent, and the wallet sends %+v", p.Sent[0])
	}
	forged := string((&Ticket{[]protocol.Consent{p.consents["honest"].Consent, p.consents["cheap"].Consent}}).Append(nil))
	for _, bad := range [][2]string{{"A:0", forged}, {"A:0", ticket[:40]}, {"A:0", "?"}, {"A:5", ticket}} {
		if p.Redeem(id, bad[0], bad[1]); p.Decide(id, "", true) == nil {
			t.Fatalf("%s has it accepted with %q", bad[0], bad[1])
		}
	}
	p.Redeem(id, "A:0", ticket)
	refusal := p.Decide(id, "A:0", true)
	if p.Round(""); refusal != nil || len(submitted(p.counter)) != 1 {
		t.Fatalf("its ticket gets %v", refusal)
	}
	if checks, ok := p.escrow.Terms.ConsentChecks(submitted(p.counter)[0].Consents); !ok || !new(protocol.Verified).All(checks) {
		t.Error("the notaries are sent consents that are no good")
	}
}

func TestAnAcceptanceByTicketIsNotCalledSavedBeforeItsConsentsAre(t *testing.T) {
	p, _ := shownEarly(t)
	id, filing, saved := p.escrow.Terms.ID(), p.Sent, false
	if refusal := p.Decide(id, "", true); refusal != nil {
		t.Fatal(refusal)
	}
	p.WhenSaved([]protocol.PaymentID{id}, func(err error) { saved = err == nil })
	if p.Round(""); len(submitted(p.counter)) != 1 {
		t.Error("the acceptance waits for the ledger")
	}
	if p.settle(); saved {
		t.Error("its customer may drop the ticket, and a crash would then lose the consents")
	}
	p.Sent = filing
	if p.keepRecords(); !saved {
		t.Error("its customer is never told")
	}
}

func TestAnOfferThatWentWithItsEraIsNotFiledForEver(t *testing.T) {
	p, _ := shownEarly(t)
	p.NewEra()
	if p.Round("A/0", p.recordReply(p.Sent[0])); len(p.Sent) > 0 {
		t.Errorf("it has no offer, and sends %+v", p.Sent[0].(*protocol.Request).Body)
	}
}

func TestAnIDThatHasEndedIsNotOfferedAgainWithATicket(t *testing.T) {
	c := newCounter(t)
	first, invite := incoming("0", 0)
	c.Round("B/wallet", wallettest.Charter(clock.Add(time.Hour)))
	c.Show(first)
	first.State = protocol.Executed
	c.Show(first)

	c = c.restarted()
	c.SeenAll()
	c.Gauge.TicketHolders.Add(1)
	c.Round("B/wallet", wallettest.Charter(clock.Add(time.Hour)))
	c.settle()
	twin, id := first, first.Terms.ID()
	twin.State = protocol.Prepared
	twin.ID[0]++
	twin.Route.Letters = [][]byte{postboxOfB.Seal(twin.Terms.Signer(), id, twin.ID, &protocol.Invitation{Details: invite.Details})}
	c.Step(clock, "A/0", &protocol.Changes{Stream: 1, Live: true, Escrows: []protocol.Escrow{twin}, Recorded: []protocol.PaymentID{id}})
	for _, news := range c.Counter.Ready(clock).Notify {
		t.Errorf("after it was paid, its receiver is told that it is %s", news.(*Early).Payment.State)
	}
}

package receive

import (
	"slices"
	"testing"
	"time"

	"example.com/relay/internal/wallet/customer"
	"example.com/relay/internal/wallet/wallettest"
	"example.com/relay/protocol"
)

// A parallel is a payment to our account 0 that needs the consents of "honest" and "cheap".
type parallel struct {
	*counter
	escrow   protocol.Escrow
	consents map[string]*protocol.Consented
	withdraw *protocol.Withdraw
}

func newParallel(t *testing.T) *parallel {
	p := &parallel{counter: newCounter(t), consents: map[string]*protocol.Consented{}}
	p.Round("B/wallet", wallettest.Charter(clock.Add(time.Hour)))
	terms, details := madeUp("0")
	in := protocol.Invitation{Details: details}
	for _, name := range []string{"honest", "cheap"} {
		in.Requirements = append(in.Requirements, protocol.Requirement{Connector: name, Hash: protocol.Require(wallettest.Key(name).Public(), protocol.Hash{1})})
	}
	terms.Consents = protocol.ConsentsOf(protocol.HashesOf(in.Requirements))
	for _, r := range in.Requirements {
		m := &protocol.Consented{Payment: terms.ID(), Consent: protocol.Consent{Link: protocol.Hash{1}}}
		wallettest.Key(r.Connector).SignConsents([]*protocol.Consented{m})
		p.consents[r.Connector] = m
	}
	p.escrow, p.withdraw = lastHop(terms, details), &protocol.Withdraw{Terms: terms, Invitation: in}
	p.escrow.Route.Letters[0] = postboxOfB.Seal(terms.Signer(), terms.ID(), p.escrow.ID, &in)
	return p
}

func (p *parallel) consent(names ...string) {
	for _, name := range names {
		p.Round(name, p.consents[name])
	}
}

// offered reports whether it is listed, or will be as soon as the ledger has its consents.
func (p *parallel) offered() bool {
	o := p.offers[p.escrow.Terms.ID()]
	return len(p.Offers("")) > 0 || o != nil && (o.in(answerable) || o.answer == accepted)
}

func TestAnOfferIsListedOnceTheLedgerHasItsConsents(t *testing.T) {
	for _, refusal := range []protocol.Refusal{protocol.OK, protocol.NotFound} {
		p := newParallel(t)
		p.Show(p.escrow)
		p.consent("honest", "cheap")
		commands := requests[*protocol.Receive](p.counter)
		if len(commands) != 1 || len(p.Offers("")) > 0 {
			t.Fatalf("it sent %d commands, and lists %d offers before any answer", len(commands), len(p.Offers("")))
		}
		for tag := range commands {
			reply := &protocol.Reply{Tag: tag}
			if refusal != protocol.OK {
				reply.Body = &protocol.Received{Unkept: []protocol.EscrowID{p.escrow.ID}}
			}
			p.Round("A/0", reply)
		}
		if listed := len(p.Offers("")) > 0; listed != (refusal == protocol.OK) {
			t.Errorf("the ledger answered %q; listed: %v", refusal, listed)
		}
	}
}

func TestAnOfferWaitsForEveryConsent(t *testing.T) {
	p := newParallel(t)
	p.consent("honest")
	p.Show(p.escrow)
	if p.Round("honest", p.consents["cheap"]); p.offered() || p.Decide(p.escrow.Terms.ID(), "", true).Code != string(protocol.Unavailable) {
		t.Fatal("with a consent missing it is offered, or a customer who had it before a restart is not told to try again")
	}
	if p.At(arrivalTime); len(p.Sent) != 1 || len(sent[*protocol.Remind](p.counter)) != 1 {
		t.Errorf("it should remind one connector and tell the sender nothing, and sent %+v", p.Sent)
	}
	if p.consent("cheap"); !p.offered() {
		t.Fatal("it is not offered")
	}
	if p.Round("B/wallet", p.withdraw); len(requests[*protocol.Bar](p.counter)) > 0 {
		t.Error("it lets the sender withdraw what has been offered")
	}
}

func TestABatchOfConsentsIsVerifiedOnce(t *testing.T) {
	p := newParallel(t)
	for _, want := range []uint64{2, 0} {
		before := protocol.SignaturesChecked()
		clear(p.offers)
		p.Show(p.escrow)
		if p.consent("honest", "cheap"); protocol.SignaturesChecked()-before != want {
			t.Errorf("it checked %d signatures, and should %d", protocol.SignaturesChecked()-before, want)
		}
	}
}

func TestAForgedConsentSendsThePaymentBack(t *testing.T) {
	p := newParallel(t)
	p.consents["cheap"].Consent.Proof.Signature[0]++
	p.Show(p.escrow)
	p.consent("honest", "cheap")
	if p.answerBars(protocol.OK); p.offered() || len(sent[*protocol.Progress](p.counter)) != 1 {
		t.Errorf("it offers the payment, or does not decline it: %+v", p.Sent)
	}
}

func TestAHeldEscrowIsWithdrawnForGood(t *testing.T) {
	for name, steps := range map[string]func(*parallel){
		"after it came":    func(p *parallel) { p.Show(p.escrow); p.Round("B/wallet", p.withdraw) },
		"as it was coming": func(p *parallel) { p.Round("B/wallet", p.withdraw); p.Show(p.escrow) },
	} {
		p := newParallel(t)
		steps(p)
		bar := p.Sent
		if p.consent("honest", "cheap"); p.offered() || len(bar) != 1 {
			t.Errorf("%s: before the bar has committed it offers the payment, or sends %+v", name, bar)
		}
		p.Sent = bar
		if p.answerBars(protocol.OK); p.offered() || len(sent[*protocol.Progress](p.counter)) != 1 {
			t.Errorf("%s: it does not decline: %+v", name, p.Sent)
		}
	}
}

func TestAfterARestartTheLedgerRemembersOurBar(t *testing.T) {
	p := newParallel(t)
	p.rebuilt, p.seenAll = false, false
	p.Show(p.escrow) // By a leader that has been deposed.
	p.consent("honest", "cheap")
	p.CaughtUp()
	p.At(time.Second)
	p.escrow.Barred = true
	p.Show(p.escrow)
	declined := len(sent[*protocol.Progress](p.counter)) == 1
	p.SeenAll()
	if p.At(time.Minute / 2); p.offered() || !declined {
		t.Error("it offers what it had barred, or does not decline it")
	}
}

func TestOneConnectorsConsentsCannotCrowdOutAnothers(t *testing.T) {
	p := newParallel(t)
	p.consent("honest", "cheap")
	for i := range 2 * maxAhead {
		p.Step(clock, "cheap", &protocol.Consented{Payment: protocol.PaymentID{byte(i), byte(i >> 8)}})
	}
	if p.Show(p.escrow); p.offered() {
		t.Error("it keeps any number")
	}
	if p.consent("cheap"); !p.offered() {
		t.Error("it lost the honest connector's")
	}
}

// A wallet that parks dust with consents that will never come must not have us fill our link to an honest connector.
func TestRemindersAreBounded(t *testing.T) {
	const parked = 4000
	c := newParallel(t).counter
	terms, details := madeUp("0")
	in := protocol.Invitation{Details: details, Requirements: slices.Repeat([]protocol.Requirement{{Connector: "honest"}}, protocol.MaxConsents)}
	terms.Consents = protocol.ConsentsOf(protocol.HashesOf(in.Requirements))
	for range parked {
		terms.Deadline++
		e := protocol.Escrow{Prepare: protocol.Prepare{Payee: "0", Amount: details.Amount, Terms: terms}}
		e.Route = protocol.Route{Origin: "B/wallet", Letters: [][]byte{postboxOfB.Seal(terms.Signer(), terms.ID(), e.ID, &in)}}
		c.Show(e)
	}
	reminders := 0
	for at := time.Duration(0); at < 10*time.Second; at += 10 * time.Millisecond {
		c.At(at)
		reminders += len(sent[*protocol.Remind](c))
	}
	if reminders < 1000 || reminders > 15_000 {
		t.Errorf("it sent %d reminders in 10 s", reminders)
	}
}

// withLongConsents is incoming for a payment that names one consent of the greatest length as often as it may.
func withLongConsents(n int) (protocol.Escrow, *protocol.Consented) {
	e, invite := incoming("flood", n)
	key := wallettest.Key("cheap")
	need := protocol.Requirement{Connector: "cheap", Hash: protocol.Require(key.Public(), protocol.Hash{1})}
	in := protocol.Invitation{Details: invite.Details, Requirements: slices.Repeat([]protocol.Requirement{need}, protocol.MaxConsents)}
	e.Terms.Consents = protocol.ConsentsOf(protocol.HashesOf(in.Requirements))
	e.Route.Letters[0] = postboxOfB.Seal(e.Terms.Signer(), e.Terms.ID(), e.ID, &in)
	m := &protocol.Consented{Payment: e.Terms.ID(), Consent: protocol.Consent{Key: key.Public(), Link: protocol.Hash{1}}}
	m.Consent.Proof.Path = make([]protocol.Hash, protocol.MaxPath)
	check, _ := m.Consent.Check(m.Payment)
	m.Consent.Proof.Signature = key.Sign(check.Hash)
	return e, m
}

// Every step of another customer's payment waits for a round, and on a crowded machine a full one of these took most of a second.
func TestARoundTakesOnlyAFewLongConsents(t *testing.T) {
	const pieces, few = 100, customer.MaxChores / 10
	c := newCounter(t)
	c.Round("B/wallet", wallettest.Charter(clock.Add(time.Hour)))
	var escrows []protocol.Escrow
	for i := range pieces {
		e, consent := withLongConsents(i)
		c.Round("cheap", consent)
		escrows = append(escrows, e)
	}
	c.Round("A/0", &protocol.Changes{Stream: 1, Live: true, Escrows: escrows})
	n := 0
	for _, m := range requests[*protocol.Receive](c) {
		n += len(m.Offers)
	}
	if n == 0 || n > few {
		t.Errorf("one round checked %d", n)
	}
	for range pieces / 10 {
		c.Round("")
	}

	for _, e := range escrows {
		if refusal := c.Decide(e.Terms.ID(), "", true); refusal != nil {
			t.Fatal(refusal)
		}
	}
	c.Round("")
	if n := len(submitted(c)); n == 0 || n > few {
		t.Errorf("one round signed for %d", n)
	}
}

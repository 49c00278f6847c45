package receive

import (
	"testing"
	"time"

	"example.com/relay/client"
	"example.com/relay/internal/wallet/accounts/holders"
	"example.com/relay/internal/wallet/accounts/payee"
	"example.com/relay/internal/wallet/state"
	"example.com/relay/internal/wallet/wallettest"
	"example.com/relay/lab/bugs"
	"example.com/relay/protocol"
)

func TestAPaymentIsNoWayAroundTheLimitOnGuessedNames(t *testing.T) {
	c := accepting(t)
	c.write(func(t *state.Tx) { holders.Begin(t, "0", 1, 1); payee.SetName(t, "0", "Ada Obi") })
	var last protocol.Terms
	answer := func() (accept, given bool) {
		o := c.offers[last.ID()]
		return o.answer == accepted, o.answer != unanswered
	}
	pay := func(number byte, name string) (accept, given bool) {
		terms, details := madeUp("0")
		terms.Deadline += protocol.Instant(number)
		e := lastHop(terms, details)
		last, e.ID[0] = terms, number
		invitation := &protocol.Invitation{Details: details, Annex: &protocol.Annex{Name: name}}
		e.Route.Letters[0] = protocol.NewPostbox(wallettest.Key("B/wallet")).Seal(terms.Signer(), terms.ID(), e.ID, invitation)
		c.Show(e)
		return answer()
	}
	var guesses byte
	for given := true; given; guesses++ {
		var accept bool
		if accept, given = pay(guesses, "Brian Otieno"); accept || guesses > 2*missBurst/missCost {
			t.Fatalf("guess %d is answered, and accepted: %v", guesses, accept)
		}
	}
	if _, given := pay(guesses, "Ada Obi"); given || guesses < missBurst/missCost {
		t.Fatalf("after %d guesses, a right one is answered: %v", guesses, given)
	}
	c.At(3 * missCost * time.Second)
	if accept, _ := answer(); !accept {
		t.Error("the right one is not accepted in its turn")
	}
}

func withAnnex(annex *protocol.Annex) protocol.Escrow {
	terms, details := madeUp("0")
	details.Memo = "for your operation"
	terms.Details = details.Digest()
	e := lastHop(terms, details)
	e.Cursor, e.Route.Letters[0] = 5, postboxOfB.Seal(terms.Signer(), terms.ID(), e.ID, &protocol.Invitation{Details: details, Annex: annex})
	return e
}

func payBehindWrongNames(t *testing.T, forgets bool) {
	c := accepting(t)
	c.write(func(t *state.Tx) { holders.Begin(t, "0", 1, 1); payee.SetName(t, "0", "Ada Obi") })
	question := &protocol.Confirm{Tag: 1, Sender: "0", Receiver: "0", Name: "Ada Obi"}
	c.Round("B/wallet", question)
	for tag := range requests[*protocol.GetBalance](c) {
		c.Round("A/0", &protocol.Reply{Tag: tag, Body: &protocol.Balance{Account: "0"}})
	}
	if forgets { // As a restart does.
		clear(c.origins)
	}
	for origin := c.origins.of("B/wallet"); origin.mayGuess(c.now, question); {
		origin.guessed(c.now, question, protocol.NoMatch)
	}
	e := withAnnex(&protocol.Annex{Name: "Ada Obi"})
	if c.Show(e); c.offers[e.Terms.ID()].answer != accepted {
		t.Error("it waits for the limit on guesses")
	}
}

func TestAConfirmedNameDoesNotWaitBehindWrongOnes(t *testing.T) { payBehindWrongNames(t, false) }

func TestANameConfirmedBeforeARestartDoesNotWaitBehindWrongOnes(t *testing.T) {
	bugs.Open(t, 2858, bugs.Always)
	payBehindWrongNames(t, true)
}

func TestTheNextHolderIsNotShownTheLetterOfARefundedPayment(t *testing.T) {
	for annex, own := range map[*protocol.Annex]bool{{Name: "Brian Otieno"}: true, {Name: "Ada Obi"}: false, {Original: new(protocol.Original)}: false} {
		c := accepting(t)
		c.write(func(t *state.Tx) { holders.Begin(t, "0", 1, 1); payee.SetName(t, "0", "Brian Otieno") })
		var view *client.Payment
		c.Views("0", []protocol.Escrow{settled(withAnnex(annex), protocol.Refunded)}, func(views []*client.Payment, _ protocol.Refusal) { view = views[0] })
		c.Round("")
		if c.keepRecords(); view == nil || (view.Sender != "") != own || (view.Memo != "") != own {
			t.Errorf("with %+v it is shown as %+v", annex, view)
		}
	}
}

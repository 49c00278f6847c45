package receive

import (
	"testing"
	"time"

	"example.com/relay/internal/wallet/holders"
	"example.com/relay/internal/wallet/payee"
	"example.com/relay/internal/wallet/state"
	"example.com/relay/internal/wallet/wallettest"
	"example.com/relay/protocol"
)

func TestAPaymentIsNoWayAroundTheLimitOnGuessedNames(t *testing.T) {
	c := accepting(t)
	c.write(func(t *state.Tx) { holders.Begin(t, "0", 1); payee.SetName(t, "0", "Ada Obi") })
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

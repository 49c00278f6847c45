package main

import "testing"

func TestOffersDoesNotSayThatNothingWaitsForAnAccountThatItCannotSee(test *testing.T) {
	t := twoLedgers(test)
	n := t.network()
	t.check(n.Up(t.Context()))
	api, _, err := n.API("A")
	t.check(err)
	provider, err := n.Client("A")
	t.check(err)
	token, err := provider.Token(t.Context(), "A:1")
	t.check(err)
	t.run("RELAY_TOKEN="+token+" relay offers A:1 --wallet "+api, "Nothing is waiting")
	t.expect(1, "RELAY_TOKEN="+token+" relay offers A:2 --wallet "+api, "not_authorized")
	t.expect(1, "relay offers A:nobody", "unknown_account")
}

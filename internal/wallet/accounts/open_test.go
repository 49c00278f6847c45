package accounts_test

import (
	"testing"

	"example.com/relay/client"
)

func TestNoMoneyArrivesInAClosedAccount(t *testing.T) {
	f := newFirm(t)
	f.Check(f.api.SetAutoAccept(t.Context(), "A:amina", false))
	f.Check(second(f.api.Pay(t.Context(), order("a", "A:1", "A:amina", 5))))
	var offers []client.Payment
	f.Eventually("the offer", func() bool { offers, _ = f.api.Offers(t.Context()); return len(offers) > 0 })
	f.Check(second(f.api.ChangeAccounts(t.Context(), client.AccountChange{Action: client.Close, Accounts: []string{"A:amina"}})))
	f.api.Accept(t.Context(), offers[0].ID)
	f.Check(second(f.api.Wait(t.Context(), "A:1", "a")))
	page, err := f.api.Accounts(t.Context(), "A:9")
	if f.Check(err); page.Accounts[0].Standing == "closed" && page.Accounts[0].Available > 0 {
		t.Errorf("the account is %+v", page.Accounts[0])
	}
}

func TestTheTokenOfAClosedAccountDoesNotServeItsNextHolder(t *testing.T) {
	f := newFirm(t)
	secret, err := f.api.Token(t.Context(), "A:amina")
	f.Check(err)
	f.change(client.Close, "", "A:amina")
	f.change(client.Reopen, "", "A:amina")
	url, _, _ := f.Local.API("A")
	f.refuses("unauthenticated", second(client.New(url, secret).Account(t.Context(), "A:amina")))
}

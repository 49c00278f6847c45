package openpayments_test

import (
	"fmt"
	"net/url"
	"path"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"example.com/relay/client"
	"example.com/relay/internal/node"
	"example.com/relay/internal/wallet"
	"example.com/relay/internal/wallet/openpayments/records"
	"example.com/relay/internal/wallet/openpayments/resources"
	"example.com/relay/internal/wallet/state"
	"example.com/relay/lab/testkit/pocket"
	"example.com/relay/lab/testkit/slow"
)

// rowsOf restarts a wallet, and returns its rows.
func (c app) rowsOf(name string) *state.Store {
	var rows atomic.Pointer[state.Store]
	c.Restart(name, func(n *pocket.Node) {
		n.Wrap = func(core node.Core) node.Core { rows.Store(core.(*wallet.Wallet).Rows()); return core }
	})
	return rows.Load()
}

// listAll pages one way or the other, and returns the IDs, the newest first.
func (c app) listAll(list, token, end string) (ids []string) {
	c.Helper()
	next, more := map[string]string{"first": "endCursor", "last": "startCursor"}[end], map[string]string{"first": "hasNextPage", "last": "hasPreviousPage"}[end]
	for cursor := ""; ; {
		page := c.call("GET", list+"&"+end+"=3&cursor="+url.QueryEscape(cursor), token, nil).want(200)
		var found []string
		for i := 0; i < 3 && page.at(fmt.Sprint("result.", i, ".id")) != "<nil>"; i++ {
			found = append(found, path.Base(page.at(fmt.Sprint("result.", i, ".id"))))
		}
		if ids = slices.Concat(ids, found); end == "last" {
			ids = slices.Concat(found, ids[:len(ids)-len(found)])
		}
		if cursor = page.at("pagination." + next); page.at("pagination."+more) != "true" {
			return ids
		}
	}
}

func TestOldRecordsLeaveTheRowsAndAreServedAsBefore(t *testing.T) {
	slow.Medium(t)
	c := newApp(t)
	grant := c.spender(nil)
	token, old := grant.at("access_token.value"), time.Now().Add(-48*time.Hour)
	recent := path.Base(c.outcome(grant, c.pay(grant, c.quoteFor(100))).at("id"))
	rows := c.rowsOf("A/wallet")
	model, err := resources.LoadPayment(rows.Peek(), recent)
	c.Check(err)
	bill := &resources.Bill{Head: records.NewHead(records.Bills, "1", c.address, old), Expires: time.Now().Add(time.Hour), Received: 5, Completed: true}
	all, ours := []string{recent}, []string{recent}
	c.Check(rows.Do(c.Context(), func(t *state.Tx) error {
		for i := range 10 {
			p := *model
			if p.ID = records.NewHead(records.Payments, "1", "", old.Add(-time.Duration(i)*time.Hour)).ID; i%3 == 1 {
				p.Client = "another"
			} else {
				ours = append(ours, p.ID)
			}
			if all = append(all, p.ID); i == 5 {
				p.State = client.Refused
			}
			p.Save(t)
		}
		bill.Since = model.Since
		bill.Save(t)
		return nil
	}))
	everything := c.ask(c.a, object{"type": "outgoing-payment", "actions": []string{"list-all"}, "identifier": c.sender()},
		object{"interact": object{"start": []string{"redirect"}, "finish": object{"method": "redirect", "uri": "https://app.example/", "nonce": "n"}}}).want(200)
	everything = c.proceed(everything, c.consent(everything, "A:1", "allow", "same-origin").want(303).redirected("interact_ref")).want(200)

	rows = c.rowsOf("A/wallet")
	c.Eventually("old records to be shelved", func() bool {
		return len(slices.Collect(rows.Peek().Scan("op/of/", "", false))) == 1
	})
	c.Restart("A/0", func(*pocket.Node) {})
	list := c.a + "/outgoing-payments?wallet-address=" + url.QueryEscape(c.sender())
	for _, end := range []string{"first", "last"} {
		if got := c.listAll(list, token, end); !slices.Equal(got, ours) {
			t.Errorf("from its %s, its own are %v, and not %v", end, got, ours)
		}
		if got := c.listAll(list, everything.at("access_token.value"), end); !slices.Equal(got, all) {
			t.Errorf("from its %s, all are %v, and not %v", end, got, all)
		}
	}
	c.call("GET", c.a+"/outgoing-payments/"+ours[3], token, nil).want(200, "metadata.ours=kept")
	c.call("GET", c.a+"/outgoing-payments/"+ours[3]+"x", token, nil).want(404)
	c.call("POST", c.a+"/outgoing-payments", token, object{"walletAddress": c.sender(), "quoteId": c.a + "/quotes/" + ours[3] + "~expired"}).
		want(201, "id="+c.a+"/outgoing-payments/"+ours[3], "metadata.relay.state=paid")
	c.fetch(c.a+"/incoming-payments/"+bill.ID).want(200, "completed=true", "receivedAmount.value=5", "relay.open=false")
	c.call("POST", c.a+"/incoming-payments/"+bill.ID+"/complete", c.token(c.a, "incoming-payment", "complete"), nil).want(200, "completed=true")
}

func TestShelvedBillsCanBeConfirmedAfterATheft(t *testing.T) {
	slow.Medium(t)
	c := newApp(t)
	var urls []string
	c.Check(c.rowsOf("A/wallet").Do(c.Context(), func(t *state.Tx) error {
		for range 2 {
			bill := &resources.Bill{Head: records.NewHead(records.Bills, "1", c.address, time.Now().Add(-48*time.Hour)), Expires: time.Now(), Received: 5, Completed: true}
			bill.Save(t)
			bill.Shelve(t)
			urls = append(urls, c.a+"/incoming-payments/"+bill.ID)
		}
		return nil
	}))
	inDoubt := func(first, second string) {
		t.Helper()
		c.fetch(urls[0]).want(200, "completed=true", "relay.inDoubt="+first)
		c.fetch(urls[1]).want(200, "completed=true", "relay.inDoubt="+second)
	}
	for range 2 { // The provider's word is for one theft.
		c.revokeKey(false)
		inDoubt("true", "true")
		c.confirm("A", "bill/"+path.Base(urls[0]))
		inDoubt("<nil>", "true")
		c.confirmAll("A")
		inDoubt("<nil>", "<nil>")
		if left := c.suspended("A"); len(left) > 0 {
			t.Errorf("%q are still suspended", left)
		}
	}
}

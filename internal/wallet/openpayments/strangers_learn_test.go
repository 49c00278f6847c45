package openpayments_test

import (
	"bytes"
	"net/http"
	"testing"

	"example.com/relay/lab/bugs"
)

// Neither holder has published a key, or given out its address.
func TestAStrangerCannotTellWhichAccountsExist(t *testing.T) {
	bugs.Open(t, 6290, bugs.Always)
	c := newApp(t)
	if open, unknown := c.fetch(c.a+"/accounts/3"), c.fetch(c.a+"/accounts/9999"); open.status != unknown.status {
		t.Errorf("an account that exists gets %d, and one that does not gets %d", open.status, unknown.status)
	}
}

func TestAReplayedReadShowsNothing(t *testing.T) {
	bugs.Open(t, 6291, bugs.Always)
	c := newApp(t)
	grant := c.spender(nil)
	payment := c.pay(grant, c.quoteFor(100)).want(201).at("id")
	var overheard *http.Request
	tapped := c
	tapped.tamper = func(r *http.Request) { overheard = r.Clone(t.Context()) }
	tapped.call("GET", payment, grant.at("access_token.value"), nil).want(200)
	if again := c.send(overheard); bytes.Contains(again.body, []byte("debitAmount")) {
		t.Errorf("whoever sends the same bytes again is told %s", again.body)
	}
}

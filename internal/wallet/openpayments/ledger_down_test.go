package openpayments_test

import (
	"net/url"
	"sync"
	"testing"

	"example.com/relay/lab/testkit/slow"
)

func TestATokenWithoutConsentEndsThoughTheLedgerIsDown(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	c := newApp(t)
	ask := func() answer {
		return c.ask(c.a, object{"type": "incoming-payment", "actions": []string{"list"}}, nil).want(200)
	}
	use := func(grant answer) answer {
		return c.call("GET", c.a+"/incoming-payments?wallet-address="+url.QueryEscape(c.sender()), grant.at("access_token.value"), nil)
	}
	revoked, cancelled, other := ask(), ask(), ask()
	c.Stop("A/0")
	var calls sync.WaitGroup // Neither can be confirmed.
	calls.Go(func() { c.manage("DELETE", revoked) })
	calls.Go(func() {
		c.call("DELETE", cancelled.at("continue.uri"), cancelled.at("continue.access_token.value"), nil)
	})
	calls.Wait()
	c.Start("A/0")
	c.fetch(c.sender()).want(200)
	use(revoked).want(401)
	use(cancelled).want(401)
	use(other).want(200)
}

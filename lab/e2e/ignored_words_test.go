package e2e

import (
	"net/http"
	"net/http/httptest"
	"testing"

	"example.com/relay/lab/testkit/slow"
)

func TestAnUnknownCommandIsAMistake(test *testing.T) {
	t := newTerminal(test)
	for _, line := range []string{"accounts frezee kenya:3", "tokens delete till", "fees remove kenya", "desk x", "bank x", "keys x", "directory x", "admin x", "archive x", "completion bsh"} {
		t.expect(2, "relay "+line, "Usage")
	}
	t.run("relay accounts", "freeze")
}

func TestAnEmptyArgumentIsAMistake(test *testing.T) {
	t := newTerminal(test)
	t.expect(2, "relay pay kenya:1 kenya:2 25 --key ''", "--key is empty")
	t.expect(2, "relay pay kenya:1 kenya:2 25 --max-cost ''", "--max-cost is empty")
	t.expect(2, "relay accept kenya:1 ''", "argument 2 is empty")
	t.expect(2, "relay return kenya:1 00 ''", "argument 3 is empty")
}

func TestARedirectIsNotTakenForSuccess(test *testing.T) {
	slow.Medium(test)
	t := newTerminal(test)
	n, _ := t.upAlone()
	api, token, err := n.API("kenya")
	t.check(err)
	for _, c := range []struct {
		redirect, status int
		says             string
	}{{http.StatusMovedPermanently, 1, "redirected to " + api}, {http.StatusPermanentRedirect, 0, "Opened 1"}} {
		proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { http.Redirect(w, r, api+r.RequestURI, c.redirect) }))
		defer proxy.Close()
		t.expect(c.status, "RELAY_TOKEN="+token+" relay accounts open kenya:amina --wallet "+proxy.URL, c.says)
	}
}

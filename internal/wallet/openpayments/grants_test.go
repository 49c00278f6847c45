package openpayments_test

import (
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/base64"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"
)

func TestSignatures(t *testing.T) {
	c := newApp(t)
	token := c.token(c.b, "incoming-payment", "create")
	create := func(c app) answer {
		return c.call("POST", c.b+"/incoming-payments", token, object{"walletAddress": c.receiver()})
	}
	create(c).want(201)
	for name, spoil := range map[string]func(*app){
		"unsigned": func(c *app) { c.tamper = func(r *http.Request) { r.Header.Del("Signature") } },
		"garbled": func(c *app) {
			c.tamper = func(r *http.Request) { r.Header.Set("Signature-Input", "sig1=(1 %x);keyid") }
		},
		"another target": func(c *app) { c.tamper = func(r *http.Request) { r.URL.RawQuery = "x" } },
		"another body": func(c *app) {
			c.tamper = func(r *http.Request) {
				body, _ := io.ReadAll(r.Body)
				r.Body = io.NopCloser(strings.NewReader(strings.Replace(string(body), "accounts/2", "accounts/3", 1)))
			}
		},
		"another client":  func(c *app) { *c = c.as("B:9") },
		"stale":           func(c *app) { c.ahead = -10 * time.Minute },
		"from the future": func(c *app) { c.ahead = 10 * time.Minute },
		"body unsigned":   func(c *app) { c.covers = "@method @target-uri authorization" },
		"token unsigned":  func(c *app) { c.covers = "@method @target-uri content-digest" },
		"target unsigned": func(c *app) { c.covers = "@method authorization content-digest" },
	} {
		spoilt := c
		spoil(&spoilt)
		if a := create(spoilt); a.status != 401 || a.header.Get("WWW-Authenticate") == "" {
			t.Errorf("%s: %d %s", name, a.status, a.body)
		}
	}

	quoting := object{"type": "quote", "actions": []string{"create"}}
	c.Check(c.Wallet("B").WithdrawKey(t.Context(), "B:8", "k"))
	c.ask(c.a, quoting, nil).want(401, "error.code=invalid_client")
	x := base64.RawURLEncoding.EncodeToString(c.key.Public().(ed25519.PublicKey))
	c.ask(c.a, quoting, object{"client": object{"jwk": object{"kid": "k", "kty": "OKP", "crv": "Ed25519", "x": x}}}).want(200)
}

func TestAStrangerCannotAimTheWalletAtAPrivateAddress(t *testing.T) {
	c := newApp(t)
	private := httptest.NewUnstartedServer(nil)
	private.Config.ConnState = func(net.Conn, http.ConnState) { t.Error("the wallet came") }
	private.Start()
	defer private.Close()
	_, port, _ := net.SplitHostPort(private.Listener.Addr().String())
	for _, c.address = range []string{private.URL, "https://127.0.0.1:" + port, "https://localhost:" + port, c.address + "/../8", c.address + "/jwks.json?"} {
		c.ask(c.a, object{"type": "quote", "actions": []string{"create"}}, nil).want(401, "error.code=invalid_client")
	}
}

func TestConsent(t *testing.T) {
	c := newApp(t)
	c.ask(c.a, object{"type": "outgoing-payment", "actions": []string{"create"}, "identifier": c.sender()}, nil).want(400)
	c.ask(c.b, object{"type": "incoming-payment", "actions": []string{"list-all"}}, nil).want(400)
	quote := c.quoteFor(1)
	c.pay(c.ask(c.a, object{"type": "quote", "actions": []string{"create"}}, nil), quote).want(403, insufficient)

	pending := c.askToSpend(object{"debitAmount": usd(1250), "interval": "R12/2027-01-01T00:00:00Z/P1M"}).want(200, "access_token=<nil>")
	page := c.fetch(pending.at("interact.redirect")).want(200)
	for _, phrase := range []string{"A:1", c.address, "up to 12.50 USD every 1 month from 1 January 2027", "12 such periods"} {
		if !strings.Contains(string(page.body), phrase) || !strings.Contains(page.header.Get("Content-Security-Policy"), "frame-ancestors 'none'") {
			t.Errorf("the page lacks %q, or can be framed: %s", phrase, page.body)
		}
	}
	c.consent(pending, "A:2", "allow", "same-origin").want(403)
	c.consent(pending, "A:1", "allow", "cross-site").want(403)
	c.proceed(pending, "").want(401, "error.code=request_denied")
	c.call("GET", c.a+"/outgoing-payment-grant", pending.at("continue.access_token.value"), nil).want(401)

	done := c.consent(pending, "A:1", "allow", "same-origin").want(303)
	reference := done.redirected("interact_ref")
	hash := sha256.Sum256([]byte("n\n" + pending.at("interact.finish") + "\n" + reference + "\n" + c.a + "/auth"))
	if done.redirected("hash") != base64.StdEncoding.EncodeToString(hash[:]) || done.redirected("x") != "1" {
		t.Errorf("redirected to %s", done.header.Get("Location"))
	}
	c.consent(pending, "A:1", "deny", "same-origin").want(404)
	c.proceed(pending, "a guess").want(401, "error.code=invalid_continuation")
	c.call("POST", pending.at("continue.uri"), "a guess", object{"interact_ref": reference}).want(401)
	grant := c.proceed(pending, reference).want(200)
	c.consent(pending, "A:1", "allow", "same-origin").want(404)
	c.spent(grant).want(200) // Until then, the answer may have been lost.
	c.proceed(pending, reference).want(401, "error.code=invalid_continuation")
	elsewhere := object{"walletAddress": c.a + "/accounts/2", "incomingPayment": c.bill(nil), "debitAmount": usd(10)}
	c.call("POST", c.a+"/outgoing-payments", grant.at("access_token.value"), elsewhere).want(403, insufficient)

	pending = c.askToSpend(nil)
	if done := c.consent(pending, "A:1", "deny", "same-origin"); done.redirected("result") != "grant_rejected" {
		t.Errorf("redirected to %s", done.header.Get("Location"))
	}
	c.proceed(pending, "").want(401, "error.code=request_denied")

	pending = c.askToSpend(nil)
	c.call("DELETE", pending.at("continue.uri"), pending.at("continue.access_token.value"), nil).want(204)
	c.consent(pending, "A:1", "allow", "same-origin").want(404)
}

// A browser drops the answer to the first click.
func TestADoubleClickOnTheConsentPageStillRedirects(t *testing.T) {
	c := newApp(t)
	for button, status := range map[string]int{"allow": 200, "deny": 401} {
		pending := c.askToSpend(nil)
		first := c.consent(pending, "A:1", button, "same-origin").want(303)
		c.consent(pending, "A:2", button, "same-origin").want(403)
		second := c.consent(pending, "A:1", button, "same-origin").want(303)
		if first.header.Get("Location") != second.header.Get("Location") {
			t.Errorf("redirected to %s, and then to %s", first.header.Get("Location"), second.header.Get("Location"))
		}
		c.proceed(pending, second.redirected("interact_ref")).want(status)
	}
}

func TestAClientPollsToLearnWhoseAnAccountIs(t *testing.T) {
	c := newApp(t)
	pending := c.call("POST", c.a+"/auth", "", object{
		"client": object{"walletAddress": c.address}, "interact": object{"start": []string{"redirect"}},
		"subject": object{"sub_ids": []object{{"id": c.sender(), "format": "uri"}}},
	}).want(200)
	c.proceed(pending, "").want(200, "subject=<nil>")
	c.consent(pending, "A:1", "allow", "same-origin").want(200)
	c.proceed(pending, "").want(200, "subject.sub_ids.0.id="+c.sender(), "access_token=<nil>")
}

func TestTokensAndQuotesEnd(t *testing.T) {
	c := newApp(t)
	grant, quote, pending := c.spender(nil), c.quoteFor(1), c.askToSpend(nil)
	c.ahead = 11 * time.Minute
	c.Nodes["A/wallet"].Ahead.Store(int64(c.ahead))
	c.consent(pending, "A:1", "allow", "same-origin").want(404)
	c.spent(grant).want(401, "error.code=invalid_token")
	rotated := c.manage("POST", grant).want(200)
	c.manage("DELETE", grant).want(401)
	c.spent(rotated).want(200)
	c.manage("POST", grant).want(404, "error.code=invalid_rotation")
	c.pay(rotated, quote).want(400)

	holder := c.Wallet("A")
	grants, err := holder.Grants(t.Context(), "A:1")
	if c.Check(err); len(grants) != 1 || grants[0].Client != c.address || !strings.Contains(grants[0].Allows[0], "ANY AMOUNT") {
		t.Fatalf("%+v", grants)
	}
	if holder.RevokeGrant(t.Context(), "A:2", grants[0].ID) == nil {
		t.Error("another account revoked the grant")
	}
	c.Check(holder.RevokeGrant(t.Context(), "A:1", grants[0].ID))
	c.spent(rotated).want(401)
	c.manage("POST", rotated).want(404)

	plain := c.ask(c.a, object{"type": "quote", "actions": []string{"read"}}, nil)
	rotated = c.manage("POST", plain).want(200)
	c.call("GET", quote.at("id"), plain.at("access_token.value"), nil).want(401)
	c.call("GET", quote.at("id"), rotated.at("access_token.value"), nil).want(200)
	c.manage("DELETE", rotated).want(204)
	c.call("GET", quote.at("id"), rotated.at("access_token.value"), nil).want(401)
}

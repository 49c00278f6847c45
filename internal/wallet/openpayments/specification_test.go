package openpayments_test

import (
	"crypto/ed25519"
	"encoding/base64"
	"fmt"
	"net/http"
	"net/url"
	"strings"
	"testing"
	"time"

	"example.com/relay/client"
)

func TestAMisspeltFieldIsRefused(t *testing.T) {
	c := newApp(t)
	bill, grant := c.bill(yen(5000)), c.spender(nil)
	for _, field := range []string{"recieveAmount", "ReceiveAmount", "receive_amount"} {
		if a := c.quote(bill, field, yen(10)).want(400, "error.code=invalid_request"); !strings.Contains(a.at("error.description"), field) {
			t.Errorf("the refusal does not name %s: %s", field, a.body)
		}
	}
	c.quote(bill, "receiveAmount", object{"value": "10", "assetCode": "JPY", "assetScale": 0, "scale": 2}).want(400)
	token := c.token(c.b, "incoming-payment", "create")
	for _, more := range []object{{"amount": yen(1)}, {"metadata": "text"}, {"expiresAt": "0001-01-01T00:00:00Z"}} {
		more["walletAddress"] = c.receiver()
		c.call("POST", c.b+"/incoming-payments", token, more).want(400)
	}
	quote := c.quote(bill, "receiveAmount", yen(10)).want(201)
	for _, more := range []object{{"receiveAmount": yen(1)}, {"metadata": object{"relay": "mine"}}} {
		more["walletAddress"], more["quoteId"] = c.sender(), quote.at("id")
		c.call("POST", c.a+"/outgoing-payments", grant.at("access_token.value"), more).want(400)
	}
	c.wantDebited(0)

	c.askToSpend(object{"debitamount": usd(1)}).want(400)
	c.askToSpend(object{"sendAmount": usd(1)}).want(400)
	access := object{"type": "outgoing-payment", "actions": []string{"create"}, "identifier": c.sender()}
	interact := object{"start": []string{"redirect"}}
	c.ask(c.a, access, object{"interact": interact, "limits": object{"debitAmount": usd(1)}}).want(400)
	c.ask(c.a, access, object{"interact": interact, "user": "an extension of GNAP"}).want(200)
	access["limit"] = object{"debitAmount": usd(1)}
	c.ask(c.a, access, object{"interact": interact}).want(400)
}

func TestEqualPaymentsWithNoQuoteSucceedOnlyAsOftenAsTheyArePaid(t *testing.T) {
	c := newApp(t)
	grant, body := c.spender(nil), object{"walletAddress": c.sender(), "incomingPayment": c.bill(nil), "debitAmount": usd(10)}
	var successes int64
	for range 5 {
		if a := c.call("POST", c.a+"/outgoing-payments", grant.at("access_token.value"), body); a.status == 409 {
			c.call("GET", a.at("error.details.id"), grant.at("access_token.value"), nil).want(200)
		} else {
			c.outcome(grant, a).want(200, "failed=false")
			successes++
		}
	}
	c.wantDebited(10 * successes)
}

func TestNoExpiryOrAmountThatIsStatedTurnsOutFalse(t *testing.T) {
	c := newApp(t)
	token, soon := c.token(c.b, "incoming-payment", "create", "complete"), time.Now().Add(time.Minute).UTC().Format(time.RFC3339)
	bill := c.call("POST", c.b+"/incoming-payments", token, object{"walletAddress": c.receiver(), "expiresAt": soon}).want(201).at("id")
	quote := c.quote(bill, "receiveAmount", yen(10)).want(201, "expiresAt="+soon)

	grant, doomed := c.spender(nil), c.quoteFor(100)
	c.call("POST", doomed.at("receiver")+"/complete", token, nil).want(200)
	c.outcome(grant, c.pay(grant, doomed).want(201, "grantSpentDebitAmount.value=0", "grantSpentReceiveAmount.value=0")).want(200, "failed=true")

	for _, wallet := range []string{"A/wallet", "B/wallet"} {
		c.Nodes[wallet].Ahead.Store(int64(2 * time.Minute))
	}
	c.pay(grant, quote).want(400)
	c.call("POST", bill+"/complete", token, nil).want(400)
}

func TestAQuoteIsOnlyWhatTheWalletSealed(t *testing.T) {
	c := newApp(t)
	grant, reader, cheap, dear := c.spender(nil), c.token(c.a, "quote", "read"), c.quoteFor(1), c.quoteFor(100)
	if again := c.call("GET", cheap.at("id"), reader, nil).want(200); string(again.body) != string(cheap.body) {
		t.Errorf("it was %s, and is %s", cheap.body, again.body)
	}
	id, _, _ := strings.Cut(cheap.at("id"), "~")
	_, seal, _ := strings.Cut(dear.at("id"), "~")
	for _, forged := range []string{id, id + "~", id + "~" + seal, cheap.at("id") + "AAAA"} {
		c.call("GET", forged, reader, nil).want(404)
		c.call("POST", c.a+"/outgoing-payments", grant.at("access_token.value"), object{"walletAddress": c.sender(), "quoteId": forged}).want(400)
	}
	other := c.as("B:9")
	other.call("GET", cheap.at("id"), other.token(c.a, "quote", "read"), nil).want(403)
	c.pay(grant, cheap).want(201, "quoteId="+cheap.at("id"))
}

func TestWhatElseASignatureMayAndMayNotHave(t *testing.T) {
	c := newApp(t)
	target := c.b + "/incoming-payments?wallet-address=" + url.QueryEscape(c.receiver())
	token := "GNAP " + c.token(c.b, "incoming-payment", "list")
	u, _ := url.Parse(target)
	usual := [][2]string{{"@method", "GET"}, {"@target-uri", target}, {"authorization", token}}
	_, strangers, _ := ed25519.GenerateKey(nil)
	type signature struct {
		key    ed25519.PrivateKey
		params string
		more   [][2]string
	}
	for name, test := range map[string]struct {
		signatures []signature
		status     int
	}{
		"the right alg":     {[]signature{{c.key, `;alg="ed25519"`, nil}}, 200},
		"a wrong alg":       {[]signature{{c.key, `;alg="rsa-pss-sha512"`, nil}}, 401},
		"parts of the URL":  {[]signature{{c.key, "", [][2]string{{"@authority", u.Host}, {"host", u.Host}, {"@path", u.Path}, {"@query", "?" + u.RawQuery}, {"@scheme", "http"}}}}, 200},
		"another authority": {[]signature{{c.key, "", [][2]string{{"@authority", "other.example"}}}}, 401},
		"a proxy's first":   {[]signature{{strangers, `;alg="hmac-sha256"`, nil}, {strangers, "", nil}, {c.key, "", nil}}, 200},
		"only others'":      {[]signature{{strangers, "", nil}, {strangers, ";nonce=\"1\"", nil}}, 401},
	} {
		r, _ := http.NewRequest("GET", target, nil)
		r.Header.Set("Authorization", token)
		for i, s := range test.signatures {
			var base, names string
			for _, part := range append(s.more, usual...) {
				base, names = base+fmt.Sprintf("%q: %s\n", part[0], part[1]), names+fmt.Sprintf(" %q", part[0])
			}
			params := fmt.Sprintf(`(%s);keyid="k";created=%d%s`, names[1:], time.Now().Unix(), s.params)
			r.Header.Add("Signature-Input", fmt.Sprintf("s%d=%s", i, params))
			r.Header.Add("Signature", fmt.Sprintf("s%d=:%s:", i, base64.StdEncoding.EncodeToString(ed25519.Sign(s.key, []byte(base+`"@signature-params": `+params)))))
		}
		if a := c.send(r); a.status != test.status {
			t.Errorf("%s: %d %s", name, a.status, a.body)
		}
	}

	jwk := object{"kid": "k", "kty": "OKP", "crv": "Ed25519", "x": c.public(), "alg": "RS256"}
	c.ask(c.a, object{"type": "quote", "actions": []string{"create"}}, object{"client": object{"jwk": jwk}}).want(401)
	if _, err := c.Wallet("A").PublishKey(t.Context(), "A:1", "k", client.Key{Type: "OKP", Curve: "Ed25519", X: c.public(), Algorithm: "RS256"}); err == nil {
		t.Error("a key with a wrong alg was published")
	}
}

func TestAKeyIsKeptShortAndItsIDIsText(t *testing.T) {
	c := newApp(t)
	key := client.Key{Type: "OKP", Curve: "Ed25519", X: c.public() + strings.Repeat("\n", 10_000)}
	_, err := c.Wallet("A").PublishKey(t.Context(), "A:1", "k", key)
	c.Check(err)
	if _, err := c.Wallet("A").PublishKey(t.Context(), "A:1", "\xff\xfe", key); err == nil {
		t.Error("an ID that is not UTF-8 was taken")
	}
	c.fetch(c.sender()+"/jwks.json").want(200, "keys.0.x="+c.public(), "keys.1=<nil>")
}

func TestAMadeUpCursorIsRefused(t *testing.T) {
	c := newApp(t)
	c.bill(nil)
	theirs := c.as("B:9").bill(nil)
	token := c.token(c.b, "incoming-payment", "list")
	for _, cursor := range []string{"x", "2.x", theirs[strings.LastIndex(theirs, "/")+1:]} {
		c.call("GET", c.b+"/incoming-payments?cursor="+cursor+"&wallet-address="+url.QueryEscape(c.receiver()), token, nil).want(400)
	}
}

func TestAWebPageCanCallAllButTheConsentPage(t *testing.T) {
	const allow = "Access-Control-Allow-Origin"
	c := newApp(t)
	r, _ := http.NewRequest("OPTIONS", c.a+"/quotes", nil)
	preflight := c.send(r).want(204)
	if !strings.Contains(preflight.header.Get("Access-Control-Allow-Headers"), "Authorization") {
		t.Errorf("the preflight has %v", preflight.header)
	}
	for _, a := range []answer{preflight, c.fetch(c.sender()).want(200), c.fetch(c.a + "/quotes/x").want(401)} {
		if a.header.Get(allow) != "*" {
			t.Errorf("an answer of %d has %v", a.status, a.header)
		}
	}
	if page := c.fetch(c.askToSpend(nil).at("interact.redirect")).want(200); page.header.Get(allow) != "" {
		t.Error("another site can read the consent page")
	}
}

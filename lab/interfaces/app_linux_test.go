package interfaces

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha512"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"testing"
	"time"

	"example.com/relay/client"
)

type object = map[string]any

// An app speaks Open Payments, and has the grants to pay B:2 from A:2.
type app struct {
	a, b, address           string
	key                     ed25519.PrivateKey
	billing, quoting, spend string // Its tokens.
}

type answer struct {
	ID       string
	Token    struct{ Value string } `json:"access_token"`
	Interact struct{ Redirect string }
	Continue *struct {
		answer
		URI string
	}
	Result []answer
}

func newApp(b *testing.B, n *network) *app {
	c := &app{a: n.urls["A"] + "/op", b: n.urls["B"] + "/op", key: ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))}
	key := client.Key{Type: "OKP", Curve: "Ed25519", X: base64.RawURLEncoding.EncodeToString(c.key.Public().(ed25519.PublicKey))}
	c.address = must(n.wallets["B"].PublishKey(b.Context(), "B:2", "k", key))
	ask := func(server string, access object, interact any) answer {
		return c.call("POST", server+"/auth", "", object{"client": c.address, "access_token": object{"access": []object{access}}, "interact": interact})
	}
	c.billing = ask(c.b, object{"type": "incoming-payment", "actions": []string{"create", "list"}}, nil).Token.Value
	c.quoting = ask(c.a, object{"type": "quote", "actions": []string{"create"}}, nil).Token.Value
	pending := ask(c.a, object{"type": "outgoing-payment", "actions": []string{"create", "read", "list"}, "identifier": c.a + "/accounts/2"},
		object{"start": []string{"redirect"}, "finish": object{"method": "redirect", "uri": "https://app.example/", "nonce": "n"}})
	form := url.Values{"token": {must(n.wallets["A"].Token(b.Context(), "A:2"))}, "answer": {"allow"}}
	r := must(http.NewRequest("POST", pending.Interact.Redirect, strings.NewReader(form.Encode())))
	r.Header.Set("Sec-Fetch-Site", "same-origin")
	allowed := must(http.DefaultTransport.RoundTrip(r))
	allowed.Body.Close()
	reference := must(allowed.Location()).Query().Get("interact_ref")
	c.spend = c.call("POST", pending.Continue.URI, pending.Continue.Token.Value, object{"interact_ref": reference}).Token.Value
	return c
}

// remit makes a bill, a quote and an outgoing payment.
func (c *app) remit() {
	amount := object{"value": "10", "assetCode": "JPY", "assetScale": 0}
	bill := c.call("POST", c.b+"/incoming-payments", c.billing, object{"walletAddress": c.b + "/accounts/2", "incomingAmount": amount})
	quote := c.call("POST", c.a+"/quotes", c.quoting, object{"walletAddress": c.a + "/accounts/2", "receiver": bill.ID, "method": "ilp"})
	c.call("POST", c.a+"/outgoing-payments", c.spend, object{"walletAddress": c.a + "/accounts/2", "quoteId": quote.ID})
}

func (c *app) list() []answer {
	return c.call("GET", c.a+"/outgoing-payments?wallet-address="+url.QueryEscape(c.a+"/accounts/2"), c.spend, nil).Result
}

func (c *app) call(method, url, token string, body object) (a answer) {
	values := [][2]string{{"@method", method}, {"@target-uri", url}}
	if token != "" {
		values = append(values, [2]string{"authorization", "GNAP " + token})
	}
	var data []byte
	if body != nil {
		data = must(json.Marshal(body))
		sum := sha512.Sum512(data)
		values = append(values, [2]string{"content-digest", "sha-512=:" + base64.StdEncoding.EncodeToString(sum[:]) + ":"})
	}
	r := must(http.NewRequest(method, url, bytes.NewReader(data)))
	var base string
	var names []string
	for _, v := range values {
		if v[0][0] != '@' {
			r.Header.Set(v[0], v[1])
		}
		base, names = base+fmt.Sprintf("%q: %s\n", v[0], v[1]), append(names, strconv.Quote(v[0]))
	}
	params := fmt.Sprintf(`(%s);keyid="k";created=%d`, strings.Join(names, " "), time.Now().Unix())
	r.Header.Set("Signature-Input", "sig1="+params)
	r.Header.Set("Signature", "sig1=:"+base64.StdEncoding.EncodeToString(ed25519.Sign(c.key, []byte(base+`"@signature-params": `+params)))+":")
	response := must(http.DefaultTransport.RoundTrip(r))
	defer response.Body.Close()
	text := must(io.ReadAll(response.Body))
	if response.StatusCode >= 300 {
		panic(fmt.Sprintf("%s %s: %s %s", method, url, response.Status, text))
	}
	check(json.Unmarshal(text, &a))
	return a
}

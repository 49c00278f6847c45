package openpayments_test

import (
	"bytes"
	"cmp"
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
	"example.com/relay/internal/local"
	"example.com/relay/lab/testkit/pocket"
)

// This file is an Open Payments client that shares no code with the server. The
// sender is A:1, the receiver B:2, and the application publishes its key at B.

type object = map[string]any

type app struct {
	*pocket.Network
	a, b    string // The two resource servers.
	address string // The application's wallet address.
	key     ed25519.PrivateKey

	payer  string              // The sender's account, if it is not 1.
	ahead  time.Duration       // Of its clock.
	covers string              // If not empty, all that it signs.
	tamper func(*http.Request) // If not nil, what happens to a request once it is signed.
}

func newApp(t *testing.T) app {
	n := pocket.New(t, local.Options{AutoAccept: true, OpenPayments: true})
	api := func(wallet string) string { return n.Local.Directory.Member(wallet).API + "/op" }
	return app{Network: n, a: api("A/wallet"), b: api("B/wallet")}.as("B:8")
}

// as makes another application.
func (c app) as(account string) app {
	public, private, _ := ed25519.GenerateKey(nil)
	jwk := client.Key{Type: "OKP", Curve: "Ed25519", X: base64.RawURLEncoding.EncodeToString(public)}
	address, err := c.Wallet(account[:1]).PublishKey(c.Context(), account, "k", jwk)
	c.Check(err)
	c.address, c.key = address, private
	return c
}

type answer struct {
	c      app
	status int
	body   []byte
	header http.Header
}

// at follows a path through the answer's JSON.
func (a answer) at(path string) string {
	var v any
	_ = json.Unmarshal(a.body, &v)
	for step := range strings.SplitSeq(path, ".") {
		if list, ok := v.([]any); ok {
			if i, _ := strconv.Atoi(step); i < len(list) {
				v = list[i]
				continue
			}
		}
		fields, _ := v.(object)
		v = fields[step]
	}
	return fmt.Sprint(v)
}

// want checks the status, and some PATH=VALUE.
func (a answer) want(status int, facts ...string) answer {
	a.c.Helper()
	for _, fact := range facts {
		if path, value, _ := strings.Cut(fact, "="); a.at(path) != value {
			a.c.Fatalf("want %s, got %d %s", fact, a.status, a.body)
		}
	}
	if a.status != status {
		a.c.Fatalf("want status %d, got %d %s", status, a.status, a.body)
	}
	return a
}

func (c app) send(r *http.Request) answer {
	response, err := (&http.Transport{DisableKeepAlives: true}).RoundTrip(r)
	if err != nil {
		return answer{c: c, body: []byte(err.Error())}
	}
	defer response.Body.Close()
	body, _ := io.ReadAll(response.Body)
	return answer{c, response.StatusCode, body, response.Header}
}

func (c app) fetch(url string) answer {
	r, _ := http.NewRequest("GET", url, nil)
	return c.send(r)
}

func (c app) call(method, url, token string, body object) answer {
	values := [][2]string{{"@method", method}, {"@target-uri", url}}
	if token != "" {
		values = append(values, [2]string{"authorization", "GNAP " + token})
	}
	var data []byte
	if body != nil {
		data, _ = json.Marshal(body)
		sum := sha512.Sum512(data)
		values = append(values, [2]string{"content-digest", "sha-512=:" + base64.StdEncoding.EncodeToString(sum[:]) + ":"})
	}
	r, _ := http.NewRequest(method, url, bytes.NewReader(data))
	var base string
	var names []string
	for _, v := range values {
		if v[0][0] != '@' {
			r.Header.Set(v[0], v[1])
		}
		if c.covers == "" || strings.Contains(c.covers, v[0]) {
			base, names = base+fmt.Sprintf("%q: %s\n", v[0], v[1]), append(names, strconv.Quote(v[0]))
		}
	}
	params := fmt.Sprintf(`(%s);keyid="k";created=%d`, strings.Join(names, " "), time.Now().Add(c.ahead).Unix())
	signature := ed25519.Sign(c.key, []byte(base+`"@signature-params": `+params))
	r.Header.Set("Signature-Input", "sig1="+params)
	r.Header.Set("Signature", "sig1=:"+base64.StdEncoding.EncodeToString(signature)+":")
	if c.tamper != nil {
		c.tamper(r)
	}
	return c.send(r)
}

func usd(cents int) object {
	return object{"value": strconv.Itoa(cents), "assetCode": "USD", "assetScale": 2}
}
func yen(value int) object {
	return object{"value": strconv.Itoa(value), "assetCode": "JPY", "assetScale": 0}
}

func (c app) sender() string   { return c.a + "/accounts/" + cmp.Or(c.payer, "1") }
func (c app) receiver() string { return c.b + "/accounts/2" }

func (c app) ask(server string, access, more object) answer {
	body := object{"client": c.address, "access_token": object{"access": []object{access}}}
	for name, value := range more {
		body[name] = value
	}
	return c.call("POST", server+"/auth", "", body)
}

// token gets one that needs no consent.
func (c app) token(server, kind string, actions ...string) string {
	c.Helper()
	return c.ask(server, object{"type": kind, "actions": actions}, nil).want(200).at("access_token.value")
}

func (c app) askToSpend(limits object) answer {
	return c.ask(c.a, object{"type": "outgoing-payment", "actions": []string{"create", "read", "list"}, "identifier": c.sender(), "limits": limits},
		object{"interact": object{"start": []string{"redirect"}, "finish": object{"method": "redirect", "uri": "https://app.example/?x=1", "nonce": "n"}}})
}

// consent answers as a browser would, with an account's token.
func (c app) consent(pending answer, account, answer, site string) answer {
	token, err := c.Wallet(account[:1]).Token(c.Context(), account)
	c.Check(err)
	r, _ := http.NewRequest("POST", pending.at("interact.redirect"), strings.NewReader(url.Values{"token": {token}, "answer": {answer}}.Encode()))
	r.Header.Set("Sec-Fetch-Site", site)
	return c.send(r)
}

func (a answer) redirected(name string) string {
	to, _ := url.Parse(a.header.Get("Location"))
	return to.Query().Get(name)
}

func (c app) proceed(pending answer, reference string) answer {
	return c.call("POST", pending.at("continue.uri"), pending.at("continue.access_token.value"), object{"interact_ref": reference})
}

// spender gets a grant to spend the sender's money.
func (c app) spender(limits object) answer {
	c.Helper()
	pending := c.askToSpend(limits).want(200)
	return c.proceed(pending, c.consent(pending, "A:"+cmp.Or(c.payer, "1"), "allow", "same-origin").want(303).redirected("interact_ref")).want(200)
}

func (c app) manage(method string, grant answer) answer {
	return c.call(method, grant.at("access_token.manage"), grant.at("access_token.value"), nil)
}

// bill makes an incoming payment, for any amount if that is nil.
func (c app) bill(amount object) string {
	c.Helper()
	body := object{"walletAddress": c.receiver(), "incomingAmount": amount}
	return c.call("POST", c.b+"/incoming-payments", c.token(c.b, "incoming-payment", "create"), body).want(201, "methods=[]").at("id")
}

func (c app) quote(bill, field string, amount object) answer {
	body := object{"walletAddress": c.sender(), "receiver": bill, "method": "ilp", field: amount}
	return c.call("POST", c.a+"/quotes", c.token(c.a, "quote", "create"), body)
}

// quoteFor quotes a new bill.
func (c app) quoteFor(value int) answer {
	c.Helper()
	return c.quote(c.bill(yen(value)), "receiveAmount", nil).want(201)
}

func (c app) pay(grant, quote answer) answer {
	body := object{"walletAddress": c.sender(), "quoteId": quote.at("id"), "metadata": object{"ours": "kept"}}
	return c.call("POST", c.a+"/outgoing-payments", grant.at("access_token.value"), body)
}

// outcome waits for a payment to end.
func (c app) outcome(grant, payment answer) answer {
	c.Helper()
	id := payment.want(201).at("id")
	c.Eventually("the payment to end", func() bool {
		payment = c.call("GET", id, grant.at("access_token.value"), nil).want(200)
		return payment.at("metadata.relay.state") != "pending"
	})
	return payment
}

func (c app) spent(grant answer) answer {
	return c.call("GET", c.a+"/outgoing-payment-grant", grant.at("access_token.value"), nil)
}

func (c app) wantDebited(cents int64) {
	c.Helper()
	account, err := c.Wallet("A").Account(c.Context(), "A:1")
	if c.Check(err); account.Available != 100000-cents {
		c.Fatalf("want %d debited, got %+v", cents, account)
	}
}

func (c app) awaitReceived(bill, value string) {
	c.Helper()
	c.Eventually("the bill to show "+value, func() bool { return c.fetch(bill).at("receivedAmount.value") == value })
}

package upgrade

import (
	"bytes"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/sha512"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"strings"
	"sync"
	"testing"
	"time"

	"example.com/relay/client"
	"example.com/relay/internal/local"
)

// A user is the customers, the application and the webhooks' endpoint of one network. It uses only the HTTP APIs.
type user struct {
	*testing.T
	*local.Network
	*record
	shift    time.Duration // Of the network's clocks.
	restored []string      // The ledgers that the test has restored.

	mu    sync.Mutex
	hooks map[string]client.Payment // By webhook ID.
}

func (u *user) now() time.Time { return time.Now().Add(u.shift) }

func (u *user) api(account string) string {
	ledger, _, _ := strings.Cut(account, ":")
	return u.Directory.Member(local.Wallet(ledger)).API
}

func (u *user) as(account string) *client.Client {
	return client.New(u.api(account), u.Tokens[account])
}

func (u *user) pay(o client.Order) client.Payment {
	u.Orders[o.Key] = o
	return must(u.as(o.Sender).Pay(u.Context(), o))
}

// paymentURL is in the form that every release knows, which the client's is not.
func (u *user) paymentURL(sender, key string) string {
	return u.api(sender) + "/v1/accounts/" + sender + "/payments/" + url.PathEscape(key)
}

func (u *user) ends(key string, want client.State) {
	u.Helper()
	o := u.Orders[key]
	var p client.Payment
	eventually(u.T, key+" ends", func() error {
		a := u.send("GET", u.paymentURL(o.Sender, key), nil, func(h http.Header) { h.Set("Authorization", "Bearer "+u.Tokens[o.Sender]) })
		if json.Unmarshal(a.body, &p) != nil || !p.State.Final() {
			return fmt.Errorf("%d: %s", a.status, a.body)
		}
		return nil
	})
	if p.State != want {
		u.Errorf("%s ended %s (%v), and not %s", key, p.State, p.Failure, want)
	}
}

// offer finds a payment by its memo, which is its key.
func (u *user) offer(key string) (id string) {
	u.Helper()
	eventually(u.T, key+" is offered", func() error {
		offers, err := u.as(u.Orders[key].Receiver).Offers(u.Context())
		for _, p := range offers {
			if p.Memo == key {
				id = p.ID
				return nil
			}
		}
		return fmt.Errorf("the offers are %v (%v)", offers, err)
	})
	return id
}

func (u *user) accept(key string) {
	check(u.as(u.Orders[key].Receiver).Accept(u.Context(), u.offer(key)))
}

func (u *user) decline(key string) {
	check(u.as(u.Orders[key].Receiver).Decline(u.Context(), u.offer(key)))
}

func (u *user) history(account string) (events []client.Event) {
	for before := uint64(0); ; {
		page := must(u.as(account).History(u.Context(), account, before))
		if events, before = append(events, page.Events...), page.Before; before == 0 {
			return events
		}
	}
}

func (u *user) takeWebhooks() {
	u.hooks = map[string]client.Payment{}
	server := &http.Server{Handler: http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		var hook struct{ Data client.Payment }
		if json.NewDecoder(r.Body).Decode(&hook) == nil {
			u.mu.Lock()
			defer u.mu.Unlock()
			u.hooks[r.Header.Get("webhook-id")] = hook.Data
		}
	})}
	go server.Serve(must(net.Listen("tcp", address(u.Port+1))))
	u.Cleanup(func() { server.Close() })
}

type answer struct {
	status int
	body   []byte
	next   string
}

// into decodes an answer that must be a success.
func (a answer) into(v any) {
	if a.status >= http.StatusBadRequest {
		panic(fmt.Sprintf("the answer is %d: %s", a.status, a.body))
	}
	if v != nil {
		check(json.Unmarshal(a.body, v))
	}
}

func (a answer) id() string {
	var made struct{ ID string }
	a.into(&made)
	return made.ID
}

var unredirected = &http.Client{CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }}

// send repeats what the guide says to repeat.
func (u *user) send(method, target string, body []byte, header func(http.Header)) (a answer) {
	eventually(u.T, target+" is answered", func() error {
		request := must(http.NewRequestWithContext(u.Context(), method, target, bytes.NewReader(body)))
		header(request.Header)
		response := must(unredirected.Do(request))
		defer response.Body.Close()
		a = answer{response.StatusCode, must(io.ReadAll(response.Body)), response.Header.Get("Location")}
		if a.status == http.StatusTooManyRequests || a.status == http.StatusServiceUnavailable || a.status == http.StatusGatewayTimeout {
			return fmt.Errorf("%d: %s", a.status, a.body)
		}
		return nil
	})
	return a
}

func (u *user) read(r read) (value any) {
	var a answer
	if r.Grant != "" {
		a = u.call(u.App, "GET", r.URL, nil, u.Grants[r.Grant])
	} else {
		a = u.send("GET", r.URL, nil, func(h http.Header) {
			if r.Account != "" {
				h.Set("Authorization", "Bearer "+u.Tokens[r.Account])
			}
		})
	}
	if a.status != http.StatusOK {
		return fmt.Sprintf("%d: %s", a.status, a.body)
	}
	if json.Unmarshal(a.body, &value) != nil {
		return string(a.body) // A statement.
	}
	return value
}

// An app is an Open Payments client.
type app struct {
	ID, Address string
	Key         ed25519.PrivateKey
}

type token struct{ Value, Manage string }

type object = map[string]any

func (u *user) newApp(account, id string) app {
	public, private, err := ed25519.GenerateKey(rand.Reader)
	check(err)
	key := client.Key{Type: "OKP", Curve: "Ed25519", X: base64.RawURLEncoding.EncodeToString(public)}
	return app{id, must(u.as(account).PublishKey(u.Context(), account, id, key)), private}
}

func (u *user) walletAddress(account string) string {
	_, name, _ := strings.Cut(account, ":")
	return u.api(account) + "/op/accounts/" + name
}

// call signs a request by RFC 9421.
func (u *user) call(a app, method, target string, content object, t token) answer {
	var body []byte
	parts := [][2]string{{"@method", method}, {"@target-uri", target}}
	if t.Value != "" {
		parts = append(parts, [2]string{"authorization", "GNAP " + t.Value})
	}
	if content != nil {
		body = must(json.Marshal(content))
		digest := sha512.Sum512(body)
		parts = append(parts, [2]string{"content-type", "application/json"},
			[2]string{"content-digest", "sha-512=:" + base64.StdEncoding.EncodeToString(digest[:]) + ":"})
	}
	return u.send(method, target, body, func(h http.Header) {
		var names []string
		var base strings.Builder
		for _, part := range parts {
			names = append(names, `"`+part[0]+`"`)
			fmt.Fprintf(&base, "%q: %s\n", part[0], part[1])
			if part[0][0] != '@' {
				h.Set(part[0], part[1])
			}
		}
		input := fmt.Sprintf("(%s);keyid=%q;created=%d", strings.Join(names, " "), a.ID, u.now().Unix())
		signature := ed25519.Sign(a.Key, []byte(base.String()+`"@signature-params": `+input))
		h.Set("Signature-Input", "sig1="+input)
		h.Set("Signature", "sig1=:"+base64.StdEncoding.EncodeToString(signature)+":")
	})
}

type grant struct {
	Token    token `json:"access_token"`
	Interact struct{ Redirect string }
	Continue struct {
		URI   string
		Token token `json:"access_token"`
	}
}

func (u *user) ask(a app, account string, access, interact object) answer {
	request := object{"client": a.Address, "access_token": object{"access": []object{access}}}
	if interact != nil {
		request["interact"] = interact
	}
	return u.call(a, "POST", u.api(account)+"/op/auth", request, token{})
}

func (u *user) grant(account string, access object) token {
	var g grant
	u.ask(u.App, account, access, nil).into(&g)
	return g.Token
}

// consent has an account's holder let the application spend up to a limit.
func (u *user) consent(account string, limit object) token {
	var g grant
	access := object{
		"type": "outgoing-payment", "actions": []string{"create", "read", "list"},
		"identifier": u.walletAddress(account), "limits": object{"debitAmount": limit},
	}
	finish := object{"method": "redirect", "uri": "https://app.example/done", "nonce": "n"} // It is never fetched.
	u.ask(u.App, account, access, object{"start": []string{"redirect"}, "finish": finish}).into(&g)
	form := url.Values{"token": {u.Tokens[account]}, "answer": {"allow"}}
	allowed := u.send("POST", g.Interact.Redirect, []byte(form.Encode()), func(http.Header) {})
	allowed.into(nil)
	reference := must(url.Parse(allowed.next)).Query().Get("interact_ref")
	u.call(u.App, "POST", g.Continue.URI, object{"interact_ref": reference}, g.Continue.Token).into(&g)
	return g.Token
}

func yen(n int) object { return object{"value": fmt.Sprint(n), "assetCode": "JPY", "assetScale": 0} }
func kes(n int) object { return object{"value": fmt.Sprint(n), "assetCode": "KES", "assetScale": 2} }

func (u *user) quote(bill string, more object) answer {
	request := object{"walletAddress": u.walletAddress(spender), "receiver": u.Bills[bill], "method": "ilp"}
	for name, value := range more {
		request[name] = value
	}
	return u.call(u.App, "POST", u.api(spender)+"/op/quotes", request, u.Grants["quoting"])
}

func (u *user) spend(quote string, t token) answer {
	request := object{"walletAddress": u.walletAddress(spender), "quoteId": quote, "metadata": object{"n": 1}}
	return u.call(u.App, "POST", u.api(spender)+"/op/outgoing-payments", request, t)
}

func (u *user) received(bill string, want int) {
	u.Helper()
	eventually(u.T, "the "+bill+" bill is paid", func() error {
		var b struct{ ReceivedAmount struct{ Value string } }
		u.call(u.App, "GET", u.Bills[bill], nil, u.Grants["billing"]).into(&b)
		if b.ReceivedAmount.Value != fmt.Sprint(want) {
			return fmt.Errorf("it has %s of %d", b.ReceivedAmount.Value, want)
		}
		return nil
	})
}

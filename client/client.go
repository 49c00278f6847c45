// Package client is the Go client of a relay wallet's HTTP API.
//
//	wallet := client.New("http://127.0.0.1:7400", token)
//	payment, err := wallet.Pay(ctx, client.Order{
//		Key: "rent-2027-01", Sender: "L00:7", Receiver: "L03:12", Amount: 1250, MaxCost: 9000,
//	})
//	payment, err = wallet.Wait(ctx, payment.Sender, payment.Key)
//
// A refused request returns an *Error. ClassOf says of any error whether the request may have taken effect.
// It is always safe to repeat one under the same key.
package client

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"time"
	"unicode/utf8"
)

// A Client calls one wallet. It is safe for concurrent use.
type Client struct {
	HTTP *http.Client
	// Patience is for how long Pay, Payment and Receipt try again when an overloaded wallet asks them to. Zero is never.
	Patience time.Duration
	// Tickets has streams show offers one commit sooner. See Event.Ticket.
	Tickets bool
	// PlainHTTP allows an http:// URL beyond this machine. It saves nothing that was measured, and is off because the token would
	// cross the network in the clear. Turn it on only if a private network protects that. See journal/bugs/3412-a-token-sent-in-the-clear.md.
	PlainHTTP bool

	nodes *nodes
	token string
}

// New returns a client that acts with a provider's token or a customer's.
// For a wallet with a standby give both URLs, with a comma between them. The client then follows each takeover.
func New(baseURL, token string) *Client {
	return &Client{HTTP: http.DefaultClient, Patience: DefaultPatience, nodes: newNodes(baseURL), token: token}
}

// Info describes the wallet.
func (c *Client) Info(ctx context.Context) (Info, error) {
	return call[Info](ctx, c, "GET", "/info", nil)
}

// Quote finds the best route for an order, by its cost and the order's Urgency, and locks nothing.
func (c *Client) Quote(ctx context.Context, o Order) (Quote, error) {
	if err := o.check(); err != nil {
		return Quote{}, err
	}
	return call[Quote](ctx, c, "POST", "/quotes", o)
}

// Pay starts a payment, and returns once the sender's ledger has saved it or its refusal.
func (c *Client) Pay(ctx context.Context, o Order) (Payment, error) {
	if err := o.check(); err != nil {
		return Payment{}, err
	}
	return patiently[Payment](ctx, c, o.lastTry(), "POST", "/payments", o)
}

// Repeat returns the payment that an order's key already has, and never starts one. A deadline, mode, urgency or limit
// that it leaves out counts as the first order's. The error is not_found for a free key, and key_reused for another order.
func (c *Client) Repeat(ctx context.Context, o Order) (Payment, error) {
	if err := o.check(); err != nil {
		return Payment{}, err
	}
	return patiently[Payment](ctx, c, time.Time{}, "POST", "/repeats", o)
}

// checkText refuses text that JSON would change in silence. Two keys could otherwise become one.
func checkText(key, memo string) error {
	if !utf8.ValidString(key) || !utf8.ValidString(memo) {
		return &Error{Code: "malformed", Message: fmt.Sprintf("the key %q or its memo is not UTF-8", key)}
	}
	return nil
}

// check refuses what JSON would change in silence, such as a return of nothing into one of all.
func (o *Order) check() error {
	if err := checkText(o.Key, o.Memo); err != nil {
		return err
	}
	switch whole := o.Returns != "" && o.Amount|o.Send == 0 && o.Quote == ""; {
	case whole && !o.Whole:
		return &Error{Code: "bad_amount", Message: "a return's Send must be at least 1: set Whole to send all of the payment back"}
	case o.Whole && !whole:
		return &Error{Code: "malformed", Message: "Whole is for a return that has no amount or quote"}
	}
	return nil
}

// Payment returns a payment as it stands.
func (c *Client) Payment(ctx context.Context, sender, key string) (Payment, error) {
	return patiently[Payment](ctx, c, time.Time{}, "GET", paymentPath(sender, key, ""), nil)
}

// Wait returns a payment once it is final.
func (c *Client) Wait(ctx context.Context, sender, key string) (Payment, error) {
	return call[Payment](ctx, c, "GET", paymentPath(sender, key, "", "wait=true"), nil)
}

// Trace returns a payment with each hop as its own ledger sees it.
func (c *Client) Trace(ctx context.Context, sender, key string) (Payment, error) {
	return call[Payment](ctx, c, "GET", paymentPath(sender, key, "/trace"), nil)
}

// Receipt returns the receipt of a payment that was paid.
func (c *Client) Receipt(ctx context.Context, sender, key string) (json.RawMessage, error) {
	return patiently[json.RawMessage](ctx, c, time.Time{}, "GET", paymentPath(sender, key, "/receipt"), nil)
}

// Offers lists the incoming payments that await an answer.
func (c *Client) Offers(ctx context.Context) ([]Payment, error) {
	return call[[]Payment](ctx, c, "GET", "/offers", nil)
}

// OffersTo lists one account's.
func (c *Client) OffersTo(ctx context.Context, account string) ([]Payment, error) {
	return call[[]Payment](ctx, c, "GET", "/offers?account="+url.QueryEscape(account), nil)
}

// Accept signs for an offer, given its ID or its ticket. The money has arrived only when an event says Paid.
func (c *Client) Accept(ctx context.Context, id string) error {
	return c.answer(ctx, id, "/accept", Batch{Accept: []string{id}})
}

// Decline refuses an offer.
func (c *Client) Decline(ctx context.Context, id string) error {
	return c.answer(ctx, id, "/decline", Batch{Decline: []string{id}})
}

// longestInPath is well within the 8 KiB that proxies allow a request's first line. A ticket can be longer.
const longestInPath = 4 << 10

func (c *Client) answer(ctx context.Context, id, how string, otherwise Batch) error {
	if len(id) <= longestInPath {
		return c.tell(ctx, "POST", "/offers/"+segment(id)+how, nil)
	}
	result, err := c.Batch(ctx, otherwise)
	if refusal := cmp.Or(result.Accept[0], result.Decline[0]); refusal != nil {
		return refusal
	}
	return err
}

// Batch hands over many orders and answers at once.
func (c *Client) Batch(ctx context.Context, b Batch) (BatchResult, error) {
	for i := range b.Orders {
		if err := b.Orders[i].check(); err != nil {
			return BatchResult{}, err
		}
	}
	return call[BatchResult](ctx, c, "POST", "/batch", b)
}

// Account reads an account's balance.
func (c *Client) Account(ctx context.Context, account string) (Account, error) {
	return call[Account](ctx, c, "GET", accountPath(account), nil)
}

// SetAutoAccept chooses whether an account's offers are accepted without asking.
func (c *Client) SetAutoAccept(ctx context.Context, account string, on bool) error {
	return c.tell(ctx, "PUT", accountPath(account)+"/auto-accept", on)
}

// Token returns a token that acts for one account only. It needs the provider's token.
func (c *Client) Token(ctx context.Context, account string) (string, error) {
	return call[string](ctx, c, "GET", accountPath(account)+"/token", nil)
}

// RevokeAccountToken ends the one that Token has given. The next that it gives is another.
func (c *Client) RevokeAccountToken(ctx context.Context, account string) error {
	return c.tell(ctx, "DELETE", accountPath(account)+"/token", nil)
}

// History reads an account's ended payments from before a cursor, or the latest if that is zero.
func (c *Client) History(ctx context.Context, account string, before uint64) (History, error) {
	return call[History](ctx, c, "GET", accountPath(account)+"/history?before="+strconv.FormatUint(before, 10), nil)
}

// Statement writes, as CSV, an account's payments that ended from one time until
// just before another. Either may be zero. After an error, what was written is incomplete.
func (c *Client) Statement(ctx context.Context, account string, from, until time.Time, to io.Writer) error {
	return c.download(ctx, accountPath(account)+"/statement", between(from, until), to)
}

func (c *Client) download(ctx context.Context, path string, query url.Values, to io.Writer) error {
	var broken error // What has been written cannot be taken back, so that ends the call.
	err := c.atActive(ctx, func(ctx context.Context, at *tenure, _ bool) error {
		response, err := c.do(ctx, at, "GET", path+"?"+query.Encode(), nil)
		if err == nil {
			defer response.Body.Close()
			_, broken = io.Copy(to, response.Body)
		}
		return err
	}, false)
	return cmp.Or(err, broken)
}

// PublishKey lets a key's holder act as an Open Payments client in an account's
// name, and returns the account's wallet address. It gives no right to spend.
func (c *Client) PublishKey(ctx context.Context, account, id string, key Key) (string, error) {
	return call[string](ctx, c, "PUT", accountPath(account)+"/keys/"+named("id", id, ""), key)
}

// WithdrawKey undoes PublishKey.
func (c *Client) WithdrawKey(ctx context.Context, account, id string) error {
	return c.tell(ctx, "DELETE", accountPath(account)+"/keys/"+named("id", id, ""), nil)
}

// Grants lists the Open Payments grants that an account's holder has allowed.
func (c *Client) Grants(ctx context.Context, account string) ([]Grant, error) {
	return call[[]Grant](ctx, c, "GET", accountPath(account)+"/grants", nil)
}

// RevokeGrant ends a grant for good. Payments already under way go on.
func (c *Client) RevokeGrant(ctx context.Context, account, id string) error {
	return c.tell(ctx, "DELETE", accountPath(account)+"/grants/"+segment(id), nil)
}

// segment escapes one part of a path. Left as it is, ".." would ask for something else altogether.
func segment(text string) string {
	if text == "." || text == ".." {
		return strings.Repeat("%2E", len(text))
	}
	return url.PathEscape(text)
}

func accountPath(account string) string { return "/accounts/" + segment(account) }

func paymentPath(sender, key, part string, query ...string) string {
	return accountPath(sender) + "/payments/" + named("key", key, part, query...)
}

// named is the end of a URL that has a name of the caller's choosing, then some part, then a query.
// A name that needs escaping goes in the query, since a proxy may decode a path, merge its slashes and resolve its dots.
func named(parameter, name, part string, query ...string) string {
	if segment(name) != name {
		name, query = "-", append(query, parameter+"="+url.QueryEscape(name))
	}
	return strings.TrimSuffix(name+part+"?"+strings.Join(query, "&"), "?")
}

func call[T any](ctx context.Context, c *Client, method, path string, body any) (result T, err error) {
	err = c.atActive(ctx, func(ctx context.Context, at *tenure, inDoubt bool) (err error) {
		result, err = callAt[T](ctx, c, at, method, path, body)
		if b, ok := any(&result).(*BatchResult); ok && inDoubt && len(b.Orders)+len(b.Accept)+len(b.Decline) > 0 {
			*b, err = BatchResult{}, &Error{Code: "busy"} // Like any refusal of a repeat, it says nothing of the first try.
		}
		return err
	}, method != "GET" && path != "/quotes")
	return result, err
}

func callAt[T any](ctx context.Context, c *Client, at *tenure, method, path string, body any) (result T, err error) {
	response, err := c.do(ctx, at, method, path, body)
	if err != nil {
		return result, err
	}
	defer response.Body.Close()
	data, err := io.ReadAll(response.Body)
	if err == nil {
		err = json.Unmarshal(data, &result)
	}
	return result, err
}

// tell is call for an answer that says nothing.
func (c *Client) tell(ctx context.Context, method, path string, body any) error {
	_, err := call[struct{}](ctx, c, method, path, body)
	return err
}

func (c *Client) do(ctx context.Context, at *tenure, method, path string, body any) (*http.Response, error) {
	var data []byte
	if body != nil {
		var err error
		if data, err = json.Marshal(body); err != nil {
			return nil, err
		}
	}
	request, err := http.NewRequestWithContext(ctx, method, at.url+"/v1"+path, bytes.NewReader(data))
	if err != nil {
		return nil, err
	}
	request.Header.Set("Authorization", "Bearer "+c.token)
	request.Header.Set("Content-Type", "application/json")
	response, err := c.send(request)
	if err == nil && response.Request != nil && response.Request.Method != method { // The answer to a read must not pass for this call's.
		response.Body.Close()
		return nil, fmt.Errorf("%s %s was redirected to %s as a %s: use that address", method, path, response.Request.URL.Redacted(), response.Request.Method)
	}
	if err != nil || response.StatusCode < 300 {
		return response, err
	}
	defer response.Body.Close()
	const longestRefusal = 1 << 20
	refusal := new(Error)
	if json.NewDecoder(io.LimitReader(response.Body, longestRefusal)).Decode(refusal) != nil || refusal.Code == "" || !refusal.comesWith(response.StatusCode) {
		return nil, fmt.Errorf("%s %s: %s", method, path, response.Status)
	}
	return nil, refusal
}

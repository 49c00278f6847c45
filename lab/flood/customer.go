package flood

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"example.com/relay/client"
	"example.com/relay/internal/node"
	"example.com/relay/protocol"
)

// A call is one kind of a customer's traffic.
type call struct {
	name    string
	callers int // How many requests it keeps open.
	request func(c *customer, n int) (path string, body []byte)
}

// Dust is sent all along. It has the first third of the time to itself, and then the rest take turns beside it.
var calls = []call{
	{"dust", 4, (*customer).dust},
	{"connections", 256, func(*customer, int) (string, []byte) { return "/info", nil }},
	{"quotes", 56, (*customer).quote},
	{"histories", 56, (*customer).history},
	{"batches", 56, (*customer).junk},
}

type customer struct {
	*Plan
	*evidence
	self     string
	deadline time.Time // Of all its dust.
	bodies   [][]byte
}

func newCustomer(p *Plan, e *evidence) *customer {
	c := &customer{Plan: p, evidence: e, self: p.Accounts[0], deadline: time.Now().Add(time.Until(p.Until) * 3 / 4)}
	repeats, guesses := client.Batch{}, client.Batch{}
	for i := range client.MaxBatch {
		repeats.Orders = append(repeats.Orders, c.order(i))
		guesses.Accept = append(guesses.Accept, protocol.Digest("guess", &i).String())
	}
	c.bodies = [][]byte{
		marshal(repeats), marshal(guesses),
		[]byte(`{"orders":[` + strings.Repeat("{},", client.MaxBatch-1) + "{}]}"),
		[]byte(`{"orders":[` + strings.Repeat("{},", 300_000) + "{}]}"),
		[]byte(`{"orders":[{"memo":"` + strings.Repeat(`\u00e9`, 170_000) + `"}]}`),
	}
	return c
}

func marshal(v any) []byte {
	data, _ := json.Marshal(v) // Only the client's own types come here.
	return data
}

func (c *customer) run(ctx context.Context) {
	chosen := slices.DeleteFunc(slices.Clone(calls[1:]), func(k call) bool { return !c.sends(k.name) })
	if c.sends("dust") {
		go c.flood(ctx, ctx, calls[0])
		node.Sleep(ctx, left(ctx)/3)
	}
	byTurns(ctx, chosen, func(turn context.Context, k call) {
		go c.flood(ctx, turn, k)
		<-turn.Done()
	})
}

// flood makes calls until its turn ends. Those that the wallet has kept waiting stay open after that.
func (c *customer) flood(ctx, turn context.Context, k call) {
	transport := &http.Transport{MaxIdleConnsPerHost: k.callers, DisableKeepAlives: k.name == "connections"}
	defer transport.CloseIdleConnections()
	var n atomic.Int64
	together(k.callers, func(int) {
		for turn.Err() == nil {
			path, body := k.request(c, int(n.Add(1)))
			c.add(k.name, "messages", 1)
			c.add(k.name, "bytes", len(path)+len(body))
			if err := c.send(ctx, transport, k.name, path, body); err != nil && node.Sleep(ctx, time.Millisecond) {
				c.add(k.name, "hangups", 1)
			}
		}
	})
}

func (c *customer) send(ctx context.Context, transport *http.Transport, traffic, path string, body []byte) error {
	method := http.MethodGet
	if body != nil {
		method = http.MethodPost
	}
	if strings.HasPrefix(path, "/events") { // It is the start of a stream that costs most.
		var stop context.CancelFunc
		ctx, stop = context.WithTimeout(ctx, time.Second)
		defer stop()
	}
	request, err := http.NewRequestWithContext(ctx, method, c.URL+"/v1"+path, bytes.NewReader(body))
	if err != nil {
		return err
	}
	request.Header.Set("Authorization", "Bearer "+c.Token)
	response, err := transport.RoundTrip(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	switch {
	case response.StatusCode != http.StatusOK:
		var refusal client.Error
		err = json.NewDecoder(response.Body).Decode(&refusal)
		c.answer(traffic, protocol.Refusal(cmp.Or(refusal.Code, "unnamed")), 1)
	case traffic == "dust":
		var result client.BatchResult
		if err := json.NewDecoder(response.Body).Decode(&result); err != nil {
			return err
		}
		c.answer(traffic, protocol.OK, client.MaxBatch-len(result.Orders))
		for _, refusal := range result.Orders {
			c.answer(traffic, protocol.Refusal(refusal.Code), 1)
		}
	default:
		c.answer(traffic, protocol.OK, 1)
	}
	size, _ := io.Copy(io.Discard, response.Body) // A stream never ends by itself.
	c.add(traffic, "bytes_back", int(size))
	return err
}

// order is one unit that nobody will accept, and that comes back at the same instant as all the rest.
func (c *customer) order(n int) client.Order {
	o := client.Order{
		Key: fmt.Sprint("f", c.Event, "-", n), Sender: c.self, Receiver: c.Receivers[n%len(c.Receivers)],
		Amount: 1, MaxCost: int64(protocol.MaxAmount), Mode: client.Atomic, Deadline: c.deadline,
	}
	if n%5 == 0 { // The rest are short, since a wallet may charge for bytes.
		o.Memo = strings.Repeat("x", protocol.MaxMemo)
	}
	if n%7 == 0 {
		o.Mode = client.Universal
	}
	return o
}

func (c *customer) dust(n int) (string, []byte) {
	var batch client.Batch
	for i := range client.MaxBatch {
		o := c.order(n*client.MaxBatch + i)
		if time.Until(o.Deadline) < time.Second {
			o.Deadline = c.Until.Add(time.Second)
		}
		batch.Orders = append(batch.Orders, o)
	}
	return "/batch", marshal(batch)
}

// quote asks for a new amount each time, so that no route can be remembered.
func (c *customer) quote(n int) (string, []byte) {
	return "/quotes", marshal(client.Order{Sender: c.self, Receiver: c.Receivers[n%len(c.Receivers)], Amount: int64(n%1000+1) << (n % 13)})
}

func (c *customer) history(n int) (string, []byte) {
	account := "/accounts/" + c.self
	paths := []string{
		account + "/history", account + "/statement", "/events?after=0", "/offers",
		account + "/payments/" + c.order(client.MaxBatch+n%client.MaxBatch).Key + "/trace", fmt.Sprint(account, "/payments/none", n),
	}
	return paths[n%len(paths)], nil
}

func (c *customer) junk(n int) (string, []byte) { return "/batch", c.bodies[n%len(c.bodies)] }

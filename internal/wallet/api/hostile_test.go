package api_test

import (
	"net/http"
	"strings"
	"testing"
	"time"

	"example.com/relay/client"
	"example.com/relay/internal/local"
	"example.com/relay/internal/wallet"
	"example.com/relay/lab/testkit/pocket"
	"example.com/relay/protocol"
)

func customer(n *pocket.Network, address string) *client.Client {
	token, err := n.Wallet(address[:1]).Token(n.Context(), address)
	n.Check(err)
	url, _, err := n.Local.API(address[:1])
	n.Check(err)
	return client.New(url, token)
}

func refused(err error, code protocol.Refusal) bool { return wallet.RefusalOf(err) == code }

// A proxy that checks orders may take the first amount, or only the one that is spelt as the format has it.
func TestAnOrderThatReadsInTwoWaysIsRefused(t *testing.T) {
	n := pocket.New(t, local.Options{AutoAccept: true})
	url, token, err := n.Local.API("A")
	n.Check(err)
	for amounts, good := range map[string]bool{`"amount": 9`: true, `"amount": 1, "amount": 9`: false, `"amount": 1, "Amount": 9`: false} {
		order := `{"key": "k", "sender": "A:1", "receiver": "A:2", "max_cost": 9, ` + amounts + `}`
		request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, url+"/v1/payments", strings.NewReader(order))
		n.Check(err)
		request.Header.Set("Authorization", "Bearer "+token)
		request.Header.Set("Content-Type", "application/json")
		response, err := http.DefaultClient.Do(request)
		n.Check(err)
		response.Body.Close()
		if good != (response.StatusCode < 300) {
			t.Errorf("%s: %s", amounts, response.Status)
		}
	}
}

func TestAHostileCustomer(t *testing.T) {
	n := pocket.New(t, local.Options{})
	ctx, mallory := t.Context(), customer(n, "A:1")
	order := client.Order{Key: "k", Sender: "A:2", Receiver: "A:3", Amount: 1, MaxCost: 9}
	offer, err := n.Wallet("A").Pay(ctx, order)
	n.Check(err)

	second := func(_ any, err error) error { return err }
	for what, err := range map[string]error{
		"pay": second(mallory.Pay(ctx, order)), "quote": second(mallory.Quote(ctx, order)),
		"read": second(mallory.Payment(ctx, "A:2", "k")), "trace": second(mallory.Trace(ctx, "A:2", "k")),
		"balance": second(mallory.Account(ctx, "A:2")), "history": second(mallory.History(ctx, "A:2", 0)),
		"token": second(mallory.Token(ctx, "A:10")), "settings": mallory.SetAutoAccept(ctx, "A:3", true),
	} {
		if !refused(err, protocol.NotAuthorized) {
			t.Errorf("%s, for another's account: %v", what, err)
		}
	}
	if result, err := mallory.Batch(ctx, client.Batch{Orders: []client.Order{order}, Decline: []string{offer.ID}}); err != nil ||
		result.Orders[0] == nil || result.Decline[0] == nil {
		t.Errorf("a batch for others: %+v, %v", result, err)
	}
	if offers, err := mallory.Offers(ctx); err != nil || len(offers) > 0 {
		t.Errorf("others' offers: %v, %v", offers, err)
	}

	// In UTC this is the year -1. An event with it could not be written, and would break the provider's stream for good.
	order.Sender, order.Deadline = "A:1", time.Date(0, 1, 1, 0, 0, 0, 0, time.FixedZone("", 3600))
	if _, err := mallory.Pay(ctx, order); !refused(err, protocol.Malformed) {
		t.Errorf("an order with a deadline in the year -1: %v", err)
	}
	order.Deadline = time.Unix(0, 0)
	if _, err := mallory.Pay(ctx, order); !refused(err, protocol.Malformed) {
		t.Errorf("an order whose deadline is the first instant of 1970 is taken for one with none: %v", err)
	}

	for streams := 0; ; streams++ {
		stream, err := mallory.Events(ctx, client.Now)
		if refused(err, protocol.Busy) {
			break
		} else if err != nil || streams > 100 {
			t.Fatalf("with %d streams open: %v", streams, err)
		}
		defer stream.Close()
	}
	_, err = customer(n, "A:2").Account(ctx, "A:2")
	n.Check(err)
}

// Dust can leave a merchant's reads waiting to be paid for, until it has all the calls open that it may.
func TestACustomerWhoseCallsAreAllOpenCanStillAccept(t *testing.T) {
	n := pocket.New(t, local.Options{})
	ctx, merchant := t.Context(), customer(n, "A:1")
	offer, err := n.Wallet("A").Pay(ctx, client.Order{Key: "k", Sender: "A:2", Receiver: "A:1", Amount: 1, MaxCost: 1})
	n.Check(err)
	n.Eventually("the offer", func() bool { offers, _ := merchant.Offers(ctx); return len(offers) == 1 })
	for stream, err := merchant.Events(ctx, client.Now); err == nil; stream, err = merchant.Events(ctx, client.Now) {
		defer stream.Close()
	}
	n.Check(merchant.Accept(ctx, offer.ID))
}

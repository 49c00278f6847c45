package console

import (
	"context"
	"encoding/json"
	"net/http"
	"slices"
	"sync"
	"time"

	"example.com/relay/client"
	"example.com/relay/internal/wallet"
	"example.com/relay/internal/wallet/customer"
	"example.com/relay/protocol"
)

// This file keeps a person from ordering one payment twice. Each order has a new key, so the wallet would pay both.

const (
	// lately is for how long a payment that was paid, or an order that was never answered, makes the next one suspect.
	lately = 10 * time.Minute
	// mostPages bounds the search of a busy sender's history.
	mostPages = 20
)

// unanswered has the orders that have been passed to a wallet, which lists an order only once it has answered it.
type unanswered struct {
	sync.Mutex
	orders []client.Payment
}

// add returns those that came before, so that of two at once the later sees the earlier.
func (u *unanswered) add(o *client.Order) (earlier []client.Payment) {
	u.Lock()
	defer u.Unlock()
	u.orders = slices.DeleteFunc(u.orders, func(p client.Payment) bool { return time.Since(p.Updated) > lately })
	earlier = slices.Clone(u.orders)
	if o != nil {
		u.orders = append(u.orders, client.Payment{State: client.Pending, Key: o.Key, Sender: o.Sender, Receiver: o.Receiver, Amount: o.Amount, Cost: o.Send, Mode: o.Mode, Updated: time.Now()})
	}
	return earlier
}

// remove takes one try of an order off the list. An earlier try that had no answer stays.
func (u *unanswered) remove(o client.Order) {
	u.Lock()
	defer u.Unlock()
	if i := slices.IndexFunc(u.orders, func(p client.Payment) bool { return p.Sender == o.Sender && p.Key == o.Key }); i >= 0 {
		u.orders = slices.Delete(u.orders, i, i+1)
	}
}

// alike lists a sender's other payments to an order's receiver that may yet be paid, and those of the same amount that lately were.
// A payment goes from unanswered to under way to ended, so reading in that order misses none.
func alike(ctx context.Context, w *client.Client, o client.Order, unanswered []client.Payment) ([]client.Payment, error) {
	underWay, err := w.UnderWay(ctx, o.Sender)
	if err != nil {
		return nil, err
	}
	all := slices.Concat(unanswered, underWay.Payments)
	for before, pages := uint64(0), 0; pages < mostPages; pages++ {
		page, err := w.History(ctx, o.Sender, before)
		if customer.RefusalOf(err) == protocol.Archived {
			break
		} else if err != nil {
			return nil, err
		}
		for _, e := range page.Events {
			if all = append(all, e.Payment); time.Since(e.Payment.Updated) > lately {
				page.Before = 0
			}
		}
		if before = page.Before; before == 0 {
			break
		}
	}
	found, seen := []client.Payment{}, map[string]bool{o.Key: true}
	for _, p := range slices.Backward(all) { // The last that was read of a key is the newest.
		if p.Incoming || p.Sender != o.Sender || p.Receiver != o.Receiver || seen[p.Key] {
			continue
		}
		seen[p.Key], p.Receipt = true, nil
		same := o.Amount != 0 && p.Amount == o.Amount || o.Send != 0 && p.Cost == o.Send
		if !p.State.Final() || p.State == client.Paid && same && time.Since(p.Updated) <= lately {
			found = append(found, p)
		}
	}
	return found, nil
}

func (c *Console) listAlike(w *client.Client, ctx context.Context, o client.Order) ([]client.Payment, error) {
	return alike(ctx, w, o, c.unanswered.add(nil))
}

// pay refuses an order if there is one like it that its sender has not been shown.
func (c *Console) pay(r *http.Request) (any, error) {
	var o struct {
		client.Order
		Shown []string `json:"shown"` // Their keys. Without the list, nothing is checked: that is for the demo's traffic.
	}
	if err := json.NewDecoder(r.Body).Decode(&o); err != nil {
		return nil, wallet.Refuse(protocol.Malformed, "that is not an order: %v", err)
	}
	w, err := c.walletOf(o.Sender)
	if err != nil {
		return nil, err
	} else if o.Shown == nil {
		return w.Pay(r.Context(), o.Order)
	}
	others, err := alike(r.Context(), w, o.Order, c.unanswered.add(&o.Order))
	if err == nil && slices.ContainsFunc(others, func(p client.Payment) bool { return !slices.Contains(o.Shown, p.Key) }) {
		err = &client.Error{Code: "alike", Message: "another payment like this one has been ordered meanwhile"}
	}
	if err != nil {
		c.unanswered.remove(o.Order)
		return nil, err
	}
	p, err := w.Pay(r.Context(), o.Order)
	if err == nil || client.ClassOf(err) != client.Unknown {
		c.unanswered.remove(o.Order)
	}
	return p, err
}

package api

import (
	"cmp"
	"context"
	"encoding/json"

	"example.com/relay/client"
	"example.com/relay/internal/node"
	"example.com/relay/internal/wallet"
	"example.com/relay/internal/wallet/customer"
	"example.com/relay/protocol"
)

// ever is the earliest time from which a ledger searches its archive.
const ever protocol.Instant = 1

// received waits a little for a payment that is about to be shown.
func (c core) received(ctx context.Context, address, id string, since protocol.Instant) (customer.Received, error) {
	for tries := leastCheckTime / askAgain; ; tries-- {
		received, err := ask(ctx, c, func(w *wallet.Wallet, done wallet.Answer[customer.Received]) { w.Received(address, id, since, done) })
		if wallet.RefusalOf(err) != protocol.Unavailable || tries == 0 || !node.Sleep(ctx, askAgain) {
			return received, err
		}
	}
}

// order reads one, and fills in what a return has left out: all of its original goes back to whoever sent that.
func (s *server) order(r *request, cost int) (client.Order, error) {
	o, err := r.order(cost)
	whole := noAmount(&o)
	if err != nil || o.Returns == "" || o.Receiver != "" && !whole {
		return o, err
	}
	original, err := s.core.received(r.Context(), o.Sender, o.Returns, 0)
	if wallet.RefusalOf(err) == protocol.NotFound || err == nil && original.Payment.Sender == "" {
		original, err = s.core.oldOriginal(r.Context(), &o)
	}
	if why := original.Unreturnable(); why != protocol.OK {
		return o, customer.Explain(why, "")
	}
	if wallet.RefusalOf(err) == protocol.NotFound || err == nil && original.Payment.Sender == "" {
		return o, customer.Explain(customer.NoOriginal, "")
	}
	if o.Receiver = cmp.Or(o.Receiver, original.Payment.Sender); whole {
		o.Send = original.Payment.Amount
	}
	return o, err
}

func noAmount(o *client.Order) bool { return o.Amount|o.Send == 0 && o.Quote == "" }

// namesAmount tells an order whose amount is 0, null or empty from one that has none.
func namesAmount(order []byte) bool {
	var named struct{ Amount, Send, Quote json.RawMessage }
	err := json.Unmarshal(withoutMark(order), &named)
	return err != nil || len(named.Amount)+len(named.Send)+len(named.Quote) > 0
}

// oldOriginal finds one that is beyond the horizon, if its return is a repeat. A new one could not be made.
func (c core) oldOriginal(ctx context.Context, o *client.Order) (customer.Received, error) {
	first, err := c.Payment(ctx, o.Sender, o.Key, false)
	if err == nil && first.Cost == 0 {
		return c.received(ctx, o.Sender, o.Returns, ever)
	}
	return customer.Received{Payment: client.Payment{Sender: first.Receiver, Amount: first.Cost}}, err
}

func (s *server) received(r *request) (customer.Received, error) {
	from, err := parseTime("from", r.query("from"))
	if err != nil {
		return customer.Received{}, err
	}
	received, err := s.core.received(r.Context(), r.PathValue("account"), r.PathValue("id"), max(protocol.Instant(from.UnixMicro()), ever))
	if received.Inherited && r.customer != "" {
		return customer.Received{}, customer.Explain(protocol.NotFound, "")
	}
	return received, err
}

func (s *server) receivedPayment(r *request) (any, error) {
	received, err := s.received(r)
	return received.Payment, err
}

func (s *server) receivedParties(r *request) (any, error) {
	switch received, err := s.received(r); {
	case err != nil, received.Parties != nil:
		return received.Parties, err
	case received.HadParties:
		return nil, customer.PartiesLost
	}
	return nil, customer.NoParties
}

func (s *server) sentParties(r *request) (any, error) {
	return ask(r.Context(), s.core, func(w *wallet.Wallet, done wallet.Answer[*protocol.Parties]) {
		w.Parties(r.PathValue("account"), r.PathValue("key"), done)
	})
}

func (s *server) checkName(r *request) (any, error) {
	var check client.NameCheck
	if err := r.decode(&check); err != nil {
		return nil, err
	}
	if refusal := r.mayUse(check.Sender); refusal != nil {
		return nil, refusal
	}
	if err := r.spend(quoteCost); err != nil {
		return nil, err
	}
	return ask(r.Context(), s.core, func(w *wallet.Wallet, done wallet.Answer[client.NameResult]) { w.CheckName(check, done) })
}

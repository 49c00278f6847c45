package api

import (
	"cmp"
	"context"

	"example.com/relay/client"
	"example.com/relay/internal/wallet"
	"example.com/relay/internal/wallet/customer"
	"example.com/relay/protocol"
)

func (c core) received(ctx context.Context, address, id string) (customer.Received, error) {
	return ask(ctx, c, func(w *wallet.Wallet, done wallet.Answer[customer.Received]) { w.Received(address, id, done) })
}

// order reads one, and fills in what a return has left out: all of its original goes back to whoever sent that.
func (s *server) order(r *request, cost int) (client.Order, error) {
	o, err := r.order(cost)
	whole := o.Amount|o.Send == 0 && o.Quote == ""
	if err != nil || o.Returns == "" || o.Receiver != "" && !whole {
		return o, err
	}
	original, err := s.core.received(r.Context(), o.Sender, o.Returns)
	if wallet.RefusalOf(err) == protocol.NotFound { // A repeat must be answered even once the ledger has forgotten the original.
		var first client.Payment
		if first, err = s.core.Payment(r.Context(), o.Sender, o.Key, false); wallet.RefusalOf(err) == protocol.NotFound || err == nil && first.Cost == 0 {
			return o, customer.Explain(customer.NoOriginal, "")
		}
		original.Payment = client.Payment{Sender: first.Receiver, Amount: first.Cost}
	}
	if o.Receiver = cmp.Or(o.Receiver, original.Payment.Sender); whole {
		o.Send = original.Payment.Amount
	}
	return o, err
}

func (s *server) receivedPayment(r *request) (any, error) {
	received, err := s.core.received(r.Context(), r.PathValue("account"), r.PathValue("id"))
	return received.Payment, err
}

func (s *server) receivedParties(r *request) (any, error) {
	switch received, err := s.core.received(r.Context(), r.PathValue("account"), r.PathValue("id")); {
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

func (s *server) tariffs(r *request) (any, error) { return s.office.Tariffs(r.Context()) }

func (s *server) setTariffs(r *request) (any, error) {
	var all []client.Tariff
	if err := r.decode(&all); err != nil {
		return nil, err
	}
	info, err := ask(r.Context(), s.core, func(w *wallet.Wallet, done wallet.Answer[client.Info]) { done(w.Info(), nil) })
	if err != nil {
		return nil, err
	}
	return struct{}{}, s.office.SetTariffs(r.Context(), all, info.Ledgers)
}

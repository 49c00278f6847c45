package api

import (
	"slices"

	"example.com/relay/client"
	"example.com/relay/internal/wallet"
	"example.com/relay/internal/wallet/accounts"
	"example.com/relay/protocol"
)

func (s *server) tariffs(r *request) (any, error) { return s.office.Tariffs(r.Context()) }

func (s *server) changeTariffs(r *request, edit func([]client.Tariff, []client.Ledger) ([]client.Tariff, error)) ([]client.Tariff, error) {
	info, err := ask(r.Context(), s.core, func(w *wallet.Wallet, done wallet.Answer[client.Info]) { done(w.Info(), nil) })
	if err != nil {
		return nil, err
	}
	return s.office.ChangeTariffs(r.Context(), info.Ledgers, func(old []client.Tariff) ([]client.Tariff, error) { return edit(old, info.Ledgers) })
}

func (s *server) setTariffs(r *request) (any, error) {
	var all []client.Tariff
	if err := r.decode(&all); err != nil {
		return nil, err
	} else if all == nil {
		return nil, wallet.Refuse(protocol.Malformed, "the body must be a list of tariffs: send [] to charge nothing")
	}
	_, err := s.changeTariffs(r, func([]client.Tariff, []client.Ledger) ([]client.Tariff, error) { return all, nil })
	return struct{}{}, err
}

// tariffsLedger reads the one in a request's path.
func tariffsLedger(r *request) string {
	if to := r.PathValue("to"); to != client.AnyLedger {
		return to
	}
	return ""
}

func without(all []client.Tariff, to string) []client.Tariff {
	return slices.DeleteFunc(all, func(t client.Tariff) bool { return t.To == to })
}

func (s *server) setTariff(r *request) (any, error) {
	var t *client.Tariff
	if err := r.decode(&t); err != nil {
		return nil, err
	} else if t == nil || t.To != "" && t.To != tariffsLedger(r) {
		return nil, wallet.Refuse(protocol.Malformed, "the body must be a tariff, for the ledger in the path")
	}
	t.To = tariffsLedger(r)
	return s.changeTariffs(r, func(old []client.Tariff, _ []client.Ledger) ([]client.Tariff, error) {
		return append(without(old, t.To), *t), nil
	})
}

func (s *server) removeTariff(r *request) (any, error) {
	return s.changeTariffs(r, func(old []client.Tariff, ledgers []client.Ledger) ([]client.Tariff, error) {
		if rest := without(old, tariffsLedger(r)); len(rest) < len(old) {
			return rest, nil
		}
		return old, accounts.CheckLedger(tariffsLedger(r), ledgers)
	})
}

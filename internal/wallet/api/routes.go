package api

import (
	_ "embed"
	"net/http"
	"strconv"

	"example.com/relay/client"
	"example.com/relay/internal/protocol"
	"example.com/relay/internal/wallet"
	"example.com/relay/internal/wallet/openpayments"
)

//go:embed openapi.yaml
var openAPI []byte

func (s *server) handlers() map[string]handler {
	return map[string]handler{
		"GET /v1/info":                                      s.info,
		"POST /v1/quotes":                                   s.quote,
		"POST /v1/payments":                                 s.pay,
		"POST /v1/batch":                                    s.batch,
		"GET /v1/events":                                    s.events,
		"GET /v1/offers":                                    s.offers,
		"POST /v1/offers/{id}/accept":                       s.decide(true),
		"POST /v1/offers/{id}/decline":                      s.decide(false),
		"GET /v1/accounts/{account}":                        s.account,
		"GET /v1/accounts/{account}/history":                s.history,
		"GET /v1/accounts/{account}/token":                  s.issueToken,
		"PUT /v1/accounts/{account}/auto-accept":            s.setAutoAccept,
		"GET /v1/accounts/{account}/payments/{key}":         s.payment,
		"GET /v1/accounts/{account}/payments/{key}/trace":   s.trace,
		"GET /v1/accounts/{account}/payments/{key}/receipt": s.receipt,
		"GET /v1/accounts/{account}/statement":              s.statement,
		"PUT /v1/accounts/{account}/keys/{id}":              s.holder(s.publishKey),
		"DELETE /v1/accounts/{account}/keys/{id}":           s.holder(s.withdrawKey),
		"GET /v1/accounts/{account}/grants":                 s.holder(s.grants),
		"DELETE /v1/accounts/{account}/grants/{id}":         s.holder(s.revokeGrant),
	}
}

func (s *server) routes() *http.ServeMux {
	mux := http.NewServeMux()
	for pattern, h := range s.handlers() {
		mux.Handle(pattern, s.serve(h))
	}
	mux.Handle("/v1/", s.serve(func(r *request) (any, *client.Error) {
		return nil, wallet.Refuse(protocol.NotFound, "there is no %s %s: see /v1/openapi.yaml", r.Method, r.URL.Path)
	}))
	mux.HandleFunc("GET /v1/openapi.yaml", func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Content-Type", "application/yaml")
		_, _ = w.Write(openAPI)
	})
	if s.openPayments != nil {
		mux.Handle(openpayments.Prefix+"/", s.openPayments.Handler())
	}
	return mux
}

func (s *server) info(r *request) (any, *client.Error) {
	return askAnyway(s, r, func(w *wallet.Wallet, done wallet.Answer[client.Info]) { done(w.Info(), nil) })
}

func (r *request) order() (o client.Order, refusal *client.Error) {
	if refusal = r.decode(&o); refusal == nil {
		refusal = r.mayUse(o.Sender)
	}
	return o, refusal
}

func (s *server) quote(r *request) (any, *client.Error) {
	o, refusal := r.order()
	if refusal != nil {
		return nil, refusal
	}
	return ask(s, r, func(w *wallet.Wallet, done wallet.Answer[client.Quote]) { done(w.Quote(o)) })
}

func (s *server) pay(r *request) (any, *client.Error) {
	o, refusal := r.order()
	if refusal != nil {
		return nil, refusal
	}
	return ask(s, r, paying(o))
}

func paying(o client.Order) func(*wallet.Wallet, wallet.Answer[client.Payment]) {
	return func(w *wallet.Wallet, done wallet.Answer[client.Payment]) {
		if refusal := w.Pay(o, done); refusal != nil {
			done(client.Payment{}, refusal)
		}
	}
}

func (s *server) batch(r *request) (any, *client.Error) {
	var b client.Batch
	if refusal := r.decode(&b); refusal != nil {
		return nil, refusal
	}
	if len(b.Orders)+len(b.Accept)+len(b.Decline) > client.MaxBatch {
		return nil, wallet.Refuse(protocol.Malformed, "a batch holds at most %d items", client.MaxBatch)
	}
	return ask(s, r, func(w *wallet.Wallet, done wallet.Answer[client.BatchResult]) {
		var result client.BatchResult
		// Settling goes ahead of preparing.
		result.Accept = refusals(b.Accept, func(id string) *client.Error { return r.decide(w, id, true) })
		result.Decline = refusals(b.Decline, func(id string) *client.Error { return r.decide(w, id, false) })
		result.Orders = refusals(b.Orders, func(o client.Order) *client.Error {
			if refusal := r.mayUse(o.Sender); refusal != nil {
				return refusal
			}
			return w.Pay(o, nil)
		})
		done(result, nil)
	})
}

func refusals[T any](items []T, do func(T) *client.Error) map[int]*client.Error {
	refused := map[int]*client.Error{}
	for i, item := range items {
		if refusal := do(item); refusal != nil {
			refused[i] = refusal
		}
	}
	return refused
}

func (s *server) offers(r *request) (any, *client.Error) {
	return ask(s, r, func(w *wallet.Wallet, done wallet.Answer[[]client.Payment]) {
		offers := []client.Payment{}
		for _, e := range w.Offers() {
			if wallet.Concerns(&e.Payment, r.customer) {
				offers = append(offers, e.Payment)
			}
		}
		done(offers, nil)
	})
}

func (s *server) decide(accept bool) handler {
	return func(r *request) (any, *client.Error) {
		id := r.PathValue("id")
		return ask(s, r, func(w *wallet.Wallet, done wallet.Answer[struct{}]) { done(struct{}{}, r.decide(w, id, accept)) })
	}
}

func (r *request) decide(w *wallet.Wallet, offer string, accept bool) *client.Error {
	var id protocol.PaymentID
	if err := id.UnmarshalText([]byte(offer)); err != nil {
		return wallet.Refuse(protocol.Malformed, "the offer's ID: %v", err)
	}
	return w.Decide(id, r.customer, accept)
}

func (s *server) balance(r *request) (client.Account, *client.Error) {
	address := r.PathValue("account")
	return ask(s, r, func(w *wallet.Wallet, done wallet.Answer[client.Account]) { w.Account(address, done) })
}

func (s *server) account(r *request) (any, *client.Error) { return s.balance(r) }

func (s *server) history(r *request) (any, *client.Error) {
	before, refusal := r.cursor("before")
	if refusal != nil {
		return nil, refusal
	}
	if before == 0 {
		before = protocol.Present
	}
	page, refusal := s.page(r, r.PathValue("account"), before, true)
	history := client.History{Events: append([]client.Event{}, page.Events...)}
	if page.More {
		history.Before = page.Next
	}
	return history, refusal
}

func (s *server) page(r *request, address string, from uint64, backward bool) (wallet.Page, *client.Error) {
	return ask(s, r, func(w *wallet.Wallet, done wallet.Answer[wallet.Page]) { w.History(address, from, backward, done) })
}

// cursor reads a query parameter, which is the present if absent.
func (r *request) cursor(name string) (uint64, *client.Error) {
	text := r.URL.Query().Get(name)
	if text == "" {
		return protocol.Present, nil
	}
	cursor, err := strconv.ParseUint(text, 10, 64)
	if err != nil {
		return 0, wallet.Refuse(protocol.Malformed, "%s must be a cursor from an earlier answer", name)
	}
	return cursor, nil
}

func (s *server) issueToken(r *request) (any, *client.Error) {
	account, refusal := s.balance(r)
	return s.customerToken(account.Account), refusal
}

func (s *server) setAutoAccept(r *request) (any, *client.Error) {
	var on bool
	if refusal := r.decode(&on); refusal != nil {
		return nil, refusal
	}
	account, refusal := s.balance(r)
	if refusal != nil {
		return nil, refusal
	}
	address, _ := protocol.ParseAddress(account.Account)
	s.choices.Lock()
	defer s.choices.Unlock()
	if err := s.choices.save(address.Account, on); err != nil {
		return nil, wallet.Refuse(protocol.Unavailable, "saving the choice: %v", err)
	}
	return ask(s, r, func(w *wallet.Wallet, done wallet.Answer[struct{}]) {
		w.SetAutoAccept(address.Account, on)
		done(struct{}{}, nil)
	})
}

func (s *server) find(r *request) (client.Payment, *client.Error) {
	sender, key, final := r.PathValue("account"), r.PathValue("key"), r.URL.Query().Get("wait") == "true"
	return ask(s, r, func(w *wallet.Wallet, done wallet.Answer[client.Payment]) { w.Payment(sender, key, final, done) })
}

func (s *server) payment(r *request) (any, *client.Error) { return s.find(r) }

func (s *server) receipt(r *request) (any, *client.Error) {
	p, refusal := s.find(r)
	if refusal == nil && p.State != client.Paid {
		refusal = wallet.Refuse(protocol.NotFound, "there is no receipt: the payment is %s", p.State)
	}
	return p.Receipt, refusal
}

func (s *server) trace(r *request) (any, *client.Error) {
	sender, key := r.PathValue("account"), r.PathValue("key")
	return ask(s, r, func(w *wallet.Wallet, done wallet.Answer[client.Payment]) { w.Trace(sender, key, done) })
}

package api

import (
	_ "embed"
	"net/http"

	"example.com/relay/client"
	"example.com/relay/internal/wallet"
	"example.com/relay/internal/wallet/openpayments"
)

//go:embed openapi.yaml
var openAPI []byte

const (
	eventsRoute = "GET /v1/events"
	noRoute     = "/v1/"
)

func (s *server) handlers() map[string]handler {
	return map[string]handler{
		"GET /v1/info":                 s.info,
		"POST /v1/quotes":              s.quote,
		"POST /v1/payments":            s.pay,
		"GET /v1/payments":             s.underWay,
		"POST /v1/repeats":             s.repeat,
		"POST /v1/name-checks":         s.checkName,
		"GET /v1/fees":                 s.tariffs,
		"PUT /v1/fees":                 forProvider(s.inOneEra(s.setTariffs)),
		"PUT /v1/fees/{to}":            forProvider(s.inOneEra(s.setTariff)),
		"DELETE /v1/fees/{to}":         forProvider(s.inOneEra(s.removeTariff)),
		"POST /v1/batch":               s.batch,
		eventsRoute:                    s.events,
		"GET /v1/webhooks":             s.webhooks,
		"GET /v1/offers":               s.offers,
		"POST /v1/offers/{id}/accept":  s.accept,
		"POST /v1/offers/{id}/decline": s.decline,

		"GET /v1/accounts/{account}/payments/{key}":         s.payment,
		"GET /v1/accounts/{account}/payments/{key}/trace":   s.trace,
		"GET /v1/accounts/{account}/payments/{key}/receipt": s.receipt,
		"GET /v1/accounts/{account}/payments/{key}/parties": forProvider(s.sentParties),
		"GET /v1/accounts/{account}/received/{id}":          s.receivedPayment,
		"GET /v1/accounts/{account}/received/{id}/parties":  forProvider(s.receivedParties),

		"GET /v1/accounts/{account}":             s.account,
		"GET /v1/accounts/{account}/history":     s.history,
		"GET /v1/accounts/{account}/statement":   s.statement,
		"GET /v1/accounts/{account}/token":       s.issueToken,
		"DELETE /v1/accounts/{account}/token":    forProvider(s.inOneEra(s.revokeDerivedToken)),
		"PUT /v1/accounts/{account}/auto-accept": s.inOneEra(s.setAutoAccept),

		"PUT /v1/accounts/{account}/keys/{id}":      s.inOneEra(s.forHolder(s.publishKey)),
		"DELETE /v1/accounts/{account}/keys/{id}":   s.forHolder(s.withdrawKey),
		"GET /v1/accounts/{account}/grants":         s.forHolder(s.grants),
		"DELETE /v1/accounts/{account}/grants/{id}": s.forHolder(s.revokeGrant),
		"GET /v1/suspended":                         s.suspended,
		"POST /v1/suspended/confirm":                s.inOneEra(s.confirm),

		"GET /v1/accounts":                        forProvider(s.listAccounts),
		"POST /v1/accounts":                       forProvider(s.inOneEra(s.changeAccounts)),
		"POST /v1/accounts/{account}/deposits":    forProvider(s.inOneEra(s.deposit)),
		"POST /v1/accounts/{account}/withdrawals": forProvider(s.inOneEra(s.withdraw)),
		"GET /v1/export":                          forProvider(s.export),
		"GET /v1/audit":                           forProvider(s.audit),
		"GET /v1/bank/orders":                     forProvider(s.pooledOrders),
		"POST /v1/bank/reposts":                   forProvider(s.repost),
		"GET /v1/tokens":                          forProvider(s.listTokens),
		"POST /v1/tokens":                         forProvider(s.inOneEra(s.issueNamedToken)),
		"DELETE /v1/tokens/{name}":                forProvider(s.inOneEra(s.revokeToken)),

		"GET /v1/payments/{id}":                 s.findByID,
		"POST /v1/accounts/{account}/sweeps":    s.inOneEra(s.sweep),
		"GET /v1/counterparties":                forProvider(s.counterparties),
		"PUT /v1/counterparties/connectors":     forProvider(s.inOneEra(s.setConnectors)),
		"PUT /v1/counterparties/transit":        forProvider(s.inOneEra(s.setTransit)),
		"PUT /v1/originators":                   forProvider(s.inOneEra(s.setOriginators)),
		"GET /v1/accounts/{account}/originator": forProvider(s.originator),
		"GET /v1/travel-rule":                   forProvider(s.travelRule),
		"PUT /v1/travel-rule":                   forProvider(s.inOneEra(s.setTravelRule)),
		"GET /v1/travel-rule/export":            forProvider(s.exportTransmittals),
	}
}

func (s *server) routes() http.Handler {
	mux := http.NewServeMux()
	for pattern, h := range s.handlers() {
		mux.Handle(pattern, s.serve(h))
	}
	mux.Handle(noRoute, s.serve(func(r *request) (any, error) {
		return nil, wallet.Refuse(noSuchCall, "there is no %s %s: see /v1/openapi.yaml", r.Method, r.URL.Path)
	}))
	mux.Handle("/", s.forStrangers(func(w http.ResponseWriter, r *http.Request, _ string) { http.NotFound(w, r) }))
	mux.HandleFunc("GET /readyz", s.ready)
	mux.Handle("GET /v1/openapi.yaml", s.forStrangers(func(w http.ResponseWriter, _ *http.Request, _ string) {
		w.Header().Set("Content-Type", "application/yaml")
		_, _ = w.Write(openAPI)
	}))
	if s.openPayments != nil {
		mux.Handle(openpayments.Prefix+"/", s.forStrangers(s.ifInCharge(s.openPayments.Handler())))
	}
	return mendingNames(mux)
}

func (s *server) info(r *request) (any, error) {
	info, err := askAnyway(r.Context(), s.core, func(w *wallet.Wallet, done wallet.Answer[client.Info]) { done(w.Info(), nil) })
	if r.token != nil {
		info.Scopes = r.token.Scopes
	}
	info.Ready = info.Ready && s.confirmIfPartnered(r.Context()) == nil
	return info, err
}

package api

import (
	"context"
	"slices"

	"example.com/relay/client"
	"example.com/relay/internal/node"
	"example.com/relay/internal/wallet"
	"example.com/relay/internal/wallet/accounts"
	"example.com/relay/protocol"
)

// scopesFor has the scopes of which a named token needs one for each route. It can use no route that is left out.
var scopesFor = map[string][]client.Scope{
	"GET /v1/info":                 {client.MayRead, client.MayPay, client.MayReceive, client.MayOpen, client.MayFreeze, client.MayCash, client.MayAudit, client.MayComply},
	"POST /v1/quotes":              {client.MayPay},
	"POST /v1/payments":            {client.MayPay},
	"GET /v1/payments":             {client.MayRead},
	"POST /v1/repeats":             {client.MayPay},
	"POST /v1/name-checks":         {client.MayPay},
	"GET /v1/fees":                 {client.MayRead, client.MayPay},
	"POST /v1/batch":               {client.MayPay, client.MayReceive},
	eventsRoute:                    {client.MayRead},
	"GET /v1/webhooks":             {client.MayRead},
	"GET /v1/offers":               {client.MayReceive, client.MayRead},
	"POST /v1/offers/{id}/accept":  {client.MayReceive},
	"POST /v1/offers/{id}/decline": {client.MayReceive},

	"GET /v1/accounts/{account}/payments/{key}":         {client.MayPay, client.MayRead},
	"GET /v1/accounts/{account}/payments/{key}/trace":   {client.MayPay, client.MayRead},
	"GET /v1/accounts/{account}/payments/{key}/receipt": {client.MayPay, client.MayRead},
	"GET /v1/accounts/{account}/payments/{key}/parties": {client.MayAudit},
	"GET /v1/accounts/{account}/received/{id}":          {client.MayPay, client.MayRead},
	"GET /v1/accounts/{account}/received/{id}/parties":  {client.MayAudit},

	"GET /v1/accounts/{account}":             {client.MayRead, client.MayPay, client.MayCash},
	"GET /v1/accounts/{account}/history":     {client.MayRead},
	"GET /v1/accounts/{account}/statement":   {client.MayRead},
	"GET /v1/accounts/{account}/grants":      {client.MayRead},
	"PUT /v1/accounts/{account}/auto-accept": {client.MayReceive},
	"GET /v1/suspended":                      {client.MayRead},

	"GET /v1/accounts":                        {client.MayRead},
	"POST /v1/accounts":                       {client.MayOpen, client.MayFreeze},
	"POST /v1/accounts/{account}/deposits":    {client.MayCash},
	"POST /v1/accounts/{account}/withdrawals": {client.MayCash},
	"GET /v1/export":                          {client.MayRead},
	"GET /v1/audit":                           {client.MayAudit},

	"GET /v1/payments/{id}":                 {client.MayRead},
	"POST /v1/accounts/{account}/sweeps":    {client.MayPay},
	"GET /v1/counterparties":                {client.MayRead, client.MayComply},
	"PUT /v1/counterparties/connectors":     {client.MayComply},
	"PUT /v1/counterparties/transit":        {client.MayComply},
	"PUT /v1/originators":                   {client.MayComply},
	"GET /v1/accounts/{account}/originator": {client.MayAudit, client.MayComply},
	"GET /v1/travel-rule":                   {client.MayRead, client.MayComply},
	"PUT /v1/travel-rule":                   {client.MayComply},
	"GET /v1/travel-rule/export":            {client.MayAudit},
}

// identify finds whose a request's token is, and whether it is genuine.
func (s *server) identify(r *request) (genuine bool, err error) {
	secret := bearer(r.Header.Get("Authorization"))
	r.inForce = func() bool { _, genuine, _ := s.holder(secret); return genuine }
	if r.customer, genuine, err = s.holder(secret); genuine && r.customer != "" && r.Pattern == eventsRoute {
		r.endUnless(r.inForce)
	}
	if genuine || !accounts.Named(secret) {
		return genuine, err
	}
	if r.token, err = s.named.Holder(r.Context(), secret); r.token == nil {
		return false, err
	}
	r.customer, r.inForce = r.token.Account, func() bool { return s.named.Peek(secret) != nil }
	r.endUnless(r.inForce)
	return true, r.needs(scopesFor[r.Pattern]...)
}

// endUnless keeps a stream from outliving its token.
func (r *request) endUnless(inForce func() bool) {
	ctx, end := context.WithCancel(r.Context())
	r.Request = r.WithContext(ctx)
	go func() {
		defer end()
		for node.Sleep(ctx, client.Heartbeat) && inForce() {
		}
	}()
}

// needs refuses a named token that has none of some scopes.
func (r *request) needs(scopes ...client.Scope) error {
	switch {
	case r.token == nil, slices.ContainsFunc(scopes, func(s client.Scope) bool { return slices.Contains(r.token.Scopes, s) }):
		return nil
	case len(scopes) == 0:
		return wallet.Refuse(protocol.NotAuthorized, "no named token may make this call")
	}
	return wallet.Refuse(protocol.NotAuthorized, "this needs the scope %s, which the token %s lacks", scopes[0], r.token.Name)
}

// mayHandOver refuses a batch with a part that the token has no scope for.
func (r *request) mayHandOver(orders, answers int) error {
	if err := r.needs(client.MayPay); err != nil && orders > 0 {
		return err
	}
	if err := r.needs(client.MayReceive); err != nil && answers > 0 {
		return err
	}
	return nil
}

// by names the caller for the audit log.
func (r *request) by() string {
	if r.token == nil {
		return accounts.Provider
	}
	return r.token.Name
}

package api

import (
	"maps"
	"net/url"
	"slices"
	"strings"

	"example.com/relay/internal/wallet"
	"example.com/relay/protocol"
)

// queryFor names the parameters that each route reads. A route that is left out reads none.
var queryFor = map[string][]string{
	eventsRoute:         {"after", "tickets"},
	"GET /v1/payments":  {"account"},
	"GET /v1/offers":    {"account"},
	"GET /v1/webhooks":  {"after"},
	"GET /v1/suspended": {"account", "after"},
	"GET /v1/accounts":  {"after"},
	"GET /v1/export":    {"from", "until", "after", "through"},
	"GET /v1/audit":     {"before"},
	"GET /v1/tokens":    {"after"},

	"GET /v1/payments/{id}":                             {"account", "from", "until"},
	"GET /v1/travel-rule/export":                        {"from", "until"},
	"POST /v1/suspended/confirm":                        {"account"},
	"GET /v1/accounts/{account}/history":                {"before", "from", "until", "least", "most", "counterparty"},
	"GET /v1/accounts/{account}/statement":              {"from", "until", "balances"},
	"GET /v1/accounts/{account}/payments/{key}":         {"key", "wait"},
	"GET /v1/accounts/{account}/payments/{key}/trace":   {"key"},
	"GET /v1/accounts/{account}/payments/{key}/parties": {"key"},
	"GET /v1/accounts/{account}/payments/{key}/receipt": {"key", "wait"},
	"PUT /v1/accounts/{account}/keys/{id}":              {"id"},
	"DELETE /v1/accounts/{account}/keys/{id}":           {"id"},
	"GET /v1/accounts/{account}/received/{id}":          {"from"},
	"GET /v1/accounts/{account}/received/{id}/parties":  {"from"},
}

// switches are the parameters that are true or false.
var switches = []string{"wait", "tickets", "balances"}

// neverEmpty are those of which an empty one is more likely a slip than a wish for none.
var neverEmpty = []string{"from", "until", "key", "id", "least", "most", "counterparty"}

// checkQuery refuses a query of which any part would be ignored. The answer would be to another question than was asked.
func (r *request) checkQuery() error {
	if r.URL.RawQuery == "" || r.Pattern == noRoute {
		return nil
	}
	query, err := url.ParseQuery(r.URL.RawQuery)
	if err != nil {
		return wallet.Refuse(protocol.Malformed, "the query cannot be read: %v", err)
	}
	known := queryFor[r.Pattern]
	for _, name := range slices.Sorted(maps.Keys(query)) {
		switch values := query[name]; {
		case len(known) == 0:
			return wallet.Refuse(protocol.Malformed, "there is no parameter %.64q: this call takes none", name)
		case !slices.Contains(known, name):
			return wallet.Refuse(protocol.Malformed, "there is no parameter %.64q: this call takes %s", name, strings.Join(known, ", "))
		case len(values) > 1:
			return wallet.Refuse(protocol.Malformed, "%s is given %d times", name, len(values))
		case slices.Contains(neverEmpty, name) && values[0] == "":
			return wallet.Refuse(protocol.Malformed, "%s is empty: give it a value, or leave it out", name)
		case slices.Contains(switches, name) && values[0] != "true" && values[0] != "false":
			return wallet.Refuse(protocol.Malformed, "%s must be true or false", name)
		}
	}
	return nil
}

func (r *request) query(name string) string {
	if r.URL.RawQuery == "" {
		return ""
	}
	return r.URL.Query().Get(name)
}

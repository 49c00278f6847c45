package api

import (
	"maps"
	"slices"
	"strings"
	"testing"

	"go.yaml.in/yaml/v3"

	"example.com/relay/client"
	"example.com/relay/lab/testkit/document"
)

func TestTheDocumentHasTheRoutesAndTheClientsFields(t *testing.T) {
	document.Check(t, openAPI, slices.Collect(maps.Keys(new(server).handlers())),
		client.Order{}, client.Quote{}, client.Hop{}, client.Payment{}, client.Event{},
		client.Account{}, client.Info{}, client.Error{}, client.Key{}, client.Grant{}, client.Suspended{},
		client.AccountChange{}, client.ListedAccount{}, client.Cash{}, client.TokenRequest{}, client.AuditEntry{},
		client.Fee{}, client.Tariff{}, client.NameCheck{}, client.NameResult{},
		client.Timeline{}, client.Wait{}, client.Swept{}, client.List{}, client.Counterparties{}, client.Originator{}, client.TravelRule{}, client.Repost{},
	)
}

func TestEachRouteTakesTheDocumentsParameters(t *testing.T) {
	type parameter struct {
		Name, In string
		Ref      string `yaml:"$ref"`
	}
	var document struct {
		Paths      map[string]map[string]yaml.Node
		Components struct{ Parameters map[string]parameter }
	}
	if err := yaml.Unmarshal(openAPI, &document); err != nil {
		t.Fatal(err)
	}
	for route := range new(server).handlers() {
		method, path, _ := strings.Cut(route, " ")
		var call struct{ Parameters []parameter }
		if err := new(document.Paths[path][strings.ToLower(method)]).Decode(&call); err != nil {
			t.Fatal(route, err)
		}
		var names []string
		for _, p := range call.Parameters {
			if name, shared := strings.CutPrefix(p.Ref, "#/components/parameters/"); shared {
				p = document.Components.Parameters[name]
			}
			if p.In == "query" {
				names = append(names, p.Name)
			}
		}
		if !slices.Equal(names, queryFor[route]) {
			t.Errorf("%s: queryFor has %q, and the document %q", route, queryFor[route], names)
		}
	}
}

func TestEachScopeIsForARouteThatExists(t *testing.T) {
	for route := range scopesFor {
		if new(server).handlers()[route] == nil {
			t.Errorf("there is no route %s", route)
		}
	}
}

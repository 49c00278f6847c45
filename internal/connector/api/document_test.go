package api

import (
	"maps"
	"slices"
	"testing"

	"example.com/relay/client"
	"example.com/relay/lab/testkit/document"
)

func TestTheDocumentHasTheRoutesAndTheClientsFields(t *testing.T) {
	routes := append(slices.Collect(maps.Keys(new(server).routes())), "GET /v1/admission") // The admin endpoint itself serves that.
	document.Check(t, OpenAPI, routes,
		client.Admission{}, client.Price{}, client.Feed{}, client.Transfer{}, client.Position{}, client.Payout{}, client.List{}, client.Profit{})
}

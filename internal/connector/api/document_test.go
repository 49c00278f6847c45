package api

import (
	"maps"
	"slices"
	"testing"

	"example.com/relay/client"
	"example.com/relay/lab/testkit/document"
)

func TestTheDocumentHasTheRoutesAndTheClientsFields(t *testing.T) {
	document.Check(t, OpenAPI, slices.Collect(maps.Keys(new(server).routes())),
		client.Price{}, client.Feed{}, client.Transfer{}, client.Position{}, client.Payout{}, client.List{}, client.Profit{})
}

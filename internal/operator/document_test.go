package operator

import (
	"maps"
	"slices"
	"testing"

	"example.com/relay/client"
	"example.com/relay/lab/testkit/document"
)

func TestTheDocumentHasTheRoutesAndTheClientsFields(t *testing.T) {
	document.Check(t, openAPI, slices.Collect(maps.Keys(routes)),
		client.Totals{}, client.BookAccount{}, client.JournalEntry{}, client.JournalPage{}, client.FreezeOrder{})
}

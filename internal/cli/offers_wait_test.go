package cli

import (
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"example.com/relay/client"
)

// The stand-in is a restarted wallet that can list one customer's offers, but not yet everybody's.
func TestOneAccountsOffersDoNotWaitForEverybodys(t *testing.T) {
	wallet := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch {
		case strings.HasSuffix(r.URL.Path, "/token"):
			io.WriteString(w, `"customer"`)
		case r.URL.RequestURI() == "/v1/offers" && r.Header.Get("Authorization") == "Bearer wallet":
			<-r.Context().Done()
		default:
			io.WriteString(w, `[{"id": "1", "receiver": "B:2"}]`)
		}
	}))
	defer wallet.Close()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	if offers, err := (&session{ctx: ctx}).offers(client.New(wallet.URL, "wallet"), "B:2", ""); len(offers) != 1 {
		t.Errorf("it lists %d offers of 1: %v", len(offers), err)
	}
}

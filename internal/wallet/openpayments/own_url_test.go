package openpayments

import (
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"testing"

	"example.com/relay/internal/flow"
)

// A proxy in front of the wallet may resolve the dots, and serve something else of the provider's.
func TestOnlyOurOwnBillsAreExemptFromTheGuardOnFetches(t *testing.T) {
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { _, _ = io.WriteString(w, "{}") }))
	defer proxy.Close()
	s := &Server{fetches: pacer{limit: flow.Limit{PerSecond: fetchRate, Burst: fetchBurst}}}
	s.publicURL.Store(&proxy.URL)
	for path, exempt := range map[string]bool{
		"/op/incoming-payments/2.0123-ABC":                     true,
		"/op/../x/op/accounts/1/jwks.json":                     false,
		"/op/incoming-payments/../../x/op/incoming-payments/1": false,
		"/op/incoming-payments/..%2f..%2fx":                    false,
		"/op/incoming-payments/..":                             false,
	} {
		err := s.fetch(context.WithValue(t.Context(), sourceKey{}, path), proxy.URL+path, true, new(object))
		if (err == nil) != exempt {
			t.Errorf("%s: exempt should be %v, and the fetch gave %v", path, exempt, err)
		}
	}
}

package webhook

import (
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"

	standard "github.com/standard-webhooks/standard-webhooks/libraries/go"

	"example.com/relay/internal/config"
	"example.com/relay/internal/node"
)

func TestAnEndpointThatFollowsItsSecretSignsWithTheNewOne(t *testing.T) {
	next, path := strings.Repeat("b", 32), filepath.Join(t.TempDir(), "secret")
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body)
		if verifier, _ := standard.NewWebhook(next); verifier.Verify(body, r.Header) != nil {
			w.WriteHeader(http.StatusUnauthorized)
		}
	}))
	defer server.Close()
	c := &config.Node{File: config.File{Webhook: &config.Webhook{URL: server.URL, SecretFile: path}}}
	var e *Endpoint
	for i, secret := range []string{strings.Repeat("a", 32), next, "cut short"} {
		err := os.WriteFile(path, []byte(secret), 0o600)
		if err == nil && e == nil {
			e, err = Open(c, node.Real())
		}
		if err != nil {
			t.Fatal(err)
		}
		e.FollowSecrets(c)
		if taken := e.Deliver(t.Context(), Message{ID: "1", Tries: 1}); taken != (i > 0) {
			t.Errorf("with %q in the file, it is taken: %v", secret, taken)
		}
	}
}

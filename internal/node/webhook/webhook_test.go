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

func TestEitherOfTwoSecretsVerifiesAMessage(t *testing.T) {
	secrets, path := []string{strings.Repeat("a", 32), "whsec_" + strings.Repeat("b", 32)}, filepath.Join(t.TempDir(), "secret")
	server := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body)
		for _, secret := range secrets {
			verifier, _ := standard.NewWebhook(secret)
			if err := verifier.Verify(body, r.Header); err != nil {
				t.Errorf("under %s: %v", secret, err)
			}
		}
	}))
	defer server.Close()
	for i, name := range []string{path, path + "-old"} {
		if err := os.WriteFile(name, []byte(secrets[i]), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	c := new(config.Node)
	c.Webhook = &config.Webhook{URL: server.URL, SecretFile: path, OldSecretFile: path + "-old"}
	endpoint, err := Open(c, node.Real())
	if err != nil || !endpoint.Deliver(t.Context(), Message{ID: "a", Type: "test"}) {
		t.Error("it was not delivered:", err)
	}
}

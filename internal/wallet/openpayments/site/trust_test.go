package site

import (
	"encoding/pem"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"testing"

	"example.com/relay/internal/config"
	"example.com/relay/internal/flow"
)

func TestAReloadChangesWhichCertificatesAreBelieved(t *testing.T) {
	other := httptest.NewTLSServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { _, _ = io.WriteString(w, "{}") }))
	defer other.Close()
	file := filepath.Join(t.TempDir(), "wallets.pem")
	if err := os.WriteFile(file, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: other.Certificate().Raw}), 0o644); err != nil {
		t.Fatal(err)
	}
	s := &Site{private: true, fetches: pacer{limit: flow.Limit{PerSecond: fetchRate, Burst: fetchBurst}}}
	for _, authorities := range []string{"", file, ""} {
		c := new(config.Node)
		c.Wallet = &config.WalletSettings{CAFile: authorities}
		if err := s.Trust(c); err != nil {
			t.Fatal(err)
		}
		if err := s.Fetch(t.Context(), "", other.URL, true, new(any)); (err == nil) != (authorities != "") {
			t.Errorf("with ca_file %q, a fetch gets %v", authorities, err)
		}
	}
}

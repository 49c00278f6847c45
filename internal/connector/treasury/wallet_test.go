package treasury_test

import (
	"bytes"
	"compress/gzip"
	"encoding/pem"
	"io"
	"log"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"sync/atomic"
	"testing"

	"example.com/relay/client"
	"example.com/relay/internal/config"
	"example.com/relay/internal/connector/treasury"
)

func TestAProvidersAnswerIsBounded(t *testing.T) {
	const account = `{"auto_accept": true}`
	padded := strings.Repeat(" ", treasury.MaxAnswer) + account
	var packed bytes.Buffer
	packer := gzip.NewWriter(&packed)
	io.WriteString(packer, padded)
	packer.Close()
	f := newFirms(t)
	for name, body := range map[string]string{"": account, "long": padded, "gzip": packed.String(), "many": `{"auto_accept": true, "x": [` + strings.Repeat("{},", treasury.MaxValues) + "{}]}"} {
		f.list(httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			if name == "gzip" {
				w.Header().Set("Content-Encoding", name)
			}
			io.WriteString(w, body)
		})))
		if err := f.Sweep(t.Context(), "A"); (err == nil) != (name == "") {
			t.Errorf("the answer %q ends with %v", name, err)
		}
	}
}

func TestARenewedCertificateIsBelieved(t *testing.T) {
	f := newFirms(t)
	server := httptest.NewUnstartedServer(f)
	server.Config.ErrorLog = log.New(io.Discard, "", 0)
	server.StartTLS()
	f.list(server)
	ours := pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: server.Certificate().Raw})
	another := bytes.Clone(server.Certificate().Raw)
	copy(another[bytes.LastIndex(another, []byte("Acme Co")):], "Else Co") // Its subject.
	file := f.write("ca.pem", "")
	f.settings.Connector.Treasury["A"] = config.Treasury{TokenFile: f.settings.Connector.Treasury["A"].TokenFile, CAFile: file}
	for _, believed := range []bool{false, true, false} {
		text := ours
		if !believed {
			text = pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: another})
		}
		f.check(os.WriteFile(file, text, 0o600))
		if err := f.Sweep(t.Context(), "A"); (err == nil) != believed {
			t.Errorf("with its certificate in the file (%v), a sweep ends with %v", believed, err)
		}
	}
}

// Only the test's own server is ever dialled. The other addresses are what the directory says of the connector.
func TestAProviderCannotAimTheTreasuryAtItsOwnMachine(t *testing.T) {
	var calls atomic.Int64
	f := newFirms(t)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { calls.Add(1); f.ServeHTTP(w, r) }))
	f.list(server)
	for _, c := range []struct {
		home, path      string
		private, called bool
	}{
		{home: "203.0.113.1:7000"}, {home: "10.0.0.1:7000"}, {home: "203.0.113.1:7000", private: true, called: true},
		{home: "127.0.0.1:7000", called: true}, {home: "127.0.0.1:7000", path: "/stop?"},
	} {
		f.settings.Principal().Address, f.settings.Network.Member("A/wallet").API = c.home, server.URL+c.path
		f.settings.Connector.Treasury["A"] = config.Treasury{TokenFile: f.settings.Connector.Treasury["A"].TokenFile, Private: c.private}
		_, err := f.Quote(t.Context(), client.Payout{From: "A", To: "B:1", Amount: 1}, f)
		if called := calls.Swap(0) > 0; called != c.called || called != (err == nil) {
			t.Errorf("%+v: it was called (%v), and the quote ends with %v", c, called, err)
		}
	}
}

package e2e

import (
	"crypto/sha512"
	"encoding/base64"
	"fmt"
	"net/http"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"example.com/relay/internal/config"
	"example.com/relay/internal/local"
	"example.com/relay/lab/testkit/slow"
)

// To check a grant request, wallet B fetches its client's keys from wallet A. That has none, so B refuses it once it believes A.
func TestAReloadHasAWalletBelieveAnothersCertificate(test *testing.T) {
	slow.Medium(test)
	t := newTerminal(test)
	t.write("network.json", strings.Replace(oneLedger, `[{"id": "A"`,
		`[{"id": "B", "asset": "EUR", "scale": 2, "replicas": 1, "customers": 2, "balance": 1000, "trust": "none"}, {"id": "A"`, 1))
	t.run("relay init network.json --open-payments")
	n := t.network()
	a, safe := n.Directory.Member("A/wallet"), config.Safe(filepath.Join(n.Dir, local.SafeFolder))
	url := strings.Replace(a.API, "http:", "https:", 1)
	draft, err := safe.Open(a.Name, a.Firm)
	t.check(err)
	draft.Node(a.Name).API = url
	_, err = safe.Sign(draft, a.Firm)
	t.check(err)
	t.run("cd relay-net && relay keys sign A/wallet >entry.json && relay directory add entry.json")
	t.configureWallet(func(f *config.File) {
		f.Wallet.CertFile, f.Wallet.CertKeyFile, f.Wallet.CAFile = "cert.pem", "cert-key.pem", "cert.pem"
	})
	const walletOfB = "relay-net/nodes/B.wallet/"
	const believe = "cp " + walletOfA + "cert.pem " + walletOfB + "ca.pem"
	t.certify(time.Now().Add(time.Hour))
	t.run(believe)
	t.rewrite(n.Path("B/wallet", local.ConfigFile), "[wallet]", "[wallet]\nca_file = 'ca.pem'")
	t.certify(time.Now().Add(2 * time.Hour))
	n = t.network() // With the new entry.
	t.check(n.Up(t.Context()))

	body := fmt.Sprintf(`{"access_token": {"access": [{"type": "quote", "actions": ["create"]}]}, "client": "%s/op/accounts/1"}`, url)
	digest := sha512.Sum512([]byte(body))
	gets := func(status int) bool {
		r, err := http.NewRequestWithContext(t.Context(), "POST", n.Directory.Member("B/wallet").API+"/op/auth", strings.NewReader(body))
		t.check(err)
		r.Header.Set("Content-Type", "application/json")
		r.Header.Set("Content-Digest", "sha-512=:"+base64.StdEncoding.EncodeToString(digest[:])+":")
		r.Header.Set("Signature-Input", fmt.Sprintf(`sig1=("@method" "@target-uri" "content-digest");keyid="k";created=%d`, time.Now().Unix()))
		r.Header.Set("Signature", "sig1=:"+base64.StdEncoding.EncodeToString(digest[:])+":")
		answer, err := http.DefaultClient.Do(r)
		t.check(err)
		defer answer.Body.Close()
		return answer.StatusCode == status
	}
	t.eventually("B to distrust the new certificate", func() bool { return gets(http.StatusServiceUnavailable) })
	t.run(believe + " && relay admin reload " + walletOfB + "node.toml")
	t.eventually("B to believe it", func() bool { return gets(http.StatusUnauthorized) })
}

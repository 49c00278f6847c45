package e2e

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"example.com/relay/client"
	"example.com/relay/internal/config"
	"example.com/relay/internal/local"
	"example.com/relay/lab/testkit/slow"
)

const (
	oneLedger = `{"format": 1, "bounds": {}, "trust": {"none": {"notaries": []}},
		"ledgers": [{"id": "A", "asset": "EUR", "scale": 2, "replicas": 1, "customers": 2, "balance": 1000, "trust": "none"}]}`
	walletOfA = "relay-net/nodes/A.wallet/"
)

// certify gives the wallet a certificate for loopback, and returns it.
func (t terminal) certify(until time.Time) []byte {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	t.check(err)
	template := &x509.Certificate{NotAfter: until, IPAddresses: []net.IP{net.IPv4(127, 0, 0, 1)}}
	signed, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	t.check(err)
	secret, err := x509.MarshalPKCS8PrivateKey(key)
	t.check(err)
	t.write(walletOfA+"cert.pem", string(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: signed})))
	t.check(os.WriteFile(filepath.Join(t.dir, walletOfA, "cert-key.pem"), pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: secret}), 0o600))
	return signed
}

func (t terminal) configureWallet(change func(*config.File)) {
	path := filepath.Join(t.dir, walletOfA, local.ConfigFile)
	settings, err := config.ReadSettings(path)
	t.check(err)
	change(&settings.File)
	t.check(settings.Write(path))
}

func TestCheckRefusesWhatWouldLeakASecret(test *testing.T) {
	t := newTerminal(test)
	t.write("network.json", "\ufeff"+oneLedger)
	t.run("relay init network.json")
	const check = "relay check " + walletOfA + "node.toml"
	for _, secret := range []string{"token", "admin-token", "key"} {
		t.expect(1, "chmod 644 "+walletOfA+secret+" && "+check, "chmod 600 "+walletOfA+secret)
		t.run("chmod 640 " + walletOfA + secret + " && " + check)
	}

	t.run("(umask 077 && head -c 32 /dev/urandom | base64 >" + walletOfA + "secret)")
	t.configureWallet(func(f *config.File) {
		f.Wallet.Listen, f.Admin.Listen, f.Webhook = ":7002", ":7001", &config.Webhook{URL: "http://bank.example/", SecretFile: "secret"}
	})
	t.expect(1, check, "give cert_file", "the admin token would cross", "use https://")
	t.configureWallet(func(f *config.File) { f.Wallet.PlainHTTP, f.Admin.PlainHTTP, f.Webhook.PlainHTTP = true, true, true })
	t.run(check)

	t.certify(time.Now().Add(-time.Hour))
	t.configureWallet(func(f *config.File) { f.Wallet.CertFile, f.Wallet.CertKeyFile = "cert.pem", "cert-key.pem" })
	t.expect(1, check, "the certificate expired")
	t.expect(1, "chmod 644 "+walletOfA+"cert-key.pem && "+check, "chmod 600")
}

func TestWalletsOnOtherHostsServeTLS(test *testing.T) {
	t := newTerminal(test)
	t.write("network.json", oneLedger)
	t.run("relay init network.json --host '*=alpha.example' && relay check "+walletOfA+"node.toml", "ok")
	wallet, err := config.Load(filepath.Join(t.dir, walletOfA, local.ConfigFile))
	t.check(err)
	certificate, err := wallet.Certificate()
	t.check(err)
	trust, err := wallet.ClientTLS()
	t.check(err)
	_, err = certificate.Leaf.Verify(x509.VerifyOptions{DNSName: "alpha.example", Roots: trust.RootCAs})
	if api := wallet.Self().API; err != nil || !strings.HasPrefix(api, "https://alpha.example:") {
		t.Errorf("the wallet is at %s, and its certificate gets %v", api, err)
	}
}

func TestAReloadTakesUpNewTokens(test *testing.T) {
	slow.Medium(test)
	t := newTerminal(test)
	t.write("network.json", oneLedger)
	t.run("relay init network.json")
	n := t.network()
	t.check(n.Up(t.Context()))
	url, old, err := n.API("A")
	t.check(err)
	stream, err := client.New(url, old).Events(t.Context(), 0)
	t.check(err)

	const token = "a-new-token-of-ample-length"
	t.write(walletOfA+"token", "\ufeff"+token+"\r\n")
	t.write(walletOfA+"admin-token", token+"-for-admin")
	t.run("relay admin reload " + walletOfA + "node.toml")
	if _, err := client.New(url, old).Account(t.Context(), "A:1"); err == nil || !strings.Contains(err.Error(), "unauthenticated") {
		t.Errorf("the old token gets %v", err)
	}
	t.check(n.WaitReady(t.Context()))
	_, err = client.New(url, token).Account(t.Context(), "A:1")
	t.check(err)
	t.run("relay pay A:0 A:1 1 --mode universal", "Paid.")
	if e, err := stream.Next(); err == nil {
		t.Errorf("a stream under the old token tells of %+v", e)
	}
}

func TestAReloadTakesUpANewCertificate(test *testing.T) {
	t := newTerminal(test)
	t.write("network.json", oneLedger)
	t.run("relay init network.json")
	t.certify(time.Now().Add(time.Hour))
	t.configureWallet(func(f *config.File) { f.Wallet.CertFile, f.Wallet.CertKeyFile = "cert.pem", "cert-key.pem" })
	n := t.network()
	t.check(n.Start("A/0"))
	t.check(n.Start("A/wallet"))
	t.run("relay admin wait " + walletOfA + "node.toml")

	const reload = "relay admin reload " + walletOfA + "node.toml"
	renewed := t.certify(time.Now().Add(2 * time.Hour))
	t.run(reload)
	t.certify(time.Now().Add(-time.Hour))
	t.expect(1, reload, "the certificate expired")

	link, err := tls.Dial("tcp", strings.TrimPrefix(n.Directory.Member("A/wallet").API, "http://"), &tls.Config{InsecureSkipVerify: true})
	t.check(err)
	defer link.Close()
	if string(link.ConnectionState().PeerCertificates[0].Raw) != string(renewed) {
		t.Error("the wallet does not serve the certificate that was renewed")
	}
}

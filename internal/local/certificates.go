package local

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"errors"
	"net"
	"os"
	"path/filepath"
	"time"

	"example.com/relay/internal/config"
)

// CertificatesFile has those of all the wallets, in a network on several machines.
const CertificatesFile = "wallets.pem"

// certify has a wallet serve HTTPS. Its certificate signs itself, so there is no authority's key to keep safe.
func (c *creation) certify(wallet, host string, settings *config.WalletSettings) error {
	const years = 10
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return err
	}
	template := &x509.Certificate{
		Subject: pkix.Name{CommonName: wallet}, NotBefore: time.Now().AddDate(0, 0, -1), NotAfter: time.Now().AddDate(years, 0, 0),
		KeyUsage: x509.KeyUsageDigitalSignature, ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth}, BasicConstraintsValid: true,
	}
	if ip := net.ParseIP(host); ip != nil {
		template.IPAddresses = []net.IP{ip}
	} else {
		template.DNSNames = []string{host}
	}
	signed, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	if err != nil {
		return err
	}
	secret, err := x509.MarshalPKCS8PrivateKey(key)
	if err != nil {
		return err
	}
	certificate := pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: signed})
	c.certificates = append(c.certificates, certificate...)
	settings.CertFile, settings.CertKeyFile, settings.CAFile = "cert.pem", "cert-key.pem", "../../"+CertificatesFile
	return errors.Join(
		os.WriteFile(c.Path(wallet, settings.CertFile), certificate, 0o644),
		os.WriteFile(c.Path(wallet, settings.CertKeyFile), pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: secret}), 0o600),
		os.WriteFile(filepath.Join(c.Dir, CertificatesFile), c.certificates, 0o644))
}

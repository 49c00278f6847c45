package config

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"net/url"
	"os"
	"slices"
	"time"
)

// This file refuses the settings by which a secret would reach others.

// Loopback reports whether a host is this machine, and cannot be reached from another.
func Loopback(host string) bool { return host == "localhost" || net.ParseIP(host).IsLoopback() }

// Public reports whether an address is one that another firm could reach by itself.
func Public(ip netip.Addr) bool {
	ip = ip.Unmap().WithZone("")
	within := func(prefix string) bool { return netip.MustParsePrefix(prefix).Contains(ip) }
	// Shared and reserved ranges, and the tunnels that can carry a private IPv4 address.
	special := []string{"0.0.0.0/8", "100.64.0.0/10", "192.0.0.0/24", "198.18.0.0/15", "240.0.0.0/4", "2001::/32", "2002::/16"}
	return ip.IsGlobalUnicast() && !ip.IsPrivate() && (ip.Is4() || within("2000::/3")) && !slices.ContainsFunc(special, within)
}

func loopbackAddress(address string) bool {
	host, _, _ := net.SplitHostPort(address)
	return Loopback(host) || !validAddress(address) // That has a refusal of its own.
}

const (
	orPlainHTTP  = "or set plain_http = true if a proxy or a private network protects it"
	adminInClear = "the admin token would cross the network in the clear: listen on 127.0.0.1, " + orPlainHTTP
)

func (r *review) exposure() {
	if a := r.Admin; a != nil {
		r.private("admin.token_file", a.TokenFile)
		r.need(a.PlainHTTP || loopbackAddress(a.Listen), "admin.listen", adminInClear)
	}
	if w := r.Wallet; w != nil {
		r.private("wallet.token_file", w.TokenFile)
		r.private("wallet.cert_key_file", w.CertKeyFile)
		r.need(w.PlainHTTP || w.CertFile != "" || loopbackAddress(w.Listen), "wallet.listen",
			"tokens would cross the network in the clear: give cert_file and cert_key_file, "+orPlainHTTP)
	}
	if w := r.Webhook; w != nil {
		r.encrypted("webhook.url", w.URL, w.PlainHTTP)
	}
	if b := r.Bank; b != nil {
		r.encrypted("bank.url", b.URL, b.PlainHTTP)
	}
}

func (r *review) encrypted(setting, address string, plainHTTP bool) {
	u, err := url.Parse(address)
	r.need(err != nil || u.Scheme != "http" || plainHTTP || Loopback(u.Hostname()), setting,
		"customers' payments would cross the network in the clear: use https://, "+orPlainHTTP)
}

// private allows a group, which is how a service is usually given a file that root owns.
func (r *review) private(setting, file string) {
	if info, err := os.Stat(r.Resolve(file)); file != "" && err == nil {
		r.need(info.Mode()&0o007 == 0, setting, "every user of this machine can read the secret: chmod 600 %s", r.Resolve(file))
	}
}

// CheckSecrets refuses what Load only warns of. A node that starts with these faults exposes
// no more than it has already, and still settles the payments that it has under way.
func (n *Node) CheckSecrets() error {
	r := n.reviewFile()
	r.secrets()
	return errors.Join(r.problems...)
}

func (r *review) secrets() {
	r.private("key_file", r.KeyFile)
	if r.Bank != nil {
		r.private("bank.secret_file", r.Bank.SecretFile)
	}
	if r.Webhook != nil {
		r.private("webhook.secret_file", r.Webhook.SecretFile)
		r.private("webhook.old_secret_file", r.Webhook.OldSecretFile)
	}
	r.certificate()
}

func (r *review) certificate() {
	if r.Wallet == nil {
		return
	}
	if c, _ := r.Certificate(); c != nil { // Load has checked that it can be read.
		from, until := c.Leaf.NotBefore, c.Leaf.NotAfter
		r.need(time.Now().Before(until), "wallet.cert_file", "the certificate expired at %s: renew it, and reload", until.Format(time.RFC3339))
		r.need(time.Now().After(from), "wallet.cert_file", "the certificate is not valid until %s", from.Format(time.RFC3339))
	}
}

// ClientTLS says whom to believe when calling a wallet: the system's authorities, and those of ca_file.
func (n *Node) ClientTLS() (*tls.Config, error) {
	if n.Wallet.CAFile == "" {
		return nil, nil
	}
	return TrustingAlso(n.Resolve(n.Wallet.CAFile))
}

// TrustingAlso believes the certificates in a file, beside the system's.
func TrustingAlso(path string) (*tls.Config, error) {
	text, err := ReadText(path)
	if err != nil {
		return nil, err
	}
	roots, err := x509.SystemCertPool()
	if err != nil {
		return nil, fmt.Errorf("reading the system's certificates: %w", err)
	}
	if !roots.AppendCertsFromPEM(text) {
		return nil, fmt.Errorf("%s has no certificate in PEM", path)
	}
	return &tls.Config{RootCAs: roots}, nil
}

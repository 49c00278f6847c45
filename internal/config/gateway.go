package config

import (
	"cmp"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"net/url"
	"reflect"
	"slices"
	"strings"
	"time"

	"github.com/pelletier/go-toml/v2"

	"example.com/relay/internal/gateway/iso"
	"example.com/relay/protocol"
)

// A Gateway is the configuration of one, with the secrets that it names.
type Gateway struct {
	Format      int      `toml:"format" help:"The version of this file's format."`
	BIC         string   `toml:"bic" help:"The bank's own BIC."`
	Database    string   `toml:"database" help:"The URL of its PostgreSQL database."`
	Deadline    Duration `toml:"deadline" help:"How long a payment has from its AccptncDtTm, or else its CreDtTm. It may be from 3 to 30 s."`
	Margin      int64    `toml:"margin_basis_points" help:"How far below its first quote a payment may deliver, in hundredths of a percent, if the hub gives no rate."`
	CertFile    string   `toml:"cert_file" help:"Its certificate, in PEM. It shows that to the hub, and to a wallet beyond loopback, whose system must then trust it."`
	CertKeyFile string   `toml:"cert_key_file" help:"The private key of that certificate."`

	Hub struct {
		Listen   string `toml:"listen" help:"Where the hub reaches the gateway."`
		URL      string `toml:"url" help:"Where the gateway posts to the hub."`
		CertFile string `toml:"cert_file" help:"The hub's own certificates, and no authority's. List two while one replaces another."`
	} `toml:"hub" help:"The bank's ISO 20022 hub."`
	Wallet struct {
		Listen     string   `toml:"listen" help:"Where the wallet reaches the gateway, as it would a bank's core."`
		URL        string   `toml:"url" help:"The wallet's API. With a standby, give both URLs and a comma."`
		TokenFile  string   `toml:"token_file" help:"The provider's own token."`
		SecretFile string   `toml:"secret_file" help:"The secret that the wallet has under [bank]."`
		Prefixes   []string `toml:"prefixes" help:"The prefixes that the wallet has under [bank]."`
		CAFile     string   `toml:"ca_file" help:"Certificates to believe of the wallet."`
		PlainHTTP  bool     `toml:"plain_http" help:"Allow plain HTTP both ways beyond this machine."` // It is off for the same reason as a bank's.
	} `toml:"wallet" help:"The bank's wallet."`
	Banks map[string]string `toml:"banks" help:"The ledger of each bank that it pays, by BIC or clearing number. A BIC of 8 characters covers its branches."`
	Admin *Admin            `toml:"admin"`
	Log   Log               `toml:"log"`

	Path        string              `toml:"-"`
	Certificate tls.Certificate     `toml:"-"`
	HubHas      []*x509.Certificate `toml:"-"` // The hub must show one of these.
	Token       string              `toml:"-"`
	Secret      []byte              `toml:"-"`
	WalletTLS   *tls.Config         `toml:"-"`
}

// longestDeadline is the most that a hub may be given. A wallet waits no longer than 10 s for its own hub in any case.
const longestDeadline = 30 * time.Second

// IsGateway reports whether a file is meant as a gateway's configuration.
func IsGateway(path string) bool {
	var sections map[string]any
	text, err := ReadText(path)
	return err == nil && toml.Unmarshal(text, &sections) == nil && sections["hub"] != nil
}

// GatewayDefaults has what a gateway's file may leave out. The deadline is that of SEPA Instant.
func GatewayDefaults() Gateway { return Gateway{Deadline: Duration{7 * time.Second}, Margin: 100} }

// LoadGateway reads a gateway's configuration and its secrets, and checks them.
func LoadGateway(path string) (*Gateway, error) {
	g := new(GatewayDefaults())
	g.Path = path
	text, err := readTOML(path, g)
	if err != nil {
		return nil, err
	}
	r := &review{Node: &Node{Path: path, File: File{Admin: g.Admin}}, text: text}
	r.need(g.Format == Format, "format", "this program reads only format = %d", Format)
	r.need(iso.BIC.Allows(g.BIC), "bic", "give your bank's BIC, as in bic = 'COBADEFF'")
	r.need(g.Database != "", "database", "name a PostgreSQL database, as in database = 'postgres://gateway@localhost/gateway'")
	r.need(g.Deadline.Duration >= 3*time.Second && g.Deadline.Duration <= longestDeadline, "deadline", "the deadline must be from 3s to %v", longestDeadline)
	r.need(g.Margin >= 0 && g.Margin < 10_000, "margin_basis_points", "the margin must be from 0 to 9999 hundredths of a percent")
	for bank, ledger := range g.Banks {
		r.need(protocol.ValidName(ledger), "banks."+bank, "%q is not the ID of a ledger", ledger)
	}
	if r.exposure(); g.Admin != nil {
		r.address("admin.listen", g.Admin.Listen)
		r.token("admin.token_file", g.Admin.TokenFile)
	}
	g.reviewHub(r)
	g.reviewWallet(r)
	return g, errors.Join(r.problems...)
}

func (g *Gateway) reviewHub(r *review) {
	r.address("hub.listen", g.Hub.Listen)
	u, err := url.Parse(g.Hub.URL)
	r.need(err == nil && u.Scheme == "https" && u.Host != "", "hub.url", "the hub's url must start with https://")
	r.private("cert_key_file", g.CertKeyFile)
	g.Certificate, err = tls.LoadX509KeyPair(g.Resolve(g.CertFile), g.Resolve(g.CertKeyFile))
	r.need(err == nil, "cert_file", "the gateway needs cert_file and cert_key_file, in PEM: %v", err)

	text, err := ReadText(g.Resolve(g.Hub.CertFile))
	for block, rest := pem.Decode(text); block != nil && err == nil; block, rest = pem.Decode(rest) {
		var one *x509.Certificate
		one, err = x509.ParseCertificate(block.Bytes)
		g.HubHas = append(g.HubHas, one)
	}
	r.need(err == nil && g.HubHas != nil, "hub.cert_file", "cert_file must have the hub's own certificates, in PEM: %v", cmp.Or(err, errors.New("it has none")))
}

func (g *Gateway) reviewWallet(r *review) {
	w := &g.Wallet
	r.address("wallet.listen", w.Listen)
	for address := range strings.SplitSeq(w.URL, ",") {
		u, err := url.Parse(strings.TrimSpace(address))
		r.need(err == nil && (u.Scheme == "http" || u.Scheme == "https") && u.Host != "", "wallet.url", "the wallet's url must start with http:// or https://")
		r.encrypted("wallet.url", strings.TrimSpace(address), w.PlainHTTP)
	}
	r.need(len(w.Prefixes) > 0 && !slices.ContainsFunc(w.Prefixes, func(p string) bool { return !protocol.ValidName(p) || strings.HasPrefix("pool", p) }),
		"wallet.prefixes", "list the prefixes that the wallet has under [bank], as in prefixes = ['DE']")
	var err error
	g.Token, err = ReadToken(g.Resolve(w.TokenFile))
	r.need(err == nil, "wallet.token_file", "reading the provider's token: %v", err)
	g.Secret, err = ReadSecret(g.Resolve(w.SecretFile))
	r.need(err == nil, "wallet.secret_file", "%v", err)
	r.private("wallet.token_file", w.TokenFile)
	r.private("wallet.secret_file", w.SecretFile)
	if w.CAFile != "" {
		g.WalletTLS, err = TrustingAlso(g.Resolve(w.CAFile))
		r.need(err == nil, "wallet.ca_file", "%v", err)
	}
}

// Resolve turns a path in the file into one that can be opened.
func (g *Gateway) Resolve(path string) string { return (&Node{Path: g.Path}).Resolve(path) }

// Customer reports whether an account is one of the hub's.
func (g *Gateway) Customer(account string) bool {
	return slices.ContainsFunc(g.Wallet.Prefixes, func(prefix string) bool { return strings.HasPrefix(account, prefix) })
}

// ServesWalletTLS reports whether the wallet's calls would cross the network in the clear without that.
func (g *Gateway) ServesWalletTLS() bool {
	return !g.Wallet.PlainHTTP && !loopbackAddress(g.Wallet.Listen)
}

// Reread is as a node's.
func (g *Gateway) Reread() (*Gateway, error) {
	next, err := LoadGateway(g.Path)
	if err != nil {
		return nil, err
	}
	fixed := func(g *Gateway) []any {
		return []any{g.Database, g.Hub.Listen, g.Wallet.Listen, g.ServesWalletTLS(), g.Wallet.Prefixes, g.Admin}
	}
	if !reflect.DeepEqual(fixed(g), fixed(next)) {
		return nil, fmt.Errorf("%s: the database, the prefixes, [admin] or where it listens has changed, which takes a restart", g.Path)
	}
	return next, nil
}

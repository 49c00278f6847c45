package config

import (
	"net/url"
	"slices"
	"strings"

	"example.com/relay/client/banking"
	"example.com/relay/protocol"
)

// A Bank is a provider's own core, which keeps the balances of some of its wallet's accounts.
type Bank struct {
	URL        string   `toml:"url" help:"Where the wallet calls the core."`
	SecretFile string   `toml:"secret_file" comment:"At least 24 random bytes in base64, with which requests and answers are signed."`
	Prefixes   []string `toml:"prefixes,omitempty" comment:"The accounts whose names begin with one of these are the core's. One can be added, and never removed."`
	// Screen lets a provider turn a payment away before any money is locked. It is off since the core must then
	// answer two more calls for each payment. Turn it on where the law asks for screening. See journal/remittance.md.
	Screen bool `toml:"screen,omitempty" comment:"Have the core screen every payment, of any account, before money is locked."`
	// PlainHTTP is off for the same reason as a webhook's.
	PlainHTTP bool `toml:"plain_http,omitempty" comment:"Allow plain HTTP beyond this machine."`
}

func (r *review) bank(b *Bank) {
	r.need(r.Wallet != nil, "bank", "only a wallet has a bank's core: remove the [bank] section")
	u, err := url.Parse(b.URL)
	r.need(err == nil && (u.Scheme == "http" || u.Scheme == "https") && u.Host != "", "bank.url", "the core's url must start with http:// or https://")
	_, err = ReadSecret(r.Resolve(b.SecretFile))
	r.need(err == nil, "bank.secret_file", "%v: make one with \"openssl rand -base64 32\"", err)
	r.need((len(b.Prefixes) > 0 || b.Screen) && len(b.Prefixes) <= protocol.MaxPrefixes, "bank.prefixes",
		"list from 1 to %d beginnings of your customers' account numbers, as in prefixes = ['254'], or set screen = true if the core only screens", protocol.MaxPrefixes)
	for i, prefix := range b.Prefixes {
		overlaps := func(other string) bool { return strings.HasPrefix(prefix, other) || strings.HasPrefix(other, prefix) }
		r.need(protocol.ValidName(prefix), "bank.prefixes", "%q must be made of letters, digits, - and _", prefix)
		r.need(!strings.HasPrefix(banking.Pool, prefix), "bank.prefixes", "%q would take in the account %q itself", prefix, banking.Pool)
		r.need(!slices.ContainsFunc(b.Prefixes[:i], overlaps), "bank.prefixes", "%q overlaps another prefix: keep the shorter", prefix)
	}
}

// Pools reports whether the core must agree to an account's payments. It must for the pool's own too, since not all of that is the bank's.
func (b *Bank) Pools(account string) bool {
	pooled := func(prefix string) bool { return strings.HasPrefix(account, prefix) }
	return len(b.Prefixes) > 0 && account == banking.Pool || slices.ContainsFunc(b.Prefixes, pooled)
}

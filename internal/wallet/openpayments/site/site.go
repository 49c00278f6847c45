// Package site is where a wallet stands in Open Payments: its own URLs and accounts, and the other servers that it calls.
package site

import (
	"context"
	"net/url"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"example.com/relay/client"
	"example.com/relay/internal/config"
	"example.com/relay/internal/flow"
	"example.com/relay/internal/wallet/openpayments/call"
	"example.com/relay/internal/wallet/openpayments/records"
	"example.com/relay/protocol"
)

// Prefix starts the path of everything in Open Payments.
const Prefix = "/op"

// Accounts reads an account from the ledger.
type Accounts interface {
	Account(ctx context.Context, address string) (client.Account, error)
}

// A Site is one wallet's. It may be used from any goroutine.
type Site struct {
	Ledger *config.Ledger
	Now    func() time.Time

	name      string // Ours, in the directory.
	private   bool   // Other wallets may be at private addresses.
	network   atomic.Pointer[config.Directory]
	publicURL atomic.Pointer[string]
	accounts  Accounts
	known     sync.Map // The accounts that the ledger has shown. Within an era, none ceases to exist.

	bank *config.Bank // Nil unless it is configured.

	fetches  pacer
	fetchers atomic.Pointer[fetchers]
}

// New returns the site of the wallet that a configuration is for.
func New(c *config.Node, now func() time.Time, accounts Accounts) (*Site, error) {
	s := &Site{
		Ledger: c.Network.Ledger(c.Self().Ledger), Now: now, name: c.Self().Name, private: c.Wallet.PrivateWallets,
		accounts: accounts, bank: c.Bank, fetches: pacer{limit: flow.Limit{PerSecond: fetchRate, Burst: fetchBurst}},
	}
	s.SetNetwork(c.Network)
	return s, s.Trust(c)
}

// SetNetwork adopts a new directory.
func (s *Site) SetNetwork(network *config.Directory) {
	s.network.Store(network)
	if self := network.Member(s.name); self != nil && self.API != "" {
		s.publicURL.Store(new(strings.TrimSuffix(self.API, "/")))
	}
}

// Network is the latest directory.
func (s *Site) Network() *config.Directory { return s.network.Load() }

// API is the wallet's public URL: the latest that the directory has had.
func (s *Site) API() string { return *s.publicURL.Load() }

// URL is that of a path under Prefix.
func (s *Site) URL(path ...string) string { return s.API() + Prefix + "/" + strings.Join(path, "/") }

// WalletAddress is the URL by which Open Payments knows an account.
func (s *Site) WalletAddress(account string) string { return s.URL("accounts", account) }

// Address is the name by which the rest of the relay knows an account.
func (s *Site) Address(account string) string { return s.Ledger.ID + ":" + account }

// Pooled reports whether a bank's core has an account's balance.
func (s *Site) Pooled(account string) bool { return s.bank != nil && s.bank.Pools(account) }

// HasPool reports whether it has any account's.
func (s *Site) HasPool() bool { return s.bank != nil && len(s.bank.Prefixes) > 0 }

// Asset is that of our ledger.
func (s *Site) Asset() records.Asset { return records.AssetOf(s.Ledger) }

// AccountAt reads one of our wallet addresses. The account may not exist.
func (s *Site) AccountAt(walletAddress string) (string, error) {
	account, ok := strings.CutPrefix(walletAddress, s.WalletAddress(""))
	if !ok || !protocol.ValidName(account) {
		return "", call.Invalid("%.200q is not a wallet address here: those start with %s", walletAddress, s.WalletAddress(""))
	}
	return account, nil
}

// Exists refuses an account that is not ours. A read of the ledger goes on though its caller hangs up,
// so this waits for it all the same: the request must keep its place for as long as it costs something.
func (s *Site) Exists(ctx context.Context, account string) error {
	if _, known := s.known.Load(account); known {
		return nil
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), call.Time)
	defer cancel()
	_, err := s.accounts.Account(ctx, s.Address(account))
	if err == nil {
		s.known.Store(account, true)
	}
	return err
}

// Forget drops what was known of the ledger, which may be in a new era.
func (s *Site) Forget() { s.known.Clear() }

// Describe serves a wallet address.
func (s *Site) Describe(r *call.Request) (any, error) {
	account := r.PathValue("account")
	return call.Object{
		"id": s.WalletAddress(account), "publicName": s.Address(account), "assetCode": s.Ledger.Asset, "assetScale": s.Ledger.Scale,
		"authServer": s.URL("auth"), "resourceServer": s.API() + Prefix,
	}, s.Exists(r.Context(), account)
}

// PlainURL reports whether a path can be added to an address, and still be a path.
func PlainURL(address string, schemes ...string) bool {
	u, err := url.Parse(address)
	return err == nil && slices.Contains(schemes, u.Scheme) && u.User == nil && !strings.ContainsAny(address, "?#")
}

// Listed finds the ledgers whose wallets say, in the directory, that they serve a URL in one of their folders.
// Any wallet can say that of any URL, so only the server there can tell whose it is.
func (s *Site) Listed(url, folder string) (ledgers []string, name string) {
	if !PlainURL(url, "http", "https") {
		return nil, ""
	}
	cut := strings.LastIndexByte(url, '/') + 1
	network := s.Network()
	for _, l := range network.Ledgers {
		if m := network.Member(l.Wallet); m != nil && m.API != "" && url[:cut] == strings.TrimSuffix(m.API, "/")+Prefix+"/"+folder+"/" {
			ledgers = append(ledgers, l.ID)
		}
	}
	return ledgers, url[cut:]
}

// IsListedAccount reports whether a wallet address is at a wallet of this network.
func (s *Site) IsListedAccount(walletAddress string) bool {
	ledgers, account := s.Listed(walletAddress, "accounts")
	return ledgers != nil && protocol.ValidName(account)
}

// Holder says whose room a client's records take. A client with a wallet address in this network has a part of
// its wallet's. A stranger can have any number of keys, so it has a part of all strangers' by its source.
func (s *Site) Holder(client, source string) records.Holder {
	if !s.IsListedAccount(client) {
		return records.Holder{Name: source}
	}
	ledgers, account := s.Listed(client, "accounts")
	return records.Holder{Ledger: strings.Join(ledgers, " "), Name: account} // A wallet that lists another's URL must not share that one's part.
}

package openpayments

import (
	"context"
	"errors"
	"net"
	"net/url"
	"slices"
	"strings"

	"example.com/relay/internal/wallet"
	"example.com/relay/protocol"
)

// This file is wallet addresses and their keys: ours, and those that we fetch.

const maxURL = 512

// WalletAddress is the URL by which Open Payments knows an account.
func (s *Server) WalletAddress(account string) string { return s.url("accounts", account) }

func (s *Server) address(account string) string { return s.ledger.ID + ":" + account }

// accountAt reads one of our wallet addresses. The account may not exist.
func (s *Server) accountAt(walletAddress string) (string, error) {
	account, ok := strings.CutPrefix(walletAddress, s.WalletAddress(""))
	if !ok || !protocol.ValidName(account) {
		return "", invalid("%q is not a wallet address here: those start with %s", walletAddress, s.WalletAddress(""))
	}
	return account, nil
}

func (s *Server) exists(ctx context.Context, account string) error {
	_, err := s.wallet.Account(ctx, s.address(account))
	return err
}

func (s *Server) walletAddress(r *request) (any, error) {
	account := r.PathValue("account")
	return object{
		"id": s.WalletAddress(account), "publicName": s.address(account), "assetCode": s.ledger.Asset, "assetScale": s.ledger.Scale,
		"authServer": s.url("auth"), "resourceServer": s.api() + Prefix,
	}, s.exists(r.ctx, account)
}

func (s *Server) publishKeys(r *request) (any, error) {
	if err := s.exists(r.ctx, r.PathValue("account")); err != nil {
		return nil, err
	}
	return s.ownKeys(r.ctx, r.PathValue("account"))
}

// keysOf asks afresh each time, so that a withdrawn key stops working at once.
func (s *Server) keysOf(ctx context.Context, walletAddress string) (set keySet, err error) {
	if account, err := s.accountAt(walletAddress); err == nil {
		return s.ownKeys(ctx, account)
	}
	listed := s.isListedAccount(walletAddress)
	if !listed && !plainURL(walletAddress, "https") {
		return set, errNoKeys
	}
	// The answer must not tell a stranger which of our private names exist.
	err = s.fetch(ctx, walletAddress+"/jwks.json", listed, &set)
	name, ok := errors.AsType[*net.DNSError](err)
	if ok && name.IsNotFound || errors.Is(err, errNoKeys) || refused(err, protocol.NotFound) {
		return set, errNoKeys
	} else if err != nil {
		// Not a refusal: a client that is repeating a payment would take that for its outcome.
		return set, wallet.Refuse(protocol.Unavailable, "the client's keys cannot be fetched just now")
	}
	return set, nil
}

// plainURL reports whether a path can be added to an address, and still be a path.
func plainURL(address string, schemes ...string) bool {
	u, err := url.Parse(address)
	return err == nil && slices.Contains(schemes, u.Scheme) && u.User == nil && !strings.ContainsAny(address, "?#")
}

var errNoKeys = badClient("the client's wallet address must exist, at a wallet of this network or on a public https host")

func (s *Server) isListedAccount(walletAddress string) bool {
	ledgers, account := s.listed(walletAddress, "accounts")
	return ledgers != nil && protocol.ValidName(account)
}

// listed finds the ledgers whose wallets say, in the directory, that they serve a URL in one of their folders.
// Any wallet can say that of any URL, so only the server there can tell whose it is.
func (s *Server) listed(url, folder string) (ledgers []string, name string) {
	if !plainURL(url, "http", "https") {
		return nil, ""
	}
	cut := strings.LastIndexByte(url, '/') + 1
	network := s.network.Load()
	for _, l := range network.Ledgers {
		if m := network.Member(l.Wallet); m != nil && m.API != "" && url[:cut] == strings.TrimSuffix(m.API, "/")+Prefix+"/"+folder+"/" {
			ledgers = append(ledgers, l.ID)
		}
	}
	return ledgers, url[cut:]
}

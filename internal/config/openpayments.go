package config

import (
	"net/netip"
	"net/url"
)

// privateWallets warns of a wallet that Open Payments will not call. It is no fault, since any firm can list any address.
func (r *review) privateWallets() {
	if r.Wallet == nil || !r.Wallet.OpenPayments || r.Wallet.PrivateWallets {
		return
	}
	for _, name := range r.Network.Names(Wallet) {
		m := r.Network.Member(name)
		u, err := url.Parse(m.API)
		if err != nil || m.Name == r.Name {
			continue
		}
		ip, _ := netip.ParseAddr(u.Hostname())
		if u.Hostname() == "localhost" || ip.IsLoopback() || ip.IsPrivate() {
			r.need(false, "wallet.open_payments", "Open Payments will not work with %s, whose address is private, "+
				"unless [wallet] has private_wallets = true. That lets any firm in the directory choose a private host for this wallet to call", m.Name)
			return
		}
	}
}

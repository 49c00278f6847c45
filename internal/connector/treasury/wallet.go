package treasury

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/netip"
	"slices"
	"strings"
	"syscall"
	"time"

	"example.com/relay/client"
	"example.com/relay/internal/config"
	"example.com/relay/protocol"
)

// This file calls a provider's wallet. That firm chooses the URL and the answers, and we are inside the connector's process.

const (
	// The largest honest answer is a page of 200 payments with their receipts.
	maxAnswer = 4 << 20
	// maxValues bounds what decoding takes, which for a list of "{}" is a hundred times its text. It allows for memos that are all commas.
	maxValues  = 100_000
	maxHeader  = 64 << 10
	maxMessage = 1000
)

// reach is all that a wallet's client was made from.
type reach struct {
	config.Treasury
	urls, token, certificates string
	home                      string // The connector's own address.
}

// walletOf reads the files each time, since a restore of the ledger ends the token, and a certificate may be renewed.
func (k *Keeper) walletOf(ledger string) (*client.Client, error) {
	c := k.Config()
	l := c.Network.Ledger(ledger)
	switch {
	case l == nil:
		return nil, refuse(protocol.UnknownLedger, "the network has no ledger %.64q", ledger)
	case k.Address(ledger) == "":
		return nil, refuse(protocol.Unsupported, "the connector has no treasury account on %s: add [connector.treasury.%[1]s] to its file", ledger)
	case c.Network.Member(l.Wallet) == nil || c.Network.Member(l.Wallet).API == "":
		return nil, refuse(protocol.Unsupported, "the directory has no api for the wallet of %s", ledger)
	}
	a, r := k.account(ledger), reach{Treasury: c.Connector.Treasury[ledger], urls: c.Network.Member(l.Wallet).APIs(), home: c.Principal().Address}
	var err error
	if r.token, err = config.ReadToken(c.Resolve(r.TokenFile)); err == nil && r.CAFile != "" {
		var text []byte
		text, err = config.ReadText(c.Resolve(r.CAFile))
		r.certificates = string(text)
	}
	if err != nil {
		return nil, refuse(protocol.Unsupported, "%v", err)
	}
	k.mu.Lock()
	defer k.mu.Unlock()
	if a.reach != r {
		wallet, err := r.connect(c)
		if err != nil {
			return nil, refuse(protocol.Unsupported, "the wallet of %s cannot be called: %v", ledger, err)
		}
		if a.wallet != nil {
			a.wallet.HTTP.CloseIdleConnections()
		}
		a.reach, a.wallet = r, wallet
	}
	return a.wallet, nil
}

func (r reach) connect(c *config.Node) (_ *client.Client, err error) {
	if strings.ContainsAny(r.urls, "?#") { // Our path would become part of that, and its firm could choose another.
		return nil, fmt.Errorf("its api, %.200q, has a query or a fragment", r.urls)
	}
	direct := &http.Transport{IdleConnTimeout: time.Minute, DisableCompression: true, MaxResponseHeaderBytes: maxHeader}
	if r.CAFile != "" {
		if direct.TLSClientConfig, err = config.TrustingAlso(c.Resolve(r.CAFile)); err != nil {
			return nil, err
		}
	}
	proxied := direct.Clone()
	proxied.Proxy, direct.DialContext = http.ProxyFromEnvironment, (&net.Dialer{ControlContext: r.mayDial}).DialContext
	wallet := client.New(r.urls, r.token)
	wallet.PlainHTTP = r.PlainHTTP
	wallet.HTTP = &http.Client{Transport: wary{direct, proxied}, CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }}
	if exposed, ok := errors.AsType[*client.Error](wallet.CheckURLs()); ok {
		return nil, errors.New(exposed.Message)
	}
	return wallet, nil
}

// mayDial keeps a provider from aiming us at a machine that it could not reach by itself. If the directory lists us on a private
// network, or on one machine, the other firms are there too. It judges the address that is dialled, so no trick with names gets round it.
func (r reach) mayDial(ctx context.Context, _, address string, _ syscall.RawConn) error {
	to, err := netip.ParseAddrPort(address)
	if err != nil || r.Private || config.Public(to.Addr()) {
		return err
	}
	host, _, _ := net.SplitHostPort(r.home)
	ours, _ := net.DefaultResolver.LookupNetIP(ctx, "ip", host) // With none, we count as public.
	inside := func(ip netip.Addr) bool { return !config.Public(ip) }
	switch ip := to.Addr().Unmap(); {
	case ip.IsLoopback() && slices.ContainsFunc(ours, netip.Addr.IsLoopback):
	case ip.IsGlobalUnicast() && (r.PlainHTTP || slices.ContainsFunc(ours, inside)):
	default:
		return errors.New("its provider has listed a private address: if that is right, set private = true for this treasury account")
	}
	return nil
}

// wary bounds answers. A proxy is our own operator's choice, and it decides what may be called through it.
type wary struct{ direct, proxied *http.Transport }

func (w wary) RoundTrip(r *http.Request) (*http.Response, error) {
	through := w.direct
	if proxy, err := w.proxied.Proxy(r); proxy != nil || err != nil {
		through = w.proxied
	}
	response, err := through.RoundTrip(r)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(io.LimitReader(response.Body, maxAnswer+1))
	if err != nil {
		return nil, err
	}
	if len(body) > maxAnswer || bytes.Count(body, []byte(",")) > maxValues {
		return nil, errors.New("its answer is too large")
	}
	response.Body = io.NopCloser(bytes.NewReader(body))
	return response, nil
}

func (w wary) CloseIdleConnections() {
	w.direct.CloseIdleConnections()
	w.proxied.CloseIdleConnections()
}

// explain makes a wallet's error one of the desk's, of which only unavailable is worth repeating.
func explain(ledger string, err error) error {
	switch refusal, refused := errors.AsType[*client.Error](err); {
	case err == nil:
		return nil
	case !refused:
		return refuse(protocol.Unavailable, "the wallet of %s has not answered: %.*s", ledger, maxMessage, err.Error())
	case refusal.Code == "unauthenticated":
		return refuse(protocol.Unsupported, "the wallet of %s does not take the treasury account's token: ask its provider for a new one", ledger)
	case client.Passing(err):
		return refuse(protocol.Unavailable, "%.*s", maxMessage, refusal.Message)
	default:
		brief := *refusal
		brief.Message = fmt.Sprintf("%.*s", maxMessage, refusal.Message)
		return &brief
	}
}

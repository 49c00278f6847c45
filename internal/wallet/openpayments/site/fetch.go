package site

import (
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"io"
	"net"
	"net/http"
	"net/netip"
	"strings"
	"syscall"
	"time"

	"example.com/relay/internal/config"
	"example.com/relay/internal/wallet/customer"
	"example.com/relay/internal/wallet/openpayments/records"
	"example.com/relay/protocol"
)

const (
	maxFetched = 64 << 10
	fetchTime  = 2 * time.Second
)

// ErrPrivate says that a URL leads to an address which we must not call.
var ErrPrivate = errors.New("the address is not public")

// A stranger chooses the URL of its keys, and must not be able to aim us at the
// provider's own network. The check is on the address being dialled, so no
// trick with names gets round it. Another firm chooses its wallet's URL in the
// same way, so only our own is exempt, unless our operator says otherwise.
func onlyPublic(_, address string, _ syscall.RawConn) error {
	if to, err := netip.ParseAddrPort(address); err != nil || !config.Public(to.Addr()) {
		return ErrPrivate
	}
	return nil
}

func fetcher(trust *tls.Config, control func(_, address string, _ syscall.RawConn) error) *http.Client {
	return &http.Client{
		Timeout:       fetchTime,
		CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
		Transport: &http.Transport{
			DialContext: (&net.Dialer{Control: control, Timeout: fetchTime}).DialContext, TLSClientConfig: trust, TLSHandshakeTimeout: fetchTime,
			MaxIdleConns: 64, IdleConnTimeout: time.Minute, MaxResponseHeaderBytes: maxFetched,
		},
	}
}

// The strangers' client calls only public addresses.
type fetchers struct{ neighbours, strangers *http.Client }

func (f *fetchers) close() {
	f.neighbours.CloseIdleConnections()
	f.strangers.CloseIdleConnections()
}

// Trust reads afresh the authorities whose certificates we believe.
func (s *Site) Trust(c *config.Node) error {
	trust, err := c.ClientTLS()
	if err != nil {
		return err
	}
	if old := s.fetchers.Swap(&fetchers{fetcher(trust, nil), fetcher(trust, onlyPublic)}); old != nil {
		old.close()
	}
	return nil
}

// Close ends the connections that are idle.
func (s *Site) Close() { s.fetchers.Load().close() }

// isOwnBill goes by more than the prefix, since a proxy would resolve dots and escapes to some other path.
// Our own keys are never fetched.
func (s *Site) isOwnBill(url string) bool {
	id, ours := strings.CutPrefix(url, s.URL("incoming-payments", ""))
	return ours && protocol.ValidName(records.AccountIn(id)) && !strings.ContainsAny(id, `/\%`)
}

// Fetch reads a URL in a source's turn. A listed one is under some wallet's in the directory.
func (s *Site) Fetch(ctx context.Context, source, url string, listed bool, into any) error {
	from := s.fetchers.Load().strangers
	if listed && (s.private || s.isOwnBill(url)) {
		from = s.fetchers.Load().neighbours
	}
	if err := s.fetches.await(ctx, source); err != nil {
		return err
	}
	request, err := http.NewRequestWithContext(ctx, "GET", url, nil)
	if err != nil {
		return err
	}
	request.Header.Set("Accept", "application/json")
	response, err := from.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	switch response.StatusCode {
	case http.StatusOK:
		return json.NewDecoder(io.LimitReader(response.Body, maxFetched)).Decode(into)
	case http.StatusNotFound:
		return customer.Refuse(protocol.NotFound, "there is nothing at %s", url)
	}
	return errors.New(response.Status)
}

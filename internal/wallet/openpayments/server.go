// Package openpayments puts Open Payments 1.3 in front of a wallet: wallet
// addresses, an authorization server and a resource server, all under /op/.
//
// The money moves as ordinary payments. Their memo names the incoming payment,
// and their idempotency key names the quote.
package openpayments

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"example.com/relay/client"
	"example.com/relay/internal/config"
	"example.com/relay/internal/node"
	"example.com/relay/internal/protocol"
	"example.com/relay/internal/wallet"
)

// A Wallet is what this package needs of one. A refusal is a *client.Error;
// after any other error the call may yet take effect.
type Wallet interface {
	Account(ctx context.Context, address string) (client.Account, error)
	ActsFor(token, address string) bool

	Quote(ctx context.Context, o client.Order) (client.Quote, error)
	Pay(ctx context.Context, o client.Order) (client.Payment, error)
	Wait(ctx context.Context, sender, key string) (client.Payment, error)

	// Changed signals after each change to an incoming payment whose memo is Ours.
	Changed() <-chan struct{}
	Offers(ctx context.Context) ([]client.Event, error)
	Decide(ctx context.Context, offer string, accept bool) error
	// Ended reads on from a cursor. From protocol.Present, it only says where that is.
	Ended(ctx context.Context, after uint64) (wallet.Page, error)

	// Inscribe is wallet.Wallet's: what it returns outlives the wallet's disk.
	Inscribe(ctx context.Context, address, name string, text []byte) ([]byte, error)
}

const (
	// Prefix starts the path of everything here.
	Prefix = "/op"

	maxBody     = 8 << 10
	maxRequests = 256
	requestTime = 4 * time.Second // The official client gives up after 5.
	retryTime   = time.Second
)

// A Server is the Open Payments side of one wallet.
type Server struct {
	wallet   Wallet
	network  atomic.Pointer[config.Directory]
	ledger   *config.Ledger
	api      string // The wallet's public URL.
	now      func() time.Time
	store    *store
	requests chan struct{}
	unsent   chan struct{} // Signals that there is a new outgoing payment.
}

// Open opens the store. Run closes it.
func Open(c *config.Node, world node.World, w Wallet) (*Server, error) {
	self := c.Self()
	if self.API == "" {
		return nil, fmt.Errorf("%s: Open Payments needs this wallet's public URL, as \"api\" in the directory", c.Path)
	}
	store, err := openStore(world.Disk, world.Disk.PathJoin(c.Resolve(c.Data), "open-payments"))
	if err != nil {
		return nil, fmt.Errorf("opening the Open Payments store: %w", err)
	}
	s := &Server{
		wallet: w, ledger: c.Network.Ledger(self.Ledger), api: strings.TrimSuffix(self.API, "/"),
		now: func() time.Time { return world.Now().Time() }, store: store,
		requests: make(chan struct{}, maxRequests), unsent: make(chan struct{}, 1),
	}
	s.SetDirectory(c.Network)
	return s, nil
}

// Run answers offers, sends payments and clears out what has perished, until ctx ends.
func (s *Server) Run(ctx context.Context) error {
	var work sync.WaitGroup
	work.Go(func() { s.send(ctx) })
	work.Go(func() { repeat(ctx, s.wallet.Changed(), func() error { return s.receive(ctx) }) })
	work.Go(func() { repeat(ctx, nil, func() error { return s.store.sweep(s.now()) }) })
	work.Wait()
	return s.store.close()
}

// repeat runs f at each signal, and now and then without one.
func repeat(ctx context.Context, signal <-chan struct{}, f func() error) {
	for ctx.Err() == nil {
		pause := 10 * time.Second
		if err := f(); err != nil && ctx.Err() == nil {
			slog.Warn("Open Payments will try again", "error", err.Error())
			pause = retryTime
		}
		select {
		case <-signal:
		case <-time.After(pause):
		case <-ctx.Done():
		}
	}
}

// Handler serves the paths under Prefix.
func (s *Server) Handler() http.Handler {
	mux := http.NewServeMux()
	for pattern, h := range map[string]handler{
		"GET /op/accounts/{account}":           s.walletAddress,
		"GET /op/accounts/{account}/jwks.json": s.publishKeys,

		"POST /op/auth":                 s.requestGrant,
		"POST /op/auth/{$}":             s.requestGrant,
		"GET /op/auth/consent/{id}":     s.showConsent,
		"POST /op/auth/consent/{id}":    s.takeConsent,
		"POST /op/auth/continue/{id}":   s.continueGrant,
		"DELETE /op/auth/continue/{id}": s.cancelGrant,
		"POST /op/auth/token/{id}":      s.rotateToken,
		"DELETE /op/auth/token/{id}":    s.revokeToken,

		"POST /op/incoming-payments":               s.createIncoming,
		"GET /op/incoming-payments":                s.listIncoming,
		"GET /op/incoming-payments/{id}":           s.getIncoming,
		"POST /op/incoming-payments/{id}/complete": s.completeIncoming,
		"POST /op/quotes":                          s.createQuote,
		"GET /op/quotes/{id}":                      s.getQuote,
		"POST /op/outgoing-payments":               s.createOutgoing,
		"GET /op/outgoing-payments":                s.listOutgoing,
		"GET /op/outgoing-payments/{id}":           s.getOutgoing,
		"GET /op/outgoing-payments/{id}/receipt":   s.getReceipt,
		"GET /op/outgoing-payment-grant":           s.getSpent,
	} {
		mux.Handle(pattern, s.serve(h))
	}
	return mux
}

type request struct {
	*http.Request
	ctx      context.Context
	body     []byte
	response http.ResponseWriter
	status   int // Of a successful answer.
}

// A handler returns what to answer, or nil if it has answered by itself.
type handler func(*request) (any, error)

type object = map[string]any

func (s *Server) serve(h handler) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		ctx, cancel := context.WithTimeout(r.Context(), requestTime)
		defer cancel()
		w.Header().Set("Content-Type", "application/json")
		w.Header().Set("Cache-Control", "no-store")
		call := &request{Request: r, ctx: ctx, response: w, status: http.StatusOK}
		result, err := s.admit(call, h)
		if err != nil {
			p := problemOf(err)
			call.status, result = p.status, object{"error": p}
			if p.status == http.StatusUnauthorized {
				w.Header().Set("WWW-Authenticate", "GNAP as_uri="+s.url("auth"))
			}
		}
		if result != nil {
			w.WriteHeader(call.status)
			_ = json.NewEncoder(w).Encode(result) // It fails only if the caller has gone.
		}
	}
}

// admit bounds what strangers can have the wallet do at once.
func (s *Server) admit(r *request, h handler) (_ any, err error) {
	_ = http.NewResponseController(r.response).SetReadDeadline(time.Now().Add(2 * requestTime))
	if r.body, err = io.ReadAll(http.MaxBytesReader(r.response, r.Body, maxBody)); err != nil {
		return nil, invalid("the body must be at most %d bytes", maxBody)
	}
	select {
	case s.requests <- struct{}{}:
		defer func() { <-s.requests }()
		return h(r)
	default:
		return nil, wallet.Refuse(protocol.Busy, "too many requests are under way")
	}
}

func (r *request) decode(into any) error {
	if err := json.Unmarshal(r.body, into); err != nil {
		return invalid("the body is not the JSON that this call takes: %v", err)
	}
	return nil
}

func (r *request) noContent(err error) (any, error) {
	if err == nil {
		r.response.WriteHeader(http.StatusNoContent)
	}
	return nil, err
}

func (s *Server) url(path ...string) string { return s.api + Prefix + "/" + strings.Join(path, "/") }

// A problem is a refusal as Open Payments writes it.
type problem struct {
	status      int
	Code        string `json:"code"`
	Description string `json:"description"`
}

func (p *problem) Error() string { return p.Code + ": " + p.Description }

func problems(status int, code string) func(format string, args ...any) error {
	return func(format string, args ...any) error { return &problem{status, code, fmt.Sprintf(format, args...)} }
}

var (
	invalid         = problems(http.StatusBadRequest, "invalid_request")
	badClient       = problems(http.StatusUnauthorized, "invalid_client")
	badToken        = problems(http.StatusUnauthorized, "invalid_token")
	badContinuation = problems(http.StatusUnauthorized, "invalid_continuation")
	denied          = problems(http.StatusUnauthorized, "request_denied")
	badRotation     = problems(http.StatusNotFound, "invalid_rotation")
	forbidden       = problems(http.StatusForbidden, "insufficient_grant")
	quoteUsed       = problems(http.StatusConflict, "quote_used")
)

func notFound(kind kind) error { return wallet.Refuse(protocol.NotFound, "there is no such %s", kind) }

func refused(err error, code protocol.Refusal) bool {
	e, ok := errors.AsType[*client.Error](err)
	return ok && e.Code == string(code)
}

func problemOf(err error) *problem {
	if p, ok := errors.AsType[*problem](err); ok {
		return p
	}
	e, ok := errors.AsType[*client.Error](err)
	if !ok {
		if !errors.Is(err, context.Canceled) {
			slog.Warn("an Open Payments request was cut short", "error", err.Error())
		}
		return &problem{http.StatusGatewayTimeout, "outcome_unknown", "the request may yet take effect: repeat it to find out"}
	}
	p := &problem{http.StatusBadRequest, e.Code, e.Message}
	switch protocol.Refusal(e.Code) {
	case protocol.NotFound, protocol.UnknownAccount, protocol.NotAuthorized:
		p.status = http.StatusNotFound
	case protocol.Busy:
		p.status = http.StatusTooManyRequests
	case protocol.Unavailable:
		p.status = http.StatusServiceUnavailable
	}
	return p
}

// An amount is money as Open Payments writes it.
type amount struct {
	Value int64 `json:"value,string"`
	asset
}

type asset struct {
	Code  string `json:"assetCode"`
	Scale int    `json:"assetScale"`
}

func assetOf(l *config.Ledger) asset { return asset{l.Asset, l.Scale} }

// check passes an amount that is absent.
func (a *amount) check(field string, want asset) error {
	if a != nil && (a.asset != want || !protocol.Amount(a.Value).Valid()) {
		return invalid("%s must be from 1 to %d, in %s at scale %d", field, protocol.MaxAmount, want.Code, want.Scale)
	}
	return nil
}

func (a amount) String() string { return client.Decimal(a.Value, a.Scale) + " " + a.Code }

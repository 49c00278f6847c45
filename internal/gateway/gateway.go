// Package gateway stands between a bank's wallet and its ISO 20022 hub. To the wallet it is a bank's core and a client
// of the API. To the hub it is an instant clearing system, whose settlement account is the pool. docs/guides/gateway.md is its manual.
//
// Package clearing decides everything, and package iso has the XML. This one is the shell. A gateway is active for a term
// (term.go), which is one session with PostgreSQL (store.go). It serves and calls the hub (hub.go) and the wallet (wallet.go).
package gateway

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"example.com/relay/client"
	"example.com/relay/internal/config"
	"example.com/relay/internal/node"
)

// tryAgain is the pause after the database or the wallet has failed, and between a standby's tries for the lock.
const tryAgain = 200 * time.Millisecond

// A Gateway is one process. Any number may share a database, and one of them is active.
type Gateway struct {
	rebuild  bool
	setup    atomic.Pointer[setup]
	term     atomic.Pointer[term] // Nil unless it is active.
	warnings rate.Sometimes

	mu     sync.Mutex
	status Status
}

// A setup is what a reload replaces.
type setup struct {
	*config.Gateway
	hub    *http.Client
	wallet *client.Client
	calls  http.Handler // The wallet's.
}

// Status is a gateway's account of itself. Its counts are since it started.
type Status struct {
	Unready    string `json:"-"`
	StandingBy bool   `json:"-"`

	Open            int       `json:"open"` // Payments that have not ended, or whose last message the hub has yet to take.
	OpenSince       time.Time `json:"open_since,omitzero"`
	Oldest          string    `json:"oldest,omitempty"` // The name of that one.
	StatementsOwed  int       `json:"statements_owed"`
	CertificatesEnd time.Time `json:"certificates_end"`

	Outgoing    Ended  `json:"outgoing"`
	Incoming    Ended  `json:"incoming"`
	Unreadable  uint64 `json:"unreadable"`
	Delivered   uint64 `json:"delivered"`
	Undelivered uint64 `json:"undelivered"` // Tries that failed.
	LastError   string `json:"last_error,omitempty"`
}

// Ended counts payments.
type Ended struct {
	Settled  uint64 `json:"settled"`
	Rejected uint64 `json:"rejected"`
}

// New returns a gateway that does nothing until it is run. With rebuild, it fills an empty database from the pool's history.
func New(c *config.Gateway, rebuild bool) *Gateway {
	g := &Gateway{rebuild: rebuild, warnings: rate.Sometimes{Interval: 10 * time.Second}, status: Status{Unready: "it is starting"}}
	g.Adopt(c)
	return g
}

// Settings are those that it runs by.
func (g *Gateway) Settings() *config.Gateway { return g.setup.Load().Gateway }

// Adopt changes them.
func (g *Gateway) Adopt(c *config.Gateway) {
	s := &setup{Gateway: c, hub: g.hubClient(c), wallet: walletClient(c), calls: g.walletHandler(c)}
	if old := g.setup.Swap(s); old != nil {
		old.hub.CloseIdleConnections()
		old.wallet.HTTP.CloseIdleConnections()
	}
}

// Status waits for nothing.
func (g *Gateway) Status() Status {
	g.mu.Lock()
	status := g.status
	g.mu.Unlock()
	if t := g.term.Load(); t != nil {
		t.describe(&status)
	}
	c := g.Settings()
	for _, one := range c.HubHas {
		if one.NotAfter.After(status.CertificatesEnd) {
			status.CertificatesEnd = one.NotAfter
		}
	}
	if own := c.Certificate.Leaf.NotAfter; own.Before(status.CertificatesEnd) {
		status.CertificatesEnd = own
	}
	return status
}

func (g *Gateway) note(change func(*Status)) {
	g.mu.Lock()
	defer g.mu.Unlock()
	change(&g.status)
}

func (g *Gateway) warn(err error) {
	g.note(func(s *Status) { s.LastError = err.Error() })
	g.warnings.Do(func() { slog.Warn("the gateway will try again", "error", err) })
}

func (g *Gateway) unready(why error) {
	g.note(func(s *Status) { s.Unready, s.StandingBy = why.Error(), false })
	g.warn(why)
}

// Run returns when ctx ends. Nothing rests on its last steps, so killing it is as safe.
func (g *Gateway) Run(ctx context.Context) error {
	c := g.Settings()
	var walletTLS *tls.Config
	if c.ServesWalletTLS() {
		walletTLS = &tls.Config{GetCertificate: g.certificate}
	}
	hub, err := serve(c.Hub.Listen, g.hubHandler(), &tls.Config{GetCertificate: g.certificate, ClientAuth: tls.RequireAnyClientCert, VerifyConnection: g.isHub})
	if err != nil {
		return fmt.Errorf("listening for the hub: %w", err)
	}
	defer hub.Close()
	wallet, err := serve(c.Wallet.Listen, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { g.setup.Load().calls.ServeHTTP(w, r) }), walletTLS)
	if err != nil {
		return fmt.Errorf("listening for the wallet: %w", err)
	}
	defer wallet.Close()
	for {
		if err := g.session(ctx); ctx.Err() == nil {
			g.unready(fmt.Errorf("its database: %w", err))
		}
		if !node.Sleep(ctx, tryAgain) {
			return nil
		}
	}
}

func (g *Gateway) certificate(*tls.ClientHelloInfo) (*tls.Certificate, error) {
	return &g.Settings().Certificate, nil
}

func serve(address string, handler http.Handler, secure *tls.Config) (*http.Server, error) {
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return nil, err
	}
	web := &http.Server{
		Handler: handler, TLSConfig: secure, ReadTimeout: 10 * time.Second, WriteTimeout: time.Minute, IdleTimeout: 2 * time.Minute, MaxHeaderBytes: 16 << 10,
		ErrorLog: slog.NewLogLogger(slog.Default().Handler(), slog.LevelDebug), // Any stranger can fail a handshake.
	}
	if secure != nil {
		go web.ServeTLS(listener, "", "")
	} else {
		go web.Serve(listener)
	}
	return web, nil
}

// session stands by until the database's lock is free, and is then active until anything goes wrong with the database.
func (g *Gateway) session(ctx context.Context) error {
	s, err := connect(ctx, g.Settings().Database)
	if err != nil {
		return err
	}
	defer s.close()
	for {
		if ours, err := s.lock(ctx); err != nil {
			return err
		} else if ours {
			return g.runTerm(ctx, s)
		}
		g.note(func(s *Status) { s.Unready, s.StandingBy = "", true })
		node.Sleep(ctx, tryAgain)
	}
}

var errInactive = errors.New("this gateway is standing by, or has no database")

// active returns the term.
func (g *Gateway) active() (*term, error) {
	if t := g.term.Load(); t != nil {
		return t, nil
	}
	return nil, errInactive
}

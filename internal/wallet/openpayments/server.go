// Package openpayments puts Open Payments 1.3 in front of a wallet, under /op/. It only joins its parts:
// auth is the authorization server, resources the resource server, and site has the wallet addresses.
//
// All that it confirms is first committed to the wallet's rows, which records lays out. Only a restore needs what auth keeps on the wallet's disk.
package openpayments

import (
	"context"
	"maps"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"example.com/relay/client"
	"example.com/relay/internal/config"
	"example.com/relay/internal/node"
	"example.com/relay/internal/wallet"
	"example.com/relay/internal/wallet/openpayments/auth"
	"example.com/relay/internal/wallet/openpayments/call"
	"example.com/relay/internal/wallet/openpayments/records"
	"example.com/relay/internal/wallet/openpayments/resources"
	"example.com/relay/internal/wallet/openpayments/site"
	"example.com/relay/internal/wallet/state"
	"example.com/relay/protocol"
)

// A Wallet is what the parts need of one.
type Wallet interface {
	site.Accounts
	resources.Wallet
	resources.Elsewhere
}

type (
	// Tokens are the wallet's own, by which it knows account holders.
	Tokens = auth.Tokens
	// An Answer accepts or declines an offer.
	Answer = resources.Answer
)

const (
	// Prefix starts the path of everything here.
	Prefix = site.Prefix

	recountPause = 30 * time.Second
	awaitPause   = 10 * time.Millisecond
)

// NewTokens makes Tokens from the provider's own.
func NewTokens(provider []byte, actFor func(token, address string) bool) Tokens {
	return Tokens{ActFor: actFor, Secret: auth.SecretOf(provider)}
}

// Ours reports whether a memo names an incoming payment. The wallet must leave the answer to such an offer to this package.
func Ours(memo string) bool { return resources.Ours(memo) }

// A Server is the Open Payments side of one wallet.
type Server struct {
	rows      *state.Store
	room      *records.Room
	site      *site.Site
	auth      *auth.Server
	resources *resources.Server
	life      atomic.Pointer[context.Context] // Of the rows, once the parts have begun on them.
	before    []state.View                    // The rows of the last life in which they did, or those that it read as a standby, until they have begun again.
}

// New returns a server that serves while it runs.
func New(c *config.Node, world node.World, w Wallet, rows *state.Store, tokens Tokens) (*Server, error) {
	at, err := site.New(c, func() time.Time { return world.Now().Time() }, w)
	if err != nil {
		return nil, err
	}
	s := &Server{rows: rows, room: records.NewRoom(), site: at, before: rows.Followed()}
	s.auth = auth.New(s.site, rows, s.room, tokens, auth.OpenRotations(world.Disk, c.Resolve(c.Data)))
	s.resources = resources.New(s.site, s.auth, rows, s.room, w, tokens.Secret)
	s.resources.Elsewhere = w
	return s, nil
}

// Reload takes up the files that a configuration names.
func (s *Server) Reload(c *config.Node) error { return s.site.Trust(c) }

// Notify takes the news of the wallet's core, and does not block.
func (s *Server) Notify(news []any) {
	for _, item := range news {
		switch item := item.(type) {
		case *config.Directory:
			s.site.SetNetwork(item)
		case wallet.OfferChange:
			if ours := Ours(item.Payment.Memo); ours && item.Waiting {
				s.resources.Offered(&item.Payment, item.Automatic)
			} else if ours {
				s.resources.Answered(item.Payment.ID)
			}
		}
	}
}

// Run does the work in the background until ctx ends. It starts afresh whenever the rows do.
func (s *Server) Run(ctx context.Context) {
	defer s.site.Close()
	for ctx.Err() == nil {
		if life, err := s.rows.Life(ctx); err == nil {
			s.live(life)
			if last := state.Last(life); last != nil && s.before == nil {
				s.before = []state.View{*last}
			}
		} else {
			node.Sleep(ctx, awaitPause)
		}
	}
}

func (s *Server) live(ctx context.Context) {
	s.site.Forget()
	s.room.Recount(s.rows.Peek())
	keepTokens := func(ctx context.Context) error { return s.auth.KeepTokens(ctx, s.before) }
	for _, begin := range []func(context.Context) error{keepTokens, s.auth.Begin, s.resources.Begin} {
		if !resources.Insist(ctx, func() error { return begin(ctx) }) {
			return
		}
	}
	s.before = nil
	s.life.Store(&ctx)
	var work sync.WaitGroup
	work.Go(func() { s.resources.Work(ctx) })
	for node.Sleep(ctx, recountPause) {
		s.room.Recount(s.rows.Peek())
	}
	work.Wait()
}

// A host is a server as its gate sees it.
type host struct{ *Server }

func (h host) Await(ctx context.Context) error { return h.await(ctx) }
func (h host) AuthServer() string              { return h.site.URL("auth") }

func (h host) Check(ctx context.Context) error { return h.rows.Check(ctx) }

func (s *Server) await(ctx context.Context) error {
	for waited := time.Duration(0); waited < call.Time; waited += awaitPause {
		if life := s.life.Load(); life != nil && (*life).Err() == nil {
			return nil
		} else if !node.Sleep(ctx, awaitPause) {
			break
		}
	}
	return wallet.Refuse(protocol.Unavailable, "the wallet is catching up with its ledger, or another process has taken its place")
}

// Handler serves the paths under Prefix. The source is who to charge for a request.
func (s *Server) Handler() func(w http.ResponseWriter, r *http.Request, source string) {
	type sourceKey struct{}
	gate, mux := call.NewGate(host{s}), http.NewServeMux()
	serve := func(h call.Handler) http.HandlerFunc {
		return func(w http.ResponseWriter, r *http.Request) {
			gate.Serve(w, r, r.Context().Value(sourceKey{}).(string), h)
		}
	}
	routes := map[string]call.Handler{"GET /op/accounts/{account}": s.site.Describe}
	maps.Copy(routes, s.auth.Routes())
	maps.Copy(routes, s.resources.Routes())
	for pattern, h := range routes {
		mux.Handle(pattern, forPages(serve(h)))
	}
	for pattern, h := range s.auth.ConsentRoutes() {
		mux.Handle(pattern, serve(h))
	}
	return func(w http.ResponseWriter, r *http.Request, source string) {
		if r.Method == http.MethodOptions { // As a route, it would match every path, and make each unknown one a 405.
			forPages(preflight)(w, r)
			return
		}
		mux.ServeHTTP(w, r.WithContext(context.WithValue(r.Context(), sourceKey{}, source)))
	}
}

// forPages lets any web page call a handler. Nothing here goes by a cookie, so a page can do only what its own key allows.
func forPages(h http.HandlerFunc) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Access-Control-Allow-Origin", "*")
		w.Header().Set("Access-Control-Expose-Headers", "WWW-Authenticate")
		h(w, r)
	}
}

func preflight(w http.ResponseWriter, _ *http.Request) {
	w.Header().Set("Access-Control-Allow-Methods", "GET, POST, DELETE")
	w.Header().Set("Access-Control-Allow-Headers", "Authorization, Content-Type, Content-Digest, Signature, Signature-Input, *")
	w.Header().Set("Access-Control-Max-Age", "86400")
	w.WriteHeader(http.StatusNoContent)
}

// Accept is a receiver's own answer to offers that are Ours. It returns a refusal or nil for each.
func (s *Server) Accept(ctx context.Context, payments ...*client.Payment) ([]*client.Error, error) {
	if err := s.await(ctx); err != nil {
		return nil, err
	}
	refusals, err := s.resources.Accept(ctx, payments...)
	return refusals, call.Explain(err)
}

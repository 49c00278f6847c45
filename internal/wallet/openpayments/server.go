// Package openpayments puts Open Payments 1.3 in front of a wallet: wallet
// addresses, an authorization server and a resource server, all under /op/.
//
// The money moves as ordinary payments. Their memo names the incoming payment,
// and their idempotency key names the quote.
package openpayments

import (
	"context"
	"crypto/rand"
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
	"example.com/relay/internal/flow"
	"example.com/relay/internal/node"
	"example.com/relay/internal/wallet"
	"example.com/relay/protocol"
)

// A Wallet is what this package needs of one. A refusal is a *client.Error;
// after any other error the call may yet take effect.
type Wallet interface {
	Account(ctx context.Context, address string) (client.Account, error)
	Quote(ctx context.Context, o client.Order) (client.Quote, error)
	Pay(ctx context.Context, o client.Order) (client.Payment, error)
	Payment(ctx context.Context, sender, key string, final bool) (client.Payment, error)

	// Answer gives all the answers in one turn, and returns once they have left, with a refusal or nil for each.
	Answer(ctx context.Context, answers []Answer) ([]*client.Error, error)
	// Inherited lists the open offers to an address that an earlier process may have accepted, and says whether it knows them all yet.
	Inherited(ctx context.Context, address string) (offers []client.Payment, whole bool, err error)
	// Ended reads on from a cursor. From protocol.Present, it only says where that is.
	Ended(ctx context.Context, after uint64) (wallet.Page, error)
	// History is wallet.Wallet's: a page of the payments of one account that have ended.
	History(ctx context.Context, address string, from uint64, backward bool) (wallet.Page, error)
	// Rejoin is wallet.Wallet's: where to read on from, though the ledger may have been restored from a backup.
	Rejoin(ctx context.Context, saved wallet.Landmark) (wallet.Landmark, error)

	// Inscribe is wallet.Wallet's: what it returns outlives the wallet's disk.
	Inscribe(ctx context.Context, address, name string, text []byte) ([]byte, error)
	// Anchor is wallet.Wallet's: the account for the wallet's own notes, if it has one. It is Unavailable just after a start.
	Anchor(ctx context.Context) (string, error)
}

// An Answer accepts or declines an offer.
type Answer struct {
	Offer, Receiver string
	Accept          bool
	Awaited         bool // A caller waits to hear that it has been sent. Any other answer may be left waiting for its turn.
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
	wallet    Wallet
	tokens    Tokens
	network   atomic.Pointer[config.Directory]
	ledger    *config.Ledger
	name      string // Ours, in the directory.
	life      string // Tells this process from any other.
	publicURL atomic.Pointer[string]
	private   bool // Other wallets may be at private addresses.
	fetches   pacer
	now       func() time.Time
	store     *store
	offers    offers
	aside     aside
	ended     ended
	trials    trials
	rivals    map[string]*rivals // By account, once they are listed.
	takers    takers
	unsent    node.Bell // There is a new outgoing payment.
	received  node.Bell // An offer to one of our incoming payments has come, or has ended.

	counting    sync.Mutex // Held while the history is counted.
	countsBegun atomic.Uint64
	lastCount   uint64 // The number of the last that reached the present.

	paymentsRecalled chan struct{} // Closed once they are.
	grantsRecalled   atomic.Bool
	passes           sync.Map               // A *pass for each account that has grants.
	unopened         sync.Map               // The accounts that have grants on our disk, and were not on the ledger then.
	unmended         sync.Map               // Likewise, those that have keys or bills.
	billsRecalled    sync.Map               // The IDs of the inherited bills that the ledger does not have as completed.
	keysRecalled     sync.Map               // The accounts whose keys the ledger has confirmed.
	keyTurns         sync.Map               // For each account, a channel that is full while one of its keys is being changed.
	readingAhead     sync.Map               // The accounts at which a request is in readAhead.
	searches         sync.Map               // A search for each series of marks that has been counted.
	anchored         atomic.Pointer[string] // The anchor, once there is one.
	counted          horizon
	rolls            rolls
	endings          endings
	register         register

	mu       sync.Mutex
	requests flow.Room // By source.
}

// Open opens the store, which Run closes.
func Open(c *config.Node, world node.World, w Wallet, tokens Tokens) (*Server, error) {
	self := c.Self()
	store, err := openStore(world.Disk, world.Disk.PathJoin(c.Resolve(c.Data), "open-payments"))
	if err == nil {
		if err = store.adopt(tokens.Secret); err != nil {
			err = errors.Join(err, store.close())
		}
	}
	if cannotWrite(err) {
		store = noStore(err)
	} else if err != nil {
		return nil, fmt.Errorf("opening the Open Payments store: %w", err)
	}
	s := &Server{
		wallet: w, tokens: tokens, ledger: c.Network.Ledger(self.Ledger), name: self.Name, private: c.Wallet.PrivateWallets,
		now: func() time.Time { return world.Now().Time() }, store: store, life: rand.Text(), rivals: map[string]*rivals{},
		requests: flow.Room{Size: maxRequests}, unsent: node.NewBell(), received: node.NewBell(),
		endings: endings{turn: make(chan struct{}, 1)}, register: register{news: node.NewBell()},
		rolls: rolls{read: map[string]int{}}, paymentsRecalled: make(chan struct{}), fetches: pacer{limit: flow.Limit{PerSecond: fetchRate, Burst: fetchBurst}},
	}
	s.setNetwork(c.Network)
	return s, nil
}

func (s *Server) setNetwork(network *config.Directory) {
	s.network.Store(network)
	if self := network.Member(s.name); self != nil && self.API != "" {
		url := strings.TrimSuffix(self.API, "/")
		s.publicURL.Store(&url)
	}
}

// api is the wallet's public URL: the latest that the directory has had.
func (s *Server) api() string { return *s.publicURL.Load() }

// Notify takes the news of the wallet's core, and does not block.
func (s *Server) Notify(news []any) {
	for _, item := range news {
		switch item := item.(type) {
		case *config.Directory:
			s.setNetwork(item)
		case wallet.OfferChange:
			if item.Waiting && Ours(item.Payment.Memo) && !s.store.fuse.isBlown() {
				s.offers.add(&offer{Payment: item.Payment, willing: item.Automatic})
				s.received.Ring()
			} else {
				s.offers.remove(item.Payment.ID)
				s.aside.remove(item.Payment.Receiver, item.Payment.ID)
			}
		case client.Event:
			if item.Payment.Incoming && Ours(item.Payment.Memo) {
				s.received.Ring()
			}
		}
	}
}

// Run answers offers, sends payments and clears out what has perished, until ctx ends or the store fails.
func (s *Server) Run(ctx context.Context) error {
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	go func() {
		select {
		case <-s.store.fuse.blown:
			stop()
		case <-ctx.Done():
		}
	}()
	s.work(ctx)
	if err := s.store.close(); !cannotWrite(err) {
		return err
	}
	return nil // All that was confirmed is synced.
}

func (s *Server) work(ctx context.Context) {
	if !insist(ctx, func() error { return s.recallEndings(ctx) }) || !insist(ctx, func() error { return s.recallPayments(ctx) }) {
		return
	}
	close(s.paymentsRecalled)
	var work sync.WaitGroup
	work.Go(func() { s.send(ctx) })
	work.Go(func() { repeat(ctx, s.received, func() error { return s.receive(ctx) }) })
	work.Go(func() {
		if insist(ctx, func() error { return s.mendKeys(ctx) }) {
			insist(ctx, func() error { return s.upgradeKeys(ctx) })
		}
	})
	work.Go(func() { insist(ctx, func() error { return s.mendBills(ctx, "") }) })
	work.Go(func() { insist(ctx, func() error { return s.mendAllTerms(ctx, "") }) })
	work.Go(func() { repeat(ctx, nil, func() error { return s.mendReopened(ctx) }) })
	work.Go(func() {
		if anchor := s.awaitAnchor(ctx); anchor != "" {
			work.Go(func() { insist(ctx, func() error { return s.mendEndings(ctx, anchor) }) })
			s.keepRegister(ctx, anchor)
		}
	})
	if insist(ctx, func() error { return s.recallAllGrants(ctx) }) {
		s.grantsRecalled.Store(true)
		work.Go(func() { insist(ctx, func() error { return s.upgradeGrants(ctx) }) })
		work.Go(func() { repeat(ctx, nil, func() error { return s.recallReopened(ctx) }) })
		repeat(ctx, nil, s.sweep)
	}
	work.Wait()
	s.aside.workers.Wait()
}

// repeat runs f at each ring, and now and then without one.
func repeat(ctx context.Context, bell node.Bell, f func() error) {
	for ctx.Err() == nil {
		pause := 10 * time.Second
		if failed(ctx, f()) {
			pause = retryTime
		}
		bell.Await(ctx, pause)
	}
}

// failed reports, and logs, an error that is worth another try.
func failed(ctx context.Context, err error) bool {
	if err == nil || ctx.Err() != nil {
		return false
	}
	slog.Warn("Open Payments will try again", "error", err.Error())
	return true
}

// Handler serves the paths under Prefix. The source is who to charge for a request.
func (s *Server) Handler() func(w http.ResponseWriter, r *http.Request, source string) {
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
	return func(w http.ResponseWriter, r *http.Request, source string) {
		mux.ServeHTTP(w, r.WithContext(context.WithValue(r.Context(), sourceKey{}, source)))
	}
}

type sourceKey struct{}

func sourceOf(ctx context.Context) string { return ctx.Value(sourceKey{}).(string) }

type request struct {
	*http.Request
	ctx      context.Context
	body     []byte
	response http.ResponseWriter
	status   int // Of a successful answer.

	// What the client signed and when, once that is verified. A replay can change neither.
	signed   string
	signedAt time.Time
	signer   string // The public key.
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
	if !s.enter(sourceOf(r.ctx)) {
		return nil, wallet.Refuse(protocol.Busy, "too many requests are under way")
	}
	defer s.leave(sourceOf(r.ctx))
	if err := s.awaitRecall(r.ctx); err != nil {
		return nil, err
	}
	return h(r)
}

func (s *Server) enter(source string) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	fits := s.requests.Fits(source, 1)
	if fits {
		s.requests.Take(source, 1)
	}
	return fits
}

func (s *Server) leave(source string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.requests.Free(source, 1)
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

func (s *Server) url(path ...string) string { return s.api() + Prefix + "/" + strings.Join(path, "/") }

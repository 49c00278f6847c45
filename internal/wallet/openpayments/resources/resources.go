// Package resources is the resource server: incoming payments, which we call bills, quotes and outgoing payments.
//
// The money moves as ordinary payments. Their memo names the bill, and their idempotency key names the outgoing payment.
package resources

import (
	"bytes"
	"context"
	"encoding/json"
	"log/slog"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"example.com/relay/client"
	"example.com/relay/internal/node"
	"example.com/relay/internal/wallet/customer"
	"example.com/relay/internal/wallet/openpayments/auth"
	"example.com/relay/internal/wallet/openpayments/call"
	"example.com/relay/internal/wallet/openpayments/records"
	"example.com/relay/internal/wallet/openpayments/site"
	"example.com/relay/internal/wallet/outcomes"
	"example.com/relay/internal/wallet/state"
	"example.com/relay/protocol"
)

// A Wallet is what this package needs of one. A refusal is a *client.Error;
// after any other error the call may yet take effect.
type Wallet interface {
	Quote(ctx context.Context, o client.Order) (client.Quote, error)
	Pay(ctx context.Context, o client.Order) (client.Payment, error)
	Payment(ctx context.Context, sender, key string, final bool) (client.Payment, error)

	// Answer gives all the answers in one turn, with a refusal or nil for each.
	Answer(ctx context.Context, answers []Answer) ([]*client.Error, error)
	// Present is the cursor up to which the wallet has told of what has ended.
	Present(ctx context.Context) (uint64, error)
	// Furthest is a cursor beyond which it has told of nothing, even out of turn.
	Furthest(ctx context.Context) (uint64, error)
	// Eras is the ledger's lineage.
	Eras(ctx context.Context) (protocol.Lineage, error)
	// Reopened is a cursor beyond all that a restored ledger had put back when it opened. It is unavailable until then.
	Reopened(ctx context.Context) (uint64, error)
	// Arrears says what a restored ledger may yet put back.
	Arrears(ctx context.Context) (customer.Arrears, error)
	// Posted reports whether a bank's core has posted an order.
	Posted(ctx context.Context, sender, key string) (bool, error)
	// LostAlike reports whether a bank's core has kept a lost payment of an account's, with a key's likeness.
	LostAlike(ctx context.Context, account, key string) (bool, error)
	// FollowAround hands over the payments that end after a cursor, some perhaps twice, until ctx ends or take fails.
	// It waits for volumes that are away, unless around is given what it passes over.
	FollowAround(ctx context.Context, after uint64, keep func(*client.Payment) bool, take outcomes.Take, around outcomes.Around) error
}

const retryTime = time.Second

// A Server may be used from any goroutine.
type Server struct {
	Elsewhere Elsewhere // Optional.
	lookups   *semaphore.Weighted

	site   *site.Site
	auth   *auth.Server
	rows   *state.Store
	room   *records.Room
	wallet Wallet
	sealer sealer
	offers *offers
	paging fairLock
	unsent node.Bell // There may be a new outgoing payment.

	counted atomic.Uint64                    // The cursor up to which payments are.
	arrears atomic.Pointer[customer.Arrears] // Nil until they have been surveyed.
}

// New returns a server that seals quotes with a secret. It must Begin before it serves, and Work while it does.
func New(site *site.Site, auth *auth.Server, rows *state.Store, room *records.Room, w Wallet, secret []byte) *Server {
	return &Server{
		site: site, auth: auth, rows: rows, room: room, wallet: w, sealer: sealer{secret}, offers: newOffers(), unsent: node.NewBell(),
		lookups: semaphore.NewWeighted(maxLookups),
	}
}

// Routes lists what it serves.
func (s *Server) Routes() map[string]call.Handler {
	return map[string]call.Handler{
		"POST /op/incoming-payments":               s.createBill,
		"GET /op/incoming-payments":                s.listBills,
		"GET /op/incoming-payments/{id}":           s.recalling(records.Bills, s.retrieving(s.onceCounted(s.getBill))),
		"POST /op/incoming-payments/{id}/complete": s.recalling(records.Bills, s.retrieving(s.onceCounted(s.completeBill))),
		"POST /op/quotes":                          s.createQuote,
		"GET /op/quotes/{id}":                      s.getQuote,
		"POST /op/outgoing-payments":               s.createPayment,
		"GET /op/outgoing-payments":                s.listPayments,
		"GET /op/outgoing-payments/{id}":           s.recalling(records.Payments, s.getPayment),
		"GET /op/outgoing-payments/{id}/receipt":   s.recalling(records.Payments, s.getReceipt),
	}
}

// Work answers offers, counts what bills are paid and sends payments, until ctx ends.
func (s *Server) Work(ctx context.Context) {
	var work sync.WaitGroup
	work.Go(func() { s.answerOffers(ctx) })
	work.Go(func() { Insist(ctx, func() error { return s.follow(ctx) }) })
	work.Go(func() { Insist(ctx, func() error { return s.countBacklog(ctx) }) })
	work.Go(func() { s.send(ctx) })
	work.Go(func() { s.watchArrears(ctx) })
	work.Go(func() { s.keepShelving(ctx) })
	work.Wait()
}

// Insist runs f until it succeeds, and reports whether it did before ctx ended.
func Insist(ctx context.Context, f func() error) bool {
	for err := f(); err != nil && ctx.Err() == nil; err = f() {
		slog.Warn("Open Payments will try again", "error", err.Error())
		node.Sleep(ctx, retryTime)
	}
	return ctx.Err() == nil
}

// checkMetadata returns a client's own JSON object, or nil. It is kept as it came, and is not decoded to be read.
func checkMetadata(m json.RawMessage) (json.RawMessage, error) {
	switch {
	case m == nil || string(m) == "null":
		return nil, nil
	case !bytes.HasPrefix(m, []byte("{")):
		return nil, call.Invalid("metadata must be an object")
	}
	return m, nil
}

type resource[R any] interface {
	*R
	records.Record
	view(*site.Site) call.Object
}

func view(at *site.Site, h *records.Head) call.Object {
	return call.Object{"id": at.URL(string(h.Kind)+"s", h.ID), "walletAddress": at.WalletAddress(h.Account()), "createdAt": h.Created}
}

// creating authorizes and reads a request to make a resource at a wallet address.
func (s *Server) creating(r *call.Request, k records.Kind, body any, walletAddress *string) (p *auth.Pass, account string, err error) {
	r.Status = http.StatusCreated
	if p, err = s.auth.Authorize(r); err != nil {
		return nil, "", err
	}
	if err = call.Decode(r.Data, body); err != nil {
		return nil, "", err
	}
	if account, err = s.site.AccountAt(*walletAddress); err != nil {
		return nil, "", err
	}
	if err = p.Permit(k, "create", account, p.Grant.Client); err != nil {
		return nil, "", err
	}
	return p, account, s.site.Exists(r.Context(), account)
}

// get shows the resource that a request names, if its grant allows.
func get[R any, P resource[R]](s *Server, r *call.Request, k records.Kind, load func(state.View, string) (P, error)) (call.Object, error) {
	p, err := s.auth.Authorize(r)
	if err != nil {
		return nil, err
	}
	return show(s, r, p, k, load)
}

func show[R any, P resource[R]](s *Server, r *call.Request, p *auth.Pass, k records.Kind, load func(state.View, string) (P, error)) (shown call.Object, err error) {
	err = p.Read(r, func(v state.View) error {
		found, err := load(v, r.PathValue("id"))
		if err != nil {
			return err
		}
		h := found.Header()
		if shown = found.view(s.site); h.Client != p.Grant.Client && h.Account() != p.Grant.Account() {
			delete(shown, "metadata") // Anybody can have read-all, and every payer has the URL.
		}
		return p.Permit(k, "read", h.Account(), h.Client)
	})
	return shown, err
}

// Package api is a connector's HTTP API: prices, its own money, the wallets that it serves, trades and profit. openapi.yaml describes it.
package api

import (
	"cmp"
	"context"
	_ "embed"
	"errors"
	"fmt"
	"net/http"
	"sync"
	"time"

	"example.com/relay/client"
	"example.com/relay/internal/admin/jsonapi"
	"example.com/relay/internal/connector"
	"example.com/relay/internal/connector/prices"
	"example.com/relay/internal/connector/treasury"
	"example.com/relay/internal/node"
	"example.com/relay/protocol"
)

const (
	maxKey = 128
	// patience is how long a ledger may take to answer.
	patience = 15 * time.Second
)

// A Turn runs a function in the turn of a connector's core, which may be a waiting node's. If it fails, the function may still run.
type Turn func(context.Context, func(protocol.Instant, node.Core) error) error

// ErrInactive refuses what only an active node can do.
var ErrInactive = errors.New("this is not a connector's active node")

// A Node is what the desk needs of the one that serves it.
type Node struct {
	Turn     Turn
	Treasury *treasury.Keeper
	Reload   func() error
}

// OpenAPI is the desk's document.
//
//go:embed openapi.yaml
var OpenAPI []byte

type server struct {
	Node
	listing   sync.Mutex // Held to change the list of wallets.
	transfers sync.Map   // The client.Transfers, with only a key and a ledger, that the ledgers have yet to answer.
}

// Handler serves the API under /v1. Its caller checks who is asking.
func Handler(n Node) http.Handler {
	s, mux := &server{Node: n}, http.NewServeMux()
	mux.HandleFunc("/", func(w http.ResponseWriter, r *http.Request) {
		jsonapi.Refuse(w, refusal(protocol.NotFound, "the desk has no %s %s: see /v1/openapi.yaml", r.Method, r.URL.Path))
	})
	for pattern, serve := range s.routes() {
		mux.HandleFunc(pattern, func(w http.ResponseWriter, r *http.Request) {
			if err := serve(w, r); err != nil {
				jsonapi.Refuse(w, err)
			}
		})
	}
	return mux
}

func (s *server) routes() map[string]func(http.ResponseWriter, *http.Request) error {
	return map[string]func(http.ResponseWriter, *http.Request) error{
		"GET /v1/prices": s.prices, "PUT /v1/prices": s.feed, "POST /v1/transfers": s.transfer,
		"GET /v1/trades.csv": s.trades, "GET /v1/profit": s.profit, "GET /v1/profit.csv": s.profitCSV,
		"GET /v1/treasury": s.positions, "GET /v1/treasury/{ledger}/payments": s.payments, "POST /v1/quotes": s.quote, "POST /v1/payments": s.pay,
		"GET /v1/wallets": s.wallets, "PUT /v1/wallets": s.setWallets,
	}
}

func refusal(code protocol.Refusal, format string, args ...any) error {
	return &client.Error{Code: string(code), Message: fmt.Sprintf(format, args...)}
}

// await starts something in the core's turn, and waits for its result.
func await[T, C any](ctx context.Context, s *server, start func(now protocol.Instant, c C, done func(T))) (none T, _ error) {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	results := make(chan T, 1)
	err := s.Turn(ctx, func(now protocol.Instant, core node.Core) error {
		c, able := core.(C)
		if !able {
			return ErrInactive
		}
		start(now, c, func(r T) { results <- r })
		return nil
	})
	if err != nil {
		return none, err
	}
	select {
	case result := <-results:
		return result, nil
	case <-ctx.Done():
		return none, errors.New("the ledger has not answered")
	}
}

func (s *server) prices(w http.ResponseWriter, r *http.Request) error {
	prices, err := await(r.Context(), s, func(_ protocol.Instant, c connector.Priced, done func([]client.Price)) { done(c.Prices()) })
	if err != nil {
		return err
	}
	return jsonapi.Answer(w, prices)
}

func (s *server) feed(w http.ResponseWriter, r *http.Request) error {
	feed, err := readFeed(w, r)
	if err != nil {
		return err
	}
	wrong, err := await(r.Context(), s, func(now protocol.Instant, c connector.Priced, done func(error)) { done(c.Feed(now, &feed)) })
	switch {
	case err != nil:
		return err
	case errors.Is(wrong, prices.ErrBequeathed):
		return wrong
	case wrong != nil:
		return refusal("bad_price", "%v", wrong)
	}
	return s.prices(w, r)
}

var transferAdvice = map[protocol.Refusal]string{
	protocol.Malformed:         "that is the connector's own account, from which the money would come: a transfer stays within one ledger",
	protocol.UnknownLedger:     "the connector has no pair on that ledger",
	protocol.UnknownAccount:    "that ledger has no such account",
	protocol.InsufficientFunds: "the account has less than that beside what its payments need",
	protocol.AccountFrozen:     "the ledger's operator has frozen the connector's account",
	protocol.KeyReused:         "that key has made another transfer: use a new one",
	protocol.Unavailable:       "the connector has yet to catch up with that ledger: try again",
	protocol.DiskFull:          "that ledger is short of disk space: try again",
	protocol.TooOld: "the ledger cannot say whether that key has moved money, since it is beyond the horizon or its volume is away: " +
		"look for it in your trades before you use a new one",
}

func (s *server) transfer(w http.ResponseWriter, r *http.Request) error {
	var t client.Transfer
	if err := jsonapi.Decode(w, r, &t); err != nil {
		return err
	}
	if err := s.move(r.Context(), t); err != nil {
		return err
	}
	return jsonapi.Answer(w, t)
}

func (s *server) move(ctx context.Context, t client.Transfer) error {
	to, err := protocol.ParseAddress(t.To)
	switch {
	case len(t.Reference) > protocol.MaxMemo:
		return refusal(protocol.Malformed, "the reference must be at most %d bytes", protocol.MaxMemo)
	case t.Key == "" || len(t.Key) > maxKey:
		return refusal(protocol.Malformed, "give the transfer a key of up to %d bytes, so that it is safe to repeat", maxKey)
	case err != nil:
		return refusal(protocol.Malformed, "%q is not an address: write it as ledger:account", t.To)
	case !protocol.Amount(t.Amount).Valid():
		return refusal(protocol.BadAmount, "the amount must be from 1 to %d, in the ledger's smallest unit", protocol.MaxAmount)
	}
	// A repeat that overtook the first would find neither its record nor its money, and be refused though the money moves.
	name := client.Transfer{Key: t.Key, To: to.Ledger}
	outcome, err := await(ctx, s, func(now protocol.Instant, c *connector.Connector, done func(protocol.Refusal)) {
		if earlier, _ := s.transfers.Swap(name, c); earlier == c {
			done(protocol.Busy)
			return
		}
		c.Transfer(now, t.Key, to, protocol.Amount(t.Amount), t.Reference, func(outcome protocol.Refusal) {
			s.transfers.Delete(name)
			done(outcome)
		})
	})
	switch {
	case err != nil:
		return refusal(protocol.Unavailable, "%v, and the money may yet move: repeat the transfer with the same key", err)
	case outcome == protocol.Busy:
		return refusal(protocol.Unavailable, "a transfer with that key is under way: repeat it in a moment")
	case outcome == protocol.OK:
		return nil
	}
	advice := cmp.Or(transferAdvice[outcome], to.Ledger+" has refused it")
	if client.Passing(refusal(outcome, "")) { // Our callers repeat only this one.
		outcome = protocol.Unavailable
	}
	return refusal(outcome, "%s", advice)
}

// Package api is a connector's HTTP API: prices, transfers, trades and profit. docs/guides/desk.md describes it.
package api

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"sync"
	"time"

	"golang.org/x/text/encoding/unicode"

	"example.com/relay/client"
	"example.com/relay/internal/connector"
	"example.com/relay/internal/connector/prices"
	"example.com/relay/internal/node"
	"example.com/relay/internal/text/jsontext"
	"example.com/relay/protocol"
)

const (
	maxBody = 64 << 10
	maxKey  = 128
	// patience is how long a ledger may take to answer.
	patience = 15 * time.Second
)

// A Turn runs a function in the turn of a connector's core, which may be a waiting node's. If it fails, the function may still run.
type Turn func(context.Context, func(protocol.Instant, node.Core) error) error

// ErrInactive refuses what only an active node can do.
var ErrInactive = errors.New("this is not a connector's active node")

type server struct {
	turn      Turn
	transfers sync.Map // The client.Transfers, with only a key and a ledger, that the ledgers have yet to answer.
}

// Handler serves the API under /v1. Its caller checks who is asking.
func Handler(turn Turn) http.Handler {
	s, mux := &server{turn: turn}, http.NewServeMux()
	for pattern, serve := range map[string]func(http.ResponseWriter, *http.Request) error{
		"GET /v1/prices": s.prices, "PUT /v1/prices": s.feed, "POST /v1/transfers": s.transfer,
		"GET /v1/trades.csv": s.trades, "GET /v1/profit": s.profit, "GET /v1/profit.csv": s.profitCSV,
		"/": func(_ http.ResponseWriter, r *http.Request) error {
			return refusal(protocol.NotFound, "the desk has no %s %s", r.Method, r.URL.Path)
		},
	} {
		mux.HandleFunc(pattern, func(w http.ResponseWriter, r *http.Request) {
			if err := serve(w, r); err != nil {
				Refuse(w, err)
			}
		})
	}
	return mux
}

func refusal(code protocol.Refusal, format string, args ...any) error {
	return &client.Error{Code: string(code), Message: fmt.Sprintf(format, args...)}
}

var statuses = map[protocol.Refusal]int{
	protocol.Malformed: http.StatusBadRequest, protocol.NotAuthorized: http.StatusUnauthorized, protocol.NotFound: http.StatusNotFound,
	protocol.Unavailable: http.StatusServiceUnavailable, protocol.KeyReused: http.StatusConflict,
}

// Refuse answers with an error. One that is no *client.Error counts as a passing one.
func Refuse(w http.ResponseWriter, err error) {
	refused, ok := errors.AsType[*client.Error](err)
	if !ok {
		refused = &client.Error{Code: string(protocol.Unavailable), Message: err.Error()}
	}
	status, listed := statuses[protocol.Refusal(refused.Code)]
	if !listed {
		status = http.StatusUnprocessableEntity
	}
	_ = answer(w, status, refused)
}

func answer(w http.ResponseWriter, status int, body any) error {
	w.Header().Set("Content-Type", "application/json")
	w.WriteHeader(status)
	_ = json.NewEncoder(w).Encode(body) // It fails only if the caller has gone.
	return nil
}

func decode(w http.ResponseWriter, r *http.Request, into any) error {
	var sent bytes.Buffer
	d := json.NewDecoder(unicode.UTF8BOM.NewDecoder().Reader(io.TeeReader(http.MaxBytesReader(w, r.Body, maxBody), &sent)))
	d.DisallowUnknownFields()
	err := d.Decode(into)
	if wrong, ok := errors.AsType[*json.UnmarshalTypeError](err); ok {
		return refusal(protocol.Malformed, "%q cannot be a %s: amounts and both parts of a rate are whole numbers", wrong.Field, wrong.Value)
	}
	if err != nil {
		return refusal(protocol.Malformed, "the body must be one JSON object of up to %d KB: %v", maxBody>>10, err)
	}
	if d.More() {
		return refusal(protocol.Malformed, "the body must be one JSON object, and has more after that")
	}
	if !jsontext.Intact(sent.Bytes()) {
		return refusal(protocol.Malformed, "the body must be UTF-8, with no half of a surrogate pair")
	}
	return nil
}

// await starts something in the core's turn, and waits for its result.
func await[T, C any](ctx context.Context, s *server, start func(now protocol.Instant, c C, done func(T))) (none T, _ error) {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	results := make(chan T, 1)
	err := s.turn(ctx, func(now protocol.Instant, core node.Core) error {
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
	return answer(w, http.StatusOK, prices)
}

func (s *server) feed(w http.ResponseWriter, r *http.Request) error {
	var feed client.Feed
	if err := decode(w, r, &feed); err != nil {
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
	protocol.KeyReused:         "that key has made another transfer: use a new one",
	protocol.Unavailable:       "the connector has yet to catch up with that ledger: try again",
}

func (s *server) transfer(w http.ResponseWriter, r *http.Request) error {
	var t client.Transfer
	if err := decode(w, r, &t); err != nil {
		return err
	}
	to, err := protocol.ParseAddress(t.To)
	switch {
	case t.Key == "" || len(t.Key) > maxKey:
		return refusal(protocol.Malformed, "give the transfer a key of up to %d bytes, so that it is safe to repeat", maxKey)
	case err != nil:
		return refusal(protocol.Malformed, "%q is not an address: write it as ledger:account", t.To)
	case !protocol.Amount(t.Amount).Valid():
		return refusal(protocol.BadAmount, "the amount must be from 1 to %d, in the ledger's smallest unit", protocol.MaxAmount)
	}
	// A repeat that overtook the first would find neither its record nor its money, and be refused though the money moves.
	name := client.Transfer{Key: t.Key, To: to.Ledger}
	outcome, err := await(r.Context(), s, func(now protocol.Instant, c *connector.Connector, done func(protocol.Refusal)) {
		if earlier, _ := s.transfers.Swap(name, c); earlier == c {
			done(protocol.Busy)
			return
		}
		c.Transfer(now, t.Key, to, protocol.Amount(t.Amount), func(outcome protocol.Refusal) {
			s.transfers.Delete(name)
			done(outcome)
		})
	})
	switch {
	case err != nil:
		return refusal(protocol.Unavailable, "%v, and the money may yet move: repeat the transfer with the same key", err)
	case outcome == protocol.Busy:
		return refusal(protocol.Unavailable, "a transfer with that key is under way: repeat it in a moment")
	case outcome != protocol.OK:
		return refusal(outcome, "%s", cmp.Or(transferAdvice[outcome], to.Ledger+" has refused it"))
	}
	return answer(w, http.StatusOK, t)
}

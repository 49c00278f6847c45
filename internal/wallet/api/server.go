// Package api runs a wallet: its core, and the HTTP/JSON API that openapi.yaml describes.
package api

import (
	"context"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"net/http"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/relay/client"
	"example.com/relay/internal/config"
	"example.com/relay/internal/node"
	"example.com/relay/internal/protocol"
	"example.com/relay/internal/wallet"
	"example.com/relay/internal/wallet/openpayments"
)

const (
	maxBody = 1 << 20
	// maxCalls bounds one customer's calls and streams at once. All customers share
	// our streams, and the reads that our ledger allows us.
	maxCalls = 64
)

type server struct {
	shell   *node.Shell
	token   []byte // The provider's.
	feed    feed
	calls   calls
	choices *choices

	openPayments *openpayments.Server // Nil unless it is configured.
}

// Run is a wallet's whole life.
func Run(ctx context.Context, c *config.Node, world node.World) error {
	core, err := wallet.New(c, world.Now())
	if err != nil {
		return err
	}
	token, err := config.ReadToken(c.Resolve(c.Wallet.TokenFile))
	if err != nil {
		return fmt.Errorf("reading the provider's token: %w", err)
	}
	s := &server{shell: node.NewShell(c, world), token: []byte(token)}
	s.shell.Notify = s.feed.publish
	if s.choices, err = readChoices(world.Disk, c.Resolve(c.Data), core); err != nil {
		return err
	}
	listener, err := listen(c)
	if err != nil {
		return err
	}
	defer listener.Close()
	group, ctx := errgroup.WithContext(ctx)
	if err := s.startOptions(ctx, group, c, world, core); err != nil {
		return err
	}
	web := &http.Server{
		Handler: s.routes(), ReadHeaderTimeout: 10 * time.Second, IdleTimeout: 2 * time.Minute, MaxHeaderBytes: 16 << 10,
		BaseContext: func(net.Listener) context.Context { return ctx },
	}
	group.Go(func() error {
		defer web.Close()
		return s.shell.Run(ctx, core)
	})
	group.Go(func() error {
		if err := web.Serve(listener); !errors.Is(err, http.ErrServerClosed) {
			return err
		}
		return nil
	})
	return group.Wait()
}

// A request is an authenticated call.
type request struct {
	*http.Request
	response http.ResponseWriter
	customer string // The one address that the caller may act for. Empty for the provider.
}

// A handler returns what to answer, or nil if it has answered by itself.
type handler func(*request) (any, *client.Error)

func (s *server) serve(h handler) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		call := &request{Request: r, response: w}
		var result any
		refusal := s.authenticate(call)
		if account := r.PathValue("account"); refusal == nil && account != "" {
			refusal = call.mayUse(account)
		}
		if refusal == nil && call.customer != "" {
			defer s.calls.add(call.customer, -1)
			if s.calls.add(call.customer, 1) > maxCalls {
				refusal = wallet.Refuse(protocol.Busy, "this token has %d calls open already", maxCalls)
			}
		}
		if refusal == nil {
			if result, refusal = h(call); result == nil && refusal == nil {
				return
			}
		}
		w.Header().Set("Content-Type", "application/json")
		if refusal != nil {
			w.WriteHeader(status(refusal))
			result = refusal
		}
		_ = json.NewEncoder(w).Encode(result) // It fails only if the caller has gone.
	}
}

// calls counts those that each customer has open.
type calls struct {
	sync.Mutex
	open map[string]int
}

func (c *calls) add(customer string, n int) int {
	c.Lock()
	defer c.Unlock()
	if c.open == nil {
		c.open = map[string]int{}
	}
	c.open[customer] += n
	if c.open[customer] == 0 {
		delete(c.open, customer)
	}
	return c.open[customer]
}

const unauthenticated protocol.Refusal = "unauthenticated"

func status(e *client.Error) int {
	switch protocol.Refusal(e.Code) {
	case protocol.Malformed, protocol.BadAmount:
		return http.StatusBadRequest
	case unauthenticated:
		return http.StatusUnauthorized
	case protocol.NotAuthorized:
		return http.StatusForbidden
	case protocol.NotFound, protocol.UnknownAccount:
		return http.StatusNotFound
	case protocol.KeyReused:
		return http.StatusConflict
	case protocol.Busy:
		return http.StatusTooManyRequests
	case protocol.Unavailable:
		return http.StatusServiceUnavailable
	}
	return http.StatusUnprocessableEntity
}

// customerToken is derived from the provider's, so there is no table of tokens
// to lose, and changing the provider's revokes them all.
func (s *server) customerToken(address string) string {
	mac := hmac.New(sha256.New, s.token)
	mac.Write([]byte("relay/1 customer token " + address))
	return address + "." + base64.RawURLEncoding.EncodeToString(mac.Sum(nil))
}

func (s *server) authenticate(r *request) *client.Error {
	token, _ := strings.CutPrefix(r.Header.Get("Authorization"), "Bearer ")
	if hmac.Equal([]byte(token), s.token) {
		return nil
	}
	if r.customer, _, _ = strings.Cut(token, "."); r.customer != "" && hmac.Equal([]byte(token), []byte(s.customerToken(r.customer))) {
		return nil
	}
	return wallet.Refuse(unauthenticated, "send the header Authorization: Bearer TOKEN, with a token of this wallet")
}

func (r *request) mayUse(address string) *client.Error {
	if r.customer != "" && r.customer != address {
		return wallet.Refuse(protocol.NotAuthorized, "this token acts only for %s", r.customer)
	}
	return nil
}

func (r *request) decode(into any) *client.Error {
	decoder := json.NewDecoder(http.MaxBytesReader(r.response, r.Body, maxBody))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(into); err != nil {
		return wallet.Refuse(protocol.Malformed, "the body is not the JSON that this call takes: %v", err)
	}
	if decoder.More() {
		return wallet.Refuse(protocol.Malformed, "the body goes on after its JSON value")
	}
	return nil
}

// ask runs f in the core's turn, once the wallet is serving, and waits for its answer.
func ask[T any](s *server, r *request, f func(*wallet.Wallet, wallet.Answer[T])) (T, *client.Error) {
	return askAnyway(s, r, whenServing(f))
}

func whenServing[T any](f func(*wallet.Wallet, wallet.Answer[T])) func(*wallet.Wallet, wallet.Answer[T]) {
	return func(w *wallet.Wallet, done wallet.Answer[T]) {
		if w.Serving() {
			f(w, done)
		} else {
			done(*new(T), wallet.Refuse(protocol.Unavailable, "the wallet is still catching up with its ledger"))
		}
	}
}

func askAnyway[T any](s *server, r *request, f func(*wallet.Wallet, wallet.Answer[T])) (T, *client.Error) {
	result, refusal, err := await(r.Context(), s, f)
	if err != nil {
		// The request may yet take effect, so it must not be given a refusal.
		panic(http.ErrAbortHandler)
	}
	return result, refusal
}

func await[T any](ctx context.Context, s *server, f func(*wallet.Wallet, wallet.Answer[T])) (T, *client.Error, error) {
	type answer struct {
		result  T
		refusal *client.Error
	}
	answered := make(chan answer, 1)
	_ = s.shell.Post(ctx, wallet.Call(func(w *wallet.Wallet) {
		f(w, func(result T, refusal *client.Error) { answered <- answer{result, refusal} })
	}))
	select {
	case a := <-answered:
		return a.result, a.refusal, nil
	case <-ctx.Done():
		return *new(T), nil, ctx.Err()
	}
}

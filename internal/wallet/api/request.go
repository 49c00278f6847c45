package api

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"os"
	"strconv"
	"strings"
	"sync"
	"time"

	"example.com/relay/client"
	"example.com/relay/internal/protocol"
	"example.com/relay/internal/wallet"
)

const (
	maxBody = 1 << 20
	// maxValues leaves room for every field of a full batch.
	maxValues = 16 * client.MaxBatch
	// maxCalls bounds one customer's calls and streams at once. All customers share
	// our streams, and the reads that our ledger allows us.
	maxCalls = 64

	unauthenticated protocol.Refusal = "unauthenticated"
)

// A request is an authenticated call.
type request struct {
	*http.Request
	response http.ResponseWriter
	customer string // The one address that the caller may act for. Empty for the provider.
}

// A handler returns what to answer, or nil if it has answered by itself.
type handler func(*request) (any, error)

func (s *server) serve(h handler) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		result, err := s.admit(&request{Request: r, response: w}, h)
		switch refusal, refused := errors.AsType[*client.Error](err); {
		case refused:
			answer(w, status(refusal), refusal)
		case err != nil:
			// The call may yet take effect, and any answer would say that it has not.
			if r.Context().Err() == nil {
				slog.Warn("a call was cut short", "route", r.Pattern, "cause", err)
			}
			panic(http.ErrAbortHandler)
		case result != nil:
			answer(w, http.StatusOK, result)
		}
	}
}

// admit runs a handler, if the caller's token allows it.
func (s *server) admit(r *request, h handler) (any, error) {
	var genuine bool
	if r.customer, genuine = s.tokens.holder(strings.TrimPrefix(r.Header.Get("Authorization"), "Bearer ")); !genuine {
		return nil, wallet.Refuse(unauthenticated, "send the header Authorization: Bearer TOKEN, with a token of this wallet")
	}
	if account := r.PathValue("account"); account != "" {
		if refusal := r.mayUse(account); refusal != nil {
			return nil, refusal
		}
	}
	if r.customer != "" {
		defer s.calls.add(r.customer, -1)
		if s.calls.add(r.customer, 1) > maxCalls {
			return nil, wallet.Refuse(protocol.Busy, "this token has %d calls open already", maxCalls)
		}
	}
	return h(r)
}

func answer(w http.ResponseWriter, status int, v any) {
	w.Header().Set("Content-Type", "application/json")
	w.WriteHeader(status)
	_ = json.NewEncoder(w).Encode(v) // It fails only if the caller has gone.
}

func status(refusal *client.Error) int {
	switch protocol.Refusal(refusal.Code) {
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

func (r *request) mayUse(address string) *client.Error {
	if r.customer != "" && r.customer != address {
		return wallet.Refuse(protocol.NotAuthorized, "this token acts only for %s", r.customer)
	}
	return nil
}

func (r *request) decode(into any) error {
	decoder := json.NewDecoder(&fewValues{from: http.MaxBytesReader(r.response, r.Body, maxBody)})
	decoder.DisallowUnknownFields()
	switch err := decoder.Decode(into); {
	case errors.Is(err, os.ErrDeadlineExceeded): // It may be we who were slow.
		return err
	case err != nil:
		return wallet.Refuse(protocol.Malformed, "the body is not the JSON that this call takes: %v", err)
	case decoder.More():
		return wallet.Refuse(protocol.Malformed, "the body goes on after its JSON value")
	}
	return nil
}

// fewValues refuses JSON that has too many values, before any is decoded. A bound
// on bytes is not enough: three bytes make an order, and cost us hundreds.
type fewValues struct {
	from            io.Reader
	commas          int
	quoted, escaped bool
}

func (f *fewValues) Read(p []byte) (int, error) {
	n, err := f.from.Read(p)
	for _, b := range p[:n] {
		switch {
		case f.escaped:
			f.escaped = false
		case b == '\\':
			f.escaped = true
		case b == '"':
			f.quoted = !f.quoted
		case b == ',' && !f.quoted:
			f.commas++
		}
	}
	if f.commas > maxValues {
		return 0, fmt.Errorf("it has more than %d values", maxValues)
	}
	return n, err
}

func (r *request) order() (o client.Order, err error) {
	if err := r.decode(&o); err != nil {
		return o, err
	}
	if refusal := r.mayUse(o.Sender); refusal != nil {
		return o, refusal
	}
	return o, nil
}

// parseCursor reads a parameter, which is the present if absent.
func parseCursor(name, text string) (uint64, error) {
	if text == "" {
		return protocol.Present, nil
	}
	cursor, err := strconv.ParseUint(text, 10, 64)
	if err != nil {
		return 0, wallet.Refuse(protocol.Malformed, "%s must be a cursor from an earlier answer", name)
	}
	return cursor, nil
}

// parseTime reads a parameter, which is zero if absent.
func parseTime(name, text string) (time.Time, error) {
	for _, layout := range []string{time.DateOnly, time.RFC3339} {
		if t, err := time.Parse(layout, text); err == nil || text == "" {
			return t, nil
		}
	}
	return time.Time{}, wallet.Refuse(protocol.Malformed, "%s must be a day in UTC such as 2027-01-31, or an RFC 3339 time", name)
}

func (r *request) query(name string) string { return r.URL.Query().Get(name) }

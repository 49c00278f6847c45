package api

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"io"
	"log/slog"
	"net/http"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"example.com/relay/client"
	"example.com/relay/internal/wallet"
	"example.com/relay/internal/wallet/state"
	"example.com/relay/protocol"
)

const (
	maxBody = 1 << 20
	// usualBody is as much room as is made on a caller's mere word.
	usualBody = 64 << 10
	// maxValues leaves room for every field of a full batch.
	maxValues = 16 * client.MaxBatch

	unauthenticated protocol.Refusal = "unauthenticated"
	noSuchCall      protocol.Refusal = "no_such_call" // It is not not_found, which would be an answer about a payment.
)

// A request is an authenticated call.
type request struct {
	*http.Request
	response http.ResponseWriter
	usage    *usage
	customer string             // The one address that the caller may act for. Empty for the provider.
	token    *client.NamedToken // Nil unless it has a named one.
	inForce  func() bool        // Checks a customer's token again.
	rows     *state.Store
}

// A handler returns what to answer, or nil if it has answered by itself.
type handler func(*request) (any, error)

func (s *server) serve(h handler) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		call := &request{Request: r, response: w, usage: s.usage, rows: s.core.rows}
		result, err := s.admit(call, h)
		switch refusal, refused := errors.AsType[*client.Error](err); {
		case err != nil && call.fromEventSource() && (!refused || refusal.Code == string(protocol.Busy) || refusal.Code == string(protocol.Unavailable)):
			call.sendBack()
		case refused:
			if refusal.RetryAfterMS > 0 {
				w.Header().Set("Retry-After", strconv.FormatInt((refusal.RetryAfterMS+999)/1000, 10))
			}
			answer(w, refusal.Status(), refusal)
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
	if genuine, err := s.identify(r); !genuine || err != nil {
		s.usage.trySpend(r.Context(), sourceOf(r.RemoteAddr), strangerCost)
		if err == nil { // Our partner may have issued it.
			err = s.confirmIfPartnered(r.Context())
		}
		if err != nil {
			return nil, err
		}
		return nil, wallet.Refuse(unauthenticated, "send the header Authorization: Bearer TOKEN, with a token of this wallet that has not expired or been revoked")
	}
	s.conns.claim(r.Request, r.customer)
	if r.customer != "" {
		defer s.usage.countCall(r.payer(), -1)
		if s.usage.countCall(r.payer(), 1) > maxCalls {
			s.usage.trySpend(r.Context(), r.payer(), callCost)
			return nil, wallet.Refuse(protocol.Busy, "this token has %d calls open already", maxCalls)
		}
	}
	if r.Pattern != eventsRoute { // A stream pays by itself, so that it has a heartbeat meanwhile.
		if err := r.spend(callCost); err != nil {
			return nil, err
		}
	}
	if account := r.PathValue("account"); account != "" {
		if refusal := r.mayUse(account); refusal != nil {
			return nil, refusal
		}
	}
	if err := cmp.Or(r.checkQuery(), r.takeNames()); err != nil {
		return nil, err
	}
	if !r.seesToItself() {
		if err := s.inCharge(r.Context()); err != nil {
			return nil, err
		}
	}
	result, err := h(r)
	return result, s.doubtAbsence(r, err)
}

// bearer returns the token in an Authorization header. The name of a scheme may be in any case.
func bearer(header string) string {
	if scheme, token, _ := strings.Cut(header, " "); strings.EqualFold(scheme, "Bearer") {
		return strings.TrimLeft(token, " ")
	}
	return header
}

// forStrangers charges each call of a handler that needs no token to its source.
func (s *server) forStrangers(h func(w http.ResponseWriter, r *http.Request, source string)) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		_ = http.NewResponseController(w).SetWriteDeadline(time.Now().Add(writeTimeout)) // Unread answers take the kernel's memory.
		source := sourceOf(r.RemoteAddr)
		switch paid := s.usage.trySpend(r.Context(), source, strangerCost); {
		case r.Context().Err() != nil: // We are stopping, which is no refusal.
			panic(http.ErrAbortHandler)
		case paid:
			h(w, r, source)
		default:
			refuseStranger(w, wallet.Refuse(protocol.Busy, "too many calls have come from this address"))
		}
	}
}

// refuseStranger wraps a refusal as Open Payments does, and lets web pages read it.
func refuseStranger(w http.ResponseWriter, why *client.Error) {
	w.Header().Set("Access-Control-Allow-Origin", "*")
	answer(w, why.Status(), map[string]any{"error": map[string]any{"code": why.Code, "description": why.Message}})
}

func answer(w http.ResponseWriter, status int, v any) {
	w.Header()["Content-Type"] = jsonType
	w.WriteHeader(status)
	// Writing fails only if the caller has gone.
	switch v := v.(type) {
	case client.Payment:
		text := borrowText()
		defer returnText(text)
		_, _ = w.Write(append(appendPayment(text.AvailableBuffer(), &v), '\n'))
	case client.BatchResult:
		text := borrowText()
		defer returnText(text)
		_, _ = w.Write(append(appendResult(text.AvailableBuffer(), &v), '\n'))
	case json.RawMessage: // The encoder would parse it all again.
		_, _ = w.Write(append(slices.Clip(v), '\n'))
	case struct{}:
		_, _ = io.WriteString(w, "{}\n")
	default:
		_ = json.NewEncoder(w).Encode(v)
	}
}

var jsonType = []string{"application/json"}

// texts are for bodies and answers. One that has just been used is still in the cache.
var texts = sync.Pool{New: func() any { return bytes.NewBuffer(make([]byte, 0, 8<<10)) }}

func borrowText() *bytes.Buffer { return texts.Get().(*bytes.Buffer) }

func returnText(text *bytes.Buffer) {
	text.Reset()
	texts.Put(text)
}

// spend makes the caller wait until it has paid for some work.
func (r *request) spend(units int) error { return r.usage.spend(r.Context(), r.payer(), units) }

// payer names the rate limit that a call is counted in. Others can send a customer so many
// offers that it is in debt for reading or declining them. Accepting must not wait for either, or find no place.
func (r *request) payer() string {
	if r.customer != "" && strings.HasPrefix(r.Pattern, "POST /v1/offers/") {
		return r.customer + " " + r.Pattern
	}
	return r.customer
}

func (r *request) mayUse(address string) *client.Error {
	if r.customer != "" && r.customer != address {
		return wallet.Refuse(protocol.NotAuthorized, "this token acts only for %s", r.customer)
	}
	return nil
}

func (r *request) decode(into any) error {
	return r.decodeUnless(into, func([]byte) error { return nil })
}

// decodeUnless gives refuse a look at the body before the cost of decoding it. That must not keep it.
func (r *request) decodeUnless(into any, refuse func(body []byte) error) error {
	body := borrowText()
	defer returnText(body)
	body.Grow(int(min(max(r.ContentLength, 0), usualBody)) + bytes.MinRead)
	_, err := body.ReadFrom(http.MaxBytesReader(r.response, r.Body, maxBody))
	if errors.Is(err, os.ErrDeadlineExceeded) { // It may be we who were slow.
		return err
	}
	if err := r.spend(body.Len() / bytesPerUnit); err != nil {
		return err
	}
	if refusal := r.ended(); refusal != nil { // Its body may have taken a minute.
		return refusal
	}
	if err := refuse(body.Bytes()); err != nil {
		return err
	}
	if tooManyValues(body.Bytes()) {
		return wallet.Refuse(protocol.Malformed, "the body cannot be read: it has more than %d values", maxValues)
	}
	if tooLong, ok := errors.AsType[*http.MaxBytesError](err); ok {
		return wallet.Refuse(protocol.Malformed, "the body is longer than %d bytes", tooLong.Limit)
	} else if err != nil {
		return wallet.Refuse(protocol.Malformed, "the body cannot be read: %v", err)
	}
	return decodeBody(body.Bytes(), into)
}

// order reads an order, and charges for what is to be done with it.
func (r *request) order(cost int) (o client.Order, err error) {
	var body []byte
	keep := func(read []byte) error {
		if bytes.Contains(read, []byte("returns")) || bytes.IndexByte(read, '\\') >= 0 {
			body = bytes.Clone(read)
		}
		return nil
	}
	if err := r.decodeUnless(&o, keep); err != nil {
		return o, err
	}
	if o.Returns != "" && noAmount(&o) && namesAmount(body) {
		return o, wallet.Refuse(protocol.BadAmount, "a return's send or amount must be from 1 to %d: leave it out to send all of the payment back", protocol.MaxAmount)
	}
	if refusal := r.mayUse(o.Sender); refusal != nil {
		return o, refusal
	}
	return o, r.spend(cost)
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
// period reads the one in a query. Either end may be zero.
func (r *request) period() (from, until time.Time, _ error) {
	from, badFrom := parseTime("from", r.query("from"))
	until, badUntil := parseTime("until", r.query("until"))
	if !until.IsZero() && until.Before(from) {
		return from, until, wallet.Refuse(protocol.Malformed, "the period ends before it begins")
	}
	return from, until, cmp.Or(badFrom, badUntil)
}

func parseTime(name, text string) (time.Time, error) {
	for _, layout := range []string{time.DateOnly, time.RFC3339} {
		if t, err := time.Parse(layout, text); err == nil || text == "" {
			return t, nil
		}
	}
	return time.Time{}, wallet.Refuse(protocol.Malformed, "%s must be a day in UTC such as 2027-01-31, or an RFC 3339 time", name)
}

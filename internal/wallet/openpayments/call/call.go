// Package call is one HTTP request to Open Payments: how it is let in, read and answered.
package call

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"io"
	"net/http"
	"sync"
	"time"
	"unicode/utf8"

	"example.com/relay/internal/config"
	"example.com/relay/internal/flow"
	"example.com/relay/internal/wallet/customer"
	"example.com/relay/protocol"
)

const (
	// MaxBody bounds a request's body, and so whatever a client has us keep.
	MaxBody = 8 << 10
	// maxGrantRequest leaves room for a client's logo, which is not kept.
	maxGrantRequest = 8 * MaxBody
	// Time is how long a request may take. The official client gives up after 5 s.
	Time = 4 * time.Second

	maxRequests = 256
	// An answer stays in memory until its caller has read it, and a page can have a megabyte. Only reads have
	// answers longer than shortAnswer, so no other is refused after it has taken effect.
	maxUnread   = 64 << 20
	shortAnswer = 4 * MaxBody
)

// An Object is a JSON object.
type Object = map[string]any

// A Request is one that has been let in. Its context ends after Time.
type Request struct {
	*http.Request
	Data     []byte // The body.
	Source   string // Who is charged for it.
	Response http.ResponseWriter
	Status   int // Of a successful answer.
}

// A Handler returns what to answer, or nil if it has answered by itself.
type Handler func(*Request) (any, error)

// A Host is what stands behind a gate.
type Host interface {
	// Await returns once requests can be served.
	Await(context.Context) error
	// Check returns once what has been read so far is known to have been the latest.
	Check(context.Context) error
	// AuthServer is the URL at which tokens are had.
	AuthServer() string
}

// A Gate bounds what strangers can have the wallet do and hold at once.
type Gate struct {
	host             Host
	mu               sync.Mutex
	requests, unread flow.Room // By source. The latter is in bytes.
}

// NewGate returns a gate that has let nothing in.
func NewGate(host Host) *Gate {
	return &Gate{host: host, requests: flow.Room{Size: maxRequests}, unread: flow.Room{Size: maxUnread}}
}

// Serve answers a request.
func (g *Gate) Serve(w http.ResponseWriter, r *http.Request, source string, h Handler) {
	ctx, cancel := context.WithTimeout(r.Context(), Time)
	defer cancel()
	w.Header().Set("Content-Type", "application/json")
	w.Header().Set("X-Content-Type-Options", "nosniff")
	w.Header().Set("Cache-Control", "no-store")
	call := &Request{Request: r.WithContext(ctx), Source: source, Response: w, Status: http.StatusOK}
	answer, err := g.admit(call, h)
	if len(answer) > shortAnswer {
		if g.take(&g.unread, source, cap(answer)) {
			defer g.free(&g.unread, source, cap(answer))
		} else {
			err = customer.Refuse(protocol.Busy, "too many answers to this address have not been read")
		}
	}
	if err != nil {
		p := problemOf(err)
		call.Status, answer = p.Status, Encode(Object{"error": p})
		if p.Status == http.StatusUnauthorized {
			w.Header().Set("WWW-Authenticate", "GNAP as_uri="+g.host.AuthServer())
		}
	}
	if answer != nil {
		w.WriteHeader(call.Status)
		_, _ = w.Write(answer) // It fails only if the caller has gone.
	}
}

func (g *Gate) admit(r *Request, h Handler) (_ []byte, err error) {
	_ = http.NewResponseController(r.Response).SetReadDeadline(time.Now().Add(2 * Time))
	most := int64(MaxBody)
	if r.URL.Path == "/op/auth" || r.URL.Path == "/op/auth/" {
		most = maxGrantRequest
	}
	if r.Data, err = io.ReadAll(http.MaxBytesReader(r.Response, r.Body, most)); err != nil {
		return nil, Invalid("the body must be at most %d bytes", most)
	}
	if !g.take(&g.requests, r.Source, 1) {
		return nil, customer.Refuse(protocol.Busy, "too many requests are under way")
	}
	defer g.free(&g.requests, r.Source, 1)
	if err := g.host.Await(r.Context()); err != nil {
		return nil, err
	}
	result, err := h(r)
	if err == nil && result != nil {
		return Encode(result), nil
	} else if err == nil {
		return nil, nil
	}
	// A wallet that has been deposed, and does not know it, must not deny what its successor has made.
	p := problemOf(err)
	if p.Status == http.StatusUnauthorized || p.Status == http.StatusNotFound {
		return nil, cmp.Or(g.host.Check(r.Context()), error(p))
	}
	return nil, p
}

func (g *Gate) take(room *flow.Room, source string, n int) bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	fits := room.Fits(source, n)
	if fits {
		room.Take(source, n)
	}
	return fits
}

func (g *Gate) free(room *flow.Room, source string, n int) {
	g.mu.Lock()
	defer g.mu.Unlock()
	room.Free(source, n)
}

// Encode writes JSON without the escapes for HTML, which would make a client's text six times as long.
func Encode(value any) []byte {
	var text bytes.Buffer
	encoder := json.NewEncoder(&text)
	encoder.SetEscapeHTML(false)
	if err := encoder.Encode(value); err != nil {
		panic(err)
	}
	return text.Bytes()
}

// Decode reads a body, or a part of one, that may have no field but those of a value. A misspelt amount must not pass for none.
func Decode(data []byte, into any) error { return decode(config.DecodeJSON, data, into) }

// DecodeOpen is Decode for the objects to which the specification lets a client add fields.
func DecodeOpen(data []byte, into any) error { return decode(json.Unmarshal, data, into) }

func decode(read func([]byte, any) error, data []byte, into any) error {
	if !utf8.Valid(data) {
		return Invalid("the body is not UTF-8")
	}
	if err := read(bytes.TrimPrefix(data, []byte("\ufeff")), into); err != nil {
		return Invalid("the body is not the JSON that this call takes: %v", err)
	}
	return nil
}

// NoContent answers a request that has nothing to say, unless there is an error.
func (r *Request) NoContent(err error) (any, error) {
	if err == nil {
		r.Response.WriteHeader(http.StatusNoContent)
	}
	return nil, err
}

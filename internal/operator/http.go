package operator

import (
	"cmp"
	"crypto/subtle"
	_ "embed"
	"io"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	"example.com/relay/client"
	"example.com/relay/internal/admin/jsonapi"
	"example.com/relay/protocol"
)

//go:embed openapi.yaml
var openAPI []byte

// A route answers with JSON, or has written CSV if it returns nothing.
type route struct {
	parameters []string
	serve      func(b *Book, q *query, csv io.Writer) (any, error)
}

var routes = map[string]route{
	"GET /v1/totals": {nil, func(b *Book, q *query, _ io.Writer) (any, error) { return b.Totals(q.Context()) }},
	"GET /v1/trial-balance": {[]string{"at"}, func(b *Book, q *query, to io.Writer) (any, error) {
		return nil, b.TrialBalance(q.Context(), q.times["at"], to)
	}},
	"GET /v1/accounts/{account}": {nil, func(b *Book, q *query, _ io.Writer) (any, error) {
		return b.Account(q.Context(), q.PathValue("account"))
	}},
	"GET /v1/accounts/{account}/statement": {[]string{"from", "until"}, func(b *Book, q *query, to io.Writer) (any, error) {
		return nil, b.Statement(q.Context(), q.PathValue("account"), q.times["from"], q.times["until"], to)
	}},
	"GET /v1/journal": {[]string{"before"}, func(b *Book, q *query, _ io.Writer) (any, error) { return b.Journal(q.Context(), q.before) }},
	"GET /v1/journal.csv": {[]string{"from", "until"}, func(b *Book, q *query, to io.Writer) (any, error) {
		return nil, b.JournalCSV(q.Context(), q.times["from"], q.times["until"], to)
	}},
	"POST /v1/freezes": {nil, func(b *Book, q *query, _ io.Writer) (any, error) {
		var order client.FreezeOrder
		if err := jsonapi.Decode(q.response, q.Request, &order); err != nil {
			return nil, err
		}
		return b.Freeze(q.Context(), order)
	}},
}

// A query is a request whose parameters have been read.
type query struct {
	*http.Request
	response http.ResponseWriter
	times    map[string]time.Time
	before   uint64
	written  bool
}

func (q *query) Write(p []byte) (int, error) {
	q.written = true
	q.response.Header().Set("Content-Type", "text/csv; charset=utf-8")
	return q.response.Write(p)
}

func (q *query) read(known []string) (err error) {
	for name, values := range q.URL.Query() {
		switch {
		case !slices.Contains(known, name) || len(values) > 1:
			return refuse(protocol.Malformed, "the parameter %.64q is unknown, or comes twice: this call takes %s", name, cmp.Or(strings.Join(known, " and "), "none"))
		case name == "before":
			if q.before, err = strconv.ParseUint(values[0], 10, 64); err != nil {
				return refuse(protocol.Malformed, "before must be a cursor from an earlier answer")
			}
		default:
			if q.times[name], err = time.Parse(time.DateOnly, values[0]); err != nil {
				q.times[name], err = time.Parse(time.RFC3339, values[0])
			}
			if err != nil {
				return refuse(protocol.Malformed, "%s must be a day in UTC such as 2027-01-31, or an RFC 3339 time", name)
			}
		}
	}
	return nil
}

// Handler serves a book to whoever has the token. It can create no money: that takes the key itself.
func Handler(b *Book, token func() (string, error)) http.Handler {
	mux := http.NewServeMux()
	mux.HandleFunc("GET /v1/openapi.yaml", func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Content-Type", "application/yaml")
		_, _ = w.Write(openAPI) // It fails only if the caller has gone.
	})
	mux.HandleFunc("/", func(w http.ResponseWriter, r *http.Request) {
		jsonapi.Refuse(w, refuse(protocol.NotFound, "the book has no %s %s: see /v1/openapi.yaml", r.Method, r.URL.Path))
	})
	for pattern, route := range routes {
		mux.HandleFunc(pattern, func(w http.ResponseWriter, r *http.Request) {
			scheme, given, _ := strings.Cut(r.Header.Get("Authorization"), " ")
			if want, err := token(); err != nil || !strings.EqualFold(scheme, "Bearer") || subtle.ConstantTimeCompare([]byte(given), []byte(want)) != 1 {
				w.Header().Set("WWW-Authenticate", "Bearer")
				jsonapi.Refuse(w, refuse(protocol.NotAuthorized, "send the header Authorization: Bearer TOKEN, with the book's token"))
				return
			}
			q := &query{Request: r, response: w, times: map[string]time.Time{}}
			var result any
			err := q.read(route.parameters)
			if err == nil {
				result, err = route.serve(b, q, q)
			}
			switch {
			case err != nil && q.written: // A part must never be taken for the whole.
				panic(http.ErrAbortHandler)
			case err != nil:
				jsonapi.Refuse(w, err)
			case result != nil:
				_ = jsonapi.Answer(w, result)
			}
		})
	}
	return mux
}

package api

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"time"

	"example.com/relay/client"
	"example.com/relay/internal/wallet"
	"example.com/relay/protocol"
)

// This file has what it takes for the API to come whole through a reverse proxy. See journal/proxies.md.

// inQuery stands in a path for a name that the query gives. A proxy may decode a path, merge its slashes and resolve its dots, but leaves a query alone.
const inQuery = "-"

// unescapedKey marks a request whose name came with bare slashes, and so perhaps without some others.
type unescapedKey struct{}

// mendingNames escapes the slashes of a payment's key, or of a published key's ID, where a proxy has decoded them.
func mendingNames(next http.Handler) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		if path, mended := escapeName(r.URL.EscapedPath()); mended {
			at := *r.URL
			at.RawPath = path
			r = r.WithContext(context.WithValue(r.Context(), unescapedKey{}, true))
			r.URL = &at
		}
		next.ServeHTTP(w, r)
	}
}

func escapeName(path string) (_ string, mended bool) {
	rest, ours := strings.CutPrefix(path, "/v1/accounts/")
	_, rest, _ = strings.Cut(rest, "/")
	kind, name, _ := strings.Cut(rest, "/")
	if !ours || kind != "payments" && kind != "keys" {
		return path, false
	}
	start := len(path) - len(name)
	if last := strings.LastIndexByte(name, '/'); kind == "payments" && last > 0 {
		switch name[last:] {
		case "/trace", "/receipt", "/parties":
			name = name[:last]
		}
	}
	if !strings.Contains(name, "/") {
		return path, false
	}
	return path[:start] + strings.ReplaceAll(name, "/", url.PathEscape("/")) + path[start+len(name):], true
}

// takeNames moves a name from the query to its place in the path.
func (r *request) takeNames() error {
	for _, name := range []string{"key", "id"} {
		switch value := r.query(name); {
		case value == "":
		case r.PathValue(name) != inQuery:
			return wallet.Refuse(protocol.Malformed, "with the %s in the query, the path must have %s in its place", name, inQuery)
		default:
			r.SetPathValue(name, value)
		}
	}
	return nil
}

// doubtAbsence keeps a payment from being denied under a key that may not be the one that was asked for.
func (s *server) doubtAbsence(r *request, err error) error {
	if wallet.RefusalOf(err) != protocol.NotFound {
		return err
	}
	key := r.PathValue("key")
	doubt := func(why string) error {
		return wallet.Refuse(protocol.Malformed, "nothing was found under the key %q, but %s: ask for payments/%s?key=KEY", key, why, inQuery)
	}
	if r.Context().Value(unescapedKey{}) != nil {
		return doubt("its slashes came unescaped, so a proxy may have changed it")
	}
	_, part, inPath := strings.Cut(r.Pattern, "/payments/{key}")
	if !inPath || r.query("key") != "" || protocol.SlotOf("", key).Time != 0 { // The keys that the guide advises cost nothing more.
		return err
	}
	switch longer, failure := s.core.anyOrdered(r.Context(), r.PathValue("account"), shortenedTo(key, part)); {
	case longer != "":
		return doubt(fmt.Sprintf("there is a payment under %q, which a proxy may have shortened to that", longer))
	case failure != nil:
		return failure
	}
	return err
}

// shortenedTo lists the likely keys that a proxy turns into this one, in a path that goes on with some part.
// Of keys in base64, it misses fewer than one in 200,000.
func shortenedTo(key, part string) []string {
	keys := []string{"/" + key, "//" + key, "///" + key, "./" + key}
	if part != "" {
		keys = append(keys, key+"/", key+"//", "/"+key+"/", key+part)
	}
	return keys
}

// anyOrdered returns one of some keys that has a payment, if any has. It asks about all at once.
func (c core) anyOrdered(ctx context.Context, sender string, keys []string) (string, error) {
	return ask(ctx, c, func(w *wallet.Wallet, done wallet.Answer[string]) {
		var found string
		var failure *client.Error
		left := len(keys)
		for _, key := range keys {
			w.PaymentFor(gone(ctx), sender, key, false, func(_ client.Payment, refusal *client.Error) {
				if refusal == nil {
					found = key
				} else if refusal.Code != string(protocol.NotFound) {
					failure = refusal
				}
				if left--; left == 0 && found != "" {
					done(found, nil)
				} else if left == 0 {
					done("", failure)
				}
			})
		}
	})
}

// quietTime is how long an answer may be silent. Proxies usually give up after 30 to 60 s.
const quietTime = 20 * time.Second

// awaitPayment answers once a payment is final, which may take an hour. If that is slow,
// it begins its answer with blank lines, which JSON allows. A failure after that can only break the connection.
func (s *server) awaitPayment(r *request) (any, error) {
	read := func(ctx context.Context, final bool) (client.Payment, error) {
		return s.core.paymentOrLoss(ctx, r.PathValue("account"), r.PathValue("key"), final)
	}
	soon, cancel := context.WithTimeout(r.Context(), quietTime)
	defer cancel()
	p, err := read(soon, true)
	if err == nil || soon.Err() == nil || r.Context().Err() != nil {
		return p, err
	}
	if p, err = read(r.Context(), false); err != nil || p.State.Final() {
		return p, err
	}
	r.response.Header()["Content-Type"] = jsonType
	r.response.Header().Set(unbuffered, "no")
	out, ticks := stream{to: r.response, padded: true}, time.Tick(client.Heartbeat)
	out.beatWhile(ticks, func() { p, err = read(r.Context(), true) })
	if !out.begun {
		return p, err
	} else if err != nil {
		return nil, errors.New(err.Error()) // It is too late for a refusal.
	}
	out.Write(append(appendPayment(nil, &p), '\n'))
	out.flush()
	return nil, nil
}

// unbuffered is the header by which nginx is asked to pass an answer on as it comes.
const unbuffered = "X-Accel-Buffering"

// sendBack has an EventSource try again later. It would give up for good at any status but 200, and a proxy turns a broken connection into a 502.
func (r *request) sendBack() {
	place, err := r.place()
	if err != nil || place == protocol.Present {
		panic(http.ErrAbortHandler) // It must not see the stream open before it has a place to resume from.
	}
	out := stream{to: r.response, standard: true}
	out.open(place)
	out.flush()
}

// sendCSV answers with what write writes, or breaks the connection: a part must not pass for the whole.
// HTTP/1.0, which nginx speaks by default, has no chunks, so a break would look like the end unless there is a length.
// We then write it all twice, since to keep it would let a customer fill our memory.
func (r *request) sendCSV(write func(io.Writer) error) error {
	if !r.ProtoAtLeast(1, 1) {
		var length byteCount
		if err := write(&length); err != nil {
			return err
		}
		r.response.Header().Set("Content-Length", strconv.FormatInt(int64(length), 10))
	}
	r.response.Header().Set("Content-Type", "text/csv; charset=utf-8")
	if write(timely{r.response}) != nil {
		panic(http.ErrAbortHandler)
	}
	return nil
}

type byteCount int64

func (n *byteCount) Write(p []byte) (int, error) {
	*n += byteCount(len(p))
	return len(p), nil
}

// timely gives each write a time of its own.
type timely struct{ http.ResponseWriter }

func (w timely) Write(p []byte) (int, error) {
	_ = http.NewResponseController(w.ResponseWriter).SetWriteDeadline(time.Now().Add(writeTimeout))
	return w.ResponseWriter.Write(p)
}

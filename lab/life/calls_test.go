package life

import (
	"bytes"
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"net/http"
	"regexp"
	"slices"
	"strings"

	"example.com/relay/client"
)

// A line records the calls to a wallet, and loses the answers to some that change things.
type line struct {
	*world
	http.Transport
}

var receipts = regexp.MustCompile(`"receipt":.*`)

func (l *line) RoundTrip(r *http.Request) (*http.Response, error) {
	var question, answer []byte
	if r.GetBody != nil {
		body, _ := r.GetBody()
		question, _ = io.ReadAll(body) // It is in memory.
	}
	response, err := l.Transport.RoundTrip(r)
	if err == nil {
		answer, err = io.ReadAll(response.Body)
		response.Body.Close()
		response.Body = io.NopCloser(bytes.NewReader(answer))
	}
	if err == nil && r.Method != "GET" && rand.N(8) == 0 {
		err = errors.New("the answer was lost")
	}
	if path := r.URL.Path; path != "/readyz" && path != "/v1/offers" {
		l.note("%s %s %s -> %s (%v)", r.Method, r.URL, question, strings.TrimSpace(receipts.ReplaceAllString(string(answer), "…")), err)
	}
	if err != nil {
		return nil, err
	}
	return response, nil
}

// lasting returns the refusal in an error, unless the guides say to repeat the call.
func lasting(err error) *client.Error {
	refusal, _ := errors.AsType[*client.Error](err)
	if refusal == nil || slices.Contains([]string{"busy", "unavailable", "disk_full"}, refusal.Code) {
		return nil
	}
	return refusal
}

// ask repeats a call until it is answered or refused.
func ask[T any](w *world, what string, call func(context.Context) (T, error)) (answer T, refusal *client.Error) {
	w.until(what, func(ctx context.Context) (err error) {
		answer, err = call(ctx)
		if refusal = lasting(err); refusal != nil {
			return nil
		}
		return err
	})
	return answer, refusal
}

// get is ask for a call without whose answer the life cannot go on.
func get[T any](w *world, what string, call func(context.Context) (T, error)) T {
	answer, refusal := ask(w, what, call)
	w.granted(what, refusal)
	return answer
}

func (w *world) do(what string, call func(context.Context) error) {
	get(w, what, func(ctx context.Context) (any, error) { return nil, call(ctx) })
}

func (w *world) granted(what string, refusal *client.Error) {
	if refusal != nil {
		w.check(errors.New(what + " was refused: " + refusal.Error()))
	}
}

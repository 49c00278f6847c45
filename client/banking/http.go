package banking

import (
	"bytes"
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"strings"
	"time"

	standard "github.com/standard-webhooks/standard-webhooks/libraries/go"
)

const maxBody = 32 << 20

type (
	callsRequest struct {
		Calls []Call `json:"calls"`
	}
	callsAnswer struct {
		Answers []Answer `json:"answers"`
	}
	listRequest struct {
		After string `json:"after"`
	}
	listAnswer struct {
		Reservations []Reservation `json:"reservations"`
	}
)

// A signer signs requests and answers as Standard Webhooks does. An answer's ID is
// made from its request's, so that it cannot pass for another's answer, or for a request.
type signer struct{ *standard.Webhook }

func newSigner(secret []byte) signer {
	hook, err := standard.NewWebhookRaw(secret)
	if err != nil {
		panic("banking: the secret is empty")
	}
	return signer{hook}
}

func answerID(request http.Header) string { return "re_" + request.Get(standard.HeaderWebhookID) }

func (s signer) sign(h http.Header, id string, v any) []byte {
	var text bytes.Buffer
	encoder := json.NewEncoder(&text)
	encoder.SetEscapeHTML(false) // Screening must see a name as it was given.
	_ = encoder.Encode(v)        // Our types have only strings and integers.
	body, now := bytes.TrimSpace(text.Bytes()), time.Now()
	signature, _ := s.Sign(id, now, body) // It writes only to a hash.
	h.Set("Content-Type", "application/json")
	h.Set(standard.HeaderWebhookID, id)
	h.Set(standard.HeaderWebhookTimestamp, strconv.FormatInt(now.Unix(), 10))
	h.Set(standard.HeaderWebhookSignature, signature)
	return body
}

// Handler serves a core to whoever has the secret.
func Handler(core Core, secret []byte) http.Handler {
	mux, s := http.NewServeMux(), newSigner(secret)
	mux.Handle("POST /calls", serve(s, func(ctx context.Context, r callsRequest) (callsAnswer, error) {
		if len(r.Calls) > MaxCalls {
			return callsAnswer{}, fmt.Errorf("%w: it has more than %d calls", errMalformed, MaxCalls)
		}
		for i := range r.Calls {
			if err := r.Calls[i].Check(); err != nil {
				return callsAnswer{}, fmt.Errorf("%w: %w", errMalformed, err)
			}
		}
		answers, err := core.Do(ctx, r.Calls)
		return callsAnswer{answers}, err
	}))
	mux.Handle("POST /reservations", serve(s, func(ctx context.Context, r listRequest) (listAnswer, error) {
		open, err := core.Reservations(ctx, r.After)
		return listAnswer{append([]Reservation{}, open...)}, err
	}))
	return mux
}

var errMalformed = errors.New("the request is malformed")

func serve[R, A any](s signer, do func(context.Context, R) (A, error)) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		body, err := io.ReadAll(http.MaxBytesReader(w, r.Body, maxBody))
		if err != nil || s.Verify(body, r.Header) != nil {
			http.Error(w, "the signature is wrong, or over five minutes from now", http.StatusUnauthorized)
			return
		}
		var request R
		if err := json.Unmarshal(body, &request); err != nil {
			http.Error(w, err.Error(), http.StatusBadRequest)
			return
		}
		switch answer, err := do(r.Context(), request); {
		case errors.Is(err, errMalformed):
			http.Error(w, err.Error(), http.StatusBadRequest)
		case err != nil:
			http.Error(w, err.Error(), http.StatusServiceUnavailable)
		default:
			_, _ = w.Write(s.sign(w.Header(), answerID(r.Header), answer)) // It fails only if the caller has gone.
		}
	}
}

// A Client is a Core that is reached over HTTP. It is safe for concurrent use.
type Client struct {
	HTTP *http.Client

	url    string
	signer signer
}

// NewClient returns a client that believes only answers which are signed with the secret.
func NewClient(url string, secret []byte) *Client {
	return &Client{
		HTTP: &http.Client{
			Transport:     &http.Transport{Proxy: http.ProxyFromEnvironment, MaxIdleConnsPerHost: 16, IdleConnTimeout: time.Minute},
			CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
		},
		url: strings.TrimSuffix(url, "/"), signer: newSigner(secret),
	}
}

// Do implements Core.
func (c *Client) Do(ctx context.Context, calls []Call) ([]Answer, error) {
	var got callsAnswer
	err := c.post(ctx, "/calls", callsRequest{calls}, &got)
	if err == nil && len(got.Answers) != len(calls) {
		return nil, fmt.Errorf("the core gave %d answers to %d calls", len(got.Answers), len(calls))
	}
	return got.Answers, err
}

// Reservations implements Core.
func (c *Client) Reservations(ctx context.Context, after string) ([]Reservation, error) {
	var got listAnswer
	err := c.post(ctx, "/reservations", listRequest{after}, &got)
	for _, r := range got.Reservations {
		if r.ID <= after {
			return nil, fmt.Errorf("the core lists the reservation %q after %q, which is not the order of their bytes", r.ID, after)
		}
		after = r.ID
	}
	return got.Reservations, err
}

func (c *Client) post(ctx context.Context, path string, question, answer any) error {
	header := http.Header{}
	request, err := http.NewRequestWithContext(ctx, "POST", c.url+path, bytes.NewReader(c.signer.sign(header, rand.Text(), question)))
	if err != nil {
		return err
	}
	request.Header = header
	response, err := c.HTTP.Do(request)
	if err != nil {
		return errors.Unwrap(err) // Without the URL, which may hold a secret.
	}
	defer response.Body.Close()
	body, err := io.ReadAll(io.LimitReader(response.Body, maxBody))
	switch {
	case err != nil:
		return err
	case response.StatusCode != http.StatusOK:
		return fmt.Errorf("the core answers %s: %.200q", response.Status, bytes.TrimSpace(body))
	case response.Header.Get(standard.HeaderWebhookID) != answerID(header):
		return errors.New("the core's answer does not have the webhook-id of its request, after \"re_\"")
	case c.signer.Verify(body, response.Header) != nil:
		return errors.New("the core's answer has a wrong signature, or a time over five minutes from ours")
	}
	return json.Unmarshal(body, answer)
}

// AllReservations reads a core's whole list.
func AllReservations(ctx context.Context, core Core) (all []Reservation, _ error) {
	for after := ""; ; after = all[len(all)-1].ID {
		some, err := core.Reservations(ctx, after)
		if err != nil || len(some) == 0 {
			return all, err
		}
		all = append(all, some...)
	}
}

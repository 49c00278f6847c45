// Package webhook tells a firm's own systems what its node has seen, in the
// format of Standard Webhooks, for which most languages have a verifier.
package webhook

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"io"
	"log/slog"
	"net/http"
	"strconv"
	"time"

	standard "github.com/standard-webhooks/standard-webhooks/libraries/go"

	"example.com/relay/internal/config"
	"example.com/relay/internal/node"
	"example.com/relay/protocol"
)

const (
	answerTime = 10 * time.Second
	firstPause = 250 * time.Millisecond
	lastPause  = 30 * time.Second
	maxConns   = 3 * laneWidth
)

// A Message may be delivered more than once, always with the same ID.
type Message struct {
	ID   string    `json:"-"`
	Type string    `json:"type"`
	Time time.Time `json:"timestamp"`
	Data any       `json:"data"`

	Stale <-chan struct{} `json:"-"` // Once this is closed, it is not tried again.
	Cause []string        `json:"-"` // Whose doing it is, such as a ledger and then an account. At most five names.
}

// An Endpoint is where one node's messages go.
type Endpoint struct {
	url    string
	signer *standard.Webhook
	http   *http.Client
	now    func() protocol.Instant

	// Messages that keep have two lanes, one for first tries and one for the rest. So those that the
	// endpoint chokes on take no place from new ones, and a backlog none from those that go stale.
	firsts, repeats, fleeting lane
}

// Open returns nil if the configuration asks for no webhook.
func Open(c *config.Node, world node.World) (*Endpoint, error) {
	if c.Webhook == nil {
		return nil, nil
	}
	secret, err := c.WebhookSecret()
	if err != nil {
		return nil, err
	}
	signer, err := standard.NewWebhookRaw(secret)
	if err != nil {
		return nil, err
	}
	poster := &http.Client{
		Timeout: answerTime,
		Transport: &http.Transport{
			Proxy: http.ProxyFromEnvironment, MaxConnsPerHost: maxConns, MaxIdleConnsPerHost: maxConns, IdleConnTimeout: time.Minute,
		},
		// A redirect would turn the POST into a GET, and its answer would pass for delivery.
		CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
	}
	return &Endpoint{url: c.Webhook.URL, signer: signer, http: poster, now: world.Now}, nil
}

// Deliver sends a message until the endpoint answers 2xx, the message is stale or ctx ends.
func (e *Endpoint) Deliver(ctx context.Context, m Message) {
	body, err := json.Marshal(m)
	if err != nil {
		panic(err)
	}
	first, again := &e.firsts, &e.repeats
	if m.Stale != nil {
		first, again = &e.fleeting, &e.fleeting
	}
	for lane, pause := first, firstPause; ; lane, pause = again, min(2*pause, lastPause) {
		if !lane.pass(ctx, &m, func() { err = e.post(ctx, m.ID, body) }) || err == nil || ctx.Err() != nil {
			return
		}
		slog.Warn("a webhook will be sent again", "id", m.ID, "in", pause, "error", err)
		select {
		case <-time.After(pause):
		case <-m.Stale:
			return
		case <-ctx.Done():
			return
		}
	}
}

// post signs each try afresh, since verifiers refuse an old timestamp.
func (e *Endpoint) post(ctx context.Context, id string, body []byte) error {
	request, err := http.NewRequestWithContext(ctx, "POST", e.url, bytes.NewReader(body))
	if err != nil {
		return err
	}
	now := e.now().Time()
	signature, err := e.signer.Sign(id, now, body)
	if err != nil {
		return err
	}
	request.Header.Set("Content-Type", "application/json")
	request.Header.Set(standard.HeaderWebhookID, id)
	request.Header.Set(standard.HeaderWebhookTimestamp, strconv.FormatInt(now.Unix(), 10))
	request.Header.Set(standard.HeaderWebhookSignature, signature)
	response, err := e.http.Do(request)
	if err != nil {
		return errors.Unwrap(err) // Without the URL, which may hold a secret.
	}
	defer response.Body.Close()
	_, _ = io.CopyN(io.Discard, response.Body, 4<<10) // So that the connection can be used again.
	if response.StatusCode/100 != 2 {
		return errors.New(response.Status)
	}
	return nil
}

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
	"strings"
	"sync"
	"sync/atomic"
	"time"

	standard "github.com/standard-webhooks/standard-webhooks/libraries/go"

	"example.com/relay/internal/config"
	"example.com/relay/internal/node"
	"example.com/relay/internal/node/shortage"
	"example.com/relay/protocol"
)

const (
	answerTime = 20 * time.Second // The standard suggests from 15 to 30.
	firstPause = 250 * time.Millisecond
	lastPause  = 30 * time.Second
	maxConns   = 3 * laneWidth
	// longestHold is how long nothing is sent to an endpoint that says it is gone, and the most that Retry-After can ask for.
	longestHold = time.Hour
	// downAfter is longer than the pause between two tries, and the time for an answer.
	downAfter = 2 * time.Minute
	warnEvery = 10 * time.Second
)

// A Message may be delivered more than once, always with the same ID.
type Message struct {
	ID   string    `json:"-"`
	Type string    `json:"type"`
	Time time.Time `json:"timestamp"`
	Data any       `json:"data"`

	Stale <-chan struct{} `json:"-"` // Once this is closed, it is not tried again.
	Cause []string        `json:"-"` // Whose doing it is, such as a ledger and then an account. At most five names.

	// Confirm, unless it is nil, must succeed before any try that is not made at once. Whoever closes Stale may be out of touch by then.
	Confirm func(context.Context) error `json:"-"`

	Tries  int  `json:"-"` // Zero for as many as it takes.
	Repeat bool `json:"-"` // It has waited, or failed before, and must take no place from those that are new.
}

// An Endpoint is where one node's messages go.
type Endpoint struct {
	url      string
	signers  atomic.Pointer[[]*standard.Webhook] // Two while the secret is being changed.
	followed *config.Node                        // See FollowSecrets.
	http     *http.Client
	now      func() protocol.Instant

	// Messages that keep have two lanes, one for first tries and one for the rest. So those that the
	// endpoint chokes on take no place from new ones, and a backlog none from those that go stale.
	firsts, repeats, fleeting lane

	mu     sync.Mutex
	status Status
	warned time.Time
	// The first and the last of the tries that have failed since one did not.
	firstFailed, lastFailed time.Time
	resumed                 chan struct{} // Closed, and replaced, to end a pause.
}

// A Status is what has become of an endpoint's tries, since its node started.
type Status struct {
	Delivered, Failed uint64
	LastError         string
	PausedUntil       time.Time // Zero unless the endpoint has asked for a pause that has yet to end.
}

// Status never waits for a try.
func (e *Endpoint) Status() Status {
	e.mu.Lock()
	defer e.mu.Unlock()
	if !e.status.PausedUntil.After(time.Now()) {
		e.status.PausedUntil = time.Time{}
	}
	return e.status
}

// Resume ends any pause, as when the endpoint has been mended.
func (e *Endpoint) Resume() {
	e.mu.Lock()
	defer e.mu.Unlock()
	close(e.resumed)
	e.status.PausedUntil, e.resumed = time.Time{}, make(chan struct{})
}

// Shortages has one if the endpoint has asked for a pause, or has taken nothing for a while.
func (e *Endpoint) Shortages() (all shortage.List) {
	e.mu.Lock()
	defer e.mu.Unlock()
	if until := e.status.PausedUntil; until.After(time.Now()) {
		return shortage.List{{Kind: shortage.Webhooks, Out: true, Until: until, Cure: "the endpoint has asked for a pause: mend it, and reload"}}
	}
	down := e.lastFailed.Sub(e.firstFailed) >= downAfter && time.Since(e.lastFailed) < downAfter // It may have been tried with an offer that has ended.
	all.Add(shortage.Webhooks, "", down, false, "mend the endpoint, whose last error was "+e.status.LastError)
	return all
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
	transport := &http.Transport{
		Proxy: http.ProxyFromEnvironment, MaxConnsPerHost: maxConns, MaxIdleConnsPerHost: maxConns, IdleConnTimeout: time.Minute,
	}
	e, err := New(c.Webhook.URL, secret, transport, world.Now)
	if err != nil {
		return nil, err
	}
	return e, e.readSecrets(c)
}

// FollowSecrets has the secrets read again for each try. It is for a node that posts seldom, and must come before Deliver.
func (e *Endpoint) FollowSecrets(c *config.Node) { e.followed = c }

func (e *Endpoint) readSecrets(c *config.Node) error {
	secret, err := c.WebhookSecret()
	old, failure := c.OldWebhookSecret()
	if err = errors.Join(err, failure); err != nil {
		return err
	} else if old == nil {
		return e.signWith(secret)
	}
	return e.signWith(secret, old)
}

func (e *Endpoint) signWith(secrets ...[]byte) (err error) {
	signers := make([]*standard.Webhook, len(secrets))
	for i, secret := range secrets {
		if signers[i], err = standard.NewWebhookRaw(secret); err != nil {
			return err
		}
	}
	e.signers.Store(&signers)
	return nil
}

// New returns an endpoint that is reached by a transport.
func New(url string, secret []byte, transport http.RoundTripper, now func() protocol.Instant) (*Endpoint, error) {
	poster := &http.Client{
		Timeout:   answerTime,
		Transport: transport,
		// A redirect would turn the POST into a GET, and its answer would pass for delivery.
		CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
	}
	e := &Endpoint{url: url, http: poster, now: now, resumed: make(chan struct{})}
	return e, e.signWith(secret)
}

// Deliver sends a message until the endpoint answers 2xx, and reports whether it has.
// It gives up when the message is stale or has had its tries, or ctx ends.
func (e *Endpoint) Deliver(ctx context.Context, m Message) bool {
	body, err := json.Marshal(m)
	if err != nil {
		panic(err)
	}
	lane, again := &e.firsts, &e.repeats
	if m.Stale != nil {
		lane, again = &e.fleeting, &e.fleeting
	} else if m.Repeat {
		lane = again
	}
	began := time.Now()
	try := func() {
		if err = errHeld; e.awaitTurn(ctx, &m) && (time.Since(began) < firstPause || stillHolds(ctx, &m)) {
			err = e.post(ctx, m.ID, body)
		}
	}
	for tries, pause := 1, firstPause; lane.pass(ctx, &m, try) && err != errHeld && ctx.Err() == nil; tries++ {
		e.note(m.ID, err)
		if err == nil || tries == m.Tries || !sleep(ctx, &m, pause) {
			return err == nil
		}
		lane, pause = again, min(2*pause, lastPause)
	}
	return false
}

var errHeld = errors.New("the message was given up while it waited")

// awaitTurn waits out any pause that the endpoint has asked for.
func (e *Endpoint) awaitTurn(ctx context.Context, m *Message) bool {
	for {
		e.mu.Lock()
		left, resumed := time.Until(e.status.PausedUntil), e.resumed
		e.mu.Unlock()
		if left <= 0 {
			return true
		}
		select {
		case <-time.After(left):
		case <-resumed:
		case <-m.Stale:
			return false
		case <-ctx.Done():
			return false
		}
	}
}

// stillHolds waits until a message is confirmed, and reports whether it is to be sent.
func stillHolds(ctx context.Context, m *Message) bool {
	for m.Confirm != nil && m.Confirm(ctx) != nil {
		if !sleep(ctx, m, firstPause) {
			return false
		}
	}
	select {
	case <-m.Stale:
		return false
	default:
		return true
	}
}

func sleep(ctx context.Context, m *Message, d time.Duration) bool {
	select {
	case <-time.After(d):
		return true
	case <-m.Stale:
	case <-ctx.Done():
	}
	return false
}

// note counts a try. A failure is logged only now and then, since anybody can cause thousands.
func (e *Endpoint) note(id string, err error) {
	e.mu.Lock()
	defer e.mu.Unlock()
	if err == nil {
		e.status.Delivered++
		e.firstFailed, e.lastFailed = time.Time{}, time.Time{}
		return
	}
	if e.lastFailed = time.Now(); e.firstFailed.IsZero() {
		e.firstFailed = e.lastFailed
	}
	e.status.Failed++
	e.status.LastError = id + ": " + err.Error()
	if time.Since(e.warned) >= warnEvery {
		e.warned = time.Now()
		slog.Warn("a webhook will be sent again", "id", id, "error", err, "failures", e.status.Failed)
	}
}

// heed takes an answer that speaks of the endpoint as a whole, and not of one message.
func (e *Endpoint) heed(response *http.Response) {
	var hold time.Duration
	switch after := response.Header.Get("Retry-After"); response.StatusCode {
	case http.StatusGone:
		hold = longestHold
	case http.StatusTooManyRequests, http.StatusServiceUnavailable:
		if seconds, err := strconv.ParseUint(after, 10, 32); err == nil {
			hold = time.Duration(seconds) * time.Second
		} else if at, err := http.ParseTime(after); err == nil {
			hold = time.Until(at)
		}
	}
	e.mu.Lock()
	defer e.mu.Unlock()
	if until := time.Now().Add(min(hold, longestHold)); hold > 0 && until.After(e.status.PausedUntil) {
		e.status.PausedUntil = until
	}
}

// post signs each try afresh, since verifiers refuse an old timestamp.
func (e *Endpoint) post(ctx context.Context, id string, body []byte) error {
	request, err := http.NewRequestWithContext(ctx, "POST", e.url, bytes.NewReader(body))
	if err != nil {
		return err
	}
	now := e.now().Time()
	if e.followed != nil {
		if err := e.readSecrets(e.followed); err != nil {
			slog.Warn("a webhook is signed with the secret that was last read", "cause", err)
		}
	}
	var signatures []string
	for _, signer := range *e.signers.Load() {
		signature, err := signer.Sign(id, now, body)
		if err != nil {
			return err
		}
		signatures = append(signatures, signature)
	}
	request.Header.Set("Content-Type", "application/json")
	request.Header.Set(standard.HeaderWebhookID, id)
	request.Header.Set(standard.HeaderWebhookTimestamp, strconv.FormatInt(now.Unix(), 10))
	request.Header.Set(standard.HeaderWebhookSignature, strings.Join(signatures, " "))
	response, err := e.http.Do(request)
	if err != nil {
		return errors.Unwrap(err) // Without the URL, which may hold a secret.
	}
	defer response.Body.Close()
	_, _ = io.CopyN(io.Discard, response.Body, 4<<10) // So that the connection can be used again.
	if response.StatusCode/100 != 2 {
		e.heed(response)
		return errors.New(response.Status)
	}
	return nil
}

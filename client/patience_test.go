package client_test

import (
	"context"
	"errors"
	"io"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"example.com/relay/client"
)

// An overloaded wallet refuses so many calls, and notes when each came.
type overloaded struct {
	refusals int
	calls    []time.Time
}

func (o *overloaded) RoundTrip(*http.Request) (*http.Response, error) {
	status, body := http.StatusOK, `{"state":"pending"}`
	if o.calls = append(o.calls, time.Now()); len(o.calls) <= o.refusals {
		status, body = http.StatusTooManyRequests, `{"code":"busy","message":"later","retry_after_ms":1000}`
	}
	return &http.Response{StatusCode: status, Body: io.NopCloser(strings.NewReader(body))}, nil
}

func TestPayTriesAgainWhenItIsToldToAndThereIsTime(t *testing.T) {
	const ample = time.Minute
	for name, c := range map[string]struct {
		patience, deadline, timeout time.Duration
		calls                       int
	}{
		"with time": {ample, ample, ample, 3}, "with no patience": {0, ample, ample, 1},
		"near its deadline": {ample, 2 * time.Second, ample, 1}, "until its context ends": {ample, ample, time.Second / 2, 1},
	} {
		synctest.Test(t, func(t *testing.T) {
			server, wallet := &overloaded{refusals: 2}, client.New("http://127.0.0.1", "token")
			wallet.HTTP, wallet.Patience = &http.Client{Transport: server}, c.patience
			ctx, cancel := context.WithTimeout(t.Context(), c.timeout)
			defer cancel()
			_, err := wallet.Pay(ctx, client.Order{Key: "k", Deadline: time.Now().Add(c.deadline)})
			if _, refused := errors.AsType[*client.Error](err); len(server.calls) != c.calls || refused != (c.calls == 1) {
				t.Errorf("%s, it made %d calls, and returned %v", name, len(server.calls), err)
			}
			for i := 1; i < len(server.calls); i++ {
				if gap := server.calls[i].Sub(server.calls[i-1]); gap < time.Second {
					t.Errorf("%s, it called again after %v", name, gap)
				}
			}
		})
	}
}

package client

import (
	"context"
	"errors"
	"io"
	"net/http"
	"os"
	"testing"
	"testing/synctest"
	"time"
)

type transport func(*http.Request) (*http.Response, error)

func (t transport) RoundTrip(r *http.Request) (*http.Response, error) { return t(r) }

func TestAStreamOutlastsQuietButNotSilence(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		body, wallet := io.Pipe()
		go func() {
			for range 10 {
				time.Sleep(Heartbeat)
				io.WriteString(wallet, ":\n\n")
			}
			io.WriteString(wallet, "data: {}\n\n") // And then it loses power.
		}()
		c := New("http://wallet", "")
		c.HTTP = &http.Client{Transport: transport(func(*http.Request) (*http.Response, error) {
			return &http.Response{StatusCode: http.StatusOK, Body: body}, nil
		})}
		stream, err := c.Events(t.Context(), Now)
		if err != nil {
			t.Fatal(err)
		}
		if _, err := stream.Next(); err != nil {
			t.Fatalf("a quiet stream broke: %v", err)
		}
		if _, err := stream.Next(); !errors.Is(err, os.ErrDeadlineExceeded) {
			t.Fatalf("a silent stream ended with %v", err)
		}
	})
}

func TestAStreamThatDoesNotOpenBreaks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := New("http://wallet", "")
		c.HTTP = &http.Client{Transport: transport(func(r *http.Request) (*http.Response, error) {
			<-r.Context().Done() // The request went into a partition.
			return nil, context.Cause(r.Context())
		})}
		if _, err := c.Events(t.Context(), Now); !errors.Is(err, os.ErrDeadlineExceeded) {
			t.Fatalf("it ended with %v", err)
		}
	})
}

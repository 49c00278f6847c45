package client

import (
	"context"
	"errors"
	"io"
	"net/http"
	"os"
	"strings"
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
		c := New("http://localhost", "")
		c.HTTP = &http.Client{Transport: transport(func(*http.Request) (*http.Response, error) {
			return &http.Response{StatusCode: http.StatusOK, Body: body}, nil
		})}
		stream, err := c.Events(t.Context(), Now)
		if err != nil {
			t.Fatal(err)
		}
		defer stream.Close()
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
		c := New("http://localhost", "")
		c.HTTP = &http.Client{Transport: transport(func(r *http.Request) (*http.Response, error) {
			<-r.Context().Done() // The request went into a partition.
			return nil, context.Cause(r.Context())
		})}
		if _, err := c.Events(t.Context(), Now); !errors.Is(err, os.ErrDeadlineExceeded) {
			t.Fatalf("it ended with %v", err)
		}
	})
}

func TestAFollowerResumesFromTheLastEventThatCameWhole(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		answers := []struct {
			query  string
			status int
			body   string
		}{
			{"", 503, `{"code": "unavailable"}`},
			{"", 200, "id: 7\n\n"},
			{"after=7", 200, "id: 7\n\nid: 8\ndata: {\"cursor\": 8}\n\nid: 9\ndata: {\"cur"},
			{"after=8", 502, "from a proxy"},
			{"after=8", 200, "id: 8\n\nid: 9\ndata: {\"cursor\": 9}\n\n"},
			{"after=9", 401, `{"code": "unauthenticated"}`},
		}
		c := New("http://localhost", "")
		c.HTTP = &http.Client{Transport: transport(func(r *http.Request) (*http.Response, error) {
			a := answers[0]
			if answers = answers[1:]; r.URL.RawQuery != a.query {
				t.Errorf("it asks for %q, want %q", r.URL.RawQuery, a.query)
			}
			place, _, _ := strings.Cut(strings.TrimPrefix(a.body, "id: "), "\n")
			return &http.Response{StatusCode: a.status, Header: http.Header{PlaceHeader: {place}}, Body: io.NopCloser(strings.NewReader(a.body))}, nil
		})}
		stream, err := c.Follow(t.Context(), Now)
		if err != nil || stream.Cursor() != 7 {
			t.Fatal(stream, err)
		}
		defer stream.Close()
		for _, want := range []uint64{8, 9} {
			if e, err := stream.Next(); err != nil || e.Cursor != want {
				t.Fatalf("got %d, want %d: %v", e.Cursor, want, err)
			}
		}
		if _, err := stream.Next(); err == nil || !strings.HasPrefix(err.Error(), "unauthenticated") {
			t.Errorf("a refused token gives %v", err)
		}
	})
}

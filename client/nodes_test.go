package client_test

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"example.com/relay/client"
)

// pair returns a client of two nodes. The second serves only once the first has been called, and the first then hangs.
func pair(t *testing.T, first, second http.HandlerFunc) *client.Client {
	var called atomic.Bool
	a := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/readyz" && !called.Load() {
			return
		}
		_, _ = io.Copy(io.Discard, r.Body)
		first(w, r)
		called.Store(true)
		<-t.Context().Done()
	}))
	b := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if !called.Load() {
			w.WriteHeader(http.StatusServiceUnavailable)
		} else if r.URL.Path != "/readyz" {
			second(w, r)
		}
	}))
	t.Cleanup(a.Close)
	t.Cleanup(b.Close)
	return client.New(a.URL+", "+b.URL+"/", "token")
}

func silent(http.ResponseWriter, *http.Request) {}

func TestACallThatHangsIsRepeatedAtTheNodeThatTakesOver(t *testing.T) {
	wallet := pair(t, silent, func(w http.ResponseWriter, _ *http.Request) { fmt.Fprint(w, `{"state":"paid"}`) })
	if p, err := wallet.Pay(t.Context(), client.Order{}); err != nil || p.State != client.Paid {
		t.Errorf("got %+v, %v", p, err)
	}
}

func TestARefusedRepeatIsNoRefusalOfTheFirstTry(t *testing.T) {
	busy := func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/v1/batch" {
			fmt.Fprint(w, `{"orders":{"0":{"code":"busy"}}}`)
		} else {
			http.Error(w, `{"code":"busy"}`, http.StatusTooManyRequests)
		}
	}
	_, single := pair(t, silent, busy).Pay(t.Context(), client.Order{})
	_, batch := pair(t, silent, busy).Batch(t.Context(), client.Batch{})
	for _, err := range []error{single, batch} {
		if _, refused := errors.AsType[*client.Error](err); err == nil || refused {
			t.Errorf("an order that may have been taken got %v", err)
		}
	}
}

func TestAStreamResumesAtTheNodeThatTakesOver(t *testing.T) {
	first := func(w http.ResponseWriter, _ *http.Request) {
		fmt.Fprint(w, "id: 7\ndata: {\"cursor\":7}\n\n")
		_ = http.NewResponseController(w).Flush()
	}
	wallet := pair(t, first, func(w http.ResponseWriter, r *http.Request) {
		fmt.Fprintf(w, "data: {\"cursor\":%s1}\n\n", r.URL.Query().Get("after"))
	})
	stream, err := wallet.Follow(t.Context(), 0)
	if err != nil {
		t.Fatal(err)
	}
	defer stream.Close()
	for _, want := range []uint64{7, 71} {
		if e, err := stream.Next(); err != nil || e.Cursor != want {
			t.Fatalf("got the cursor %d (%v), and want %d", e.Cursor, err, want)
		}
	}
}

// Each command is a new client.
func TestANewClientGetsARefusalThoughTheFirstNodeIsCutOff(t *testing.T) {
	hanging := func(_ http.ResponseWriter, r *http.Request) {
		_, _ = io.Copy(io.Discard, r.Body)
		<-t.Context().Done()
	}
	for name, cutOff := range map[string]http.HandlerFunc{"hangs": hanging, "waits": refusing(503, "unavailable")} {
		first := httptest.NewServer(cutOff)
		t.Cleanup(first.Close)
		second := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if r.URL.Path != "/readyz" {
				refusing(422, "frozen")(w, r)
			}
		}))
		t.Cleanup(second.Close)
		if _, err := client.New(first.URL+","+second.URL, "").Pay(t.Context(), client.Order{}); err == nil || client.ClassOf(err) != client.Final {
			t.Errorf("while the first node %s, the answer is %v", name, err)
		}
	}
}

package hubs

import (
	"context"
	"crypto/tls"
	"io"
	"log"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"example.com/relay/lab/testkit/loopback"
)

// A tap passes requests on, as a proxy does. Of two gateways it asks the one that says it is active.
type tap struct {
	url    string
	to     []string
	client *http.Client
	hook   atomic.Pointer[hook]

	mu                sync.Mutex
	active            int
	requests, replies []string // Those that are XML.
}

// A hook sees a request before it is passed on, and again once it is answered. It says whether to cut the connection.
type hook func(ctx context.Context, request string, answered bool) (cut bool)

func (w *world) newTap(serving, calling *tls.Config, to ...string) *tap {
	listener, err := net.Listen("tcp", loopback.Address(w))
	w.check(err)
	t := &tap{url: "http://" + listener.Addr().String(), to: to, client: clientOf(calling)}
	server := &http.Server{Handler: t, TLSConfig: serving, ErrorLog: log.New(io.Discard, "", 0)}
	if w.Cleanup(func() { server.Close() }); serving == nil {
		go server.Serve(listener)
	} else {
		t.url = "https://" + listener.Addr().String()
		go server.ServeTLS(listener, "", "")
	}
	if len(to) > 1 {
		go t.follow(w.Context())
	}
	return t
}

func (t *tap) follow(ctx context.Context) {
	prober := &http.Client{Transport: t.client.Transport, Timeout: time.Second}
	for i := 0; ctx.Err() == nil; i = (i + 1) % len(t.to) {
		if status, _, _ := read(prober.Get(t.to[i] + "/readyz")); status == http.StatusOK {
			t.mu.Lock()
			t.active = i
			t.mu.Unlock()
		}
		time.Sleep(50 * time.Millisecond)
	}
}

func (t *tap) set(h hook) { t.hook.Store(&h) }

func (t *tap) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	body, err := io.ReadAll(r.Body)
	cutIf := func(cut bool) {
		if cut {
			panic(http.ErrAbortHandler)
		}
	}
	show := func(answered bool) {
		h := t.hook.Load()
		cutIf(h != nil && *h != nil && (*h)(r.Context(), r.URL.Path+" "+string(body), answered))
	}
	cutIf(err != nil)
	t.mu.Lock()
	to := t.to[t.active]
	t.mu.Unlock()
	t.keep(&t.requests, string(body))
	show(false)
	request, _ := http.NewRequestWithContext(r.Context(), r.Method, to+r.URL.RequestURI(), strings.NewReader(string(body)))
	request.Header = r.Header
	response, err := t.client.Do(request)
	status, reply, err := read(response, err)
	cutIf(err != nil)
	t.keep(&t.replies, reply)
	show(true)
	for name, values := range response.Header {
		w.Header()[name] = values
	}
	w.WriteHeader(status)
	io.WriteString(w, reply)
}

func (t *tap) keep(list *[]string, message string) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if strings.HasPrefix(message, "<") {
		*list = append(*list, message)
	}
}

func (t *tap) record() []string {
	t.mu.Lock()
	defer t.mu.Unlock()
	return slices.Clone(t.requests)
}

func (t *tap) answers() []string {
	t.mu.Lock()
	defer t.mu.Unlock()
	return slices.Clone(t.replies)
}

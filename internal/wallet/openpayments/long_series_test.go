package openpayments

import (
	"context"
	"encoding/base64"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"example.com/relay/client"
)

const (
	callsInTime = 9 // What fits in a request's time, one after another, at 100 ms each way.
	longSeries  = 5000
)

// A rationed ledger lets a request's time run out after so many calls.
type rationed struct {
	slate
	left atomic.Int64
}

func (w *rationed) Inscribe(ctx context.Context, address, name string, text []byte) ([]byte, error) {
	if w.left.Add(-1) < 0 {
		return nil, context.DeadlineExceeded
	}
	return w.slate.Inscribe(ctx, address, name, text)
}

// newRationed has a long series, and no limit yet.
func newRationed(name func(int) string, text func(int) string) *rationed {
	w := &rationed{slate: slate{texts: map[string][]byte{}}}
	for i := range longSeries {
		w.texts[name(i)] = []byte(text(i))
	}
	w.left.Store(1 << 30)
	return w
}

// wantWithin fails unless one of so many requests succeeds.
func (w *rationed) wantWithin(t *testing.T, requests int, request func() error) {
	t.Helper()
	var err error
	for range requests {
		w.left.Store(callsInTime)
		if err = request(); err == nil {
			return
		}
	}
	t.Fatalf("%d requests in a row have failed: %v", requests, err)
}

// restarted has a server's disk, and nothing of its memory.
func restarted(t *testing.T, s *Server) *Server {
	next := bareServer(t, s.wallet)
	next.store, next.endings.turn = s.store, make(chan struct{}, 1)
	return next
}

func TestATokenEndsInTimeAfterThousandsOfOthers(t *testing.T) {
	w := newRationed(serialName, func(i int) string { return strconv.Itoa(i + 1) })
	s := bareServer(t, w)
	if err := s.recallEndings(t.Context()); err != nil {
		t.Fatal(err)
	}
	s = restarted(t, s)
	end := func() error {
		s.endings.next = time.Time{}
		return s.confirmEnding(t.Context())
	}
	w.wantWithin(t, 1, func() error { return s.recallEndings(t.Context()) })
	w.wantWithin(t, 1, end)
	w.wantWithin(t, 1, end)

	// The ledger goes back while the wallet runs.
	for i := longSeries / 2; i < longSeries+2; i++ {
		delete(w.texts, serialName(i))
	}
	w.wantWithin(t, 10, end)
	if serial, _, _ := parseSerial(w.texts[serialName(longSeries/2)]); serial <= longSeries+2 {
		t.Errorf("the first free slot has the serial number %d", serial)
	}
}

func TestAKeyIsServedInTimeAfterThousandsOfOthers(t *testing.T) {
	w := newRationed(keyListName, func(i int) string { return digest(strconv.Itoa(i)) })
	s := bareServer(t, w)
	key := &client.Key{Type: "OKP", Curve: "Ed25519", X: base64.RawURLEncoding.EncodeToString(make([]byte, 32))}
	if err := s.SetKey(t.Context(), "1", "k", key); err != nil {
		t.Fatal(err)
	}
	serve := func() error {
		set, err := s.ownKeys(t.Context(), "1")
		if err == nil && len(set.Keys) != 1 {
			t.Errorf("the keys are %v", set.Keys)
		}
		return err
	}
	s = restarted(t, s)
	w.wantWithin(t, 1, serve)
	s = bareServer(t, w) // An empty disk must search, but each request gets further.
	w.wantWithin(t, 10, serve)
}

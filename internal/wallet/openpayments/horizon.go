package openpayments

import (
	"sync"
	"time"
)

// A horizon is a time that has surely passed, and up to which the ledger's payments have been counted.
// Sweeping cannot be undone, so it must not follow the wallet's clock, which may be far ahead for a moment.
// This is the ledger's stamp on the latest payment that ended, plus the time that the process has since
// run for. It falls behind while the wallet is down, until the next payment, and that costs only room.
type horizon struct {
	mu    sync.Mutex
	at    time.Time
	since time.Time // When at was set, on the monotonic clock.
}

func (h *horizon) set(at time.Time) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.at, h.since = at, time.Now()
}

// advance is for when all that has ended so far is counted.
func (h *horizon) advance() {
	h.mu.Lock()
	defer h.mu.Unlock()
	now := time.Now()
	h.at, h.since = h.at.Add(now.Sub(h.since)), now
}

func (h *horizon) get() time.Time {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.at
}

// resumeHorizon goes on from the last sweep. A new store has only the wallet's clock to begin with.
func (s *Server) resumeHorizon() error {
	at := s.now()
	err := s.store.do(func(t *tx) error { t.get("horizon", &at); return nil })
	s.counted.set(at)
	return err
}

// sweep clears out what has perished by both the horizon and our own clock, since the ledger's can be wrong too.
func (s *Server) sweep() error {
	until := s.counted.get()
	if err := s.store.do(func(t *tx) error { t.set("horizon", until); return nil }); err != nil {
		return err
	}
	if now := s.now(); now.Before(until) {
		until = now
	}
	return s.store.sweep(until)
}

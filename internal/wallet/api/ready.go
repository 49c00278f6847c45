package api

import (
	"context"
	"fmt"
	"net/http"
	"sync"
	"time"

	"example.com/relay/internal/wallet"
	"example.com/relay/protocol"
)

const (
	// leastCheckTime leaves a ledger with tight bounds some slack for a busy machine.
	leastCheckTime = 1500 * time.Millisecond
	// readyAnswer is how long /readyz waits for the ledger, if it has something recent to go by. Balancers allow a second or two.
	readyAnswer = 500 * time.Millisecond
)

// checkTime is how long a ledger that keeps its bounds may take to confirm a wallet's term.
// That is one command, which may first wait for the one before it, or for an election.
func checkTime(b protocol.Bounds) time.Duration {
	command := 2*b.Message + b.Commit
	return max(leastCheckTime, command+max(command, b.Failover))
}

// readiness has all callers of /readyz share one probe at a time. So they cost the ledger little, and need no rate limit,
// which a balancer would share with every stranger who comes through it.
type readiness struct {
	mu   sync.Mutex
	last *probe
}

// A probe is one question to the ledger.
type probe struct {
	presumed bool          // The one before it had just found that we serve.
	done     chan struct{} // Closed once the rest is set.
	serves   bool
	ended    time.Time
}

// serves reports what check finds, which must end within the limit. While that is slow, the finding before it stands.
func (r *readiness) serves(ctx context.Context, limit time.Duration, check func() bool) bool {
	r.mu.Lock()
	p := r.last
	if p == nil || !p.ended.IsZero() {
		p = &probe{presumed: p != nil && p.serves && time.Since(p.ended) < limit, done: make(chan struct{})}
		r.last = p
		go func() {
			serves := check()
			r.mu.Lock()
			defer r.mu.Unlock()
			p.serves, p.ended = serves, time.Now()
			close(p.done)
		}()
	}
	r.mu.Unlock()
	var impatient <-chan time.Time
	if p.presumed {
		impatient = time.After(readyAnswer)
	}
	select {
	case <-p.done:
		return p.serves
	case <-impatient:
		return true
	case <-ctx.Done():
		return false
	}
}

// ready tells a load balancer or a client whether this node serves. One that has been cut off stops saying so once its ledger's bounds are up.
func (s *server) ready(w http.ResponseWriter, r *http.Request) {
	_ = http.NewResponseController(w).SetWriteDeadline(time.Now().Add(writeTimeout))
	limit := s.mooring.checkTime()
	check := func() bool {
		ctx, cancel := context.WithTimeout(context.Background(), limit) // It goes on if its caller gives up, for the sake of the next.
		defer cancel()
		_, err := ask(ctx, s.core, func(_ *wallet.Wallet, done wallet.Answer[struct{}]) { done(struct{}{}, nil) })
		return err == nil && s.core.rows.Check(ctx) == nil
	}
	if !s.readiness.serves(r.Context(), limit, check) {
		http.Error(w, "this node does not serve just now", http.StatusServiceUnavailable)
		return
	}
	fmt.Fprintln(w, "ok")
}

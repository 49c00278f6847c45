package api

import (
	"cmp"
	"context"
	"net/http"
	"sync/atomic"
	"time"

	"example.com/relay/client"
	"example.com/relay/internal/config"
	"example.com/relay/internal/node"
	"example.com/relay/internal/wallet"
	"example.com/relay/protocol"
)

// A node that is cut off does not hear that another has taken over. What it knows only from memory may then be stale.

var errStale = wallet.Refuse(protocol.Unavailable, "the wallet cannot reach its ledger, and another node may have taken over")

// stillServing returns errStale unless the ledger shows, within its bounds, that we still serve.
func (s *server) stillServing(ctx context.Context) error {
	limited, cancel := context.WithTimeout(ctx, s.mooring.checkTime())
	defer cancel()
	for s.core.rows.Check(limited) != nil {
		if !node.Sleep(limited, askAgain) { // The rows may be loading.
			return cmp.Or[error](ctx.Err(), errStale)
		}
	}
	return nil
}

// A mooring is the streams' shared look at whether a node with a partner has lost its ledger.
type mooring struct {
	wallet    string
	partnered atomic.Bool
	adrift    atomic.Bool
	bounds    atomic.Pointer[protocol.Bounds] // Its ledger's.
	looked    atomic.Int64                    // An instant.
}

func (m *mooring) follow(network *config.Directory) {
	self := network.Member(m.wallet)
	m.partnered.Store(self != nil && self.Standby != "")
	if self != nil && network.Ledger(self.Ledger) != nil {
		m.bounds.Store(new(network.Ledger(self.Ledger).Bounds()))
	}
}

func (m *mooring) checkTime() time.Duration {
	return checkTime(*cmp.Or(m.bounds.Load(), new(protocol.Bounds)))
}

// confirmIfPartnered is stillServing for what a lone wallet may say from memory.
func (s *server) confirmIfPartnered(ctx context.Context) error {
	if !s.mooring.partnered.Load() {
		return nil
	}
	return s.stillServing(ctx)
}

// seesToItself reports whether a call is spared inCharge. These are the calls that every payment takes, which
// ask the ledger wherever their answers need that, and the one that says whether we are ready.
func (r *request) seesToItself() bool {
	switch r.Pattern {
	case "POST /v1/payments", "POST /v1/batch", "POST /v1/offers/{id}/accept", "POST /v1/offers/{id}/decline", eventsRoute, "GET /v1/info":
		return true
	}
	return r.query("wait") == "true"
}

// inCharge comes before any other call. Once it has returned nil, our memory has all that either node had confirmed when the call came.
func (s *server) inCharge(ctx context.Context) error {
	err := s.confirmIfPartnered(ctx)
	if err != nil && !s.lookForLedger(ctx) && s.core.rows.Check(ctx) == nil { // We are only slow, and a freeze must still get through.
		return nil
	}
	return err
}

// ifInCharge is inCharge for Open Payments.
func (s *server) ifInCharge(h func(http.ResponseWriter, *http.Request, string)) func(http.ResponseWriter, *http.Request, string) {
	return func(w http.ResponseWriter, r *http.Request, source string) {
		if s.inCharge(r.Context()) != nil {
			refuseStranger(w, errStale)
		} else {
			h(w, r, source)
		}
	}
}

// lookForLedger reports whether we are adrift. A wallet that is only slow is not: its readers would add to its work by resuming.
func (s *server) lookForLedger(ctx context.Context) bool {
	m := &s.mooring
	if !m.partnered.Load() {
		m.adrift.Store(false)
		return false
	}
	heard := func(w *wallet.Wallet, done wallet.Answer[uint64]) { done(w.Heard(), nil) }
	before, err := askAnyway(ctx, s.core, heard)
	adrift := false
	if err == nil && s.stillServing(ctx) != nil {
		var after uint64
		after, err = askAnyway(ctx, s.core, heard)
		adrift = after == before
	}
	if err == nil {
		m.adrift.Store(adrift)
	}
	return m.adrift.Load()
}

// moor refuses a stream, or later ends it, if we are adrift. Its heartbeats would keep its reader from our partner.
func (s *server) moor(r *request) error {
	m, ctx := &s.mooring, r.Context()
	if m.adrift.Load() && s.lookForLedger(ctx) {
		return errStale
	}
	r.endUnless(func() bool {
		last, now := m.looked.Load(), s.core.now()
		if now.Sub(protocol.Instant(last)).Abs() >= client.Heartbeat && m.looked.CompareAndSwap(last, int64(now)) {
			s.lookForLedger(ctx)
		}
		return !m.adrift.Load()
	})
	return nil
}

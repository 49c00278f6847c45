package api

import (
	"cmp"
	"context"
	"sync/atomic"

	"example.com/relay/client"
	"example.com/relay/internal/config"
	"example.com/relay/internal/node"
	"example.com/relay/internal/wallet"
	"example.com/relay/protocol"
)

// A node that is cut off does not hear that another has taken over. What it knows only from memory may then be stale.

var errStale = wallet.Refuse(protocol.Unavailable, "the wallet cannot reach its ledger, and another node may have taken over")

// confirm returns errStale unless the ledger soon shows that we still serve.
func (c core) confirm(ctx context.Context) error {
	limited, cancel := context.WithTimeout(ctx, readyTime)
	defer cancel()
	for c.rows.Check(limited) != nil {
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
	looked    atomic.Int64 // An instant.
}

func (m *mooring) follow(network *config.Directory) {
	self := network.Member(m.wallet)
	m.partnered.Store(self != nil && self.Standby != "")
}

// confirmIfPartnered is confirm for what a lone wallet may say from memory.
func (s *server) confirmIfPartnered(ctx context.Context) error {
	if !s.mooring.partnered.Load() {
		return nil
	}
	return s.core.confirm(ctx)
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
	if err == nil && s.core.confirm(ctx) != nil {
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

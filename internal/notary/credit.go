package notary

import (
	"example.com/relay/internal/config"
	"example.com/relay/internal/flow"
	"example.com/relay/protocol"
)

// A notary cannot tell a made-up payment from a real one, and a busy wallet has thousands of real ones a
// second. But the wallet's ledger can count them. So a wallet has credit for as many new payments as its
// ledger says have arrived. Beyond that its Submits wait, for the few that are taken on trust or for their deadlines.
const (
	trustRate = 200
	// trustBurst covers a wallet that goes from nothing to its full speed, until its ledger has said so.
	trustBurst = 1024
	// creditSlack is kept beyond what the ledger holds, since the escrows that it reports may have settled already.
	creditSlack = 4096
)

type credit struct {
	byLedger map[string]int
	trust    flow.Limit
}

func newCredit() credit {
	return credit{byLedger: map[string]int{}, trust: flow.Limit{PerSecond: trustRate, Burst: trustBurst}}
}

// grant takes a replica's word for its own ledger.
func (c *credit) grant(from *config.Member, m *protocol.Arrivals) {
	if from != nil && from.Role == config.Replica {
		const most = 1 << 30
		arrived, held := min(max(m.Payments, 0), most), min(max(m.Held, 0), most)
		c.byLedger[from.Ledger] = min(c.byLedger[from.Ledger], held+creditSlack) + arrived
	}
}

func (c *credit) granted(caller *config.Member) bool {
	return caller != nil && caller.Role == config.Wallet && c.byLedger[caller.Ledger] > 0
}

// spend charges for a payment, and reports whether the caller could pay, and whether with its ledger's word.
// A stale one leaves some credit, since a ledger reports a payment a moment before its wallet submits it.
func (c *credit) spend(now protocol.Instant, caller *config.Member, stale bool) (paid, credited bool) {
	switch {
	case caller == nil:
		return true, false // It has left the directory since, and can send no more.
	case c.granted(caller) && (!stale || c.byLedger[caller.Ledger] > trustBurst):
		c.byLedger[caller.Ledger]--
		return true, true
	}
	return c.trust.Allow(now, caller.Name, 1), false
}

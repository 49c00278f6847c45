package api

import (
	"context"
	"sync/atomic"
	"time"

	"example.com/relay/client"
	"example.com/relay/client/banking"
	"example.com/relay/internal/node"
	"example.com/relay/internal/node/shortage"
	"example.com/relay/internal/wallet/accounts"
	"example.com/relay/internal/wallet/state"
	"example.com/relay/protocol"
)

const (
	// certificateNotice is less than the 30 days at which certificates are usually renewed. A short-lived one gets a fifth of its life.
	certificateNotice = 14 * 24 * time.Hour
	// lowRoom is in bytes of rows.
	lowRoom = 1 << 29
	// balancesEvery is how often the provider's own accounts are read.
	balancesEvery = 10 * time.Second
)

// shortages must not block.
func (s *server) shortages(certificate *renewable) shortage.List {
	all := s.named.Shortages()
	if c := certificate.current.Load(); c != nil {
		notice := min(certificateNotice, c.Leaf.NotAfter.Sub(c.Leaf.NotBefore)/5)
		all.Ending(shortage.Certificate, "", s.core.now().Time(), c.Leaf.NotAfter, notice, "renew it, and reload")
	}
	if rows := s.core.rows.Peek(); rows.Now() != 0 {
		for _, one := range suspensions {
			due := one.describe(rows) != ""
			all.Add(shortage.Confirmation, one.id, due, due && one.id == accounts.SuspendedFreezes.ID, `read "relay suspended", and then use "relay confirm"`)
		}
		count, room := s.core.rows.Usage()
		all.Add(shortage.Rows, "", count > 0 && room < lowRoom, count > 0 && room < state.MaxTurn, "revoke grants and tokens that are not needed, or ask the ledger's operator for space")
	}
	if s.hooks != nil {
		all = append(all, s.hooks.Shortages()...)
	}
	return append(all, s.ownMoney.Load().short...)
}

// ownMoney is what the provider's own accounts had when they were last read.
type ownMoney struct {
	available map[string]int64
	short     shortage.List
}

// watchOwnMoney reads the float, from which deposits come, and a bank's pooled account if it has one, until ctx ends.
func (c core) watchOwnMoney(ctx context.Context, pooled bool, found *atomic.Pointer[ownMoney]) {
	peaks := map[string]*shortage.Peak{client.Float: new(shortage.Peak)}
	if pooled {
		peaks[banking.Pool] = new(shortage.Peak)
	}
	for c.untilServing(ctx); ctx.Err() == nil; node.Sleep(ctx, balancesEvery) {
		money := &ownMoney{available: map[string]int64{}}
		for account, peak := range peaks {
			reply, err := c.AskLedger(ctx, &protocol.GetBalance{Account: account, Stale: true})
			if err != nil {
				return
			}
			if b, ok := reply.Body.(*protocol.Balance); ok { // A provider that has never had money in its float takes no deposits.
				low := peak.Low(int64(b.Available))
				money.available[account] = int64(b.Available)
				money.short.Add(shortage.Money, account, low, b.Available == 0 && (low || account == banking.Pool), "have the ledger's operator issue more to it")
			}
		}
		found.Store(money)
	}
}

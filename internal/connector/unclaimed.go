package connector

import (
	"log/slog"
	"slices"
	"time"

	"example.com/relay/protocol"
)

// A universal payment is most at risk once its payout has executed. This file counts that money until its claim is
// answered, or its incoming escrow has expired and nothing can change how it ends. It also times the claims that get no answer.

// lapseEvery is the time between looks for the hanging claims whose escrows have expired.
const lapseEvery = time.Second

// unclaimed is one account's part in that.
type unclaimed struct {
	followed protocol.Amount // Paid out of it by forwards.
	// Paid out of it with no forward, as by an earlier run. We cannot tell which ledger owes which, so they count together until a time.
	found protocol.Amount
	until protocol.Instant

	claims []*collection // Those that pay into it, oldest first, from the first that has no answer.
	lapsed protocol.Instant
}

func (u *unclaimed) money() protocol.Amount { return u.followed + u.found }

// expose counts a collection whose claim has been queued.
func (k *collection) expose(paid protocol.Amount) {
	k.atRisk = paid
	k.paidOn.unclaimed.followed += paid
	k.f.from.unclaimed.claims = append(k.f.from.unclaimed.claims, k)
}

func (k *collection) endRisk() {
	k.paidOn.unclaimed.followed -= k.atRisk
	k.atRisk = 0
}

// exposeFound counts an execution that no forward was waiting for.
func (c *Connector) exposeFound(a *account, out *protocol.Escrow) {
	if u := &a.unclaimed; a.chosen && claimable(out) {
		u.found, u.until = min(u.found+amountOf(out), protocol.MaxAmount), max(u.until, out.Expiry)
	}
}

// reviewUnclaimed ends a round.
func (c *Connector) reviewUnclaimed() {
	for _, a := range c.traded {
		u := &a.unclaimed
		if u.found > 0 && !c.mayBeOwedFor(a) {
			u.found, u.until = 0, 0
		}
		if !c.claimsHang(a) || c.now.Sub(u.lapsed).Abs() < lapseEvery {
			continue
		}
		u.lapsed = c.now
		for _, k := range u.claims {
			if k.claim.Expiry < c.now {
				k.endRisk()
			}
		}
	}
}

// mayBeOwedFor reports whether a ledger that pays for an account's payouts has yet to answer a claim for one that we found there.
func (c *Connector) mayBeOwedFor(to *account) bool {
	return slices.ContainsFunc(c.prices.Listing().Pairs, func(p protocol.Pair) bool {
		if p.To != to.id {
			return false
		}
		from := c.accounts[p.From]
		return (to.unchecked.Len() > 0 || from.claims.Unanswered(&to.venue)) && c.now.Add(-c.gapBetween(from, to)) <= to.unclaimed.until
	})
}

// claimsHang reports whether a ledger has had a claim for over half of its gap, and has not answered.
func (c *Connector) claimsHang(a *account) bool {
	u := &a.unclaimed
	for len(u.claims) > 0 {
		k := u.claims[0]
		if k.answered || a.claims.For(&k.paidOn.venue).Closed() { // A closed queue has dropped it.
			k.endRisk()
			u.claims[0], u.claims = nil, u.claims[1:]
			continue
		}
		k.heard = min(k.heard, c.now) // Our clock may have been ahead.
		if waited := c.now.Sub(k.heard); !k.hangs && waited > c.gapBetween(a, k.paidOn)/2 {
			slog.Warn("a claim has had no answer for over half of its time, so we pause in universal mode", "ledger", a.id, "waited", waited)
			k.hangs = true
		}
		return k.hangs
	}
	return false
}

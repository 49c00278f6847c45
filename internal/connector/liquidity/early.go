package liquidity

import (
	"time"

	"example.com/relay/protocol"
)

// Locking early costs an origin none of its own money, so it is a privilege. An escrow is unbacked until
// its incoming one arrives. These are the parts of the free money that unbacked escrows may hold.
const (
	originShare = 4
	totalShare  = 2
	// An escrow counts as one part in this many of the account at least, or dust would be free. So an
	// origin has at most 256 unbacked, which its ledger can refund at once when their deadline comes.
	leastWeight = 1 << 10
)

// Early is the allowance for locking early on one account. The zero value has everybody's whole.
type Early struct {
	privilege Privilege[string]
	unbacked  map[string]protocol.Amount // By origin.
	total     protocol.Amount
}

// An Advance is an escrow that was locked early, from then until it settles.
type Advance struct {
	early  *Early
	origin string
	weight protocol.Amount
	use    *Use[string] // Nil once it is backed.

	began, overdue, backed protocol.Instant
}

// Advance starts an early escrow that should be backed within some time, or returns nil if its
// origin has no allowance for it. The caller says what is free, and what the account has in all.
func (e *Early) Advance(now protocol.Instant, origin string, amount protocol.Amount, grace time.Duration, free, money protocol.Amount) *Advance {
	weight, shared := max(amount, money/leastWeight), free+e.total
	switch {
	case !e.privilege.Allows(now, origin, money):
		return nil
	case weight > shared/originShare-e.unbacked[origin], weight > shared/totalShare-e.total:
		return nil
	case e.unbacked == nil:
		e.unbacked = map[string]protocol.Amount{}
	}
	e.unbacked[origin], e.total = e.unbacked[origin]+weight, e.total+weight
	a := &Advance{early: e, origin: origin, weight: weight, began: now, overdue: now.Add(grace)}
	a.use = e.privilege.Begin(origin, weight, a.overdue)
	return a
}

// Until sets the payment's deadline, after which an advance costs its origin no more.
func (a *Advance) Until(deadline protocol.Instant) { a.use.Until(deadline) }

// Unbacked reports whether there is an advance, and its incoming escrow has yet to arrive.
func (a *Advance) Unbacked() bool { return a != nil && a.use != nil }

// Back notes that the incoming escrow has arrived, and when its ledger prepared it.
func (a *Advance) Back(now, prepared protocol.Instant) {
	e := a.early
	a.use.End(now)
	a.use, a.backed = nil, min(max(prepared, a.began), now)
	e.unbacked[a.origin], e.total = e.unbacked[a.origin]-a.weight, e.total-a.weight
	if e.unbacked[a.origin] == 0 {
		delete(e.unbacked, a.origin)
	}
}

// End ends an advance. The time before it was overdue is free if it executed, or as far as the origin's side then had
// money locked for as long. Otherwise a wallet could abort each payment just in time, and keep its share locked for nothing.
func (a *Advance) End(now protocol.Instant, executed bool) {
	if a.Unbacked() {
		a.Back(now, now)
	}
	if !executed {
		a.early.privilege.Charge(now, a.origin, a.weight, min(a.backed, a.overdue).Sub(a.began)-now.Sub(a.backed))
	}
}

// Unproven is what each origin holds of one account by escrows that may rest on an early one further back. The
// connector that granted that may be far larger, and so its allowance does not protect us. The zero value holds nothing.
type Unproven struct{ held map[string]protocol.Amount }

// Fits reports whether an origin may hold an amount more, of an account that has some money in all.
func (u *Unproven) Fits(origin string, amount, money protocol.Amount) bool {
	return amount <= money/originShare-u.held[origin]
}

// Take counts an amount that fits.
func (u *Unproven) Take(origin string, amount protocol.Amount) {
	if u.held == nil {
		u.held = map[string]protocol.Amount{}
	}
	u.held[origin] += amount
}

// Free is the reverse of Take.
func (u *Unproven) Free(origin string, amount protocol.Amount) {
	if u.held[origin] > amount {
		u.held[origin] -= amount
	} else {
		delete(u.held, origin)
	}
}

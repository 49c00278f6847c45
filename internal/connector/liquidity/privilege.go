package liquidity

import (
	"time"

	"example.com/relay/internal/node"
	"example.com/relay/protocol"
)

// A privilege's token buckets are in value × seconds. Whoever abuses one without
// pause keeps about this part of the account idle, however it times its bursts.
const (
	refill = 0.01 // Of the account's money, each second.
	burst  = 5.0  // Seconds of the whole account.
)

// A Privilege is rationed by a token bucket for each key. Money that is held for too
// long drains it as the time passes, and can overdraw it. The zero value has every bucket full.
// Callers bound the number of keys.
type Privilege[K comparable] struct {
	deeper  float64 // Added to burst.
	money   float64 // The account's, as last told.
	buckets map[K]*tokens
	overdue node.Timers[*Use[K]]
}

// tokens is a bucket that is not full, or is draining.
type tokens struct {
	missing  float64
	draining protocol.Amount
	at       protocol.Instant
}

// A Use is money that is held under a privilege.
type Use[K comparable] struct {
	of              *Privilege[K]
	key             K
	amount          protocol.Amount
	until           protocol.Instant // Zero if it drains for as long as it lasts.
	draining, ended bool
}

// Allows reports whether a key has tokens left, given all the money in the account, locked or not.
func (p *Privilege[K]) Allows(now protocol.Instant, key K, money protocol.Amount) bool {
	p.money = float64(money)
	p.catchUp(now)
	if p.buckets[key] == nil {
		return true
	}
	b := p.bucket(now, key)
	if b.missing == 0 && b.draining == 0 {
		delete(p.buckets, key)
	}
	return b.missing < (burst+p.deeper)*p.money
}

// Begin starts a use, which drains its key's bucket from a time on, until it ends.
func (p *Privilege[K]) Begin(key K, amount protocol.Amount, overdue protocol.Instant) *Use[K] {
	u := &Use[K]{of: p, key: key, amount: amount}
	p.overdue.Add(overdue, u)
	return u
}

// Until sets when the money is due back. If it is held for longer, a committee or a ledger is to blame, and the key pays nothing for that.
func (u *Use[K]) Until(due protocol.Instant) { u.until = due }

// End ends a use. Ending it again does nothing.
func (u *Use[K]) End(now protocol.Instant) {
	u.of.catchUp(now)
	u.stop(now)
}

func (u *Use[K]) stop(now protocol.Instant) {
	if u.draining {
		u.of.bucket(now, u.key).draining -= u.amount
	}
	u.draining, u.ended = false, true
}

// Charge drains a key's bucket at once, for some time that has passed.
func (p *Privilege[K]) Charge(now protocol.Instant, key K, amount protocol.Amount, held time.Duration) {
	if held > 0 {
		p.catchUp(now)
		p.bucket(now, key).missing += float64(amount) * held.Seconds()
	}
}

// catchUp starts the draining of uses that have fallen overdue, and stops it for those that are due back, each as of its own time.
func (p *Privilege[K]) catchUp(now protocol.Instant) {
	for at := p.overdue.Next(); at != 0 && at <= now; at = p.overdue.Next() {
		for u := range p.overdue.Due(at) {
			switch {
			case u.ended:
			case u.until != 0 && u.until <= at:
				u.stop(at)
			default:
				u.draining = true
				p.bucket(at, u.key).draining += u.amount
				if u.until != 0 {
					p.overdue.Add(u.until, u)
				}
			}
		}
	}
}

// bucket returns a key's bucket as it is at a time.
func (p *Privilege[K]) bucket(now protocol.Instant, key K) *tokens {
	b := p.buckets[key]
	if b == nil {
		if p.buckets == nil {
			p.buckets = map[K]*tokens{}
		}
		b = &tokens{at: now}
		p.buckets[key] = b
	}
	passed := max(now.Sub(b.at), 0).Seconds()
	b.missing, b.at = max(b.missing+passed*(float64(b.draining)-refill*p.money), 0), now
	return b
}

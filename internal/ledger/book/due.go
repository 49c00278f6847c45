package book

import (
	"time"

	"example.com/relay/internal/flow"
	"example.com/relay/protocol"
)

// MaxDue bounds the held escrows that pay a member, and expire in any one DuePeriod. The member may have paid for
// each, so the ledger must have time for all their claims, and for a quarter more that the room keeps in reserve.
// That is half of what one thread can take, if false claims spoil every batch of signatures.
// They are refused when they are prepared, since that costs nobody any money.
const (
	MaxDue    = 8192
	DuePeriod = 2 * time.Second
)

// due counts those escrows by the period in which they expire.
type due map[int64]*dueTogether

type dueTogether struct {
	payers flow.Room // By key, and for the wallet by customer.
	payees map[string]int
}

func periodOf(t protocol.Instant) int64 { return int64(t) / DuePeriod.Microseconds() }

// Reserves reports whether the ledger sets time aside for an escrow's claim. It does not for the
// wallet's customers, who have paid nothing for what they claim.
func (b *Book) Reserves(p *protocol.Prepare) bool {
	if p.Terms.Mode != protocol.Universal {
		return false
	}
	payee := b.Holders(p.Payee)
	return payee != nil && payee.Owner != b.customers.Owner
}

// payerOf is whom an escrow's place is charged to.
func (b *Book) payerOf(p *protocol.Prepare) (key string, customer []string) {
	owner := b.Holders(p.Payer).Owner
	if owner == b.customers.Owner {
		customer = []string{p.Payer}
	}
	return string(owner[:]), customer
}

// hasTimeFor reports whether an escrow's claim would fit among those that fall due with it.
func (b *Book) hasTimeFor(p *protocol.Prepare) bool {
	d := b.due[periodOf(p.Expiry)]
	if d == nil || !b.Reserves(p) {
		return true
	}
	key, customer := b.payerOf(p)
	return d.payers.Fits(key, 1, customer...)
}

func (b *Book) reserve(p *protocol.Prepare) {
	if !b.Reserves(p) {
		return
	}
	d := b.due[periodOf(p.Expiry)]
	if d == nil {
		d = &dueTogether{payers: flow.Room{Size: MaxDue, Reserve: true}, payees: map[string]int{}}
		b.due[periodOf(p.Expiry)] = d
	}
	key, customer := b.payerOf(p)
	d.payers.Take(key, 1, customer...)
	d.payees[p.Payee]++
}

func (b *Book) unreserve(p *protocol.Prepare) {
	if !b.Reserves(p) {
		return
	}
	d := b.due[periodOf(p.Expiry)]
	key, customer := b.payerOf(p)
	d.payers.Free(key, 1, customer...)
	d.payees[p.Payee]--
	if d.payers.Total() == 0 {
		delete(b.due, periodOf(p.Expiry))
	}
}

// FallingDue counts the escrows with reserved claims that expire soon, by payee and in all.
func (b *Book) FallingDue(now protocol.Instant, within time.Duration) (payees map[string]int, total int) {
	payees = map[string]int{}
	for period := periodOf(now); period <= periodOf(now.Add(within)); period++ {
		if d := b.due[period]; d != nil {
			total += d.payers.Total()
			for payee, n := range d.payees {
				payees[payee] += n
			}
		}
	}
	return payees, total
}

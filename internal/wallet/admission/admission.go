// Package admission decides which of a wallet's orders are taken, and when each may go ahead. It knows nothing of
// routes or ledgers. A payment is opened, joins a queue, moves through the window, and is closed.
package admission

import (
	"time"

	"example.com/relay/internal/node"
	"example.com/relay/protocol"
)

// A Gate keeps an overloaded network useful. Past its capacity, queues grow until
// every timeout fires, and the repeats then take the CPU that would drain them.
//
// So a wallet that has reason for care keeps only as many payments moving as it can finish in time: see Window.
// The rest wait. A passing stall only delays them. If it lasts, the newest go first,
// so that those which are paid are paid promptly, and the door turns away the excess.
//
// No account gets more than a part of the window, however wide that is. Its other payments
// wait in a line of its own, and go when nobody else is waiting. So a flood puts only so
// many payments ahead of anyone else's, in every queue of the network.
type Gate[P any] struct {
	Window
	Siege Siege
	door  door

	accounts             map[string]*Account[P] // Those that have payments open.
	open, bulk, starting int

	movers   int           // The accounts that have any moving.
	queue    []*Place[P]   // Oldest first.
	suspects []*Place[P]   // The same, for those that may be part of a siege.
	through  []*Place[P]   // Those lately let in, in that order.
	turns    []*Account[P] // Those that may have a payment to let in.
}

// New returns a gate that is wide open.
func New[P any]() *Gate[P] {
	return &Gate[P]{Window: Window{size: MaxOpen}, accounts: map[string]*Account[P]{}}
}

// An Account is one sender's part of the gate. It lasts while the sender has a payment open.
type Account[P any] struct {
	// Covered is for the gate's owner: what the account's payments count on of its balance.
	Covered protocol.Amount

	name                   string
	open, starting, moving int
	line                   []*Place[P] // Oldest first.
	hasTurn                bool
}

// Moving is how many of its payments are in the window.
func (a *Account[P]) Moving() int { return a.moving }

// A Place is one payment's standing at the gate. It lives in the payment, so that no step need look anything up.
type Place[P any] struct {
	Account *Account[P]

	payment  P
	starting bool // Its ledger has yet to save it.
	waits    bool // Entries in the queues are stale unless it does.
	joined   protocol.Instant
	letIn    protocol.Instant // Zero unless it is in the window.
	distance time.Duration    // The part of its time in the window that load has no bearing on.
}

// Joined is when the payment last began to wait.
func (p *Place[P]) Joined() protocol.Instant { return p.joined }

// Distance is what Expect allowed for.
func (p *Place[P]) Distance() time.Duration { return p.distance }

// Leave ends its wait.
func (p *Place[P]) Leave() { p.waits = false }

// Rewind follows a clock that has gone back.
func (p *Place[P]) Rewind(by time.Duration) {
	for _, t := range []*protocol.Instant{&p.joined, &p.letIn} {
		if *t != 0 {
			*t = t.Add(-by)
		}
	}
}

// All our customers spend the same wallet's room and rate limits: in our memory, and with each ledger, connector and
// notary. As in a flow.Room, an account may hold no more of each than it leaves free. So one which asks for too much
// is told that we are busy, and nobody else is.
const (
	MaxOpen = 1 << 20
	// A connector carries some 90,000 payments for one wallet, and a committee takes a second to abort
	// 10,000 that share a deadline. So beyond its first FewPayments one account may have half of MaxBulk open,
	// and all heavy ones together stay far below the first number.
	FewPayments = 256
	MaxBulk     = 1 << 14
	// MaxStarting bounds the payments that the ledger has yet to save, beyond as many as the window has let in.
	MaxStarting = 8192
)

// RoomFor reports whether an account may order another payment.
func (g *Gate[P]) RoomFor(sender string) bool {
	var open, starting int
	if a := g.accounts[sender]; a != nil {
		open, starting = a.open, a.starting
	}
	fits := func(own, all, size int) bool { return own < (size-all+own)/2 }
	return !g.shut() && fits(open, g.open, MaxOpen) && fits(starting, g.starting, MaxStarting+g.moving) && (open < FewPayments || fits(open-FewPayments, g.bulk, MaxBulk))
}

// Open gives a payment its place, whether or not there is room.
func (g *Gate[P]) Open(p *Place[P], payment P, sender string) {
	a := g.accounts[sender]
	if a == nil {
		a = &Account[P]{name: sender}
		g.accounts[sender] = a
	}
	if a.open >= FewPayments {
		g.bulk++
	}
	a.open, a.starting, g.open, g.starting = a.open+1, a.starting+1, g.open+1, g.starting+1
	*p = Place[P]{Account: a, payment: payment, starting: true}
}

// Saved says that the payment no longer waits for its ledger to save it.
func (g *Gate[P]) Saved(p *Place[P]) {
	if p.starting {
		p.starting = false
		p.Account.starting--
		g.starting--
	}
}

// Close forgets a payment.
func (g *Gate[P]) Close(p *Place[P]) {
	p.Leave()
	g.Saved(p)
	g.Park(p)
	a := p.Account
	a.open, g.open = a.open-1, g.open-1
	switch {
	case a.open < 0:
		panic("admission: a payment of " + a.name + " is closed twice")
	case a.open == 0:
		delete(g.accounts, a.name)
	case a.open >= FewPayments:
		g.bulk--
	}
}

// Step begins each of the wallet's steps.
func (g *Gate[P]) Step(now protocol.Instant, input any) {
	if g.began == 0 {
		g.began = now
	}
	if strain, ok := input.(node.Strain); ok {
		g.strain = strain
	}
}

// EndRound follows the last of a round's steps. behind reports whether the notaries are.
func (g *Gate[P]) EndRound(now protocol.Instant, behind func() bool) {
	elapsed := now.Sub(g.adjusted).Abs()
	if busy, due := g.timeRound(now); due {
		g.Siege.ration(busy)
		if now >= g.warm { // Until then the window is narrow by choice.
			g.door.review(elapsed, busy, len(g.queue))
		}
		g.adjust(now, busy, behind())
	}
}

// Wake is when the window may next make room for those that wait, or zero if none does.
func (g *Gate[P]) Wake() protocol.Instant {
	if len(g.queue)+len(g.turns)+len(g.suspects) == 0 {
		return 0
	}
	return g.adjusted.Add(adjustEvery)
}

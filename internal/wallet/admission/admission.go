// Package admission decides which of a wallet's orders are taken, and when each may go ahead. It knows nothing of
// routes or ledgers. A payment is opened, joins a line, holds a credit on its way to its receiver, and is closed.
package admission

import (
	"cmp"
	"time"

	"example.com/relay/internal/flow"
	"example.com/relay/internal/node"
	"example.com/relay/protocol"
)

// A Gate keeps an overloaded network useful. Past its capacity, queues grow until
// every timeout fires, and the repeats then take the CPU that would drain them.
//
// So a payment moves only with a credit (credits.go). The rest wait, and their accounts take turns (queue.go).
// In overload, new orders are refused unless they would soon have their turn (door.go). That costs no read or write.
//
// No account gets more than a part of the credits, however many there are. So a flood puts only so
// many payments ahead of anyone else's, in every queue of the network.
type Gate[P any] struct {
	Siege Siege
	Load  Load

	lanes                 map[string]*lane[P]
	all                   []*lane[P] // The same, oldest first.
	earned, used, stalled int        // The lanes' sums. The last is what stalled ones use.
	spares                int
	door
	times
	jam jam

	usual    time.Duration // A moving average of what distance and commits need.
	strain   node.Strain
	scarce   time.Duration // For how long that has been a starved machine's.
	wait     node.Wait
	lasting  node.Wait        // The lesser of the last two, since one may come of a pause.
	warm     protocol.Instant // Until then we have only just come back.
	fresh    protocol.Instant // Until then work has only just begun.
	ended    protocol.Instant // When a payment last did, or none was last under way.
	reviewed protocol.Instant

	accounts             map[string]*Account[P] // Those that have payments open.
	nobody               Account[P]             // Stands for any other. It never changes.
	open, bulk, starting int

	moving, movers int                   // The payments that count towards their accounts' parts, and those accounts.
	through        flow.Ring[entrant[P]] // Those lately let in, in that order.
	turns          []*lane[P]            // Those that may have a payment to let in.
	favoured       int                   // The lanes' sum.
	suspects       line[P]               // The payments that may be part of a siege.
}

// New returns a gate that is open.
func New[P any]() *Gate[P] {
	return &Gate[P]{spares: Spare, times: times{usualTook: leastUsual}, lanes: map[string]*lane[P]{}, accounts: map[string]*Account[P]{}}
}

// Size is how many credits the wallet has.
func (g *Gate[P]) Size() int { return g.earned/whole + g.spare() }

// Moving is how many payments are on their way, and not yet stuck.
func (g *Gate[P]) Moving() int { return g.moving }

// An Account is one sender's part of the gate. It lasts while the sender has a payment open.
type Account[P any] struct {
	// Covered is for the gate's owner: what the account's payments count on of its balance.
	Covered protocol.Amount

	name                            string
	open, starting, moving, waiting int
	lines                           line[P] // The first of a list, with one for each lane.
}

// Moving is how many of its payments are on their way.
func (a *Account[P]) Moving() int { return a.moving }

// A Place is one payment's standing at the gate. It lives in the payment, so that no step need look anything up.
type Place[P any] struct {
	Account *Account[P]
	// Given is how long its order had until its deadline. The gate's owner sets it after Open, and zero stands for ample time.
	Given time.Duration

	payment  P
	lane     *lane[P]
	starting bool // Its ledger has yet to save it.
	counted  bool // It is in its lane's backlog.
	returned bool // It has joined a line again.
	favoured bool
	moving   bool // It counts towards its account's part.

	line          *line[P] // Nil unless it waits.
	before, after *Place[P]
	joined        protocol.Instant

	weight   int // Of its credit. Zero unless it has one.
	entered  protocol.Instant
	ahead    int           // How many its lane then had under way.
	distance time.Duration // The part of its time that load has no bearing on.
}

// Joined is when the payment last began to wait.
func (p *Place[P]) Joined() protocol.Instant { return p.joined }

// Distance is what Expect allowed for.
func (p *Place[P]) Distance() time.Duration { return p.distance }

// Rewind follows a clock that has gone back. Each place must be rewound too.
func (g *Gate[P]) Rewind(by time.Duration) {
	rewindAll := func(entrants *flow.Ring[entrant[P]]) {
		for i := range entrants.Len() {
			rewind(by, &entrants.At(i).at)
		}
	}
	rewindAll(&g.through)
	rewind(by, &g.warm, &g.fresh, &g.ended, &g.reviewed)
	for _, l := range g.all {
		rewindAll(&l.holders)
		rewind(by, &l.entered, &l.ended, &l.lined, &l.held, &l.restored)
	}
}

// Rewind follows a clock that has gone back.
func (p *Place[P]) Rewind(by time.Duration) { rewind(by, &p.joined, &p.entered) }

func rewind(by time.Duration, times ...*protocol.Instant) {
	for _, t := range times {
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
	// MaxStarting bounds the payments that the ledger has yet to save. It is some seconds of all that a wallet
	// can send, so that a failover fits. One account may have only AccountStarting.
	MaxStarting     = 1 << 16
	AccountStarting = 4096
)

// account returns a sender's, or an empty one.
func (g *Gate[P]) account(sender string) *Account[P] { return cmp.Or(g.accounts[sender], &g.nobody) }

// fits reports whether an account is within its shares.
func (g *Gate[P]) fits(a *Account[P]) bool {
	fits := func(own, all, size int) bool { return own < (size-all+own)/2 }
	return fits(a.open, g.open, MaxOpen) && fits(a.starting, g.starting, MaxStarting) && a.starting < AccountStarting &&
		(a.open < FewPayments || fits(a.open-FewPayments, g.bulk, MaxBulk))
}

// Open gives a payment its place, whether or not there is room. There must be few destinations, such as the ledgers of the directory.
func (g *Gate[P]) Open(p *Place[P], payment P, sender, destination string) {
	l := g.lanes[destination]
	if l == nil {
		l = new(lane[P])
		g.lanes[destination], g.all = l, append(g.all, l)
	}
	a := g.accounts[sender]
	if a == nil {
		a = &Account[P]{name: sender}
		g.accounts[sender] = a
	}
	if a.open >= FewPayments {
		g.bulk++
	}
	a.open, a.starting, g.open, g.starting = a.open+1, a.starting+1, g.open+1, g.starting+1
	*p = Place[P]{Account: a, payment: payment, lane: l, starting: true}
}

// Saved says that the payment no longer waits for its ledger to save it.
func (g *Gate[P]) Saved(p *Place[P]) {
	if g.endFavour(p); p.starting {
		p.starting = false
		p.Account.starting--
		g.starting--
	}
}

// Close forgets a payment.
func (g *Gate[P]) Close(now protocol.Instant, p *Place[P]) {
	if p.weight > 0 {
		g.end(now, p)
	}
	g.Leave(p)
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

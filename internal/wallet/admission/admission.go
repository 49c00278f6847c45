// Package admission decides which of a wallet's orders are taken, and when each may go ahead. It knows nothing of
// routes or ledgers. A payment is opened, joins a queue, moves through the window, and is closed.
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
// So only as many payments move as a flow.Throttle allows. The rest wait, each in its account's line, and the accounts
// take turns. In overload, new orders are refused unless they would soon have their turn. That costs no read or write.
//
// No account gets more than a part of the window, however wide that is. So a flood puts only so
// many payments ahead of anyone else's, in every queue of the network.
type Gate[P any] struct {
	Siege Siege
	Load  Load

	throttle flow.Throttle
	usual    time.Duration // A moving average of what distance and commits need.
	strain   node.Strain
	wait     node.Wait
	lasting  node.Wait        // The lesser of the last two, since one may come of a pause.
	hunger   node.Wait        // A slow average of those that were for want of a CPU.
	warm     protocol.Instant // Until then we have only just come back.
	untried  bool             // No payment has arrived since we did.

	stragglers stragglers[P]

	accounts             map[string]*Account[P] // Those that have payments open.
	nobody               Account[P]             // Stands for any other. It never changes.
	open, bulk, starting int

	movers       int                   // The accounts that have any moving.
	turns        []*Account[P]         // Those that may have a payment to let in.
	suspects     line[P]               // The payments that may be part of a siege.
	backlog      flow.Room             // The orders that were taken in overload and have yet to be locked, by destination.
	chief        string                // The last destination to have had most of them.
	favoured     flow.Room             // The prompt ones in the second backlog, by destination.
	favourites   line[P]               // Those of them that wait for the window.
	favouredLast bool                  // One of them was the last to be let in.
	through      flow.Ring[entrant[P]] // Those lately let in, in that order.
}

// New returns a gate that is open.
func New[P any]() *Gate[P] {
	return &Gate[P]{throttle: flow.NewThrottle(), accounts: map[string]*Account[P]{}}
}

// Size is how many payments may be moving.
func (g *Gate[P]) Size() int { return g.stragglers.leave(g.throttle.Size()) }

// Moving is how many are.
func (g *Gate[P]) Moving() int { return g.throttle.Moving() }

// An Account is one sender's part of the gate. It lasts while the sender has a payment open.
type Account[P any] struct {
	// Covered is for the gate's owner: what the account's payments count on of its balance.
	Covered protocol.Amount

	name                   string
	open, starting, moving int
	line                   line[P]
	hasTurn                bool
}

// Moving is how many of its payments are in the window.
func (a *Account[P]) Moving() int { return a.moving }

// A Place is one payment's standing at the gate. It lives in the payment, so that no step need look anything up.
type Place[P any] struct {
	Account *Account[P]

	payment  P
	offered  bool // It counts as demand, and has yet to be let in.
	starting bool // Its ledger has yet to save it.
	moving   bool // It is in the window.

	straggled protocol.Instant // When it became a straggler. Zero unless it is one.

	waitsFor      string   // Its name in Gate.backlog, or empty.
	favouredTo    string   // Its name in Gate.favoured, or empty.
	line          *line[P] // Nil unless it waits.
	before, after *Place[P]
	joined        protocol.Instant
	pass          flow.Pass     // Zero unless it is being timed.
	distance      time.Duration // The part of that time that load has no bearing on.
}

// Joined is when the payment last began to wait.
func (p *Place[P]) Joined() protocol.Instant { return p.joined }

// Distance is what Expect allowed for.
func (p *Place[P]) Distance() time.Duration { return p.distance }

// Rewind follows a clock that has gone back. Each place must be rewound too.
func (g *Gate[P]) Rewind(by time.Duration) {
	for i := range g.through.Len() {
		e := g.through.At(i)
		e.at = e.at.Add(-by)
	}
}

// Rewind follows a clock that has gone back.
func (p *Place[P]) Rewind(by time.Duration) {
	for _, t := range []*protocol.Instant{&p.joined, &p.pass.At} {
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

	// An account that has more than shortLine waiting is held up by its own orders, and adds no more to the others' wait.
	shortLine = 8
)

// Admit reports whether an account may order another payment, which may be a suspect. So many others to its ledger are held up.
func (g *Gate[P]) Admit(sender string, suspect bool, heldUp int) bool {
	a := g.account(sender)
	if !g.fits(a) {
		return false
	}
	ahead := len(g.turns)*(1+a.line.len) + heldUp
	if suspect {
		ahead += g.suspects.len
	}
	// The last places are for those that have least under way.
	if g.Load.Pressure() < Overloaded || a.moving+a.line.len < max(g.Size()-g.Moving(), 0)+g.throttle.Backlog()-ahead {
		return true
	}
	if !suspect {
		g.offer(a, false)
	}
	return false
}

// account returns a sender's, or an empty one.
func (g *Gate[P]) account(sender string) *Account[P] { return cmp.Or(g.accounts[sender], &g.nobody) }

// fits reports whether an account is within its shares.
func (g *Gate[P]) fits(a *Account[P]) bool {
	fits := func(own, all, size int) bool { return own < (size-all+own)/2 }
	return fits(a.open, g.open, MaxOpen) && fits(a.starting, g.starting, MaxStarting) && a.starting < AccountStarting &&
		(a.open < FewPayments || fits(a.open-FewPayments, g.bulk, MaxBulk))
}

func (a *Account[P]) flooding() bool { return a.starting-a.moving > shortLine }

// offer counts an order as demand, unless its account is flooding. Suspects are not offered, or a siege would pass for an overload.
func (g *Gate[P]) offer(a *Account[P], taken bool) (counted bool) {
	if counted = !a.flooding(); counted {
		g.throttle.Offered(taken)
	}
	return counted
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
	if g.serve(p); p.starting {
		p.starting = false
		p.Account.starting--
		g.starting--
	}
}

func (g *Gate[P]) serve(p *Place[P]) {
	if p.waitsFor != "" {
		g.backlog.Free(p.waitsFor, 1)
		p.waitsFor = ""
	}
	g.leaveFavoured(p)
	if p.favouredTo = ""; p.offered {
		p.offered = false
		g.throttle.Served()
	}
}

// Close forgets a payment.
func (g *Gate[P]) Close(p *Place[P]) {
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

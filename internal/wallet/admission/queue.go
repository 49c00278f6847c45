package admission

import (
	"cmp"
	"iter"
	"slices"
	"time"

	"example.com/relay/internal/flow"
	"example.com/relay/protocol"
)

const (
	// One account's part is at most half the window, and this. The network works through so many in a tenth of a second.
	MaxPart     = 256
	smallPart   = 8 // One in this many places.
	fewAccounts = flow.Headroom / 2
	// MaxTransit is how long a payment may keep its place in the window, beyond what its distance needs.
	MaxTransit = 2 * time.Second
)

// Join has a payment wait for a place in the window.
func (g *Gate[P]) Join(now protocol.Instant, p *Place[P]) {
	if g.Leave(p); p.joined == 0 && p.starting {
		p.offered = g.offer(p.Account, true)
	}
	if p.joined = now; p.favouredTo != "" {
		g.favourites.push(p)
		return
	}
	p.Account.line.push(p)
	g.review(p.Account)
}

// Leave ends a payment's wait.
func (g *Gate[P]) Leave(p *Place[P]) {
	if p.line != nil {
		p.line.remove(p)
	}
}

// Stuck takes out of the window each payment that has been in it for far too long. Nothing has overtaken it, so everything is slow.
// It yields them only if none is arriving either. Otherwise the network is merely full, and to ask questions would fill it more.
func (g *Gate[P]) Stuck(now protocol.Instant) iter.Seq[P] {
	return func(yield func(P) bool) {
		stuck := now.Add(-MaxTransit - 2*g.usual)
		if g.stampede(now) {
			stuck = stuck.Add(-g.Lag()) // Until then it is still costing the machine.
		}
		for p := g.parkOlder(now, stuck); p != nil; p = g.parkOlder(now, stuck) {
			if g.throttle.Lasted(now, p.pass, 2*MaxTransit); !g.throttle.Flowing(now) && !yield(p.payment) {
				return
			}
		}
	}
}

// Next moves the payment whose turn it is into the window, if there is room.
func (g *Gate[P]) Next(now protocol.Instant) (payment P, ok bool) {
	p := g.nextFavourite()
	if p == nil || g.favouredLast {
		p = cmp.Or(g.nextInLine(), p)
	}
	if p == nil {
		p = g.nextSuspect()
	}
	if p == nil {
		return payment, false
	}
	g.favouredLast = p.line == &g.favourites
	g.Leave(p)
	g.leaveFavoured(p)
	a := p.Account
	if a.moving++; a.moving == 1 {
		g.movers++
	}
	p.pass, p.moving = g.throttle.Enter(now), true
	g.through.Push(entrant[P]{p, now})
	g.review(a)
	return p.payment, true
}

// nextInLine takes the turn of the next account that can use one, and returns its oldest payment.
func (g *Gate[P]) nextInLine() *Place[P] {
	for a := g.nextTurn(); a != nil; a = g.nextTurn() {
		if a.hasTurn = false; a.line.first != nil && g.mayMove(a) {
			return a.line.first
		}
	}
	return nil
}

// nextTurn takes the turn of an account that has a place in the window or beyond it, or returns nil.
func (g *Gate[P]) nextTurn() *Account[P] {
	i := -1
	switch {
	case len(g.turns) == 0:
	case g.Moving() < g.Size():
		i = 0
	case g.heldByFew():
		i = slices.IndexFunc(g.turns, func(a *Account[P]) bool { return a.moving == 0 })
	}
	if i < 0 {
		return nil
	}
	a := g.turns[i]
	copy(g.turns[1:], g.turns[:i])
	if g.turns[0] = nil; len(g.turns) == 1 {
		g.turns = g.turns[:0] // As a rule nobody waits, and this keeps the room for the next.
	} else {
		g.turns = g.turns[1:]
	}
	return a
}

// heldByFew reports whether so few accounts have payments in the window that, if it is full, the trouble may be theirs alone.
// Any other account may then have one beyond it. In real overload the window is shared by many, and this adds nothing.
func (g *Gate[P]) heldByFew() bool { return g.movers < min(g.Size(), fewAccounts) }

// mayMove reports whether an account has less than its part. As in a flow.Room it may hold
// no more than is left free, or two whose payments are stuck would fill the window. But the
// window is meant to be full in overload, and then any account may have a small part.
func (g *Gate[P]) mayMove(a *Account[P]) bool {
	return a.moving < min(max(g.Size()-g.Moving(), g.Size()/smallPart, 1), MaxPart)
}

// review follows each change to an account, and gives it a turn if it can use one.
func (g *Gate[P]) review(a *Account[P]) {
	if !a.hasTurn && a.line.first != nil && g.mayMove(a) {
		a.hasTurn, g.turns = true, append(g.turns, a)
	}
}

// Expect says that a payment is being locked, and what distance and commits need of its time.
// Strangers' listings say how much, so it is bounded.
// Below the target it counts for less, down to nothing at half, so that load which has crept into the figures does not widen the window.
func (g *Gate[P]) Expect(p *Place[P], d time.Duration) {
	g.serve(p)
	p.distance = min(d, max(2*d-flow.Target, 0), 2*MaxTransit)
	g.usual += (p.distance - g.usual) / 16
}

// Usual is what distance and commits have lately needed of a payment's time.
func (g *Gate[P]) Usual() time.Duration { return g.usual }

// Arrived parks a payment that is paid or waits on its receiver, and those that it
// has overtaken by far. They wait on a slow ledger or a staller, not on the machine,
// and must not keep out payments that go another way.
func (g *Gate[P]) Arrived(now protocol.Instant, p *Place[P]) {
	if p.pass.At != 0 {
		g.untried = false
		took := max(now.Sub(p.pass.At)-p.distance, waitShare*time.Duration(g.lasting))
		if g.stampede(now) && g.Size() < flow.Headroom {
			took *= 2 // The other wallets' windows are widening too.
		}
		g.throttle.Ended(now, p.pass, took)
		g.stragglers.arrival(now, took)
		overtaken := p.pass.At.Add(-flow.Target - 2*g.usual)
		for slow := g.parkOlder(now, overtaken); slow != nil; slow = g.parkOlder(now, overtaken) {
			slow.pass = flow.Pass{} // Its time says nothing of the others'.
		}
	}
	g.Park(p)
}

// Park takes a payment out of the window, and learns nothing from it.
func (g *Gate[P]) Park(p *Place[P]) {
	g.exit(p)
	g.stragglers.remove(p)
	p.pass = flow.Pass{}
}

// Pause parks a payment that waits for a party that is away.
func (g *Gate[P]) Pause(now protocol.Instant, p *Place[P]) {
	g.throttle.Hindered(now)
	g.Park(p)
}

func (g *Gate[P]) exit(p *Place[P]) {
	if !p.moving {
		return
	}
	a := p.Account
	if p.moving, a.moving = false, a.moving-1; a.moving == 0 {
		g.movers--
	}
	g.throttle.Exit()
	g.enterFavoured(p)
	g.review(a)
}

// An entrant is a payment that was let in at some time. It is stale if that has left the window since.
type entrant[P any] struct {
	*Place[P]
	at protocol.Instant
}

// parkOlder takes out of the window the next payment that was let in before some time, or returns nil.
func (g *Gate[P]) parkOlder(now, than protocol.Instant) *Place[P] {
	for g.through.Len() > 0 {
		e := *g.through.At(0)
		live := e.moving && e.pass.At == e.at
		if live && e.at >= than {
			break
		}
		if g.through.Pop(); live {
			g.exit(e.Place)
			g.stragglers.add(now, e.Place)
			return e.Place
		}
	}
	return nil
}

// A line is some payments that wait, oldest first. A payment is in one line at most.
type line[P any] struct {
	first, last *Place[P]
	len         int
}

func (l *line[P]) push(p *Place[P]) {
	if p.line, p.before = l, l.last; l.last == nil {
		l.first = p
	} else {
		l.last.after = p
	}
	l.last, l.len = p, l.len+1
}

func (l *line[P]) remove(p *Place[P]) {
	if p.before == nil {
		l.first = p.after
	} else {
		p.before.after = p.after
	}
	if p.after == nil {
		l.last = p.before
	} else {
		p.after.before = p.before
	}
	p.line, p.before, p.after, l.len = nil, nil, nil, l.len-1
}

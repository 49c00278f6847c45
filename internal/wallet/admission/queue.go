package admission

import (
	"iter"
	"slices"
	"time"

	"example.com/relay/protocol"
)

const (
	// One account's part is at most half the window, and this. The network works through so many in a tenth of a second.
	MaxPart     = 256
	smallPart   = 8 // One in this many places.
	fewAccounts = Headroom / 2
)

// Join has a payment wait for a place in the window.
func (g *Gate[P]) Join(now protocol.Instant, p *Place[P]) {
	p.waits, p.joined = true, now
	g.queue = append(g.queue, p)
	g.door.growth++
}

// Overloaded reports whether payments are being kept waiting, and not only by a burst. Suspects hold up no prompt one.
func (g *Gate[P]) Overloaded(now protocol.Instant, prompt bool) bool {
	stuck := func(queue []*Place[P]) bool { return len(queue) > 0 && now.Sub(queue[0].joined) > TransitTime }
	return stuck(g.queue) || !prompt && (stuck(g.suspects) || len(g.suspects) >= MaxSuspects)
}

// Stuck takes out of the window, and yields, each payment that has been in it for far too long. Nothing has overtaken it, so everything is slow.
func (g *Gate[P]) Stuck(now protocol.Instant) iter.Seq[P] {
	return func(yield func(P) bool) {
		stuck := now.Add(-g.longestTransit(now))
		for p := g.parkOlder(stuck); p != nil; p = g.parkOlder(stuck) {
			if g.learn(now, MaxTransit); !yield(p.payment) {
				return
			}
		}
	}
}

// Next moves the newest payment that waits into the window, if there is room.
func (g *Gate[P]) Next(now protocol.Instant) (payment P, ok bool) {
	g.curbStampede(now)
	p := g.newest(&g.queue, int(g.size), g.heldByFew())
	if p == nil {
		p = g.nextInLine()
	}
	if p == nil {
		p = g.nextSuspect()
	}
	if p == nil {
		return payment, false
	}
	a := p.Account
	if a.moving == 0 {
		g.movers++
	}
	p.waits, p.letIn, g.through = false, now, append(g.through, p)
	g.moving, a.moving = g.moving+1, a.moving+1
	g.door.growth--
	g.review(a)
	return p.payment, true
}

// heldByFew reports whether so few accounts have payments in the window that, if it is full, the trouble may be theirs alone.
// Any other account may then have one beyond it. In real overload the window is shared by many, and this adds nothing.
func (g *Gate[P]) heldByFew() bool { return g.movers < min(int(g.size), fewAccounts) }

// newest takes the last payment of a queue that may move, if fewer than so many are moving, or if it may go beyond that.
func (g *Gate[P]) newest(queue *[]*Place[P], window int, beyond bool) *Place[P] {
	trim(queue)
	for last := len(*queue) - 1; last >= 0 && (g.moving < window || beyond); last-- {
		p := (*queue)[last]
		(*queue)[last], *queue = nil, (*queue)[:last]
		if !p.waits {
			continue
		}
		a := p.Account
		if len(a.line) == 0 && (a.moving == 0 || g.moving < window && g.mayMove(a)) {
			return p
		}
		a.line = append(a.line, p)
		g.review(a)
	}
	return nil
}

// trim drops the stale entries at the front of a queue.
func trim[P any](queue *[]*Place[P]) {
	for len(*queue) > 0 && !(*queue)[0].waits {
		shift(queue)
	}
}

func shift[T any](queue *[]*T) (first *T) {
	first, (*queue)[0], *queue = (*queue)[0], nil, (*queue)[1:]
	return first
}

// nextInLine takes the oldest payment of the account whose turn it is.
func (g *Gate[P]) nextInLine() *Place[P] {
	for a := g.nextTurn(); a != nil; a = g.nextTurn() {
		a.hasTurn = false
		if trim(&a.line); len(a.line) > 0 && g.mayMove(a) {
			return shift(&a.line)
		}
	}
	return nil
}

// nextTurn takes the turn of an account that has a place in the window or beyond it, or returns nil.
func (g *Gate[P]) nextTurn() *Account[P] {
	switch {
	case len(g.turns) == 0:
	case g.moving < int(g.size):
		return shift(&g.turns)
	case g.heldByFew():
		if i := slices.IndexFunc(g.turns, func(a *Account[P]) bool { return a.moving == 0 }); i >= 0 {
			a := g.turns[i]
			g.turns = slices.Delete(g.turns, i, i+1)
			return a
		}
	}
	return nil
}

// mayMove reports whether an account has less than its part. As in a flow.Room it may hold
// no more than is left free, or two whose payments are stuck would fill the window. But the
// window is meant to be full in overload, and then any account may have a small part.
func (g *Gate[P]) mayMove(a *Account[P]) bool {
	return a.moving < min(max(int(g.size)-g.moving, int(g.size)/smallPart, 1), MaxPart)
}

// review follows each change to an account, and gives it a turn if it can use one.
func (g *Gate[P]) review(a *Account[P]) {
	if trim(&a.line); !a.hasTurn && len(a.line) > 0 && g.mayMove(a) {
		a.hasTurn, g.turns = true, append(g.turns, a)
	}
}

// Expect notes what distance and commits need of a payment's time. Strangers' listings say how much, so it is bounded.
// Below TransitTime it counts for less, down to nothing at half, so that load which has crept into the figures does not widen the window.
func (g *Gate[P]) Expect(p *Place[P], d time.Duration) {
	p.distance = min(d, max(2*d-TransitTime, 0), 2*MaxTransit)
	g.usual += (p.distance - g.usual) / 16
}

// Arrived parks a payment that is paid or waits on its receiver, and those that it
// has overtaken by far. They wait on a slow ledger or a staller, not on the machine,
// and must not keep out payments that go another way.
func (g *Gate[P]) Arrived(now protocol.Instant, p *Place[P]) {
	if p.letIn != 0 {
		g.door.arrivals = true
		g.learn(now, now.Sub(p.letIn)-p.distance)
		for overtaken := p.letIn.Add(-TransitTime - 2*g.usual); g.parkOlder(overtaken) != nil; {
		}
	}
	g.Park(p)
}

// Park takes a payment out of the window.
func (g *Gate[P]) Park(p *Place[P]) {
	if p.letIn == 0 {
		return
	}
	a := p.Account
	p.letIn, g.moving, a.moving = 0, g.moving-1, a.moving-1
	if a.moving == 0 {
		g.movers--
	}
	g.review(a)
}

// parkOlder parks the next payment that was let in before some time, or returns nil.
func (g *Gate[P]) parkOlder(than protocol.Instant) *Place[P] {
	for len(g.through) > 0 && g.through[0].letIn < than {
		if p := shift(&g.through); p.letIn != 0 {
			g.Park(p)
			return p
		}
	}
	return nil
}

package admission

import (
	"iter"
	"slices"
	"time"

	"example.com/relay/protocol"
)

const (
	// One account may have at most half the credits, and this many. The network works through so many in a tenth of a second.
	MaxPart     = 256
	smallPart   = 8 // One in this many credits.
	fewAccounts = Spare / 2
	// MaxTransit is how long a payment counts towards its account's part, beyond what its distance needs.
	MaxTransit = 2 * time.Second

	// An order that has waited for lateAfter is late in any case, so it lets newer ones pass. Otherwise what a stall leaves would make every
	// order late until the spare capacity had paid it all. From urgentAfter on it goes first again, or it might miss its deadline.
	lateAfter, urgentAfter = time.Second, 5 * time.Second
)

// lines are the payments that wait for one lane's credits.
type lines[P any] struct {
	turns        []*line[P] // Of the accounts that may have a payment to let in.
	late         []*line[P] // The same, of those that let the others pass.
	passed       int        // How many of the backlog a new order would pass, at the last review.
	favourites   line[P]    // See favour.go.
	favoured     int        // Those, and any that have yet to join them.
	favouredLast bool       // One of them was the last to be let in.
	hasTurn      bool
}

// Join has a payment wait for a credit.
func (g *Gate[P]) Join(now protocol.Instant, p *Place[P]) {
	g.Leave(p)
	a, l := p.Account, p.lane
	if l.waiting == 0 {
		l.lined = now
	}
	g.count(p)
	if p.joined = now; p.favoured {
		l.favourites.push(p)
		g.giveTurn(l)
		return
	}
	a.lineFor(l).push(p)
	g.review(a)
}

// lineFor returns the line in which an account's payments wait for a lane. As a rule it needs only one.
func (a *Account[P]) lineFor(l *lane[P]) *line[P] {
	var unused *line[P]
	for q := &a.lines; q != nil; q = q.next {
		if q.lane == l {
			return q
		} else if q.len == 0 && !q.hasTurn {
			unused = q
		}
	}
	if unused == nil {
		unused = &line[P]{next: a.lines.next}
		a.lines.next = unused
	}
	unused.lane = l
	return unused
}

// Leave ends a payment's wait.
func (g *Gate[P]) Leave(p *Place[P]) {
	if p.line != nil {
		p.line.remove(p)
	}
	g.uncount(p)
}

// Stuck frees the accounts of payments that have been on their way for far too long. It yields those only if none is arriving either.
// Otherwise the network is merely full, and to ask questions would fill it more.
func (g *Gate[P]) Stuck(now protocol.Instant) iter.Seq[P] {
	return func(yield func(P) bool) {
		for stuck := now.Add(-MaxTransit - 2*g.usual); g.through.Len() > 0; {
			e := *g.through.At(0)
			live := e.moving && e.entered == e.at
			if live && e.at >= stuck {
				return
			}
			if g.through.Pop(); live {
				if g.exit(e.Place); now.Sub(g.ended).Abs() >= Target && !yield(e.payment) {
					return
				}
			}
		}
	}
}

// Next gives a credit to the payment whose turn it is, if there is one. Lanes take turns, and in each of them accounts do.
func (g *Gate[P]) Next(now protocol.Instant) (payment P, ok bool) {
	p := g.nextInLanes(now)
	if p == nil {
		p = g.nextSuspect(now)
	}
	if p == nil {
		return payment, false
	}
	g.Leave(p)
	g.endFavour(p)
	a := p.Account
	if a.moving++; a.moving == 1 {
		g.movers++
	}
	p.moving, g.moving = true, g.moving+1
	g.enterJam(now)
	g.take(now, p)
	g.through.Push(entrant[P]{p, now})
	g.review(a)
	return p.payment, true
}

func (g *Gate[P]) nextInLanes(now protocol.Instant) *Place[P] {
	for i := 0; i < len(g.turns); {
		l := g.turns[i]
		p := g.nextIn(now, l, g.free(now, l) > 0)
		if p == nil && len(l.turns)+len(l.late)+l.favourites.len > 0 {
			i++
			continue
		}
		if g.turns, l.hasTurn = slices.Delete(g.turns, i, i+1), false; p != nil {
			g.giveTurn(l)
			return p
		}
	}
	return nil
}

// nextIn takes the turn of the next in a lane that can use one, and returns its oldest payment.
func (g *Gate[P]) nextIn(now protocol.Instant, l *lane[P], hasCredit bool) *Place[P] {
	if hasCredit && l.favourites.len > 0 && (!l.favouredLast || len(l.turns)+len(l.late) == 0) {
		l.favouredLast = true
		return l.favourites.first
	}
	for len(l.turns)+len(l.late) > 0 {
		turns, i := &l.turns, 0
		if len(l.turns) == 0 || len(l.late) > 0 && l.late[0].waited(now, urgentAfter) {
			turns = &l.late
		}
		if !hasCredit {
			if !g.heldByFew(l) {
				return nil
			}
			if i = slices.IndexFunc(*turns, func(q *line[P]) bool { return q.first == nil || q.first.Account.moving == 0 }); i < 0 {
				return nil
			}
		}
		q := takeTurn(turns, i)
		if q.hasTurn = false; q.first != nil && g.mayMove(q.first.Account) {
			l.favouredLast = false
			return q.first
		}
	}
	return nil
}

func takeTurn[P any](turns *[]*line[P], i int) *line[P] {
	all, q := *turns, (*turns)[i]
	copy(all[1:], all[:i])
	if all[0], *turns = nil, all[1:]; len(all) == 1 {
		*turns = all[:0] // As a rule nobody waits, and this keeps the room for the next.
	}
	return q
}

// setAside moves the turns of late orders out of the way.
func (l *lines[P]) setAside(now protocol.Instant) {
	for len(l.turns) > 0 && l.turns[0].waited(now, lateAfter) {
		l.late = append(l.late, takeTurn(&l.turns, 0))
	}
	l.passed = 0
	for _, q := range l.late {
		if !l.late[0].waited(now, urgentAfter) {
			l.passed += min(q.len, shortLine)
		}
	}
}

// heldByFew reports whether so few accounts have payments moving that, if no credit is left, the trouble may be theirs alone.
// Any other account may then have one more. In real overload the credits are shared by many, and this adds nothing.
func (g *Gate[P]) heldByFew(l *lane[P]) bool {
	return !l.stalled && !g.Jammed() && g.movers < min(g.Size(), fewAccounts) && (g.refusing == 0 || !l.slow && l.refusing == 0)
}

// mayMove reports whether an account has less than its part. As in a flow.Room it may hold
// no more than is left free, or two whose payments are stuck would have all the credits. But
// all are meant to be in use in overload, and then any account may have a small part.
func (g *Gate[P]) mayMove(a *Account[P]) bool {
	return a.moving < min(max(g.Size()-(g.used-g.stalled)/whole, g.Size()/smallPart, 1), MaxPart)
}

// review follows each change to an account, and gives it the turns that it can use.
func (g *Gate[P]) review(a *Account[P]) {
	if a.waiting == 0 || !g.mayMove(a) {
		return
	}
	for q := &a.lines; q != nil; q = q.next {
		if q.first != nil && !q.hasTurn {
			q.hasTurn, q.lane.turns = true, append(q.lane.turns, q)
			g.giveTurn(q.lane)
		}
	}
}

func (g *Gate[P]) giveTurn(l *lane[P]) {
	if !l.hasTurn {
		l.hasTurn, g.turns = true, append(g.turns, l)
	}
}

// Expect says that a payment is being locked, and what distance and commits need of its time.
// Strangers' listings say how much, so it is bounded.
// A short one counts for less, down to nothing, so that load which has crept into the figures earns no credits.
// A route's beats count in full, or short routes would take the credits of long ones.
func (g *Gate[P]) Expect(p *Place[P], d, beats time.Duration) {
	const unnoticed = 500 * time.Millisecond
	l := p.lane
	p.distance = min(d, max(2*d-unnoticed, 0), 2*MaxTransit) + beats
	g.usual += (p.distance - g.usual) / 16
	if l.distance += (p.distance - l.distance) / 4; p.weight > 0 {
		g.weigh(p, g.weight(p, p.distance))
	}
}

// Beats is what a route spends on the ledgers' beat and the notaries', beyond what three hops do if those are the same.
func Beats(hops int, entries, answers time.Duration) time.Duration {
	return (time.Duration(max(hops-3, 0))*entries + max(answers-entries, 0)) / 2
}

// Usual is what distance and commits have lately needed of a payment's time.
func (g *Gate[P]) Usual() time.Duration { return g.usual }

// Arrived takes back the credit of a payment that is paid or waits on its receiver, and those of any in its lane that it
// has overtaken by far. They wait on a slow ledger or a staller, and must not keep out payments that go another way.
func (g *Gate[P]) Arrived(now protocol.Instant, p *Place[P]) {
	if l := p.lane; p.weight > 0 {
		g.time(now, p)
		g.noteJam(now, now.Sub(p.entered)-p.distance-l.slope.slowness)
		g.restore(now, p)
		if g.end(now, p); l.long() && g.hasHeadroom(l) || g.recovering(l) { // It counts twice, so the credits more than double each time that they turn over.
			g.end(now, p)
		}
		g.Park(p)
		g.recall(l, p.entered.Add(-Target-2*l.distance-g.Lag()))
	}
}

// Park takes back a payment's credit, and learns nothing from it.
func (g *Gate[P]) Park(p *Place[P]) {
	g.weigh(p, 0)
	g.exit(p)
}

func (g *Gate[P]) exit(p *Place[P]) {
	if !p.moving {
		return
	}
	a := p.Account
	if p.moving, g.moving, a.moving = false, g.moving-1, a.moving-1; a.moving == 0 {
		g.movers--
	}
	g.review(a)
}

// An entrant is a payment that was let in at some time. It is stale if that has been parked since.
type entrant[P any] struct {
	*Place[P]
	at protocol.Instant
}

// A line is some payments that wait, oldest first. A payment is in one line at most.
type line[P any] struct {
	first, last *Place[P]
	len         int

	// These are for an account's lines.
	lane    *lane[P]
	hasTurn bool
	next    *line[P]
}

// waited reports whether the first has waited so long, or has left.
func (l *line[P]) waited(now protocol.Instant, d time.Duration) bool {
	return l.first == nil || now.Sub(l.first.joined) > d
}

func (l *line[P]) push(p *Place[P]) {
	if p.line, p.before = l, l.last; l.last == nil {
		l.first = p
	} else {
		l.last.after = p
	}
	l.last, l.len = p, l.len+1
	p.Account.waiting++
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
	p.Account.waiting--
}

package liquidity

import "example.com/relay/protocol"

// A Line is how much an origin can expect to hold in all, whatever its payments' destinations and next hops, unless their receivers are suspect.
// It counts what the origin holds already, and so stays the same while only that origin's payments come and go.
type Line struct {
	Held protocol.Amount
	// The limits for one more payment: of any size, of a light party, and prompt.
	Any, Light, Prompt protocol.Amount
	// Most is beyond those. One more payment that took the origin past it would be refused, even if nobody else held anything.
	Most protocol.Amount
}

// overlap keeps one part in so many of the newcomers' limit out of the lines, for the payments that are on their way when those are cut.
const overlap = 6

// Line offers each origin all the room that the others leave. Callers tell it when they have taken more.
func (p *Pool) Line(now protocol.Instant, origin string, free protocol.Amount) (l Line) {
	own := p.heldFor(origin)
	l.Held = own[Brief] + own[Long] + own[Prompt]
	limit := func(class Class, n uint64) protocol.Amount {
		more := free
		if !p.limits.Off {
			// We take it that one corridor has all of the origin's, so that fills before the origin's own bucket, and that one destination has everyone's.
			free := p.freeFor(now, class, free)
			whileQuiet := min(free/quiet[Everyone]-own[class], untilFull(free, 4*n, p.held[class]))
			more = min(untilFull(free, n, own[class]), max(untilFull(free, 2*n, p.held[class]), whileQuiet))
		}
		return min(max(l.Held+more, 0), protocol.MaxAmount)
	}
	heavy, light := p.percentage(Heavy), p.percentage(Newcomer)
	light -= light / overlap
	l.Any = min(limit(Brief, heavy), limit(Long, heavy))
	l.Light = min(limit(Brief, light), limit(Long, light))
	l.Prompt = max(l.Any, limit(Prompt, heavy))
	if l.Most = l.Held + free; !p.limits.Off {
		l.Most = l.Held + min(free, percent(p.freeFor(now, Brief, free), p.percentage(Newcomer)))
	}
	l.Most = max(l.Most, l.Any, l.Light, l.Prompt)
	return l
}

// HeldFor is an origin's part of Held.
func (p *Pool) HeldFor(origin string) protocol.Amount {
	own := p.heldFor(origin)
	return own[Brief] + own[Long] + own[Prompt]
}

func (p *Pool) heldFor(origin string) (own [Classes]protocol.Amount) {
	for class := range Classes {
		if p.held[class] == 0 {
			continue
		}
		if h := p.shared[bucketKey{kind: Origin, class: class, name: origin}]; h != nil {
			own[class] = h.amount
		}
	}
	return own
}

// untilFull is how much of the free money a bucket can take before it holds n percent of what is then left. It is negative if it holds more.
func untilFull(free protocol.Amount, n uint64, held protocol.Amount) protocol.Amount {
	gap, parts := percent(free, n)-held, protocol.Amount(100+n)
	return gap/parts*100 + gap%parts*100/parts
}

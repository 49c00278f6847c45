package connector

import (
	"slices"
	"time"

	"example.com/relay/internal/connector/liquidity"
	"example.com/relay/protocol"
)

// A wallet that expects a yes does not ask, so it must hear at once when its room has shrunk. Good
// news can wait, and that bounds all news: a number can halve only so often before it has to rise again.
const (
	goodNewsEvery     = 250 * time.Millisecond
	idleGoodNewsEvery = 20 * time.Second // For a wallet that has not lately asked for this account's money.
	lately            = 10 * time.Second
	// The shares of a busy account swing many times a second, and each swing would cost every wallet several messages.
	// So beyond the first few, a wallet hears of a larger share of the same money only once in swingEvery.
	swingEvery = 5 * time.Second
	freeSwings = 3
	// A wallet that is short of its line may also hear of a longer one after every so many payments.
	paymentsForNews = 32

	// Everybody's room is worked out again when enough money has moved, or after reviewEvery.
	reviewEvery = time.Second
)

// News is what the wallets that watch us have been told of one account.
type news struct {
	readers []reader

	free, held protocol.Amount // At the last review.
	excess     protocol.Amount // Likewise.
	slack      protocol.Amount // How far those may move, and nobody's room shrink by half.
	reviewed   protocol.Instant
	due        protocol.Instant // When some good news may be sent. Zero if there is none.
}

type reader struct {
	wallet     string
	told       protocol.Room
	rose, used protocol.Instant
	swung      protocol.Instant // Its good news so far is paid for, at one in swingEvery, by then.
	payments   int              // Since it last had any.
}

func (n *news) find(wallet string) *reader {
	for i := range n.readers {
		if n.readers[i].wallet == wallet {
			return &n.readers[i]
		}
	}
	return nil
}

func (n *news) use(now protocol.Instant, wallet string, admitted bool) {
	if r := n.find(wallet); r != nil {
		if now.Sub(r.used) > lately {
			n.due = now
		}
		r.used = now
		if admitted {
			r.payments++
		}
	}
}

// subscribe has a wallet told of all our accounts, as if it knew nothing.
func (c *Connector) subscribe(wallet string) {
	c.unsubscribe(wallet)
	for _, a := range c.accounts {
		a.news.readers, a.news.due = append(a.news.readers, reader{wallet: wallet}), c.now
	}
}

func (c *Connector) unsubscribe(wallet string) {
	for _, a := range c.accounts {
		a.news.readers = slices.DeleteFunc(a.news.readers, func(r reader) bool { return r.wallet == wallet })
	}
}

// announceRoom sends each wallet a Room for every account on which its own has changed.
func (c *Connector) announceRoom() {
	for _, a := range c.traded {
		n, free, held := &a.news, c.offerable(a), a.pool.Held()
		moved := max(free-n.free, n.free-free, held-n.held, n.held-held)
		every := reviewEvery
		if moved == 0 && held == 0 { // Only good news can have come.
			every = idleGoodNewsEvery
		}
		excess := a.excess()
		if next := n.reviewed.Add(goodNewsEvery); excess > n.excess && (n.due == 0 || next < n.due) {
			n.due = next
		}
		if moved > n.slack || excess < n.excess || n.due != 0 && n.due <= c.now || c.now.Sub(n.reviewed).Abs() > every {
			n.free, n.held, n.slack, n.excess, n.reviewed, n.due = free, held, free/16, excess, c.now, 0
			for i := range n.readers {
				c.tell(a, &n.readers[i], free)
			}
		}
		c.out.WakeAt(n.due)
	}
}

// offerable is an account's free money, unless we would refuse a proposal for it anyway.
func (c *Connector) offerable(a *account) protocol.Amount {
	if c.stopping || !a.rebuilt || a.ledger.Slow(c.now) {
		return 0
	}
	return a.free()
}

func (c *Connector) tell(a *account, r *reader, free protocol.Amount) {
	line := a.pool.Line(c.now, r.wallet, min(free, c.freeFor(a, protocol.Universal))) // It must hold in either mode.
	if free == 0 {
		line = liquidity.Line{}
	}
	room := protocol.Room{Ledger: a.id, Room: roughly(free), Share: nearly(line.Any), Small: nearly(line.Light), Prompt: nearly(line.Prompt), Excess: a.excess()}
	left := c.universalLeft(a)
	kept := room
	kept.Room, kept.Capped = min(room.Room, r.told.Room), r.told.Capped
	kept.Share, kept.Small, kept.Prompt = r.told.Share, r.told.Small, r.told.Prompt
	// Most wallets use little of their lines, and the limits leave room for one of their payments beyond them.
	stale := func(told, line protocol.Amount) bool { return line < told-told/3 }
	if stale(kept.Share, line.Any) || stale(kept.Small, line.Light) || stale(kept.Prompt, line.Prompt) || kept.Room < r.told.Room ||
		line.Light < kept.Small && kept.Small/8 < line.Held {
		// What has begun to fall often goes on, so all are cut deep, but for one that the wallet needs.
		deep := func(told, line protocol.Amount) protocol.Amount { return min(told, nearly(line/2)) }
		kept.Share, kept.Prompt = deep(kept.Share, line.Any), deep(kept.Prompt, line.Prompt)
		kept.Small = max(deep(kept.Small, line.Light), min(kept.Small, nearly(min(4*min(line.Held, protocol.MaxAmount), line.Light-line.Light/8))))
	}

	// A number that hovers about a step is not news each time that it crosses.
	better := free > 3*kept.Room || line.Any > 3*kept.Share || line.Light > 3*kept.Small || line.Prompt > 3*kept.Prompt || r.told.Capped != 0 && left/3 > r.told.Capped/2
	short := kept.Small/4 <= line.Held && nearly(line.Light-line.Light/4) > kept.Small
	next := r.rose.Add(goodNewsEvery)
	switch {
	case c.now.Sub(r.used) > lately:
		next = r.rose.Add(idleGoodNewsEvery)
	case r.payments >= paymentsForNews && short:
		better = true
	case free <= 3*kept.Room:
		next = max(next, r.swung.Add(-freeSwings*swingEvery))
	}
	switch {
	case !better:
		room = kept
	case r.rose <= c.now && c.now < next:
		room = kept
		if a.news.due == 0 || next < a.news.due {
			a.news.due = next
		}
	default:
		r.rose, r.swung, r.payments = c.now, min(max(r.swung, c.now), c.now.Add(freeSwings*swingEvery)).Add(swingEvery), 0
	}
	if room.Share > 0 {
		a.news.slack = min(a.news.slack, line.Any-room.Share/2)
	}
	// The cap is told only while it is below the share.
	if left < room.Share && room.Capped == 0 || left < room.Capped/2 {
		room.Capped = max(2*roughly(left), 1)
	}
	if room.Capped > 1 {
		a.news.slack = min(a.news.slack, room.Capped/8)
	}
	if room.Paused = room.Room == 0 && a.free() > 0; room != r.told && a.rebuilt {
		r.told = room
		c.out.Send(r.wallet, &room)
	}
}

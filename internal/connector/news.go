package connector

import (
	"slices"
	"time"

	"example.com/relay/internal/connector/liquidity"
	"example.com/relay/internal/node"
	"example.com/relay/protocol"
)

// A wallet that expects a yes does not ask, so it must hear at once when its room has shrunk. Good
// news can wait, and that bounds all news: a number can halve only so often before it has to rise again.
const (
	goodNewsEvery     = 250 * time.Millisecond
	idleGoodNewsEvery = 20 * time.Second // For a wallet that has not lately asked for this account's money.
	lately            = 10 * time.Second
	// The lines of a busy account swing many times a second, and each swing would cost every wallet several messages.
	// So a wallet hears of longer ones only once they have lasted for swingEvery, or for idleGoodNewsEvery if it is idle,
	// or when it has made so many payments. The first few swings of an account that comes to rest in between are free.
	swingEvery      = 5 * time.Second
	paymentsForNews = 32
	freeSwings      = 3
	// A rise of the free money by so many times is no swing.
	refill = 8
	// Ledgers are slow by fits when machines are full, and that is no time to tell everybody twice of each fit. So a wallet hears of a
	// pause only when it has a payment within pauseNear of it, unless the ledger has been out of reach for longPause.
	pauseNear = 500 * time.Millisecond
	longPause = 2 * time.Second

	// Everybody's room is worked out again when enough money has moved, or after reviewEvery.
	reviewEvery = time.Second
)

// News is what the wallets that watch us have been told of one account.
type news struct {
	readers []reader
	places  map[string]int32 // Of those, by name. Nil when they have changed.

	free, held protocol.Amount // At the last review.
	excess     protocol.Amount // Likewise.
	slack      protocol.Amount // How far those may move, and nobody's room shrink by half.
	reviewed   protocol.Instant
	paused     protocol.Instant // Since when we have had money that we cannot offer, or zero.
	due        protocol.Instant // When some good news may be sent. Zero if there is none.
}

type reader struct {
	wallet     string
	told       protocol.Room
	rose, used protocol.Instant
	swung      protocol.Instant // Its good news so far is paid for, at one in swingEvery, by then.
	better     protocol.Instant // Since when there has been some for it, or zero.
	payments   int              // Since it last had any.
}

func (n *news) find(wallet string) *reader {
	if n.places == nil {
		n.places = make(map[string]int32, len(n.readers))
		for i := range n.readers {
			n.places[n.readers[i].wallet] = int32(i)
		}
	}
	if i, found := n.places[wallet]; found {
		return &n.readers[i]
	}
	return nil
}

// use takes note of a wallet's payment out of the account, which may have been refused.
func (n *news) use(now protocol.Instant, wallet string, admitted bool) {
	if r := n.find(wallet); r != nil {
		if r.idle(now) || n.paused != 0 && !r.told.Paused {
			n.due = now
		}
		if r.used = now; admitted {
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
		a.news.places = nil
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
		if next := n.reviewed.Add(goodNewsEvery); excess > n.excess {
			n.due = earlier(n.due, next)
		}
		if moved > n.slack || excess < n.excess || n.due != 0 && n.due <= c.now || c.now.Sub(n.reviewed).Abs() > every {
			n.free, n.held, n.slack, n.excess, n.reviewed, n.due = free, held, free/16, excess, c.now, 0
			c.review(a, free)
		}
		c.out.WakeAt(n.due)
	}
}

// offerable is an account's free money, unless we would refuse a proposal for it anyway.
func (c *Connector) offerable(a *account) protocol.Amount {
	if c.stopping || !a.rebuilt || a.slow(c.now) {
		return 0
	}
	return a.free()
}

// review works out every wallet's room on an account.
func (c *Connector) review(a *account, free protocol.Amount) {
	n, brief := &a.news, false
	if free == 0 && a.free() > 0 && a.rebuilt && !c.stopping {
		n.paused = earlier(n.paused, c.now)
		away := !a.ledger.Live() || a.ledger.Delay(c.now) > 2*a.ledger.Ledger.Bounds().Worst()
		brief = !away || c.now.Sub(n.paused) < longPause
		if brief {
			n.due = c.now.Add(longPause / 2)
		}
	} else {
		n.paused = 0
	}
	o := offer{free: free, usable: min(free, c.freeFor(a, protocol.Universal)), universal: c.universalLeft(a)}
	// Most wallets that watch us hold nothing of an account, and those all have the same line.
	unseen, bare := a.pool.Held(), a.pool.Line(c.now, "", o.usable)
	for i := 0; i < len(n.readers) && unseen > 0; i++ {
		if r := &n.readers[i]; !r.idle(c.now) {
			unseen -= a.pool.HeldFor(r.wallet)
		}
	}
	for i := range n.readers {
		r := &n.readers[i]
		if brief && r.used < n.paused.Add(-pauseNear) && r.told.Ledger != "" {
			continue
		}
		switch {
		case free == 0:
			o.line = liquidity.Line{}
		case a.pool.Held() == 0 || unseen == 0 && r.idle(c.now):
			o.line = bare
		default:
			o.line = a.pool.Line(c.now, r.wallet, o.usable)
		}
		c.tell(a, r, &o)
	}
}

// An offer is all that a wallet could be told of an account now.
type offer struct {
	free      protocol.Amount
	usable    protocol.Amount // What counts as free in either mode.
	universal protocol.Amount // What is left under that mode's cap.
	line      liquidity.Line
}

func (r *reader) idle(now protocol.Instant) bool { return now.Sub(r.used) > lately }

func (c *Connector) tell(a *account, r *reader, o *offer) {
	n, room := &a.news, r.cut(o)
	switch due := r.goodNewsDue(c.now, &room, o, n.held == 0); {
	case due == 0:
	case r.rose <= c.now && c.now < due:
		n.due = earlier(n.due, due)
	default:
		room = protocol.Room{Room: roughly(o.free), Share: nearly(o.line.Any), Small: nearly(o.line.Light), Prompt: nearly(o.line.Prompt)}
		r.rose, r.better, r.payments = c.now, 0, 0
		r.swung = min(max(r.swung, c.now), c.now.Add(freeSwings*swingEvery)).Add(swingEvery)
	}
	if room.Share > 0 {
		n.slack = min(n.slack, o.line.Any-room.Share/2, o.line.Most-room.Share)
	}
	// The cap is told only while it is below the share.
	if o.universal < room.Share && room.Capped == 0 || o.universal < room.Capped/2 {
		room.Capped = max(2*roughly(o.universal), 1)
	}
	if room.Capped > 1 {
		n.slack = min(n.slack, room.Capped/8)
	}
	room.Ledger, room.Excess, room.Paused = a.id, n.excess, room.Room == 0 && a.free() > 0
	if room != r.told && a.rebuilt {
		e := node.Envelope{To: r.wallet, Message: new(room)}
		if r.idle(c.now) && room.Room != 0 && r.told.Room != 0 {
			e.Wait = goodNewsEvery // Cuts come in runs, and may share a packet.
		}
		r.told = room
		c.out.Post(e)
	}
}

// cut returns what the wallet believes, less what it must believe no longer.
func (r *reader) cut(o *offer) protocol.Room {
	room, line := r.told, &o.line
	room.Room = min(room.Room, roughly(o.free))
	// Most wallets use little of their lines, and the limits leave room for one of their payments beyond them.
	stale := func(told, right protocol.Amount) bool { return right < told-told/3 || line.Most < told }
	if stale(room.Share, line.Any) || stale(room.Small, line.Light) || stale(room.Prompt, line.Prompt) || room.Room < r.told.Room ||
		line.Light < room.Small && room.Small/8 < line.Held {
		// What has begun to fall often goes on, so all are cut deep, but for one that the wallet needs.
		deep := func(told, line protocol.Amount) protocol.Amount { return min(told, nearly(line/2)) }
		needed := nearly(min(4*min(line.Held, protocol.MaxAmount), line.Light-line.Light/8))
		room.Share, room.Prompt = deep(room.Share, line.Any), deep(room.Prompt, line.Prompt)
		room.Small = max(deep(room.Small, line.Light), min(room.Small, needed))
	}
	return room
}

// goodNewsDue returns when the wallet may hear of more than some room, or zero if there is nothing worth hearing.
func (r *reader) goodNewsDue(now protocol.Instant, room *protocol.Room, o *offer, atRest bool) protocol.Instant {
	line := &o.line
	// A number that hovers about a step is not news each time that it crosses.
	uncapped := room.Capped != 0 && o.universal/3 > room.Capped/2
	better := o.free/3 > room.Room || line.Any/3 > room.Share || line.Light/3 > room.Small || line.Prompt/3 > room.Prompt || room.Room == 0 && o.free > 0 || uncapped
	short := room.Small/4 <= line.Held && nearly(line.Light-line.Light/4) > room.Small
	if r.better = earlier(r.better, now); !better {
		r.better = 0
	}
	soonest, lasting := r.rose.Add(goodNewsEvery), swingEvery
	if r.idle(now) && !room.Paused {
		soonest, lasting = r.rose.Add(idleGoodNewsEvery), idleGoodNewsEvery
	}
	switch {
	case r.payments >= paymentsForNews && (short || better), better && o.free/refill >= room.Room:
		return soonest
	case !better:
		return 0
	case atRest:
		return max(soonest, r.swung.Add(-freeSwings*swingEvery))
	}
	return max(soonest, r.better.Add(lasting))
}

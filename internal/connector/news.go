package connector

import (
	"slices"
	"time"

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
}

func (n *news) find(wallet string) *reader {
	for i := range n.readers {
		if n.readers[i].wallet == wallet {
			return &n.readers[i]
		}
	}
	return nil
}

func (n *news) use(now protocol.Instant, wallet string) {
	if r := n.find(wallet); r != nil {
		if now.Sub(r.used) > lately {
			n.due = now
		}
		r.used = now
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
	share, prompt := a.pool.Room(c.now, r.wallet, min(free, c.freeFor(a, protocol.Universal))) // A share must hold in either mode.
	room := protocol.Room{Ledger: a.id, Room: roughly(free), Share: roughly(share), Prompt: roughly(prompt), Excess: a.excess()}
	left := c.universalLeft(a)
	kept := room
	kept.Room, kept.Share, kept.Prompt = min(room.Room, r.told.Room), min(room.Share, r.told.Share), min(room.Prompt, r.told.Prompt)
	kept.Capped = r.told.Capped

	// A number that hovers about a power of two is not news each time that it crosses.
	better := free > 3*kept.Room || share > 3*kept.Share || prompt > 3*kept.Prompt || r.told.Capped != 0 && left/3 > r.told.Capped/2
	next := r.rose.Add(goodNewsEvery)
	if c.now.Sub(r.used) > lately {
		next = r.rose.Add(idleGoodNewsEvery)
	} else if free <= 3*kept.Room {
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
		r.rose, r.swung = c.now, min(max(r.swung, c.now), c.now.Add(freeSwings*swingEvery)).Add(swingEvery)
	}
	for _, amount := range [...]protocol.Amount{room.Share, room.Prompt} {
		if amount > 0 {
			a.news.slack = min(a.news.slack, amount/4)
		}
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

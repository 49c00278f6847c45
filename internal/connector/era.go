package connector

import (
	"bytes"
	"cmp"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"example.com/relay/internal/connector/restore"
	"example.com/relay/internal/flow"
	"example.com/relay/protocol"
)

// In a new era we drop what we knew of a ledger, and take up what it holds as a start would. Package restore sees to what it has lost.

// A reading is all that a venue has learnt from its ledger's stream, since we started or its era began.
type reading struct {
	rebuilt bool   // We have seen every escrow that was held when it began,
	older   uint64 // but for some that only pay us, up to this cursor.
	first   uint64 // The cursor after the one at which that was so, or zero.
	// The memory that its older escrows have taken: in being taken up, and in being sought where we do not trade.
	recovered, sought flow.Room
	skipped           protocol.Instant // When the oldest universal one that did not fit there was prepared, or zero.
	// oldestSought is when the oldest escrow that we have sought on other ledgers was prepared, or zero.
	oldestSought protocol.Instant
	// shown is when we began to claim here, if that was after the start: in a new era, or when a ledger where
	// we do not trade first showed an escrow that we may have to claim. Otherwise it is zero.
	shown protocol.Instant
}

// onEra has a function called when a ledger's era changes.
func (v *venue) onEra(afresh func()) {
	v.ledger.OnEra = func(_ protocol.Lineage, changed bool) {
		if changed {
			afresh()
		}
	}
}

// restoredSince reports whether a ledger may have lost what we did there after a time. A restore takes far longer than clocks differ by.
func (v *venue) restoredSince(t protocol.Instant) bool {
	era := v.ledger.Eras().Current()
	return era.Restored() && t <= era.Began
}

// startAfresh forgets what a ledger has shown, and has claims made there as on one that we have only now come to watch.
// The proof of a lie is kept, or a liar could shed it.
func (vs *venues) startAfresh(now protocol.Instant, v *venue) {
	slog.Warn("a ledger has begun a new era, or has forgotten what we missed, so its escrows are read again", "ledger", v.id)
	last := v.reading
	v.reading = reading{}
	v.claims.ForgetEscrows()
	if vs.backlog() > maxQueued { // The last reading may still be using that memory.
		v.recovered, v.sought = last.recovered, last.sought
	}
	if v.chosen || last.shown != 0 {
		v.shown = now
	}
	for _, mark := range v.bookmarks {
		*mark = bookmark{}
	}
	v.poll.after, v.poll.covered = 0, false
}

// backlog is how much waits for any ledger to be read, or to have room for a request.
func (vs *venues) backlog() (n int) {
	for _, v := range vs.watched {
		n += len(v.waiting) + v.later.Len() + v.ledger.Queued()
	}
	return n
}

func (c *Connector) newEra(a *account) {
	c.venues.startAfresh(c.now, &a.venue)
	a.position.forget()
	if a.eras++; a.losses.lapses != a.ledger.Lapses() { // No change will tell of what has expired meanwhile.
		s := &a.losses
		s.lapses, s.begun, s.searched, s.recalled = a.ledger.Lapses(), false, false, cmp.Or(s.saved, s.recalled)
	}
	clear(a.owed)
	clear(a.traced)
	c.earnings.Forget(a.id)
	var touched []*forward
	for _, f := range c.forwards {
		if f.from == a && !f.advance.Unbacked() || f.to == a && f.stage == funded {
			touched = append(touched, f)
		}
	}
	slices.SortFunc(touched, func(x, y *forward) int { return bytes.Compare(x.key[:], y.key[:]) })
	for _, f := range touched {
		// The stream shows an incoming escrow again if it is still held. Another ledger's will not, so that forward is taken up from here.
		again := f.from != a && !f.advance.Unbacked() && f.in.State == protocol.Prepared
		c.endAllotment(f, false)
		if again {
			f.again, f.adopted, f.outHeld = !f.adopted, false, false
			f.await()
			a.whenRebuilt(func() { c.resume(f) })
		} else {
			c.untrack(f)
		}
	}
	clear(a.outgoing)
	a.unfollowed.all, a.unfollowed.universal = 0, 0
}

// trader is the connector as reconciling sees it.
type trader struct{ *Connector }

func (t trader) Traded() []string    { return idsOf(t.venues.all) }
func (t trader) Forgotten() []string { return idsOf(t.venues.rest) }

func idsOf(venues []*venue) (ledgers []string) {
	for _, v := range venues {
		ledgers = append(ledgers, v.id)
	}
	return ledgers
}

func (t trader) PastPrices() (restore.Prices, time.Duration) { return &t.prices, holdTime }

func (t trader) Unpaid(restored string, b *protocol.Break, fate string) {
	t.report(t.open(restored), b.Escrow, Loss{b.Payment, restored, b.Amount, fmt.Sprintf("%s was restored from a backup, and %s", restored, fate)})
}

func (t trader) Repaid(restored string, b *protocol.Break) {
	slog.Warn("a loss has been made good", "payment", b.Payment, "ledger", restored, "amount", b.Amount)
	t.open(restored).losses.reported.Put(b.Escrow, false)
	t.books.losses -= min(t.books.losses, 1)
}

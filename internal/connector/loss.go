package connector

import (
	"fmt"
	"log/slog"

	"example.com/relay/internal/flow"
	"example.com/relay/protocol"
)

// A Loss is a payment that we paid out and could not claim. It can happen only when a ledger has lost
// the incoming escrow, or in universal mode when a ledger's delays, or our downtime, exceed their bounds.
type Loss struct {
	Payment protocol.PaymentID
	Ledger  string
	Amount  protocol.Amount
	Cause   string
}

// reportLoss reports a universal escrow that we could not claim.
func (c *Connector) reportLoss(from *account, in *protocol.Escrow, to *venue, executed protocol.Instant) {
	if era := from.ledger.Eras().Current(); era.Restored() && in.PreparedAt <= era.Began && era.Kept.Time <= in.Expiry {
		return // It may yet be reinstated. If not, reconciling reports it.
	}
	loss := Loss{Payment: in.Terms.ID(), Ledger: from.id, Amount: in.Amount}
	window := in.Expiry.Sub(executed)
	switch started := c.books.since; {
	case from.claims.For(to).Closed():
		loss.Cause = fmt.Sprintf("%s or %s has lied about a signature, and the claims between them were dropped", loss.Ledger, to.id)
	case started > executed:
		loss.Cause = fmt.Sprintf("this connector was down or cut off, last started %v after its outgoing escrow executed, and had %v to claim",
			started.Sub(executed), window)
	default:
		loss.Cause = fmt.Sprintf("the news from %s and the claim on %s took %v, and had %v",
			to.id, loss.Ledger, c.now.Sub(executed), window)
	}
	if !to.chosen {
		loss.Cause += fmt.Sprintf("; that is by the word of %s, on which it has no pair", to.id)
	}
	c.report(from, in.ID, loss)
}

// report tells of an escrow once, though its claim, the stream and the history may each show the loss.
func (c *Connector) report(from *account, id protocol.EscrowID, loss Loss) {
	if from.losses.reported.Get(id) {
		return
	}
	from.losses.reported.Size = maxLookups
	from.losses.reported.Put(id, true)
	slog.Error("lost money", "payment", loss.Payment, "ledger", loss.Ledger, "amount", loss.Amount, "cause", loss.Cause)
	c.books.losses++
	c.archive.lost = c.now
	c.out.Notify(loss)
}

const (
	lossHistory = 1000 // How many of an account's latest escrows a starting connector looks through, at least.
	lossPage    = 50   // Payments wait while the ledger reads one, and nothing waits for these.
	// maxLookups bounds the onward slots that are being read for one ledger's expired escrows, since anyone can let
	// those expire. The history waits for its turn at a quarter of that, and leaves the rest to the stream, which cannot.
	maxLookups = 1 << 14
)

// losses is the search for one account's losses that no claim of ours will tell of.
type losses struct {
	lookups  int
	paused   func() // Reads on in the history.
	reported flow.Recent[protocol.EscrowID, bool]

	// expired holds the first maxLookups escrows that were looked into, for the ledgers that we had not chosen
	// by then. Most of those never answer, so each goes through the list at its own pace, and holds up nothing.
	expired   []*protocol.Escrow
	inquiries map[*venue]*inquiry

	begun     bool                     // The history is read once in a run,
	lapses    int                      // and again after each of these.
	searched  bool                     // The history has been read as far back as it need be.
	awaited   map[protocol.Instant]int // Lookups and claims that have no answer, by their escrows' expiries.
	unchecked protocol.Instant         // The earliest expiry of those that had no room for a lookup, or zero.
	recalled  lossMark                 // What the disk had at the start.
	saved     lossMark
	savedAt   protocol.Instant
}

// An inquiry is how far one ledger has been asked about an account's expired escrows.
type inquiry struct {
	next int
	busy bool
	// These are for the escrows from before this run. See askLatecomers.
	begun, caughtUp bool
	saved           lossMark
}

func (s *losses) inquiry(v *venue) *inquiry {
	if s.inquiries == nil {
		s.inquiries = map[*venue]*inquiry{}
	}
	if s.inquiries[v] == nil {
		s.inquiries[v] = new(inquiry)
	}
	return s.inquiries[v]
}

// A lookback is how far an account's history has been read, from the present.
type lookback struct {
	from uint64 // The cursor to go on from.
	read int
	mark lossMark // An earlier run's. Zero if the disk has none.
	// alive is the latest time at which an earlier run is seen to have worked here. With no mark, we take it to have reported what expired before.
	alive protocol.Instant
}

// lookForLosses reads an account's history for escrows that expired while we were down, which no change will ever tell us of.
func (c *Connector) lookForLosses(a *account, l lookback) {
	if a.losses.lookups >= maxLookups/4 {
		a.losses.paused = func() { c.lookForLosses(a, l) }
		return
	}
	c.readBack(a, l.from, l.mark.Before, func(page *protocol.Page) {
		from, passed := l.from, false
		for i := range page.Escrows {
			e := &page.Escrows[i]
			if e.Terms.Mode != protocol.Plain && e.PreparedAt < c.books.since {
				c.watchEveryLedger()
				if e.Payer == c.config.Name || e.State == protocol.Executed {
					l.alive = max(l.alive, e.PreparedAt)
				}
			}
			if !l.mark.covers(e) {
				c.checkForLoss(a, e)
			}
			passed = l.mark.passed(e) || l.mark == lossMark{} && e.SettledAt < l.alive
		}
		l.from, l.read = page.Next, l.read+len(page.Escrows)
		if !goesBack(page, from) || l.read >= lossHistory && passed {
			a.losses.searched, c.archive.marked = true, 0
		} else if !c.stopping {
			c.lookForLosses(a, l)
		}
	})
}

// mayBeUnclaimed reports whether we could have paid out for an incoming escrow, and have neither a forward nor a claim for it.
func (c *Connector) mayBeUnclaimed(a *account, in *protocol.Escrow) bool {
	return in.PreparedAt <= max(c.books.since, a.shown).Add(a.ledger.Ledger.Bounds().Skew) || a.claims.AnyClosed()
}

// checkForLoss reports an escrow if it has expired without paying us, and we have paid out for it.
func (c *Connector) checkForLoss(a *account, e *protocol.Escrow) {
	if !c.expiredUnpaid(e) {
		return
	}
	in := &protocol.Escrow{ID: e.ID, PreparedAt: e.PreparedAt, Prepare: protocol.Prepare{Payee: e.Payee, Amount: e.Amount, Terms: e.Terms, Expiry: e.Expiry}}
	in.Payer = e.Payer // It is charged for the wait.
	s := &a.losses
	for _, v := range c.venues.all {
		if v == &a.venue || v.left() {
			continue
		}
		if s.lookups >= maxLookups {
			s.unchecked = earlier(s.unchecked, max(in.Expiry, 1))
			continue
		}
		s.lookups++
		s.await(in.Expiry)
		v.findOnward(&c.now, in, func(out *protocol.Escrow) {
			s.lookups--
			s.answered(in.Expiry)
			if paysFor(in, out) {
				c.reportLoss(a, in, v, out.SettledAt)
			}
			if resume := s.paused; resume != nil {
				s.paused = nil
				resume()
			}
		})
	}
	if len(s.expired) < maxLookups {
		s.expired = append(s.expired, in)
		for _, v := range c.venues.rest {
			c.inquire(a, v)
		}
	}
}

func (c *Connector) expiredUnpaid(e *protocol.Escrow) bool {
	expired := e.Terms.Mode == protocol.Universal && e.State == protocol.Refunded && e.SettledAt >= e.Expiry
	return expired && e.Payee == c.config.Name && len(e.Payer) <= protocol.MaxName
}

func paysFor(in, out *protocol.Escrow) bool {
	return out != nil && out.State == protocol.Executed && out.Terms == in.Terms
}

// inquireAll asks a ledger about the expired escrows that were looked into without it.
func (c *Connector) inquireAll(v *venue) {
	for _, from := range c.traded {
		c.inquire(from, v)
	}
}

// inquire asks a ledger about the next of an account's expired escrows, and so on to the last.
func (c *Connector) inquire(a *account, v *venue) {
	s := &a.losses
	if len(s.expired) == 0 || v == &a.venue || v.left() || c.stopping {
		return
	}
	q := s.inquiry(v)
	if q.busy || q.next == len(s.expired) {
		return
	}
	in := s.expired[q.next]
	q.busy = true
	v.findOnward(&c.now, in, func(out *protocol.Escrow) {
		q.next, q.busy = q.next+1, false
		if paysFor(in, out) {
			c.reportLoss(a, in, v, out.SettledAt)
		}
		c.inquire(a, v)
	})
}

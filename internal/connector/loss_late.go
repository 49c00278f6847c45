package connector

import (
	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

// An account's mark does not wait for the ledgers on which we have no pair, since most of those never answer.
// Each that does has a mark of its own, and is asked about the escrows that expired between the two.

func (c *Connector) lateMarkPath(a *account, v *venue) string {
	return c.lossMarkPath(a) + "." + v.id
}

// askLatecomers starts that for each such ledger that has answered since the last round.
func (c *Connector) askLatecomers() {
	for _, v := range c.venues.rest {
		if !v.rebuilt || c.archive.disk == nil {
			continue
		}
		for _, a := range c.traded {
			if q := a.losses.inquiry(v); a.losses.begun && !q.begun {
				q.begun, q.saved = true, c.recallMark(c.lateMarkPath(a, v))
				c.askLatecomer(a, v, protocol.Present)
			}
		}
	}
}

func (c *Connector) askLatecomer(a *account, v *venue, from uint64) {
	q := a.losses.inquiry(v)
	if q.caughtUp = a.losses.recalled == (lossMark{}) || a.losses.recalled == q.saved; q.caughtUp {
		return
	}
	c.readBack(a, from, q.saved.Before, func(page *protocol.Page) {
		left, passed := 1, false
		answered := func() {
			if left--; left > 0 || c.stopping {
				return
			}
			if q.caughtUp = passed || !goesBack(page, from); !q.caughtUp {
				c.askLatecomer(a, v, page.Next)
			}
		}
		for i := range page.Escrows {
			in := &page.Escrows[i]
			if passed = q.saved.passed(in); c.expiredUnpaid(in) && a.losses.recalled.covers(in) && !q.saved.covers(in) {
				left++
				v.findOnward(&c.now, in, func(out *protocol.Escrow) {
					if paysFor(in, out) {
						c.reportLoss(a, in, v, out.SettledAt)
					}
					answered()
				})
			}
		}
		answered()
	})
}

// lateMarks adds an account's mark to the files that are to be saved, under each ledger that has been asked about all that it covers.
func (c *Connector) lateMarks(a *account, m lossMark, changed map[string][]byte) {
	for v, q := range a.losses.inquiries {
		if q.caughtUp && !q.busy && q.next == len(a.losses.expired) && q.saved != m {
			q.saved, changed[c.lateMarkPath(a, v)] = m, wire.Encode(&m)
		}
	}
}

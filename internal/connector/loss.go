package connector

import (
	"fmt"
	"log/slog"

	"example.com/relay/protocol"
)

// A Loss is a universal payment that we paid out and could not claim. It can
// happen only when a ledger's delays, or our downtime, exceed their bounds.
type Loss struct {
	Payment protocol.PaymentID
	Ledger  string
	Amount  protocol.Amount
	Cause   string
}

func (c *Connector) reportLoss(from *account, in *protocol.Escrow, to *venue, out *protocol.Escrow) {
	loss := Loss{Payment: in.Terms.ID(), Ledger: from.ledger.Ledger.ID, Amount: in.Amount}
	window := in.Expiry.Sub(out.SettledAt)
	if started := c.books.since; started > out.SettledAt {
		loss.Cause = fmt.Sprintf("this connector was down until %v after its outgoing escrow executed, and had %v to claim",
			started.Sub(out.SettledAt), window)
	} else {
		loss.Cause = fmt.Sprintf("the news from %s and the claim on %s took %v, and had %v",
			to.ledger.Ledger.ID, loss.Ledger, c.now.Sub(out.SettledAt), window)
	}
	slog.Error("lost money", "payment", loss.Payment, "ledger", loss.Ledger, "amount", loss.Amount, "cause", loss.Cause)
	c.books.losses++
	c.out.Notify(loss)
}

const (
	lossHistory = 1000 // How many of an account's latest escrows a starting connector looks through.
	lossPage    = 50   // Payments wait while the ledger reads one, and nothing waits for these.
)

// lookForLosses reads an account's history, back from a cursor, for escrows that expired
// while we were down, which no change will ever tell us of.
func (c *Connector) lookForLosses(a *account, from uint64, limit int) {
	history := &protocol.History{Account: c.config.Name, From: from, Backward: true, Limit: min(limit, lossPage)}
	a.ledger.Do(c.now, history, func(r *protocol.Reply) {
		page, ok := r.Body.(*protocol.Page)
		if !ok {
			return
		}
		for i := range page.Escrows {
			in := &page.Escrows[i]
			if in.Terms.Mode != protocol.Plain && in.PreparedAt < c.books.since {
				c.watchEveryLedger()
			}
			expired := in.Terms.Mode == protocol.Universal && in.State == protocol.Refunded && in.SettledAt >= in.Expiry
			for _, v := range c.venues.all {
				if expired && in.Payee == c.config.Name && v != &a.venue {
					v.findOnward(&c.now, in, func(out *protocol.Escrow) {
						if out != nil && out.State == protocol.Executed {
							c.reportLoss(a, in, v, out)
						}
					})
				}
			}
		}
		if left := limit - max(len(page.Escrows), 1); page.More && left > 0 {
			c.lookForLosses(a, page.Next, left)
		}
	})
}

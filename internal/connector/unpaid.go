package connector

import (
	"log/slog"
	"maps"
	"slices"

	"example.com/relay/internal/ledgerclient"
	"example.com/relay/protocol"
)

// A payout that nothing has paid us for counts against our earnings only while its ledger has it. A restore may take it
// back long after we wrote it off, and one from a later backup may bring it back. This decides nothing but the earnings.
// One that we were paid for is followed in the same way, once it has been reported as lost.

// unpaid has the latest maxPayouts such payouts on one ledger.
type unpaid struct {
	all    []*unpaidPayout // The oldest first.
	bySlot map[protocol.Hash]*unpaidPayout
	asking bool // One is asked about at a time, so that answers come in order and no payment waits behind them.
}

type unpaidPayout struct {
	*debt
	doubted bool // Its slot is yet to be read.
	// from and in name the incoming escrow, if a restore has lost that.
	from *account
	in   protocol.EscrowID
}

// keepUnpaid follows a debt that was booked as paid out and not received. It returns nil if this run has booked nothing for it.
func (c *Connector) keepUnpaid(d *debt) *unpaidPayout {
	if d.earned == nil {
		return nil
	}
	u := &c.accounts[d.paidOn.ledger.Ledger.ID].unpaid
	if len(u.all) == maxPayouts {
		if oldest := u.all[0]; u.bySlot[oldest.onward] == oldest {
			delete(u.bySlot, oldest.onward)
		}
		u.all = slices.Delete(u.all, 0, 1)
	}
	if u.bySlot == nil {
		u.bySlot = map[protocol.Hash]*unpaidPayout{}
	}
	p := &unpaidPayout{debt: d}
	u.all, u.bySlot[d.onward] = append(u.all, p), p
	return p
}

// strike takes a lost payout out of the earnings, and leaves in them what we were paid for it.
func (c *Connector) strike(p *payout) {
	d := &debt{payment: p.payment, amount: p.received, onward: p.key, paidOn: &p.to.venue, earned: p.earned}
	if p.unbooked {
		d.earned = c.book(direction{p.from.ledger.Ledger.ID, p.out.Ledger}, p.received, p.out.Amount)
		d.earned.close(true)
		p.from.receive(p.in, d)
	}
	c.keepUnpaid(d).count(false)
}

// count puts a payout in the earnings or takes it out. It does nothing for nil.
func (p *unpaidPayout) count(stands bool) {
	if p == nil {
		return
	}
	if stands {
		p.earned.reinstate()
	} else {
		p.earned.cancel()
	}
}

// supersede makes way for a payout that is being booked. A slot has only one, so any that it had before must count no longer.
func (u *unpaid) supersede(slot protocol.Hash) {
	u.bySlot[slot].count(false)
	delete(u.bySlot, slot)
}

// doubtUnpaid has a ledger asked whether it has some of those payouts. It skips any that is nil.
func (c *Connector) doubtUnpaid(to *account, payouts ...*unpaidPayout) {
	for _, p := range payouts {
		if p != nil {
			p.doubted = true
			c.askAfterUnpaid(to)
		}
	}
}

func (c *Connector) askAfterUnpaid(to *account) {
	u := &to.unpaid
	if u.asking || to.left() {
		return
	}
	i := slices.IndexFunc(u.all, func(p *unpaidPayout) bool { return p.doubted })
	if i < 0 {
		return
	}
	p := u.all[i]
	p.doubted, u.asking = false, true
	to.ledger.DoFor(c.now, ledgerclient.Party{Member: to.name()}, &protocol.Find{Payer: c.config.Name, Key: p.onward}, func(r *protocol.Reply) {
		u.asking = false
		out, _ := r.Body.(*protocol.Escrow)
		answered := r.Refusal == protocol.OK || r.Refusal == protocol.NotFound
		if stands := p.standsIn(out); answered && u.bySlot[p.onward] == p && stands == p.earned.cancelled {
			p.count(stands)
			if !p.earned.received {
				slog.Warn("a restore has changed whether a payment is a loss", "payment", p.payment, "paid_on", to.ledger.Ledger.ID, "loss", stands)
			}
		}
		c.askAfterUnpaid(to)
	})
}

// lostOn notes that a restore has lost the escrow that was to pay for a payout. It does nothing for nil.
func (p *unpaidPayout) lostOn(from *account, in protocol.EscrowID) {
	if p != nil {
		p.from, p.in = from, in
	}
}

// doubtLost has a ledger asked whether a later backup has brought back any of the escrows that it had lost.
func (c *Connector) doubtLost(from *account) {
	from.lost = nil
	for _, id := range slices.Sorted(maps.Keys(c.accounts)) {
		for _, p := range c.accounts[id].unpaid.all {
			if p.from == from && !p.earned.received {
				from.lost = append(from.lost, p)
			}
		}
	}
	c.askAfterLost(from)
}

func (c *Connector) askAfterLost(from *account) {
	if from.askingLost || len(from.lost) == 0 || from.left() {
		return
	}
	p := from.lost[0]
	from.lost, from.askingLost = from.lost[1:], true
	from.ledger.DoFor(c.now, ledgerclient.Party{Member: from.name()}, &protocol.Probe{Escrow: p.in, Payment: p.payment}, func(r *protocol.Reply) {
		from.askingLost = false
		s, ok := r.Body.(*protocol.Sighting)
		// A payment that has been forwarded again is booked by that forward.
		repeated := c.accounts[p.paidOn.ledger.Ledger.ID].unpaid.bySlot[p.onward] != p || c.forwards[p.onward] != nil
		if ok && !repeated && !p.earned.received && stateOf(s, c.config.Name, p.amount) == protocol.Executed {
			p.earned.close(true)
			from.receive(p.in, p.debt)
			from.losses.reported.Delete(p.in) // Another restore would be another loss.
			slog.Warn("a restore has brought back an escrow that paid us, so its payment is no loss", "payment", p.payment, "ledger", from.ledger.Ledger.ID)
		}
		c.askAfterLost(from)
	})
}

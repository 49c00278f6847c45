package wallet

import (
	"cmp"

	"example.com/relay/protocol"
)

// A connector keeps money aside for each proposal, and only so much for one wallet.
// Proposals come before the ledger has seen the sender's balance, so a customer with no
// money could keep all of that taken. Reading the balance first would slow every payment.
// We do it only for a sender that asks for much of a connector's money, or whose proposals have lately come to nothing.

// much is one part in this many of what a connector last said that it had free. If it has yet to say, any amount is much.
const much = 8

// doubt notes that a payment's proposal, if any connector has had one, led to no escrow.
func (w *Wallet) doubt(p *payment) {
	if len(p.Hops) > 1 {
		w.shares.doubted.add(w.now, p.Order.Sender)
	}
}

func (w *Wallet) needsCover(p *payment, plan *plan) bool {
	// A second attempt has just had its money back.
	if len(plan.Edges) == 0 || p.slot.Attempt > 0 || p.covered >= plan.Cost() {
		return false
	}
	atOnce := protocol.Amount(1)
	if l := w.lines[p.Order.Sender]; l != nil {
		atOnce = protocol.Amount(max(l.moving, 1))
	}
	for i, e := range plan.Edges {
		if free := e.Connector.rooms[lane{ledger: e.Pair.To}].amount; plan.Amounts[i+1] > free/much/atOnce {
			return true
		}
	}
	return w.shares.doubted.has(w.now, p.Order.Sender)
}

// checkFunds goes on with a proposal if the sender can pay for it, and for its others too.
func (w *Wallet) checkFunds(p *payment, cost protocol.Amount) {
	sender, slot := p.Order.Sender, p.slot
	w.cover(p, 0)
	w.home.Do(w.now, &protocol.GetBalance{Account: sender}, func(r *protocol.Reply) {
		if p.stage != proposing || p.slot != slot {
			return
		}
		switch balance, ok := r.Body.(*protocol.Balance); {
		case !ok:
			w.shares.doubted.add(w.now, sender)
			w.close(p, failure{cmp.Or(r.Refusal, protocol.Unavailable), w.home.Ledger.ID})
		case balance.Available < cost:
			w.shares.doubted.add(w.now, sender)
			w.close(p, failure{protocol.InsufficientFunds, w.home.Ledger.ID})
		case balance.Available-cost < w.covered[sender]:
			// The others may fail, or may be in the balance already.
			w.hesitate(p, failure{Refusal: protocol.Unavailable})
		default:
			w.cover(p, cost)
			w.propose(p)
		}
	})
}

// cover sets how much of its sender's balance a payment counts on.
func (w *Wallet) cover(p *payment, amount protocol.Amount) {
	if amount == p.covered {
		return
	}
	sender := p.Order.Sender
	w.covered[sender] += amount - p.covered
	p.covered = amount
	if w.covered[sender] == 0 {
		delete(w.covered, sender)
	}
}

package receive

import (
	"example.com/relay/internal/flow"
	"example.com/relay/internal/node"
	"example.com/relay/protocol"
)

// barRoom is an eighth of the bars that our ledger holds. We count ours only in memory, and
// one can last an hour, so the ledger must also have room for those from before our last restarts.
const barRoom = protocol.MaxBars / 8

// bars shares our ledger's bars among the wallets that pay our customers, and each one's among its senders.
// A bar outlasts its payment's escrow, so it is counted until the ledger lifts it.
type bars struct {
	room  flow.Room
	lifts node.Timers[barHolder]
}

type barHolder struct{ origin, sender string }

// liftedBy is when the ledger will have lifted a payment's bar.
func liftedBy(o *offer) protocol.Instant { return o.terms.Deadline.Add(2 * protocol.BarTime) }

// askBar has the ledger bar a payment, and tells done whether it did. It does nothing, and reports false, if the sender has no room.
func (r *Receiver) askBar(o *offer, done func(barred bool)) bool {
	b, holder := &r.bars, barHolder{o.origin, o.sender()}
	for lifted := range b.lifts.Due(r.now) {
		b.room.Free(lifted.origin, 1, lifted.sender)
	}
	if !b.room.Fits(holder.origin, 1, holder.sender) {
		return false
	}
	b.room.Take(holder.origin, 1, holder.sender)
	r.home.DoFor(r.now, o.party(), &protocol.Bar{Terms: o.terms}, func(reply *protocol.Reply) {
		if reply.Refusal == protocol.OK {
			b.lifts.Add(liftedBy(o), holder)
		} else {
			b.room.Free(holder.origin, 1, holder.sender)
		}
		done(reply.Refusal == protocol.OK)
	})
	return true
}

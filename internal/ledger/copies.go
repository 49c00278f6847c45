package ledger

import (
	"time"

	"example.com/relay/internal/node"
	"example.com/relay/protocol"
)

// A claim waits in its link behind all that its sender has sent the leader, and with enough others
// sending, that can take any time. So a connector copies a pressing claim to the followers, to whom it sends nothing
// else. They pass on one for each escrow as it falls due, which the book bounds, and the leader reads them first.

// copyHorizon is how long before an escrow's expiry a follower keeps a copy, and so bounds how many it has.
const copyHorizon = time.Minute

// copies are the claims that a follower has been sent.
type copies struct {
	kept    map[protocol.EscrowID]bool
	unsent  node.Timers[*protocol.Claim]
	expired node.Timers[protocol.EscrowID]
}

func (r *Replica) keepCopy(from string, claim *protocol.Claim) {
	c, member := &r.copies, r.directory.Member(from)
	if member == nil || c.kept[claim.Escrow] {
		return
	}
	soon := max(dueSoon, r.ledger.Bounds().Worst())
	e := r.reserving(claim)
	if e == nil || !r.book.Holders(e.Payee).Include(member.Identity()) || e.Expiry.Sub(r.clock) > soon+copyHorizon {
		return
	}
	if c.kept == nil {
		c.kept = map[protocol.EscrowID]bool{}
	}
	c.kept[e.ID] = true
	c.unsent.Add(e.Expiry.Add(-soon), claim)
	c.expired.Add(e.Expiry, e.ID)
}

func (r *Replica) passCopies() {
	c := &r.copies
	for claim := range c.unsent.Due(r.clock) {
		for _, name := range r.ledger.Replicas {
			if name != r.name && r.book.Holds(claim.Escrow) {
				r.out.Send(name, &protocol.Request{Body: claim})
			}
		}
	}
	for id := range c.expired.Due(r.clock) {
		delete(c.kept, id)
	}
}

// takeCopy takes what a follower has passed on, as if the payee had sent it with no tag.
func (l *leader) takeCopy(claim *protocol.Claim) {
	e := l.reserving(claim)
	if e == nil || l.reserved.used[e.ID] {
		return
	}
	if payee := l.directory.Identified(l.book.Holders(e.Payee).Owner); payee != nil {
		l.queueCommand(l.caller(payee), &protocol.Request{Body: claim})
	}
}

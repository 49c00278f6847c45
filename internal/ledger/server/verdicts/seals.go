package verdicts

import (
	"slices"
	"time"

	"example.com/relay/internal/config"
	"example.com/relay/internal/ledger/server/proofs"
	"example.com/relay/internal/node/warm"
	"example.com/relay/internal/notary/ballot"
	"example.com/relay/protocol"
)

// This file takes the votes that one member has gathered for the rest. They come whole, so nothing is kept of them.

// Seals takes a member's. That one answers for all that is in them, even for the others' signatures.
func (d *Desk) Seals(now protocol.Instant, from *config.Member, m *protocol.Seals) {
	voter, ok := d.voter(now, from, m.Committee)
	votes := 0
	for i := range m.Rounds {
		votes += max(len(m.Rounds[i].Votes), 1)
	}
	if !ok || max(votes, len(m.Batches)) > protocol.MaxSealed {
		return
	}
	var checks []protocol.Check
	var batches []sealed
	ballots := make(map[protocol.Hash][]*ballot.Ballot, len(m.Batches)) // By root, and then by member.
	for i := range m.Batches {
		if b := d.sift(now, from, m.Committee, &m.Batches[i]); b.leaves != nil {
			receiver := d.book.Awaiting(b.leaves[0].Payment).Terms.Signer()
			checks = append(checks, protocol.Check{Key: receiver, Hash: protocol.Answers(b.root), Signature: m.Batches[i].Signature})
			batches, ballots[b.root] = append(batches, b), make([]*ballot.Ballot, len(voter.Committee.Members))
		}
	}
	ballot.Deal(voter.Committee, m, ballots, &checks)
	genuine := d.checker.Verified.All(checks)
	for _, b := range batches {
		var seal *protocol.Seal
		if genuine {
			seal, _ = ballot.Seal(voter.Committee, b.root, ballots[b.root], &d.checker.Verified)
		}
		if seal == nil {
			d.checker.Forged(now, from.Name, max(len(checks), proofs.SealForgery))
			return
		}
		for _, p := range b.payments {
			p.gathered = now
		}
		if verdicts := (&protocol.Verdicts{Seal: *seal, Leaves: b.leaves}); d.checker.Acceptances(now, from.Name, verdicts, b.root) == protocol.OK {
			d.take(from, verdicts)
		}
	}
}

// A sealed is the verdicts of one batch that would settle something.
type sealed struct {
	root     protocol.Hash
	leaves   []protocol.Leaf
	payments []*payment
}

// sift finds those. It returns no leaves if there are none, or if the excerpt is malformed.
func (d *Desk) sift(now protocol.Instant, from *config.Member, committee protocol.CommitteeID, e *protocol.Excerpt) (b sealed) {
	root, leaves := e.Leaves()
	kept := leaves[:0]
	b.payments = make([]*payment, 0, len(leaves))
	for some := range slices.Chunk(leaves, warm.Group) {
		d.book.ExpectLeaves(some)
		for i := range some {
			if p := d.tally.awaited(some[i].Payment, committee); p == nil {
				d.asker.NoteStrays(now, from.Name, committee, some[i:i+1])
			} else {
				kept, b.payments = append(kept, some[i]), append(b.payments, p)
			}
		}
	}
	if len(kept) > 0 {
		b.root, b.leaves = root, kept
	}
	return b
}

// A reminder is a member's, with only the payments that still waited when it was read.
type reminder struct {
	protocol.Reminder
	from string
}

// reminderWait is for the seals to be read. A leader that has paused finds them and their reminders waiting together, on different links.
const reminderWait = 150 * time.Millisecond

// Reminder takes a member's word of the verdicts that we should have had. Each member is believed once of each payment.
func (d *Desk) Reminder(now protocol.Instant, from *config.Member, m *protocol.Reminder) {
	voter, ok := d.voter(now, from, m.Committee)
	if !ok {
		return
	}
	var missed []protocol.PaymentID
	for some := range slices.Chunk(m.Payments, warm.Group) {
		d.book.ExpectAwaiting(some)
		for _, id := range some {
			if p := d.tally.awaited(id, m.Committee); p != nil && p.reminders&(1<<voter.Place) == 0 {
				p.reminders, missed = p.reminders|1<<voter.Place, append(missed, id)
			}
		}
	}
	if missed != nil {
		d.reminders.Add(now.Add(reminderWait), &reminder{protocol.Reminder{Committee: m.Committee, Carrier: m.Carrier, Payments: missed}, from.Name})
	}
}

// answerReminders asks for the verdicts that have still not come.
func (d *Desk) answerReminders(now protocol.Instant) {
	for r := range d.reminders.Due(now) {
		var missed []protocol.Terms
		for _, id := range r.Payments {
			if p := d.tally.awaited(id, r.Committee); p != nil {
				missed = append(missed, p.held.Terms)
			}
		}
		d.asker.Missed(r.from, &r.Reminder, missed)
	}
}

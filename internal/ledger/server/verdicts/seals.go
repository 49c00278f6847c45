package verdicts

import (
	"slices"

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
	if !ok || max(votes, len(m.Leaves)) > protocol.MaxSealed {
		return
	}
	var checks []protocol.Check
	wanted := slices.DeleteFunc(m.Leaves, func(batch protocol.Leaves) bool { return batch.Signature == nil })
	ballots := make(map[protocol.Hash][]*ballot.Ballot, len(wanted)) // By root, and then by member.
	for i := range wanted {
		if batch := &wanted[i]; d.sift(now, from, m.Committee, batch) {
			receiver := d.book.Awaiting(batch.Leaves[0].Payment).Terms.Signer()
			checks = append(checks, protocol.Check{Key: receiver, Hash: protocol.Answers(batch.Root), Signature: *batch.Signature})
			ballots[batch.Root] = make([]*ballot.Ballot, len(voter.Committee.Members))
		}
	}
	if len(ballots) == 0 {
		return
	}
	ballot.Deal(voter.Committee, m, ballots, &checks)
	if !d.checker.Verified.All(checks) {
		d.checker.Forged(now, from.Name, max(len(checks), proofs.SealForgery))
		return
	}
	for _, batch := range wanted {
		if len(batch.Leaves) > 0 && !d.takeSealed(now, from, voter.Committee, &batch, ballots[batch.Root]) {
			d.checker.Forged(now, from.Name, max(len(checks), proofs.SealForgery))
			return
		}
	}
}

// sift leaves in a batch the verdicts that would settle something, and reports whether there are any.
func (d *Desk) sift(now protocol.Instant, from *config.Member, committee protocol.CommitteeID, batch *protocol.Leaves) bool {
	kept := batch.Leaves[:0]
	for some := range slices.Chunk(batch.Leaves, warm.Group) {
		d.book.ExpectLeaves(some)
		for i := range some {
			if p := d.tally.awaited(some[i].Payment, committee); p == nil {
				d.asker.NoteStrays(now, from.Name, committee, some[i:i+1])
			} else if len(some[i].Path) <= protocol.MaxAnswerPath {
				kept = append(kept, some[i])
			}
		}
	}
	batch.Leaves = kept
	return len(kept) > 0
}

// takeSealed queues a batch's verdicts, and reports false if they have no seal.
func (d *Desk) takeSealed(now protocol.Instant, from *config.Member, c *protocol.Committee, batch *protocol.Leaves, ballots []*ballot.Ballot) bool {
	seal, _ := ballot.Seal(c, batch.Root, ballots, &d.checker.Verified)
	proofs := make([]protocol.Proof, len(batch.Leaves))
	for i := range batch.Leaves {
		leaf := &batch.Leaves[i]
		if seal == nil || !d.checker.Under(leaf, batch.Root) {
			return false
		}
		if leaf.Acceptance = nil; leaf.Execute {
			proofs[i], leaf.Acceptance = protocol.Proof{Path: leaf.Path, Signature: *batch.Signature}, &proofs[i]
		}
		if p := d.tally.awaited(leaf.Payment, seal.Committee); p != nil {
			p.rolled = true // Every member has voted, whichever of them have also told us so themselves.
		}
	}
	if m := (&protocol.Verdicts{Seal: *seal, Leaves: batch.Leaves}); d.checker.Acceptances(now, from.Name, m, batch.Root) == protocol.OK {
		d.take(from, m)
	}
	return true
}

// Reminder asks a member for the verdicts that it says we should have had. Each member is believed once of each payment.
func (d *Desk) Reminder(now protocol.Instant, from *config.Member, m *protocol.Reminder) {
	voter, ok := d.voter(now, from, m.Committee)
	if !ok {
		return
	}
	var missed []protocol.Terms
	for some := range slices.Chunk(m.Payments, warm.Group) {
		d.book.ExpectAwaiting(some)
		for _, id := range some {
			if p := d.tally.awaited(id, m.Committee); p != nil && p.reminders&(1<<voter.Place) == 0 {
				p.reminders, missed = p.reminders|1<<voter.Place, append(missed, p.held.Terms)
			}
		}
	}
	d.asker.Missed(from.Name, m, missed)
}

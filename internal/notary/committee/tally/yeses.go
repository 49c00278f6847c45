package tally

import (
	"slices"

	"example.com/relay/internal/notary/committee/batch"
	"example.com/relay/protocol"
)

// mostVotes bounds those that are checked in one entry for Yeses, whoever has made it up.
const mostVotes = 256

// Yeses returns the set of members whose signatures in an entry say yes, for each payment that is wanted.
// It needs no log, so some may be of past lives. The epoch is that of the votes which the entry carries.
func (e *Entry) Yeses(committee *protocol.Committee, epoch protocol.Hash, wanted func(protocol.PaymentID) bool) map[protocol.PaymentID]uint64 {
	id, yeses := committee.ID(), map[protocol.PaymentID]uint64{}
	sits := func(member int) bool { return 0 <= member && member < len(committee.Members) }
	pick := func(to []protocol.PaymentID, v protocol.Verdict) []protocol.PaymentID {
		if v.Execute && wanted(v.Payment) {
			to = append(to, v.Payment)
		}
		return to
	}
	lines := func(part *batch.Part) (picked []protocol.PaymentID) {
		if part.Dense() {
			part.Batch.Open(id)
			for line := range part.Lines.Each() {
				picked = pick(picked, part.Batch.Verdicts()[line])
			}
		}
		return picked
	}
	note := func(member int, payments []protocol.PaymentID) {
		for _, p := range payments {
			yeses[p] |= 1 << member
		}
	}

	var own []protocol.PaymentID
	for _, o := range e.Observations {
		own = pick(own, o.Verdict(o.Payment(id)))
	}
	for i := range e.Parts {
		own = append(own, lines(&e.Parts[i])...)
	}
	if len(own) > 0 && e.Committee == id && sits(e.Member) && committee.Members[e.Member].Key.Signed(e.Digest(), e.Signature) {
		note(e.Member, own)
	}

	carried, checked := map[protocol.Hash][]protocol.PaymentID{}, 0
	for _, b := range e.Carried.Batches {
		part := &batch.Part{Batch: b, Lines: batch.All(min(len(b.Answers), protocol.MaxAnswers))}
		if picked := lines(part); picked != nil {
			carried[part.Batch.Tree().Root()] = picked
		}
	}
	for _, v := range e.Carried.Votes {
		matters := slices.ContainsFunc(v.Roots, func(root protocol.Hash) bool { return carried[root] != nil })
		if !matters || !sits(v.Member) || len(v.Roots) > protocol.MaxRoots || checked == mostVotes {
			continue
		}
		checked++
		if c := v.check(committee, id, epoch); c.Key.Signed(c.Hash, c.Signature) {
			for _, root := range v.Roots {
				note(v.Member, carried[root])
			}
		}
	}
	return yeses
}

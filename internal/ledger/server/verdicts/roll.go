package verdicts

import (
	"slices"
	"time"

	"example.com/relay/internal/notary/ballot"
	"example.com/relay/protocol"
)

// A fastVote is a member's first for a payment.
type fastVote struct {
	ballot *ballot.Ballot
	came   protocol.Instant
}

// rollTime is when the roll is taken of a payment that has not settled. Under faulty members the log can take much longer.
const rollTime = 800 * time.Millisecond

// A Roll is how a committee's members voted for a batch that most of them wanted on the fast path.
type Roll struct {
	Payment   protocol.PaymentID // One of the batch.
	Committee *protocol.Committee
	Late      []time.Duration // For each member, how long after a quorum's votes its own came.
}

// roll returns nil unless a quorum voted, or if the last roll was of the same votes. One that
// has not come, or cannot be used, is taken to come at the time given.
func (t *Tally) roll(p *payment, absent protocol.Instant) *Roll {
	if p.rolled {
		return nil
	}
	p.rolled = true
	if t.called.root == p.root && slices.Equal(t.called.fast, p.fast) {
		return nil
	}
	t.called = p.hearing
	// A liar may name the payment and vote for something else, so a vote counts only for a root that a quorum has.
	root, ok := commonRoot(p)
	if !ok {
		return nil
	}
	counts := func(v fastVote) bool { return v.ballot.Backs(root) && alike(p, v.ballot) }
	var came []protocol.Instant
	var first *ballot.Ballot
	for _, v := range p.fast {
		if counts(v) {
			came = append(came, v.came)
			if first == nil {
				first = v.ballot
			}
		}
	}
	if len(came) < p.committee.Quorum() || first == t.rolled {
		return nil
	}
	t.rolled = first
	slices.Sort(came)
	r := &Roll{p.id, p.committee, make([]time.Duration, len(p.fast))}
	for i, v := range p.fast {
		if !counts(v) {
			v.came = absent
		}
		r.Late[i] = v.came.Sub(came[p.committee.Quorum()-1])
	}
	return r
}

// commonRoot finds a root that a quorum's fast votes are for. The carrier's leaves say which is the payment's. If
// there were none, any will do: honest members vote for the payment's whenever they name it.
func commonRoot(p *payment) (protocol.Hash, bool) {
	common := func(root protocol.Hash) bool {
		backers := 0
		for _, v := range p.fast {
			if v.ballot.Backs(root) {
				backers++
			}
		}
		return backers >= p.committee.Quorum()
	}
	if common(p.root) {
		return p.root, true
	}
	for _, v := range p.fast {
		if i := slices.IndexFunc(v.ballot.Roots(), common); i >= 0 {
			return v.ballot.Roots()[i], true
		}
	}
	return protocol.Hash{}, false
}

// alike reports whether a quorum's fast votes are of the same epoch as one, which could not otherwise add up with them.
func alike(p *payment, b *ballot.Ballot) bool {
	same := 0
	for _, v := range p.fast {
		if v.ballot != nil && v.ballot.Agrees(b) {
			same++
		}
	}
	return same >= p.committee.Quorum()
}

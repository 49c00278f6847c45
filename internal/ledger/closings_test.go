package ledger

import (
	"testing"
	"time"

	"example.com/relay/protocol"
)

// abortBy returns a quorum's seal of a gap, as the verdict on the poll's payment.
func (p *poll) abortBy(gap protocol.Gap) *protocol.Verdicts {
	m := &protocol.Verdicts{Seal: protocol.Seal{Committee: ours.ID(), Height: 7}}
	for member := range ours.Quorum() {
		m.Seal.Votes = append(m.Seal.Votes, protocol.Vote{Member: member, Signature: ours.keys[member].Sign(m.Seal.Statement(gap.Leaf()))})
	}
	m.Leaves = []protocol.Leaf{{Payment: p.payment.Terms.ID(), Path: gap.Carry(nil)}}
	return m
}

func TestOnlyItsOwnGapRefundsAnEscrowAndNoWordOfAMissingArchiveDoes(t *testing.T) {
	t.Parallel()
	p := newPoll(t)
	p.member("wallet").ok(p.payment)
	p.pass(62 * time.Second)
	for member, stranded := range []int{0, 1, 1, 1} {
		p.from(member, &protocol.Unarchived{Committee: ours.ID(), Payments: []protocol.PaymentID{p.payment.Terms.ID()}})
		if got := p.leader().replica.Status().Stranded; got != stranded {
			t.Errorf("on the word of %d members, %d are stranded", member+1, got)
		}
	}
	own := protocol.Rank{Deadline: p.payment.Terms.Deadline, Payment: p.payment.Terms.ID()}
	earlier, later := protocol.Rank{Deadline: own.Deadline - 1}, protocol.Rank{Deadline: own.Deadline + 1}
	for member, gap := range []protocol.Gap{{High: earlier}, {Low: earlier, High: own}, {Low: own, High: later}, {Low: earlier, High: later}} {
		p.from(member, p.abortBy(gap))
		p.pass(time.Second)
		if status := p.leader().replica.Status(); (status.Escrows == 0) != (member == 3) || status.Stranded != status.Escrows {
			t.Fatalf("after gap %d: %+v", member, status)
		}
	}
}

func TestChartersThatEndedLongAgoKeepOutNoneThatIsRunning(t *testing.T) {
	c := newCluster(t, 1, 0).up()
	ended, alone := epoch.Add(-31*24*time.Hour), newCommittee("n3")
	for ; alone.Founded < 256; alone.Founded++ {
		c.member("n3").ok(alone.charter(ended))
	}
	c.member("n3").want(protocol.OverLimit, alone.charter(ended))
	c.member("n3").ok(alone.charter(epoch.Add(time.Hour)))
}

func TestALedgerAsksOtherNotariesOnceACommitteeHasLongBeenSilent(t *testing.T) {
	t.Parallel()
	p, gone := newPoll(t), newCommittee("n3")
	p.member("n3").ok(gone.charter(p.now.Add(time.Hour)))
	p.payment.Terms.Committee, p.payment.Terms.Deadline = gone.ID(), p.now.Add(time.Second)
	p.member("wallet").ok(p.payment)
	other := p.member("n1")
	for _, asked := range []bool{false, true} {
		if p.pass(20 * time.Second); (len(heard[*protocol.Ask](other)) > 0) != asked {
			t.Errorf("asked is not %v", asked)
		}
	}
}

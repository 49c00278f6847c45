package connector

import (
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/relay/protocol"
)

func TestAClaimWhoseEscrowIsForgottenIsALossOnlyIfTheArchiveSaysSo(t *testing.T) {
	for state, losses := range map[protocol.State]int{protocol.Executed: 0, protocol.Refunded: 1} {
		p := newPast(t)
		out := p.fund(p.propose(1, 102, 100, protocol.OK))
		in := p.forwards[out.Key].in
		p.accept(out)
		p.answerClaim(protocol.NotFound)
		if p.wantLosses(0); t.Failed() {
			return
		}
		in.State = state
		p.step("A/0", &protocol.Reply{Tag: asked[*protocol.ReadHops](p.desk).Tag, Body: &protocol.Hops{Hops: []protocol.Evidence{{Escrow: in}}}})
		p.wantLosses(losses)
	}
}

func TestALossIsReportedOnceAnArchiveIsBackInReach(t *testing.T) {
	for _, replica := range []string{"A/0", "B/0"} {
		for _, restarts := range []bool{false, true} {
			p := newPast(t)
			p.disk, p.archived = vfs.NewMem(), replica
			p.add(3, protocol.Refunded)
			p.restart()
			p.catchUp()
			p.wantLosses(0)
			if p.archived = ""; restarts {
				p.restart()
			}
			p.answerReads()
			p.wantLosses(3)
		}
	}
}

func TestAnEscrowWhoseSlotCannotBeReadIsNotGivenUp(t *testing.T) {
	for _, refusal := range []protocol.Refusal{protocol.Archived, protocol.TooOld} {
		p := newPast(t)
		in := p.forwards[p.fund(p.propose(1, 102, 100, protocol.OK)).Key].in
		p.clock = in.Terms.Deadline + 1
		p.startAgain()
		p.hearFrom("B")
		p.hearFrom("A", in)
		find := asked[*protocol.Find](p.desk)
		p.requests = nil
		p.step("B/0", &protocol.Reply{Tag: find.Tag, Refusal: refusal})
		for _, r := range slices.Clone(p.requests) {
			p.step(p.askedOf[r], &protocol.Reply{Tag: r.Tag, Refusal: protocol.NotFound})
		}
		if asked[*protocol.Void](p.desk) != nil {
			t.Errorf("it takes %q for an empty slot", refusal)
		}
	}
}

package notary_test

import (
	"slices"
	"testing"
	"time"

	"example.com/relay/internal/notary"
	"example.com/relay/internal/notary/committee/observe"
	"example.com/relay/lab/bugs"
	"example.com/relay/protocol"
)

// The wallet has confirmed these before it could hear of the ration, and they are on their way as that begins.
func TestAcceptancesThatWereConfirmedBeforeARationAreKept(t *testing.T) {
	bugs.Open(t, 5021, bugs.Always)
	c := newShortCommittee(t, 0, 1)
	accepted := c.acceptAll(3*ration, protocol.MaxAnswers, c.now.Add(time.Second))
	c.pass(4 * time.Second)
	if unpaid := slices.DeleteFunc(accepted, func(p protocol.Terms) bool { return c.verdicts[p.ID()] }); len(unpaid) > 0 {
		t.Errorf("%d of %d acceptances that reached every notary in time were not executed", len(unpaid), 3*ration)
	}
}

// The other three decide each burst, so the wallet never has more unsettled than it may.
func TestAMemberThatIsFarBehindTheLogDropsNoAcceptance(t *testing.T) {
	bugs.Open(t, 5021, bugs.Always)
	const behind, burst = 3, 1 << 13
	m := newModel(t, 4)
	m.deliver = func(i int) (inputs []input) {
		for it := m.members[i]; i != behind && it.delivered < uint64(len(m.blocks)); {
			it.delivered++
			inputs = append(inputs, input{"", &notary.Block{Within: notary.Within{Committee: m.committee.ID()}, Height: it.delivered, Entries: m.blocks[it.delivered-1]}})
		}
		return inputs
	}
	for sent := 0; sent <= observe.AcceptanceRoom; sent += burst {
		m.acceptAll(burst, protocol.MaxAnswers, m.now.Add(time.Hour))
		m.run(2 * time.Second)
	}
	for i, it := range m.members {
		if dropped := it.core.Status().Seats[0].DroppedAnswers; dropped > 0 {
			t.Errorf("member %d has dropped %d timely acceptances", i, dropped)
		}
	}
}

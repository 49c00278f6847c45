package notary_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"example.com/relay/internal/config"
	"example.com/relay/internal/node"
	"example.com/relay/lab/bugs"
	"example.com/relay/lab/memstore"
)

// The last member stops for good, as in the guide's "Leave". Then n1 comes back with an empty disk, while an escrow is still
// under the committee. Nobody lies, one disk is lost, and a quorum is up. In the control the leaver stays in the directory.
func TestALostDiskIsMadeGoodAfterAnotherMemberHasLeftTheDirectory(t *testing.T) {
	bugs.Open(t, 29, bugs.Always)
	for _, members := range []int{4, 7} {
		for _, removed := range []bool{false, true} {
			t.Run(fmt.Sprintf("members=%d/removed=%v", members, removed), func(t *testing.T) {
				m := newModel(t, members)
				held, leaver := m.terms(m.now.Add(10*time.Second)), members-1
				m.kill(leaver)
				if removed {
					left := func(member config.Member) bool { return member.Name == m.names[leaver] }
					m.network = &config.Directory{Format: config.Format, Ledgers: []config.Ledger{{ID: "L"}}, Members: slices.DeleteFunc(slices.Clone(m.network.Members), left)}
					if err := m.network.Index(); err != nil {
						t.Fatal(err)
					}
					for i, it := range m.members[:leaver] {
						it.inbox = append(it.inbox, input{"", node.Reload{Config: m.config(m.names[i])}})
					}
				}
				if before := m.terms(m.now); !m.decidedWithin(2*time.Second, "ledger", ask(before), before) {
					t.Fatal("the committee does not work without the leaver")
				}

				m.kill(1)
				m.start(1, memstore.New())
				m.run(10 * time.Second)
				decided := false
				for range 60 {
					decided = decided || m.decidedWithin(time.Second, "ledger", ask(held), held)
				}
				if !decided {
					t.Error("a minute after its deadline the payment has no verdict, so its escrows stay locked")
				}
				if seats := m.members[1].core.Status().Seats; len(seats) != 1 || !seats[0].CaughtUp {
					t.Errorf("n1 has not caught up: its seats are %+v, and its reason for being unready is %v", seats, m.members[1].core.Unready())
				}
			})
		}
	}
}

package attacks_test

// This is TestManyMembersKeepAClaimFromALoneReplica, but C's link to A is filled by X, a third ledger on which C has one cent.
// X makes up executions that have expired, so that C should take its claims for them as pressing, and let them past the limit on that link.

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"example.com/relay/lab/testkit/slow"
	"example.com/relay/protocol"
)

func TestALedgersLiesKeepAClaimFromALoneReplica(t *testing.T) {
	slow.Timed(t)
	network, attackers, more := spec, []string{"H", "X/0", "X/wallet"}, ""
	for i := range setting("MEMBERS", 600) {
		attackers = append(attackers, fmt.Sprint("M", i))
		more += fmt.Sprintf(`{"id": "M%d", "trust": "all", "accounts": {"A": 1, "B": 1}, "pairs": [{"from": "B", "to": "A", "rate": [1, 1], "fee": 2}]},`, i)
	}
	network = strings.Replace(network, `"replicas": 3`, fmt.Sprint(`"replicas": `, setting("REPLICAS", 1)), 1) // The first is A.
	network = strings.NewReplacer(
		`"ledgers": [`, `"ledgers": [{"id": "X", "asset": "USD", "scale": 2, "replicas": 1, "customers": 1, "balance": 1, "trust": "all"},`,
		`100000000}, "pairs": [`, `100000000, "X": 1}, "pairs": [{"from": "A", "to": "X", "rate": [1, 1], "fee": 2}, `,
		`"connectors": [`, `"connectors": [`+more,
	).Replace(network)
	forms := []string{"attack"}
	if setting("CONTROLS", 0) > 0 { // Each takes a minute, and is a part of the attack.
		forms = append(forms, "only the flood", "only the lies")
	}
	for _, form := range forms {
		t.Run(form, func(t *testing.T) {
			s := &ambush{thief: thiefIn(t, start(t, network, attackers...))}
			x := newLiar(t, must(s.network.Config("X/0")))
			s.until(x.watched.Load)
			for _, name := range attackers[3:] {
				s.members = append(s.members, must(s.network.Config(name)))
			}
			s.prize = s.bait(20 * time.Second)
			s.dilute(s.prize.terms.Deadline.Add(s.gap))
			end := func() {}
			if form != "only the lies" {
				end = s.flood(false)
			}
			s.until(func() bool { return now() >= s.prize.lastMoment().Add(-5*time.Second) })
			if form != "only the flood" {
				x.invent(setting("LIES", 30), 1000)
			}
			s.claim(s.prize)
			end()
			s.wantPaid(s.prize)
		})
	}
}

// invent sends some messages of executions, each for another escrow.
func (x *liar) invent(messages, each int) {
	lie := signed(paidOut(protocol.EscrowID{}))
	for i := range messages {
		var m protocol.Changes
		for j := range each {
			lie.Key = protocol.KeyOf(fmt.Sprint(i, j))
			lie.ID = lie.On("X")
			m.Escrows = append(m.Escrows, lie)
		}
		x.lies <- m
	}
}

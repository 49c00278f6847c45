package attacks_test

// This is TestManyMembersKeepAClaimFromALoneReplica, but H fills C's link to A with C's own claims. No ledger lies.
// H pays itself dust through C, and executes the dust's escrows on A itself, so that they earn C no time there.
// It then claims them on B. If C claimed each on A all the same, those claims would pass the limit on what may be in the link.

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"example.com/relay/lab/testkit/slow"
	"example.com/relay/protocol"
)

func (h *thief) claimAll(ledger string, claims []*protocol.Claim) (executed int) {
	for _, claim := range claims {
		h.open++
		h.ledgers.Of(ledger).Do(now(), claim, func(r *protocol.Reply) {
			if h.open--; r.Refusal == protocol.OK {
				executed++
			}
		})
	}
	h.until(func() bool { return h.open == 0 })
	return executed
}

func TestPaidDustKeepsAClaimFromALoneReplica(t *testing.T) {
	slow.Timed(t)
	lone := strings.Replace(spec, `"replicas": 3`, fmt.Sprint(`"replicas": `, setting("REPLICAS", 1)), 1) // The first is A.
	attackers, more := []string{"H"}, ""
	for i := range setting("MEMBERS", 600) {
		attackers = append(attackers, fmt.Sprint("M", i))
		more += fmt.Sprintf(`{"id": "M%d", "trust": "all", "accounts": {"A": 1, "B": 1}, "pairs": [{"from": "B", "to": "A", "rate": [1, 1], "fee": 2}]},`, i)
	}
	lone = strings.Replace(lone, `"connectors": [`, `"connectors": [`+more, 1)
	for _, form := range []string{"attack", "no flood"} {
		t.Run(form, func(t *testing.T) {
			s := &ambush{thief: thiefIn(t, start(t, lone, attackers...))}
			for _, name := range attackers[1:] {
				s.members = append(s.members, must(s.network.Config(name)))
			}
			s.prize = s.bait(25 * time.Second)
			var ins, outs []*protocol.Claim
			for i := range setting("DUST", 8000) {
				slot, expiry := s.slot(), s.prize.lastMoment().Add(-200*time.Millisecond-time.Duration(i/4000)*2*time.Second)
				terms := protocol.Terms{Mode: protocol.Universal, Deadline: expiry, Receiver: s.config.Key.Public().Key(), Details: slot.Key}
				leg := &protocol.Leg{Out: protocol.Hop{Ledger: "B", Payee: "H", Amount: 1, Expiry: expiry}, Destination: "B", Sender: uint64(i % 64)}
				letter := s.postbox.Seal(s.config.Network.Member("C").Key, terms.ID(), slot.On("A"), leg)
				s.send("A", &protocol.Prepare{
					Slot: slot, Payee: "C", Amount: 3, Terms: terms, Expiry: expiry.Add(s.gap), Route: protocol.Route{Origin: "H", Letters: [][]byte{letter}},
				})
				signature := s.config.Key.Sign(terms.ID().Acceptance())
				ins = append(ins, &protocol.Claim{Escrow: slot.On("A"), Signature: signature})
				outs = append(outs, &protocol.Claim{Escrow: slot.On("A").Onward("C").On("B"), Signature: signature})
			}
			s.until(func() bool { return s.open == 0 && now() >= s.prize.lastMoment().Add(-15*time.Second) })
			t.Logf("H executed %d on A, %v before its claim", s.claimAll("A", ins), s.prize.lastMoment().Sub(now()))
			s.dilute(s.prize.terms.Deadline.Add(s.gap))
			end := func() {}
			if form == "attack" {
				end = s.flood(false)
			}
			s.until(func() bool { return now() >= s.prize.lastMoment().Add(-4500*time.Millisecond) })
			t.Logf("H executed %d on B, %v before its claim", s.claimAll("B", outs), s.prize.lastMoment().Sub(now()))
			s.claim(s.prize)
			end()
			s.wantPaid(s.prize)
		})
	}
}
